#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Tenant "acme" has a new chain "web", with one verdict. The old one has two.
class ReusedName : public testing::Test, public Cluster {
 protected:
  static constexpr ChainId kNewWeb = 5;

  ReusedName() {
    save(kWeb, {clean(0, 0), tampered(0, 1)});
    directory.add_chain(kNewWeb, "acme", "web", group_of(kNewWeb));
    save(kNewWeb, {clean(0, 0)});
    pb::SyncUpdate update;
    update.mutable_settings()->set_operator_token_hash(control::hash_token("root"));
    directory.apply(update);
  }
};

TEST_F(ReusedName, AloneMeansTheNewestChain) {
  const Json answer = get("/v1/chains/web/verdicts")->body;
  EXPECT_EQ(answer["chain_id"], kNewWeb);
  EXPECT_EQ(answer["verdicts"].size(), 1);
  EXPECT_FALSE(answer.contains("replaced_by"));
}

TEST_F(ReusedName, AnIdOrACursorReadsTheOldChainAndNamesTheNew) {
  for (const char* token : {"acme", "root"}) {
    for (const std::string query : {"chain_id=1", "cursor=1.0", "last=5&before=1.2"}) {
      const Json answer = get("/v1/chains/web/verdicts?" + query, token)->body;
      EXPECT_THAT(column(answer["verdicts"], "verdict"), ElementsAre("clean", "tampered")) << query;
      EXPECT_EQ(answer["replaced_by"], kNewWeb);
    }
  }
  EXPECT_EQ(get("/v1/chains/web/flows?chain_id=1")->status, 200);
  EXPECT_EQ(get("/v1/incidents?chain=web&chain_id=1")->body["incidents"].size(), 1);
  EXPECT_THAT(get("/v1/incidents?chain=web")->body["incidents"], IsEmpty());
}

TEST_F(ReusedName, AStagedChainIsTheOperatorsAlone) {
  pb::SyncUpdate update;
  *update.add_chains() = *directory.directory().find_chain(kNewWeb);
  update.mutable_chains(0)->mutable_chain()->set_staged(true);
  directory.apply(update);
  const auto stream = get("/v1/incidents?follow=true");
  save(kNewWeb, {tampered(0, 1)});
  world.run_for(2 * kSecond);

  const Json answer = get("/v1/chains/web/verdicts")->body;
  EXPECT_EQ(answer["chain_id"], kWeb);
  EXPECT_FALSE(answer.contains("replaced_by"));
  for (const std::string path :
       {"chains/web/verdicts?", "chains/web/flows?", "chains/web/export?", "incidents?chain=web&"})
    EXPECT_EQ(get("/v1/" + path + "chain_id=5")->status, 404) << path;
  EXPECT_THAT(column(get("/v1/chains")->body["chains"], "id"), ElementsAre(kWeb, kVoice));
  EXPECT_EQ(get("/v1/incidents")->body["incidents"].size(), 1);
  EXPECT_EQ(stream->lines_with("id").size(), 1);
  EXPECT_EQ(get("/v1/operator/chains/web/check")->status, 403);

  EXPECT_EQ(get("/v1/chains/web/verdicts?tenant=acme", "root")->body["chain_id"], kNewWeb);
  EXPECT_EQ(get("/v1/incidents", "root")->body["incidents"].size(), 2);
  EXPECT_EQ(get("/v1/incidents?tenant=acme&chain=web", "root")->body["incidents"].size(), 1);
}

TEST_F(ReusedName, AnIdOpensNoChainOfAnotherTenantOrName) {
  EXPECT_EQ(get("/v1/chains/web/verdicts?chain_id=1", "zeta")->status, 404);
  EXPECT_EQ(get("/v1/chains/web/verdicts?chain_id=4")->status, 404);
  EXPECT_EQ(get("/v1/chains/web/verdicts?chain_id=2")->status, 404);
  EXPECT_EQ(get("/v1/chains/web/verdicts?chain_id=old")->status, 400);
  EXPECT_EQ(get("/v1/chains/web/verdicts?chain_id=5&cursor=1.0")->status, 400);
  const auto stream = send("/v1/follow", "zeta", 0, R"({"chains": [{"name": "web", "chain_id": 1}]})");
  world.run_for(kSecond);
  EXPECT_EQ(stream->status, 404);
}

TEST_F(ReusedName, TheOldChainIsListedOnRequest) {
  EXPECT_THAT(column(get("/v1/chains")->body["chains"], "id"), ElementsAre(kVoice, kNewWeb));
  EXPECT_THAT(column(get("/v1/chains?replaced=true")->body["chains"], "id"),
              ElementsAre(kWeb, kVoice, kNewWeb));
}

TEST_F(ReusedName, AStreamOfTheOldChainSaysThatItIsReplaced) {
  const auto stream = send("/v1/follow", "acme", 0, R"({"chains": [{"name": "web", "cursor": "1.1"}]})");
  world.run_for(kSecond);
  EXPECT_EQ(stream->lines_with("sequence").size(), 1);
  EXPECT_THAT(stream->lines_with("status").back()["status"]["replaced_chains"], ElementsAre("web"));
}

TEST(ForgottenChain, N2025_LeavesItsCursorToTheNextOfItsName) {
  Cluster cluster;
  const std::string path = "/v1/incidents?chain=web&cursor=";
  const std::string cursor = cluster.get(path + "0")->body["cursor"];
  for (const ChainId id : {5, 6}) {
    cluster.directory.add_chain(id, "acme", "web", Cluster::group_of(id));
    cluster.save(id, {tampered(0, 0)});
  }
  pb::SyncUpdate update;
  pb::ChainRecord& freed = *update.add_chains();
  freed.mutable_chain()->set_id(Cluster::kWeb);
  freed.set_freed(true);
  (*update.add_tenants() = cluster.directory.directory().tenants().at("acme"))
      .mutable_last_freed()
      ->set_revision(cluster.directory.directory().revision());
  cluster.directory.apply(update);

  Json answer = cluster.get(path + cursor)->body;
  EXPECT_THAT(column(answer["incidents"], "id"), ElementsAre("5.0", "6.0"));
  EXPECT_EQ(answer["expired"], true);
  EXPECT_EQ(cluster.get(path + answer["cursor"].get<std::string>())->body["expired"], false);
}

}  // namespace
}  // namespace cw::node::test
