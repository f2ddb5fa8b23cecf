#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

// A gateway whose directory trails the cluster.
class Lagging : public testing::Test, public Cluster {
 protected:
  static constexpr ChainId kNew = 5;

  // Reads on from the last call, and gives the chain of each incident.
  std::vector<Json> read_on(const std::string& type) {
    answer_ = get(fmt::format("/v1/incidents?type={}&cursor={}", type, cursor_))->body;
    cursor_ = answer_["cursor"];
    return column(answer_["incidents"], "chain");
  }

  void lose_coverage(ChainId chain) { save(chain, {{.log = 1, .reason = Reason::kTimingNoise}}); }

  // A chain whose settings changed at `revision`.
  void learn_of_change(ChainId chain, uint64_t revision, uint64_t through, bool more) {
    pb::SyncUpdate update;
    update.set_revision(through);
    update.set_more(more);
    (*update.add_chains() = *directory.directory().find_chain(chain)).add_history()->set_revision(revision);
    directory.apply(update);
  }

  void retire(ChainId chain) {
    pb::SyncUpdate update;
    pb::ChainRecord& record = *update.add_chains() = *directory.directory().find_chain(chain);
    record.mutable_chain()->set_removed(true);
    record.set_retired(true);
    directory.apply(update);
  }

  std::string cursor_ = "0";
  Json answer_;
};

TEST_F(Lagging, SkipsNoIncidentOfAChainThatItHasNotHeardOf) {
  lose_coverage(kNew);
  lose_coverage(kWeb);
  EXPECT_THAT(read_on("coverage_lost"), testing::IsEmpty());
  EXPECT_EQ(answer_["freshness"]["behind"], true);
  directory.add_chain(kNew, "acme", "new", group_of(kNew));
  EXPECT_THAT(read_on("coverage_lost"), testing::UnorderedElementsAre("new", "web"));
}

TEST_F(Lagging, AnotherTenantsNewChainDoesNotHoldUpTheFeed) {
  pb::LedgerCommand claim =
      Ledger().claim_command(1, 0, kNew);  // With its tenant, as a ledger node's gate adds.
  (*claim.mutable_tenants())[kNew] = tenant_at_ledger[kNew] = "stranger";
  leader(1)->program<Replica>()->host.propose(1, claim.SerializeAsString(), [](const auto&) {});
  lose_coverage(kNew);
  lose_coverage(kWeb);
  EXPECT_THAT(read_on("coverage_lost"), testing::ElementsAre("web"));
}

TEST_F(Lagging, SkipsNoIncidentOfAChainWhoseGroupItHasNotHeardOf) {
  directory.add_chain(kNew, "acme", "new", 0);
  lose_coverage(kNew);
  lose_coverage(kWeb);
  std::vector<Json> chains = read_on("coverage_lost");
  directory.add_chain(kNew, "acme", "new", group_of(kNew));
  std::ranges::copy(read_on("coverage_lost"), std::back_inserter(chains));
  EXPECT_THAT(chains, testing::UnorderedElementsAre("new", "web"));
}

TEST_F(Lagging, SkipsNoChangeOfSettingsThatIsInALaterPage) {
  learn_of_change(kWeb, 110, 110, true);
  std::vector<Json> chains = read_on("settings_changed");
  learn_of_change(kVoice, 105, 200, false);
  std::ranges::copy(read_on("settings_changed"), std::back_inserter(chains));
  EXPECT_THAT(chains, testing::UnorderedElementsAre("voice", "web"));
}

TEST_F(Lagging, N2028_CallsNoRemovedChainCurrentSinceItsNameMayBeInUseAgain) {
  retire(kWeb);
  const auto stream = send("/v1/chains/web/verdicts?follow=true");
  for (const bool is_cut_off : {false, true}) {
    if (is_cut_off) cut_off_at = gateway(0).now();
    world.run_for(20 * kSecond);
    for (const std::string list : {"verdicts", "flows", "hours"})
      EXPECT_EQ(get("/v1/chains/web/" + list)->body["freshness"]["behind"], is_cut_off) << list;
    EXPECT_EQ(stream->lines.back()["status"]["freshness"]["behind"], is_cut_off);
    const Json header = get("/v1/chains/web/export?until=10s")->lines.at(0)["export"];
    EXPECT_EQ(header["complete_until"] < header["until"], is_cut_off);
  }
}

TEST_F(Lagging, N2027_WaitsForNoChainThatEndedBeforeItHadAGroup) {
  directory.add_chain(kNew, "acme", "new", 0);
  EXPECT_EQ(get("/v1/chains/new/verdicts")->status, 503);
  const auto stream = send("/v1/follow", "acme", 0, R"({"chains": [{"name": "new"}]})");
  retire(kNew);
  world.run_for(3 * kSecond);
  for (const std::string path : {"chains?name=new", "chains/new/verdicts", "chains/new/flows",
                                 "chains/new/hours", "incidents?chain=new"})
    EXPECT_EQ(get("/v1/" + path)->body["freshness"]["behind"], false) << path;
  EXPECT_EQ(stream->lines.back()["status"]["freshness"]["behind"], false);
}

TEST_F(Lagging, DeniesNothingThatMayBeNew) {
  directory.set_tenant("idle", "idle");
  claim(kWeb);
  claim(kVoice);
  const auto statuses = [&] {
    return std::vector{
        get("/v1/chains", "new")->status,       get("/v1/chains/new/verdicts")->status,
        get("/v1/incidents?chain=new")->status, get("/v1/chains/web/verdicts?cursor=9.0")->status,
        get("/v1/chains", "idle")->status,      get("/v1/incidents", "idle")->status};
  };
  EXPECT_THAT(statuses(), testing::ElementsAre(401, 404, 404, 400, 200, 200));
  EXPECT_EQ(get("/v1/chains")->body["freshness"]["behind"], false);
  cut_off_at = gateway(0).now();
  world.run_for(2 * kSecond);
  EXPECT_THAT(statuses(), testing::Each(503));
  EXPECT_EQ(get("/v1/chains")->body["freshness"]["behind"], true);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 200);
}

TEST_F(Lagging, TrustsTheTokensThatItKnowsForThirtySecondsOnlyIfItHearsNoGroup) {
  const auto stream = get("/v1/chains/web/verdicts?follow=true");
  for (const uint32_t group : {1, 2}) directory.set_group(group, {"nowhere:0"});
  cut_off_at = gateway(0).now();
  world.run_for(29 * kSecond);
  EXPECT_EQ(get("/v1/signer")->status, 200);
  EXPECT_FALSE(stream->ended);
  world.run_for(1200 * kMillisecond);
  EXPECT_EQ(get("/v1/signer")->status, 503);
  EXPECT_TRUE(stream->ended);
  cut_off_at.reset();
  EXPECT_EQ(get("/v1/signer")->status, 200);
}

TEST_F(Lagging, N1460_TrustsItsTokensForThirtySecondsWhicheverVerdictGroupsAnswer) {
  const auto stream = send("/v1/chains/web/verdicts?follow=true");
  cut_off_at = gateway(0).now();
  world.run_for(29 * kSecond);
  EXPECT_FALSE(stream->ended);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 200);
  world.run_for(2 * kSecond);
  EXPECT_TRUE(stream->ended);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 503);
}

// It cannot tell which of the tenant's tokens, so it calls none invalid.
TEST_F(Lagging, H701_SendsATenantElsewhereOnceAVerdictGroupHearsThatATokenIsWithdrawn) {
  const auto stream = send("/v1/chains/web/verdicts?follow=true");
  const auto others = send("/v1/chains/web/verdicts?follow=true", "zeta");
  cut_off_at = gateway(0).now();
  world.run_for(5 * kSecond);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 200);
  EXPECT_FALSE(stream->ended);

  (*orders.mutable_withdrawn())["acme"] = directory.directory().revision() + 1;
  leader(1)->program<Replica>()->service.tick_now();
  world.run_for(100 * kMillisecond);
  EXPECT_TRUE(stream->ended);
  for (const char* path : {"chains", "chains/web/verdicts", "chains/voice/flows", "incidents", "signer"})
    EXPECT_EQ(get(fmt::format("/v1/{}", path))->status, 503) << path;
  EXPECT_FALSE(others->ended);

  // The group remembers by itself.
  orders.Clear();
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  gateway(0).restart();
  world.run_for(15 * kSecond);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 503);
  EXPECT_EQ(get("/v1/chains/web/verdicts", "zeta")->status, 200);
}

}  // namespace
}  // namespace cw::node::test
