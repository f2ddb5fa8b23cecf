#include <sstream>

#include "base/text.h"
#include "gateway/tenant/export_format.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Lines = std::vector<std::string>;

const Key kSigning = *Key::from_bytes(std::string(Key::kSize, 's'));

std::string fault_of(const Lines& lines, const Key& secret = kSigning) {
  size_t at = 0;
  const auto next = [&](std::string& line) {
    if (at == lines.size()) return false;
    line = lines[at++];
    return true;
  };
  const auto summary = tenant::check_export(next, tenant::signer_of(secret));
  return summary ? "none" : summary.error().message;
}

Lines lines_of(const std::string& text) {
  Lines lines;
  std::istringstream in(text);
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

// Five verdicts, one a second by a fast tagger. The third is tampered, and the fourth is dated long before
// the rest.
class Exports : public testing::Test, public Cluster {
 protected:
  Exports() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_export_key(kSigning.to_bytes());
    directory.apply(update);
    std::vector<Verdict> verdicts{clean(0, 0), clean(0, 1), tampered(0, 2), clean(0, 3), clean(0, 4)};
    for (Verdict& verdict : verdicts) verdict.first_time = verdict.last_time = time_of(verdict.block);
    verdicts[3].first_time = verdicts[3].last_time = kSecond;
    save(kWeb, verdicts);
  }

  static Nanos time_of(uint64_t block) { return kStart + static_cast<Nanos>(1000 + block) * kSecond; }

  std::shared_ptr<Exchange> ask(const std::string& query = "", const std::string& token = "acme") {
    auto answer = send("/v1/chains/web/export?" + query, token);
    world.run_for(kSecond);
    return answer;
  }

  Lines whole() { return lines_of(ask()->text); }
};

TEST_F(Exports, HoldEveryVerdictFromThePeriodsFirstToItsLast) {
  const auto answer = ask("since=" + format_time(time_of(2)));
  EXPECT_THAT(column(answer->lines_with("sequence"), "sequence"), ElementsAre(2, 3, 4));
  EXPECT_EQ(fault_of(lines_of(answer->text)), "none");
  EXPECT_TRUE(answer->lines[0]["export"]["complete_until"].is_string());
}

TEST_F(Exports, OfAnEmptyPeriodAreSignedToo) {
  const Lines lines = lines_of(ask("since=" + format_time(time_of(9)))->text);
  EXPECT_EQ(lines.size(), 2);
  EXPECT_EQ(fault_of(lines), "none");
}

TEST_F(Exports, GoOnOverManyPagesAsTheClientReads) {
  std::vector<Verdict> more;
  for (uint64_t block = 5; block < 2500; ++block) more.push_back(clean(0, block));
  save(kWeb, more);
  const auto answer = send("/v1/chains/web/export");
  answer->reading = false;
  world.run_for(kSecond);
  EXPECT_EQ(answer->lines.size(), 1);
  answer->start_reading();
  world.run_for(kSecond);
  EXPECT_EQ(answer->lines.size(), 2502);
  EXPECT_EQ(fault_of(lines_of(answer->text)), "none");
}

TEST_F(Exports, TakeNoFilterAndNoOtherTenantsChain) {
  EXPECT_EQ(ask("verdict=clean")->status, 400);
  EXPECT_EQ(ask("since=1m&until=1h")->status, 400);
  EXPECT_EQ(ask("chain_id=1", "zeta")->status, 404);
}

TEST_F(Exports, AreRefusedWithTheCauseOfEachChange) {
  const auto after = [lines = whole()](const std::function<void(Lines&)>& change) {
    Lines changed = lines;
    change(changed);
    return fault_of(changed);
  };
  const auto swap_text = [](std::string& line, std::string_view from, std::string_view to) {
    line.replace(line.find(from), from.size(), to);
  };
  EXPECT_EQ(after([&](Lines& l) { swap_text(l[3], "tampered", "clean"); }), "line 4 was edited");
  EXPECT_THAT(after([&](Lines& l) { swap_text(l[0], "acme", "zeta"); }), HasSubstr("the header, was edited"));
  EXPECT_THAT(after([](Lines& l) { l.erase(l.begin()); }), HasSubstr("header was removed"));
  EXPECT_THAT(after([](Lines& l) { l.erase(l.begin() + 1); }), HasSubstr("removed before line 2"));
  EXPECT_THAT(after([](Lines& l) { l.erase(l.begin() + 3); }), HasSubstr("lacks verdict 2"));
  EXPECT_THAT(after([](Lines& l) { l.erase(l.begin() + 5); }), HasSubstr("lacks verdict 4"));
  EXPECT_THAT(after([](Lines& l) { std::swap(l[2], l[4]); }),
              HasSubstr("reordered: line 5 belongs before line 3"));
  EXPECT_THAT(after([](Lines& l) { l[3] = l[2]; }), HasSubstr("line 4 is repeated"));
  EXPECT_THAT(after([](Lines& l) { l.resize(4); }), HasSubstr("cut off after line 4"));
  EXPECT_THAT(after([](Lines& l) { l.back().resize(30); }), HasSubstr("cut off in line 7"));
  EXPECT_THAT(after([](Lines& l) { l.push_back(l[1]); }), HasSubstr("added after the seal"));
  EXPECT_THAT(after([](Lines& l) { l[0].insert(0, "\xff\xfe"); }), HasSubstr("UTF-16"));
  EXPECT_THAT(fault_of(whole(), Key()), HasSubstr("wrong signer"));
}

TEST_F(Exports, AreRefusedIfAnyOneByteChanges) {
  const Lines lines = whole();
  for (size_t line = 0; line < lines.size(); ++line) {
    for (size_t at = 0; at < lines[line].size(); ++at) {
      Lines changed = lines;
      changed[line][at] ^= 1;
      ASSERT_NE(fault_of(changed), "none") << line << " " << at;
    }
  }
}

TEST_F(Exports, AreRefusedIfAnotherKeyLinksAndSealsThemAgain) {
  tenant::ExportWriter writer((Key()));
  std::string text;
  for (const std::string& line : whole()) {
    if (!line.starts_with(R"({"seal)")) writer.add(line.substr(0, line.rfind(R"(,"link")")) + '}', text);
  }
  EXPECT_THAT(fault_of(lines_of(text + writer.seal())), HasSubstr("not its signer's"));
}

TEST_F(Exports, SurviveAnEditorsLineEndsAndByteOrderMark) {
  Lines lines = whole();
  lines.emplace_back();
  for (std::string& line : lines) line += '\r';
  lines[0].insert(0, "\xef\xbb\xbf");
  EXPECT_EQ(fault_of(lines), "none");
}

TEST_F(Exports, N2021_VouchForNoDateThatEitherClockHasYetToReach) {
  gateway(0).step_wall(30 * kSecond);
  for (const char* query : {"", "since=1h", "until=5s"}) {
    const Json header = ask(query)->lines.at(0)["export"];
    EXPECT_LT(header["complete_until"], format_time(leader(1)->wall())) << query;
    EXPECT_GT(header["complete_until"], format_time(leader(1)->wall() - 5 * kSecond)) << query;
    EXPECT_LT(header["until"], header["complete_until"]) << query;
  }
}

TEST_F(Exports, H309_AreNotWholeWhileATaggerThatFellSilentInTheirPeriodIsAway) {
  pb::SyncUpdate update;
  (*update.add_chains() = *directory.directory().find_chain(kWeb)).mutable_chain()->add_more_taggers();
  directory.apply(update);
  for (uint64_t second = 0; second < 60; ++second) {
    Verdict verdict = clean(2, second);
    if (second >= 30)
      verdict = {.log = kLog,
                 .flow = kStrayFlow,
                 .block = second,
                 .reason = Reason::kTapBlind,
                 .where = "tagger[b]"};
    verdict.first_time = verdict.last_time = gateway(0).wall() / kMicrosecond * kMicrosecond;
    world.run_for(kSecond);
    save(kWeb, {verdict});
  }
  const auto whole = [&] {
    std::vector<std::shared_ptr<Exchange>> answers;
    for (const std::string query : {"until=45s", "until=15s", ""})
      answers.push_back(send("/v1/chains/web/export?" + query));
    world.run_for(5 * kSecond);
    std::vector<bool> are_whole;
    for (const auto& answer : answers) {
      const Json& header = answer->lines.at(0)["export"];
      are_whole.push_back(header["complete_until"].is_string() &&
                          header["complete_until"] >= header["until"]);
    }
    return are_whole;
  };
  EXPECT_THAT(whole(), ElementsAre(true, false, false));
  EXPECT_THAT(whole(), ElementsAre(true, true, true));  // The records have ended.
}

}  // namespace
}  // namespace cw::node::test
