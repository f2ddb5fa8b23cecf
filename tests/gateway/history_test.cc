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

}  // namespace
}  // namespace cw::node::test
