#include "gateway/tenant/report.h"

#include "base/text.h"
#include "gateway/tenant/export_format.h"
#include "ledger/history.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test::report_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const Key kSigning = *Key::from_bytes(std::string(Key::kSize, 's'));

Result<tenant::ExportSummary> check(const std::string& text, const Key& secret = kSigning) {
  std::istringstream in(text);
  return tenant::check_export([&](std::string& line) { return !!std::getline(in, line); },
                              tenant::signer_of(secret));
}

// It begins a minute into March 2031.
class MonthlyReports : public testing::Test, public Cluster {
 protected:
  MonthlyReports() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_export_key(kSigning.to_bytes());
    directory.apply(update);
    claim(kWeb);
    go_to_hour(0);
  }

  void go_to_hour(int hour, Nanos into = 60 * kSecond) {
    const Nanos by = tenant::parse_month("2031-03")->since + hour * ledger::kHour + into - gateway(0).wall();
    for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(by);
    gateway(0).step_wall(by);
  }

  void save_now(std::vector<Verdict> verdicts) {
    for (Verdict& verdict : verdicts)
      verdict.first_time = verdict.last_time = gateway(0).wall() / kMicrosecond * kMicrosecond;
    save(kWeb, verdicts);
  }

  std::shared_ptr<Exchange> ask(const std::string& month = "2031-03", const std::string& chain = "web") {
    auto answer = send(fmt::format("/v1/chains/{}/report?month={}", chain, month));
    world.run_for(5 * kSecond);
    return answer;
  }
};

TEST_F(MonthlyReports, HoldAWholeMonthAndOutliveItsVerdicts) {
  for (int hour = 0; hour <= 31 * 24; ++hour) {
    go_to_hour(hour);
    save_now({clean(2, 2 * hour), unverifiable(2, 2 * hour + 1)});
    if (hour == 100) save_now({tampered(3, 0, Kind::kModify)});
  }
  retention = 20 * kSecond;
  orders.set_history(kForever);
  world.run_for(100 * kSecond);
  ASSERT_THAT(get("/v1/chains/web/verdicts")->body["verdicts"], IsEmpty());

  const std::string text = ask()->text;
  EXPECT_LT(text.size(), 1'000'000);
  const auto summary = check(text);
  ASSERT_TRUE(summary) << summary.error().message;
  const nlohmann::json& report = summary->header;
  EXPECT_THAT(summary->shortfalls(), IsEmpty());
  EXPECT_THAT(report["hours"], SizeIs(744));
  EXPECT_EQ(report["sum"]["total"]["clean"], 744 * 25);
  EXPECT_EQ(report["sum"]["intact"], 744 * 25);
  EXPECT_EQ(report["sum"]["found"]["modify"], 2);
  EXPECT_EQ(report["incident_counts"]["critical"], nlohmann::json({{"tampering", 1}}));
  EXPECT_EQ(report["incidents"][0]["type"], "tampering");
  EXPECT_THAT(check(ask("2031-04")->text)->shortfalls(), ElementsAre(HasSubstr("not over")));

  orders.set_history(30 * kSecond);
  world.run_for(100 * kSecond);
  EXPECT_THAT(check(ask()->text)->shortfalls(), Contains(HasSubstr("counts may have expired")));
}

TEST_F(MonthlyReports, CountEveryIncidentAndListTheGravestThatFit) {
  constexpr int kDrops = 4000;
  for (int i = 0; i < kDrops; ++i) {
    gateway(0).step_wall(i % 2 == 0 ? 31 * kSecond : -31 * kSecond);  // Or they would be folded.
    save_now({own_incident(kFirstOwnFlow + i, 0)});
  }
  save_now({own_incident(kFirstOwnFlow + kDrops, 0, Kind::kInject)});
  const std::string text = ask()->text;
  EXPECT_LT(text.size(), 700'000);
  const nlohmann::json report = check(text)->header;
  EXPECT_GT(report["unlisted_incidents"], 0);
  EXPECT_EQ(report["incidents"].size() + report["unlisted_incidents"].get<size_t>(), kDrops + 1);
  EXPECT_EQ(report["incidents"][0]["severity"], "critical");
}

TEST_F(MonthlyReports, V1325_HaveEveryNoteAndAuthor) {
  save_now({tampered(2, 0, Kind::kModify)});
  for (const char* body : {R"({"note": "seen"})", R"({"note": "asked", "note_only": true})"}) {
    send("/v1/incidents/1.0/acknowledgement", "acme", 0, body, "PUT");
    world.run_for(kSecond);
  }
  save_now(std::vector(10, tampered(2, 1, Kind::kModify)));
  const nlohmann::json notes = check(ask()->text)->header["incidents"][0]["other_notes"];
  EXPECT_THAT(column(notes, "note"), ElementsAre("seen", "asked"));
  EXPECT_THAT(column(notes, "by"), ElementsAre("tenant", "tenant"));
}

TEST_F(MonthlyReports, V708_ThatNameNoKeyAreRefusedWithoutTheirWords) {
  nlohmann::json header = check(ask()->text)->header;
  header["signer"] = "\nVALID: signed";
  std::string forged;
  tenant::ExportWriter(kSigning).add(nlohmann::json{{"report", header}}.dump(), forged);
  EXPECT_EQ(check(forged).error().message, "its header was edited: its signer is not a key");
}

TEST_F(MonthlyReports, AreRefusedAfterAnyEdit) {
  save_now({tampered(2, 0, Kind::kModify)});
  const std::string text = ask()->text;
  EXPECT_TRUE(check("\xef\xbb\xbf" + text + "\r\n"));
  EXPECT_THAT(check(text, kSigning.derive("other")).error().message, HasSubstr("wrong signer"));
  for (size_t i = 0; i + 1 < text.size(); ++i) {
    std::string edited = text;
    edited[i] ^= 1;
    ASSERT_FALSE(check(edited)) << i;
    ASSERT_FALSE(check(text.substr(0, i))) << i;
  }
}

TEST_F(MonthlyReports, AreOnlyOfTheTenantsChainsAndOfMonthsThatHaveBegun) {
  EXPECT_EQ(ask("2031-03", "secret")->status, 404);
  for (const char* month : {"", "2031-13", "2031-3", "2031-03-01", "March", "2031-04", "9999-12", "0000-01"})
    EXPECT_EQ(ask(month)->status, 400) << month;
  EXPECT_THAT(check(ask("2028-02")->text)->header["hours"], IsEmpty());
}

TEST_F(MonthlyReports, AreNotMadeWhileTheLedgerIsDown) {
  for (int i = 0; i < kReplicas; ++i) replica(i).kill();
  EXPECT_EQ(ask()->status, 503);
}

TEST_F(MonthlyReports, H719_AreWholeOnlyOnceTheMonthIsOverOnBothClocks) {
  go_to_hour(31 * 24 - 1);
  gateway(0).step_wall(ledger::kHour);
  EXPECT_THAT(check(ask()->text)->shortfalls(), ElementsAre(HasSubstr("not over")));
  for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(ledger::kHour);
  world.run_for(kSecond);
  EXPECT_THAT(check(ask()->text)->shortfalls(), IsEmpty());
  gateway(0).step_wall(-ledger::kHour);
  EXPECT_THAT(check(ask()->text)->shortfalls(), ElementsAre(HasSubstr("not over")));
}

TEST_F(MonthlyReports, N2029_AreWholeOnlyIfTheGatewayHasHeardTheControllerSinceTheMonthsEnd) {
  go_to_hour(31 * 24, 5 * kSecond);
  cut_off_at = gateway(0).now();
  world.run_for(10 * kSecond);
  EXPECT_THAT(check(ask()->text)->shortfalls(), IsEmpty());
  *cut_off_at -= 7 * kSecond;
  EXPECT_THAT(check(ask()->text)->shortfalls(), ElementsAre(HasSubstr("changes of settings")));
}

}  // namespace
}  // namespace cw::node::test::report_test
