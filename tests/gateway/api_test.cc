#include "base/text.h"
#include "base/verdict_text.h"
#include "gateway/tenant/limits.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string connection_query(uint64_t number) {
  return fmt::format("src_ip=192.0.2.{}&src_port={}&dest_ip=198.51.100.9&dest_port=53&proto=udp", number,
                     1000 + number);
}

// Four rounds of the pool and flow 2. Connection 2 loses packets in round 1, and the pooled 0 in round 2.
class Api : public testing::Test, public Cluster {
 protected:
  Api() {
    Verdict first = clean(2, 0);
    first.connection = connection_of(2);
    save(kWeb, {clean(0, 0), first});
    save(kWeb, {clean(0, 1), tampered(2, 1)});
    save(kWeb, {tampered(0, 2, Kind::kModify), clean(2, 2)});
    save(kWeb, {unverifiable(0, 3), clean(2, 3)});
  }

  Json verdicts(const std::string& query) { return get("/v1/chains/web/verdicts?" + query)->body; }
  std::vector<Json> sequences(const std::string& query) {
    return column(verdicts(query)["verdicts"], "sequence");
  }
};

TEST_F(Api, ACursorResumesOnAnotherGateway) {
  const Json first = verdicts("limit=3");
  EXPECT_THAT(column(first["verdicts"], "sequence"), ElementsAre(0, 1, 2));
  EXPECT_EQ(first["more"], true);
  const auto rest = send("/v1/chains/web/verdicts?cursor=" + first["cursor"].get<std::string>(), "acme", 1);
  world.run_for(100 * kMillisecond);
  EXPECT_THAT(column(rest->body["verdicts"], "sequence"), ElementsAre(3, 4, 5, 6, 7));
  EXPECT_EQ(rest->body["more"], false);
  EXPECT_EQ(rest->body["freshness"]["behind"], false);
}

TEST_F(Api, Filters) {
  EXPECT_THAT(sequences("flow=" + format_flow({kLog, 2})), ElementsAre(1, 3, 5, 7));
  EXPECT_THAT(sequences("verdict=tampered,unverifiable"), ElementsAre(3, 4, 6));
  EXPECT_THAT(sequences("last=2&verdict=clean"), ElementsAre(5, 7));
  EXPECT_THAT(sequences("last=2&before=1.4"), ElementsAre(2, 3));
  EXPECT_THAT(sequences("last=0"), ElementsAre());
  EXPECT_THAT(sequences("since=" + format_time(kStart + 3 * kSecond)), ElementsAre(6, 7));
  EXPECT_THAT(sequences(fmt::format("since={0}&until={0}", format_time(kStart + 2900 * kMillisecond))),
              ElementsAre(4, 5));
  EXPECT_THAT(sequences("until=" + format_time(kStart - kSecond)), ElementsAre());
  EXPECT_THAT(sequences("ip=192.0.2.2"), ElementsAre(1, 3, 5, 7));
  EXPECT_THAT(sequences("port=1000"), ElementsAre(4));
  EXPECT_THAT(sequences("dest_ip=192.0.2.2"), ElementsAre());
}

TEST_F(Api, BadParametersAreRefusedByName) {
  for (const char* query :
       {"limit=0", "limit=10001", "last=-1", "verdict=bad", "since=yesterday", "ip=1.2.3", "port=70000",
        "flow=7", "cursor=2.0", "cursor=1.9", "follow=yes", "verdikt=clean", "proto=%ff"}) {
    const auto answer = get(std::string("/v1/chains/web/verdicts?") + query);
    EXPECT_EQ(answer->status, 400) << query;
    EXPECT_THAT(answer->body["error"].get<std::string>(), HasSubstr(split(query, '=')[0])) << query;
  }
}

TEST_F(Api, ListsFlowsInPages) {
  const Json first = get("/v1/chains/web/flows?limit=1")->body;
  EXPECT_THAT(column(first["flows"], "type"), ElementsAre("pool"));
  const Json second = get("/v1/chains/web/flows?cursor=" + first["cursor"].get<std::string>())->body;
  EXPECT_THAT(column(second["flows"], "src_ip"), ElementsAre("192.0.2.2"));
  EXPECT_EQ(second["more"], false);
}

TEST_F(Api, AFlowsCursorGivesEachNewFlowOnceWhereverItsNameSorts) {
  const auto begin = [&](LogId log, uint64_t flow) {
    Verdict verdict = clean(flow, 0);
    verdict.log = log;
    verdict.connection = connection_of(flow);
    save(kWeb, {verdict});
  };
  std::vector<Json> got;
  std::string cursor;
  const auto read_one = [&] {
    const Json page = get("/v1/chains/web/flows?limit=1" + cursor)->body;
    std::ranges::copy(column(page["flows"], "flow"), std::back_inserter(got));
    cursor = "&cursor=" + page["cursor"].get<std::string>();
    return page["more"].get<bool>();
  };
  ASSERT_TRUE(read_one());
  for (const uint64_t flow : {300, 200}) {  // Within the listing, and after its end.
    for (const LogId log : {kLog + 1, kLog - 1, kLog}) begin(log, flow);
    while (read_one()) {
    }
  }
  const auto all = column(get("/v1/chains/web/flows")->body["flows"], "flow");
  EXPECT_EQ(all.size(), 8);
  EXPECT_THAT(got, testing::UnorderedElementsAreArray(all));
}

TEST_F(Api, ARetiredChainsFlowsSayThatTheEndOfItsListIsLost) {
  pb::SyncUpdate update;
  pb::ChainRecord& record = *update.add_chains() = *directory.directory().find_chain(kWeb);
  record.set_retired(true);
  const uint64_t end = verdicts("")["verdicts"].size();
  for (const uint64_t lost : {0, 1}) {
    record.set_list_end(end + lost);
    directory.apply(update);
    EXPECT_EQ(get("/v1/chains/web/flows")->body.contains("lost"), lost > 0);
  }
}

TEST_F(Api, AConnectionWithAFlowGetsItsOwnVerdicts) {
  const Json answer = get("/v1/chains/web/connection?" + connection_query(2))->body;
  EXPECT_EQ(answer["pooled"], false);
  EXPECT_THAT(column(answer["verdicts"], "sequence"), ElementsAre(1, 3, 5, 7));
  EXPECT_THAT(column(answer["findings"], "sequence"), ElementsAre(3));
}

TEST_F(Api, APooledConnectionGetsThePoolsVerdictsAndItsFindings) {
  const Json answer = get("/v1/chains/web/connection?last=1&" + connection_query(0))->body;
  EXPECT_EQ(answer["pooled"], true);
  EXPECT_TRUE(answer.contains("note"));
  EXPECT_THAT(column(answer["verdicts"], "sequence"), ElementsAre(6));
  EXPECT_THAT(column(answer["findings"], "sequence"), ElementsAre(4));
}

TEST_F(Api, AConnectionIsPooledOutsideItsFlowsTimeAndTheRecordThatClosesALogShowsOnItsFlows) {
  Verdict closing = unverifiable(kPoolFlow, 9, Reason::kTaggerRestarted);
  closing.open_ended = true;
  save(kWeb, {closing});
  EXPECT_THAT(sequences("last=2&flow=" + format_flow({kLog, 2})), ElementsAre(7, 8));
  EXPECT_THAT(sequences("flow=" + format_flow({kLog + 1, 2})), ElementsAre());
  const std::string look_up = "/v1/chains/web/connection?last=1&" + connection_query(2);
  EXPECT_THAT(column(get(look_up)->body["verdicts"], "sequence"), ElementsAre(8));
  EXPECT_EQ(get(look_up + "&since=" + format_time(kStart + 5 * kSecond))->body["pooled"], true);
}

TEST_F(Api, ListsChainsWithCoverageAndFreshness) {
  const Json chains = get("/v1/chains")->body["chains"];
  EXPECT_THAT(column(chains, "name"), ElementsAre("web", "voice"));
  EXPECT_EQ(chains[0]["total"]["coverage"], 7.0 / 8);
  EXPECT_EQ(chains[0]["freshness"]["behind"], false);
  EXPECT_EQ(chains[1]["freshness"], Json({{"behind", true}, {"age_ms", nullptr}}));  // It has no verifier.
}

TEST_F(Api, ListsChainsInPagesAndByName) {
  const Json first = get("/v1/chains?limit=1")->body;
  EXPECT_EQ(first["more"], true);
  const Json second = get("/v1/chains?cursor=" + first["cursor"].get<std::string>())->body;
  EXPECT_THAT(column(second["chains"], "name"), ElementsAre("voice"));
  EXPECT_EQ(second["more"], false);
  EXPECT_THAT(column(get("/v1/chains?name_contains=oi")->body["chains"], "name"), ElementsAre("voice"));
}

TEST_F(Api, AnIdleChainIsNotBehindUntilItsVerifierFallsSilent) {
  world.run_for(60 * kSecond);
  EXPECT_LT(verdicts("")["freshness"]["age_ms"], 150);
  verifier().pause();
  world.run_for(2 * kSecond);
  EXPECT_EQ(verdicts("")["freshness"]["behind"], true);
}

TEST_F(Api, ARetiredChainIsNotBehind) {
  sink().release(kWeb);
  world.run_for(kSecond);
  EXPECT_EQ(verdicts("")["freshness"]["behind"], true);
  pb::SyncUpdate update;
  (*update.add_chains() = *directory.directory().find_chain(kWeb)).set_retired(true);
  directory.apply(update);
  EXPECT_EQ(verdicts("")["freshness"]["behind"], false);
  EXPECT_EQ(get("/v1/incidents?chain=web")->body["freshness"]["behind"], false);
}

TEST_F(Api, ALeaderThatIsCutOffFromItsGroupAnswersNothing) {
  std::vector<std::string> others;
  for (int i = 0; i < kReplicas; ++i) {
    if (&replica(i) != leader(1)) others.push_back(replica(i).address());
  }
  world.network().partition({leader(1)->address(), "gateway:0"}, others);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 503);
  EXPECT_EQ(get("/v1/chains?name=web")->status, 503);
  EXPECT_EQ(get("/v1/incidents?chain=web")->status, 503);
}

TEST_F(Api, AReadOfSeveralGroupsIsBehindWhileOneIsSilent) {
  claim(kVoice);
  directory.set_group(1, {"nowhere:0"});
  restart_gateway();
  EXPECT_EQ(get("/v1/chains")->body["chains"][0]["freshness"]["behind"], true);
  EXPECT_EQ(get("/v1/incidents")->body["freshness"]["behind"], true);
}

TEST_F(Api, AReadOfExpiredHistorySaysSoAndAClockStepExpiresNothing) {
  retention = 60 * kSecond;
  for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(kSecond * 3600 * 24 * 365);
  world.run_for(55 * kSecond);
  EXPECT_EQ(verdicts("")["expired"], false);
  world.run_for(100 * kSecond);
  save(kWeb, {clean(0, 4)});
  EXPECT_THAT(sequences(""), ElementsAre(8));
  EXPECT_EQ(verdicts("")["expired"], true);
  EXPECT_EQ(verdicts("cursor=1.8")["expired"], false);
  const auto stream = get("/v1/chains/web/verdicts?follow=true");
  world.run_for(kSecond);
  EXPECT_EQ(stream->lines_with("status").at(0)["status"]["expired_chains"], Json::array({"web"}));
}

TEST_F(Api, TheIncidentFeedSpansGroupsAndSettingsAndResumes) {
  save(kVoice, {tampered(0, 7), tampered(0, 8)});
  save(kSecret, {tampered(0, 7)});
  const Json first = get("/v1/incidents")->body;
  EXPECT_THAT(column(first["incidents"], "type"), ElementsAre("drop", "tampering", "coverage_lost", "drop"));
  EXPECT_EQ(first["incidents"][3]["range"], Json({7, 8}));
  EXPECT_EQ(first["incidents"][3]["chain_drop_rate"], 4.0 / 50);
  EXPECT_EQ(first["freshness"]["behind"], false);
  EXPECT_THAT(column(get("/v1/incidents?type=drop&min_drop_rate=0.05")->body["incidents"], "chain"),
              ElementsAre("voice"));

  const auto stream =
      send("/v1/incidents?follow=true&cursor=" + first["cursor"].get<std::string>(), "acme", 1);
  pb::SyncUpdate update;
  pb::SettingsChange& change =
      *(*update.add_chains() = *directory.directory().find_chain(kWeb)).add_history();
  change.set_revision(100);
  change.set_what("key rotated");
  update.set_revision(change.revision());
  directory.apply(update);
  save(kVoice, {tampered(0, 9)});
  world.run_for(kSecond);
  const std::vector<Json> news = stream->lines_with("id");
  ASSERT_THAT(column(news, "type"), ElementsAre("settings_changed", "drop"));
  EXPECT_EQ(news[1]["id"], first["incidents"][3]["id"]);
  EXPECT_EQ(news[1]["range"], Json({7, 9}));
}

TEST_F(Api, ATenantReadsOnlyItsOwnChainsOnEveryEndpoint) {
  for (const std::string& tail :
       std::vector<std::string>{"/flows", "/verdicts", "/verdicts?follow=true", "/verdicts/0/timing",
                                "/connection?" + connection_query(2)}) {
    EXPECT_EQ(get("/v1/chains/voice" + tail, "zeta")->status, 404) << tail;
    EXPECT_EQ(get("/v1/chains/voice" + tail, "")->status, 401) << tail;
  }
  for (const char* target : {"/v1/chains", "/v1/incidents", "/v1/chains/web/verdicts"}) {
    EXPECT_EQ(get(target + std::string("?tenant=acme"), "zeta")->status, 404) << target;
    EXPECT_EQ(get(target + std::string("?tenant="), "zeta")->status, 400) << target;
    EXPECT_EQ(get(target, "nobody")->status, 401) << target;
  }
  EXPECT_THAT(column(get("/v1/chains", "zeta")->body["chains"], "name"), ElementsAre("secret", "web"));
  EXPECT_TRUE(get("/v1/incidents", "zeta")->body["incidents"].empty());
  EXPECT_EQ(get("/v1/incidents?chain=voice", "zeta")->status, 404);
  EXPECT_TRUE(get("/v1/chains/web/verdicts", "zeta")->body["verdicts"].empty());
  EXPECT_EQ(get("/v1/chains/web/verdicts?cursor=1.0", "zeta")->status, 400);
  const auto stream = send("/v1/follow", "zeta", 0, R"({"chains": [{"name": "voice", "tenant": "acme"}]})");
  world.run_for(kSecond);
  EXPECT_EQ(stream->status, 404);
}

TEST_F(Api, OneTenantsFloodIsRefusedAndDoesNotDelayAnother) {
  std::vector<std::shared_ptr<Exchange>> flood(1000);
  for (auto& exchange : flood) exchange = send("/v1/chains/secret/verdicts", "zeta");
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 200);
  const auto count = [&](int status) { return std::ranges::count(flood, status, &Exchange::status); };
  EXPECT_LE(count(200), 2 * tenant::kReadsAtOnce);
  EXPECT_EQ(count(429), flood.size() - tenant::kReadsAtOnce - tenant::kReadsWaiting);
  world.run_for(kSecond);
  EXPECT_EQ(count(200) + count(429), flood.size());
}

}  // namespace
}  // namespace cw::node::test
