#include "base/text.h"
#include "gateway/tenant/limits.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Thirty incidents, a second apart, from two groups and the history of settings in turn.
class Feed : public testing::Test, public Cluster {
 protected:
  Feed() {
    for (uint64_t second = 0; second < 30; second += 3) {
      save(kWeb, {own_incident(2, second)});
      save(kVoice, {own_incident(2, second + 1, Kind::kModify)});
      pb::SyncUpdate update;
      pb::SettingsChange& change =
          *(*update.add_chains() = *directory.directory().find_chain(kWeb)).add_history();
      change.set_revision(100 + second);
      change.set_time(kStart + static_cast<Nanos>(second + 2) * kSecond);
      update.set_revision(change.revision());
      directory.apply(update);
    }
  }

  Json read(const std::string& query) { return get("/v1/incidents?" + query)->body; }
  std::vector<Json> ids(const std::string& query) { return column(read(query)["incidents"], "id"); }
};

TEST_F(Feed, PagesForwardAndBackwardWithinTheLimit) {
  const std::vector<Json> all = ids("");
  ASSERT_THAT(all, SizeIs(30));
  std::vector<Json> forward;
  for (Json page{{"cursor", "0"}, {"more", true}}; page["more"] == true;) {
    page = read("limit=4&cursor=" + page["cursor"].get<std::string>());
    EXPECT_EQ(page["incidents"].size(), page["more"] == true ? 4 : 2);
    std::ranges::copy(column(page["incidents"], "id"), std::back_inserter(forward));
  }
  EXPECT_EQ(forward, all);

  std::vector<Json> backward;
  for (Json page = read("last=4");; page = read("last=4&before=" + page["earlier"].get<std::string>())) {
    const std::vector<Json> some = column(page["incidents"], "id");
    backward.insert(backward.begin(), some.begin(), some.end());
    if (!page.contains("earlier")) break;
  }
  EXPECT_EQ(backward, all);
}

TEST_F(Feed, FindsByTimeAndById) {
  const std::string times = fmt::format("since={}&until={}", format_time(kStart + 12 * kSecond),
                                        format_time(kStart + 14 * kSecond));
  EXPECT_THAT(ids(times), ElementsAre("1.4", "2.4", "1.settings.112"));
  EXPECT_THAT(ids("last=9&" + times), SizeIs(3));
  EXPECT_THAT(ids("last=1&id=2.4"), ElementsAre("2.4"));
  EXPECT_TRUE(get("/v1/incidents?id=2.4", "zeta")->body["incidents"].empty());
  EXPECT_EQ(get("/v1/incidents?id=2.x")->status, 400);
  EXPECT_EQ(get("/v1/incidents?before=0")->status, 400);
}

TEST_F(Feed, TheListOfChainsSaysWhenEachWasLastHarmed) {
  const Json chains = get("/v1/chains")->body["chains"];
  const std::string time = format_time(own_incident(2, 27).last_time);
  EXPECT_EQ(chains[0]["latest"], Json({{"drop", time}, {"heavy_drop", time}}));
  EXPECT_EQ(chains[1]["latest"], Json({{"tampering", format_time(own_incident(2, 28).last_time)}}));
}

TEST_F(Feed, StreamsShareOnePollWhateverTheirFilters) {
  std::vector<std::pair<std::shared_ptr<Exchange>, size_t>> streams;
  for (int i = 0; i < 50; ++i) {
    for (const auto& [query, wanted] :
         {std::pair("last=0", 2), {"last=0&chain=voice", 1}, {"last=1&type=drop", 2}, {"limit=7", 32}})
      streams.emplace_back(send(std::string("/v1/incidents?follow=true&") + query), wanted);
  }
  world.run_for(2 * kSecond);
  size_t calls = 0;
  world.network().filter = [&](const sim::Packet& packet) {
    calls += packet.from == "gateway:0" ? 1 : 0;
    return Nanos{0};
  };
  save(kWeb, {own_incident(2, 40)});
  save(kVoice, {own_incident(2, 40, Kind::kInject)});
  world.run_for(3 * kSecond);
  EXPECT_LT(calls, 50);
  for (const auto& [stream, wanted] : streams) {
    ASSERT_THAT(stream->lines_with("id"), SizeIs(wanted));
    ASSERT_EQ(stream->lines_with("status").back()["status"]["freshness"]["behind"], false);
  }
}

TEST_F(Feed, AStreamOfOneChainIsNotBehindForAnother) {
  sink().release(kWeb);
  const auto voice = send("/v1/incidents?follow=true&chain=voice");
  const auto both = send("/v1/incidents?follow=true");
  world.run_for(4 * kSecond);
  EXPECT_EQ(voice->lines_with("status").back()["status"]["freshness"]["behind"], false);
  EXPECT_EQ(both->lines_with("status").back()["status"]["freshness"]["behind"], true);
}

TEST_F(Feed, CostlyRequestsWaitTheirTenantsTurnAndNoOthers) {
  for (ChainId id = 10; id < 1010; ++id) directory.add_chain(id, "zeta", std::to_string(id), 1);
  std::vector<std::shared_ptr<Exchange>> flood(300);
  for (auto& exchange : flood) exchange = send("/v1/chains", "zeta");
  EXPECT_EQ(get("/v1/chains")->status, 200);
  const auto count = [&](int status) { return std::ranges::count(flood, status, &Exchange::status); };
  EXPECT_EQ(count(0) + count(200), tenant::kRequestsWaiting + 4);
  EXPECT_LE(count(200), 4);
  world.run_for(kSecond);
  EXPECT_THAT(count(200), testing::AllOf(testing::Gt(15), testing::Lt(30)));
}

TEST_F(Feed, AFullGatewayTakesAStreamFromTheTenantWithMost) {
  directory.set_tenant("late", "late");
  std::vector<std::shared_ptr<Exchange>> streams;
  streams.reserve(tenant::kMaxStreams);
  for (size_t i = 0; i < tenant::kMaxStreams; ++i) {
    streams.push_back(send("/v1/chains/web/verdicts?follow=true&verdict=clean",
                           i < tenant::kMaxStreamsPerTenant ? "zeta" : "acme"));
  }
  world.run_for(500 * kMillisecond);
  EXPECT_EQ(get("/v1/incidents?follow=true", "late")->status, 200);
  EXPECT_EQ(std::ranges::count(streams, true, &Exchange::ended), 1);
  EXPECT_TRUE(streams[tenant::kMaxStreamsPerTenant - 1]->ended);
}

TEST(DatedStreams, H721_AllGetAnIncidentOfTheirPeriodHoweverManyTheyAre) {
  Cluster cluster;
  cluster.claim(Cluster::kWeb);
  cluster.claim(Cluster::kVoice);
  cluster.world.run_for(60 * kSecond);
  const std::string path = "/v1/incidents?follow=true&until=";
  std::vector<std::shared_ptr<Exchange>> streams(3 * tenant::kReadsWaiting);
  for (auto& stream : streams)
    stream = cluster.send(path + format_time(cluster.gateway(0).wall() + 3600 * kSecond));
  const auto past = cluster.send(path + "30s");
  cluster.world.run_for(3 * kSecond);
  cluster.save(Cluster::kWeb, {tampered(2, 0)});
  cluster.world.run_for(2 * kSecond);
  for (const auto& stream : streams) {
    ASSERT_THAT(stream->lines_with("id"), SizeIs(1));
    ASSERT_EQ(stream->lines_with("status").back()["status"]["freshness"]["behind"], false);
  }
  EXPECT_THAT(past->lines_with("id"), SizeIs(0));
}

TEST(LongFeed, N2620_ItsNewestIncludeOneThatGrowsDuringTheSearch) {
  Cluster cluster;
  cluster.directory.add_chain(5, "acme", "harmed", 1);
  cluster.save(5, {tampered(2, 0, Kind::kModify)});
  for (uint64_t batch = 0; batch < 25; ++batch) {
    std::vector<Verdict> slight;
    slight.reserve(100);
    for (uint64_t n = 0; n < 100; ++n) slight.push_back(own_incident(2, batch * 100 + n));
    cluster.save(Cluster::kWeb, slight);
  }
  cluster.get("/v1/incidents?last=1");
  cluster.world.network().filter = [](const sim::Packet& packet) {
    return packet.method == ledger::kReadIncidents && packet.is_reply ? 600 * kMillisecond : 0;
  };
  const auto read = cluster.send("/v1/incidents?last=10&severity=critical");
  cluster.world.run_for(10 * kMillisecond);
  cluster.world.network().filter = {};
  cluster.save(5, {tampered(2, 1, Kind::kModify)});
  ASSERT_EQ(read->status, 0);
  cluster.world.run_for(3 * kSecond);
  EXPECT_THAT(column(read->body["incidents"], "id"), ElementsAre("5.0"));
}

}  // namespace
}  // namespace cw::node::test
