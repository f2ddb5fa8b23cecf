#include "base/verdict_text.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace cw {
namespace {

const Connection kCall{{192, 0, 2, 7}, {198, 51, 100, 9}, 16384, 20000, 17, 4};

Verdict dropped() {
  return {.log = 0xc0ffee,
          .flow = 2,
          .block = 41,
          .packets = 30,
          .first_time = kSecond,
          .last_time = 2 * kSecond,
          .settings_version = 3,
          .policy_drops = 1,
          .outcome = Outcome::kTampered,
          .findings = {{Kind::kDrop, 2, "firewall>ids", kCall}}};
}

Verdict ambiguous() {
  Verdict verdict = dropped();
  verdict.blocks_before = 2;
  verdict.blocks_after = 1;
  verdict.dropped_by = "firewall";
  verdict.findings[0].others = {{Kind::kReroute, "ids"}};
  return verdict;
}

nlohmann::json as_json(const Verdict& verdict, std::string_view chain = "web") {
  std::string text;
  append_json(text, chain, verdict, R"(,"sequence":7)");
  return nlohmann::json::parse(text);
}

TEST(VerdictJson, HasThePublishedFields) {
  EXPECT_EQ(as_json(dropped()), nlohmann::json::parse(R"({
      "chain": "web", "flow": "0000000000c0ffee-2", "block": 41, "packets": 30, "verdict": "tampered",
      "range": [41, 41], "first_time": "1970-01-01T00:00:01.000000Z", "last_time": "1970-01-01T00:00:02.000000Z",
      "policy_drops": 1, "policy_sends": 0, "settings_version": 3, "sequence": 7,
      "findings": [{"kind": "drop", "packets": 2, "where": "firewall>ids", "src_ip": "192.0.2.7",
                    "src_port": 16384, "dest_ip": "198.51.100.9", "dest_port": 20000, "proto": "UDP"}]})"));
}

TEST(VerdictJson, OpenEndedRecordHasNoEndToItsRange) {
  const nlohmann::json object = as_json({.block = 5, .reason = Reason::kTaggerRestarted, .open_ended = true});
  EXPECT_EQ(object["range"].dump(), "[5,null]");
  EXPECT_EQ(object["reason"], "tagger_restarted");
  EXPECT_EQ(object["contents"], "unknown");
}

TEST(VerdictJson, GivesWhatTheEvidenceLeavesOpen) {
  const nlohmann::json object = as_json(ambiguous());
  EXPECT_EQ(object["range"].dump(), "[39,42]");
  EXPECT_EQ(object["findings"][0]["or"].dump(), R"([{"kind":"reroute","where":"ids"}])");
  EXPECT_EQ(object["dropped_by"], "firewall");
}

TEST(VerdictJson, RangeThatLacksItsBlockIsAnError) {
  nlohmann::json object = as_json(dropped());
  object["range"] = {42, 43};
  EXPECT_FALSE(verdict_from_json(object));
}

TEST(VerdictJson, NamesStayText) { EXPECT_EQ(as_json(dropped(), "a\"b\n")["chain"], "a\"b\n"); }

TEST(VerdictJson, RoundTrips) {
  Verdict odd_findings = dropped();
  odd_findings.findings = {{Kind::kInject, 1, "ids", Connection{}},
                           {Kind::kModify, 9, "ids>exit", std::nullopt}};
  const Verdict blind{.reason = Reason::kTapBlind, .intact = true, .where = "ids", .connection = kCall};
  for (const Verdict& verdict : {dropped(), ambiguous(), odd_findings, blind})
    EXPECT_EQ(*verdict_from_json(as_json(verdict)), verdict);
}

TEST(VerdictJson, MalformedObjectIsAnError) {
  EXPECT_FALSE(verdict_from_json(nlohmann::json::parse(R"({"flow": 3})")));
  EXPECT_FALSE(verdict_from_json(nlohmann::json::array()));
}

TEST(FlowName, RefusesOtherText) {
  for (const char* text :
       {"", "c0ffee-2", "0000000000c0ffee-", "0000000000c0ffeg-2", "0000000000c0ffee-2x"}) {
    EXPECT_FALSE(parse_flow(text)) << text;
  }
}

TEST(VerdictLine, NamesTheHopAndConnection) {
  EXPECT_EQ(format_line("web", dropped(), false),
            "1970-01-01T00:00:02.000000Z web 0000000000c0ffee-2 block 41, 30 packets: tampered drop 2 at "
            "firewall>ids (UDP 192.0.2.7:16384 > 198.51.100.9:20000) [1 dropped by policy]");
}

TEST(VerdictLine, GivesWhatTheEvidenceLeavesOpen) {
  EXPECT_EQ(format_line("web", ambiguous(), false),
            "1970-01-01T00:00:02.000000Z web 0000000000c0ffee-2 block 41, 30 packets: tampered drop 2 at "
            "firewall>ids or reroute at ids (UDP 192.0.2.7:16384 > 198.51.100.9:20000) "
            "[somewhere in blocks 39 to 42] [1 dropped by policy at firewall]");
}

TEST(VerdictLine, CutsARangeToFit) {
  Verdict verdict = ambiguous();
  verdict.block = 1;
  EXPECT_THAT(format_line("web", verdict, false), testing::HasSubstr("blocks 0 to 2]"));
  verdict.block = UINT64_MAX;
  EXPECT_THAT(format_line("web", verdict, false), testing::HasSubstr(fmt::format(" to {}]", UINT64_MAX)));
}

}  // namespace
}  // namespace cw
