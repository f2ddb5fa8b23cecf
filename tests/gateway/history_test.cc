// What retention erases, for whom, and what outlives the verdicts.

#include "ledger/history.h"

#include "base/text.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class Retention : public testing::Test, public Cluster {
 protected:
  // How many verdicts, incidents and hours the tenant's chain "web" has.
  std::vector<size_t> kept(const char* tenant) {
    return {get("/v1/chains/web/verdicts", tenant)->body["verdicts"].size(),
            get("/v1/incidents?chain=web", tenant)->body["incidents"].size(),
            get("/v1/chains/web/hours", tenant)->body["hours"].size()};
  }

  void step_ledgers(Nanos by) {
    for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(by);
  }
};

TEST_F(Retention, EachTenantHasItsOwnAndHistoryOutlivesTheVerdicts) {
  retention = 600 * kSecond;
  (*orders.mutable_retentions())[kWeb] = 20 * kSecond;
  orders.set_history(200 * kSecond);
  for (const ChainId chain : {kOtherWeb, kWeb}) save(chain, {tampered(2, 0)});
  world.run_for(100 * kSecond);
  EXPECT_THAT(kept("acme"), ElementsAre(0, 1, 1));
  EXPECT_EQ(get("/v1/incidents")->body["expired"], false);
  world.run_for(400 * kSecond);
  EXPECT_THAT(kept("acme"), ElementsAre(0, 0, 0));
  EXPECT_THAT(kept("zeta"), ElementsAre(1, 1, 1));
  for (const char* path : {"/v1/incidents?since=10m", "/v1/chains/web/hours"})
    EXPECT_EQ(get(path)->body["expired"], true);
  EXPECT_EQ(get("/v1/incidents?since=5m")->body["expired"], false);
  world.run_for(800 * kSecond);
  EXPECT_THAT(kept("zeta"), ElementsAre(0, 0, 0));
}

TEST_F(Retention, ATenantThatKeptAllLosesItsOldVerdictsOnceItTakesTheDefault) {
  retention = 20 * kSecond;
  (*orders.mutable_retentions())[kWeb] = 0;
  for (uint64_t block = 0; block < 80; ++block) save(kWeb, {clean(2, block)});
  world.run_for(200 * kSecond);
  EXPECT_THAT(kept("acme"), ElementsAre(80, 0, 1));
  orders.Clear();
  world.run_for(60 * kSecond);
  EXPECT_THAT(kept("acme"), ElementsAre(0, 0, 0));
  const auto& machine = dynamic_cast<ledger::Machine&>(*leader(1)->program<Replica>()->host.machine(1));
  for (const auto& [key, row] : rows_of(machine.state())) EXPECT_THAT(key[0], testing::AnyOf('m', 'd', 'h'));
}

TEST_F(Retention, HoursCountEveryPacketOnceThroughRestartsAndAClockThatGoesBack) {
  save(kWeb, {clean(2, 0), tampered(2, 1)});
  step_ledgers(ledger::kHour);
  save(kWeb, {unverifiable(2, 2)});
  step_ledgers(-ledger::kHour);
  for (const uint64_t block : {3, 4}) save(kWeb, {tampered(2, block, Kind::kModify)});
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  world.run_for(10 * kSecond);
  const Json hours = get("/v1/chains/web/hours")->body["hours"];
  ASSERT_THAT(column(hours, "verdicts"), ElementsAre(4, 1));
  EXPECT_EQ(hours[0]["total"]["packets"], 100);
  EXPECT_EQ(hours[0]["found"], Json({{"drop", 2}, {"modify", 4}, {"inject", 0}, {"reroute", 0}}));
  EXPECT_THAT(column(hours, "intact"), ElementsAre(0, 25));
  for (const std::string end : {"since=", "until="})
    EXPECT_THAT(get("/v1/chains/web/hours?" + end + hours[1]["hour"].get<std::string>())->body["hours"],
                SizeIs(1));
  EXPECT_EQ(get("/v1/chains/secret/hours")->status, 404);
}

// It begins in the middle of an hour.
class Hours : public Retention {
 protected:
  Hours() {
    const Nanos by = ledger::kHour * 3 / 2 - gateway(0).wall() % ledger::kHour;
    step_ledgers(by);
    gateway(0).step_wall(by);
  }

  // How many verdicts each hour has.
  std::vector<Json> read(const std::string& query) {
    answer_ = get("/v1/chains/web/hours?" + query)->body;
    return column(answer_["hours"], "verdicts");
  }
  std::vector<Json> read_on() { return read("cursor=" + answer_["cursor"].get<std::string>()); }

  Json answer_;
};

TEST_F(Hours, P3_AndChainsCountTheTimeThatNobodyWatched) {
  Verdict outage = unverifiable(kPoolFlow, 1, Reason::kTaggerRestarted);
  outage.packets = 0;
  outage.intact = false;
  outage.open_ended = true;
  Verdict block = clean(2, 0);
  block.last_time = outage.first_time = block.first_time + 29 * kSecond;
  outage.last_time = outage.first_time + 30 * kSecond;
  save(kWeb, {block, outage});
  for (const Json& total : {get("/v1/chains/web/hours")->body["hours"][0]["total"],
                            get("/v1/chains")->body["chains"][0]["total"]}) {
    EXPECT_EQ(total["packet_coverage"], 1);
    EXPECT_EQ(total["watched"], 0.5);
    EXPECT_EQ(total["coverage"], 0.5);
  }
}

// The chain has 30 s of traffic, and then its tagger is down.
class Outages : public Hours {
 protected:
  Outages() {
    world.run_for(10 * kSecond);
    began_ = date();
    save(kWeb, {traffic_until(began_)});
    world.run_for(kSecond);
    complete_at[kWeb] = [down_at = verifier().now()](Nanos) { return down_at; };
  }

  Nanos date() { return gateway(0).wall() / kSecond * kSecond; }

  static Verdict traffic_until(Nanos end) {
    Verdict block = clean(2, 0);
    block.first_time = end - 29 * kSecond;
    block.last_time = end;
    return block;
  }

  void end_outage(Nanos first, Nanos last, bool dates_unknown = false) {
    Verdict record = unverifiable(kPoolFlow, 1, Reason::kTaggerRestarted);
    record.packets = 0;
    record.intact = false;
    record.open_ended = true;
    record.first_time = first;
    record.last_time = last;
    record.dates_unknown = dates_unknown;
    save(kWeb, {record});
  }

  double watched(const char* member) { return get("/v1/chains")->body["chains"][0][member]["watched"]; }

  Nanos began_ = 0;
};

TEST_F(Outages, N4631_CountInEachHourThatTheyLayIn) {
  read("");
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  step_ledgers(2 * ledger::kHour);
  gateway(0).step_wall(2 * ledger::kHour);
  world.run_for(10 * kSecond);
  end_outage(began_, date());
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  world.run_for(10 * kSecond);
  ASSERT_THAT(read_on(), ElementsAre(1, 0, 1));
  EXPECT_NEAR(answer_["hours"][0]["total"]["coverage"], 30.0 / 1820, 0.001);
  EXPECT_EQ(answer_["hours"][1]["total"]["watched"], 0);
  EXPECT_NEAR(watched("total"), 30.0 / 7240, 0.0001);
}

TEST_F(Outages, N4632_AreNoLongerForATaggersClockThatWentForward) {
  world.run_for(30 * kSecond);
  end_outage(began_, date() + 1000 * ledger::kHour);
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  world.run_for(10 * kSecond);
  // The chain is still behind, and that time is neither watched nor of the outage.
  const Json total = get("/v1/chains")->body["chains"][0]["total"];
  EXPECT_NEAR(total["watched"].get<double>() / (1 - total.value("not_yet_known", 0.0)), 0.46, 0.03);
}

TEST_F(Outages, N4632_NorForOneThatWentBackAndStayRecent) {
  world.run_for(30 * kSecond);
  end_outage(began_ - ledger::kHour, date(), /*dates_unknown=*/true);
  EXPECT_NEAR(watched("total"), 0.46, 0.03);
  save(kWeb, {traffic_until(date() - ledger::kHour + 30 * kSecond)});
  EXPECT_LT(watched("recent"), 0.9);
}

TEST_F(Outages, N4632_AreNoShorterForOneThatWentBackUnmeasured) {
  world.run_for(30 * kSecond);
  end_outage(date() - ledger::kHour, date() - ledger::kHour, /*dates_unknown=*/true);
  EXPECT_NEAR(watched("total"), 0.49, 0.02);
}

TEST_F(Hours, N2022_OfADurationAreFoundWhateverTheWallClocksDid) {
  save(kWeb, {tampered(2, 0)});
  world.run_for(60 * kSecond);
  gateway(0).step_wall(2 * ledger::kHour);
  for (const int step : {0, 5, -10}) {
    step_ledgers(step * ledger::kHour);
    world.run_for(2 * kSecond);
    for (const char* query : {"since=5m", "until=30s", "since=5m&until=30s"})
      EXPECT_THAT(read(query), ElementsAre(1)) << query << " after a step of " << step;
  }
  world.run_for(60 * kSecond);
  step_ledgers(8 * ledger::kHour);
  world.run_for(60 * kSecond);
  save(kWeb, {clean(2, 1), clean(2, 2)});
  EXPECT_THAT(read("since=20s"), ElementsAre(2));
}

TEST_F(Hours, N2023_ACursorGivesTheLastHourAgainWhileItMayGrow) {
  save(kWeb, {clean(2, 0)});
  EXPECT_THAT(read(""), ElementsAre(1));
  save(kWeb, {tampered(2, 1)});
  step_ledgers(ledger::kHour);
  save(kWeb, {clean(2, 2)});
  EXPECT_THAT(read_on(), ElementsAre(2, 1));
  EXPECT_THAT(read_on(), ElementsAre(1));
}

TEST_F(Hours, N2200_ACursorGivesAnHourThatGrewAfterTheClockWentBack) {
  save(kWeb, {clean(2, 0)});
  read("");
  step_ledgers(-ledger::kHour);
  save(kWeb, {tampered(2, 1), tampered(2, 2)});
  EXPECT_THAT(read_on(), ElementsAre(2, 1));
  EXPECT_THAT(read_on(), ElementsAre(1));
}

TEST_F(Hours, U21_ABacklogCountsInTheHoursOfItsPackets) {
  const auto dated = [&](uint64_t block, Nanos ago) {
    Verdict verdict = clean(2, block);
    verdict.first_time = verdict.last_time = (gateway(0).wall() - ago) / kSecond * kSecond;
    return verdict;
  };
  save(kWeb, {dated(0, 0)});
  read("");
  complete_at[kWeb] = [](Nanos) { return kLongAgo; };
  world.run_for(10 * kSecond);
  step_ledgers(ledger::kHour);
  gateway(0).step_wall(ledger::kHour);
  world.run_for(10 * kSecond);
  // The first is dated by a wrong clock, before the chain was last complete.
  save(kWeb, {dated(1, 9 * ledger::kHour), dated(2, ledger::kHour), dated(3, 0)});
  save(kWeb, {dated(4, 0)});
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  world.run_for(10 * kSecond);
  EXPECT_THAT(read_on(), ElementsAre(3, 2));
}

TEST_F(Hours, H506_SayLostIfTheyReachBackToARestore) {
  pb::SyncUpdate update;
  pb::Restore& restore = *update.mutable_settings()->add_restores();
  restore.set_stamp(1 << 30);
  restore.set_lost_until(gateway(0).wall() - 600 * kSecond);
  restore.set_first_chain(kWeb);
  save(kWeb, {clean(2, 0)});
  read("since=2h");
  EXPECT_FALSE(answer_.contains("lost"));
  directory.apply(update);
  for (const char* query : {"", "since=2h", "since=1m"}) {
    read(query);
    EXPECT_EQ(answer_["lost"], true) << query;
  }
  read("since=" + format_time(gateway(0).wall() + ledger::kHour));
  EXPECT_FALSE(answer_.contains("lost"));
}

}  // namespace
}  // namespace cw::node::test
