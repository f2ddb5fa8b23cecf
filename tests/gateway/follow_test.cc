#include "base/verdict_text.h"
#include "gateway/tenant/limits.h"
#include "raft/framing.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;

constexpr const char* kFollowWeb = "/v1/chains/web/verdicts?follow=true";

class Follow : public testing::Test, public Cluster {};

TEST_F(Follow, GivesTheLastVerdictsThenNewOnesThatMatch) {
  save(kWeb, {tampered(0, 0), tampered(0, 1), clean(0, 2)});
  const auto stream = get(std::string(kFollowWeb) + "&last=1&verdict=tampered");
  save(kWeb, {clean(0, 3), tampered(0, 4), clean(0, 5)});
  world.run_for(kSecond);
  EXPECT_THAT(column(stream->lines_with("block"), "block"), ElementsAre(1, 4));
  EXPECT_EQ(stream->lines.back()["status"]["cursor"], "1.6");
}

TEST_F(Follow, SpeaksTwiceASecondAndSaysBehindWithin2sOfLosingTheLedger) {
  claim(kWeb);
  const auto stream = get(kFollowWeb);
  Nanos heard_at = world.now();
  bool behind = false;
  stream->on_line = [&](const Json& line) {
    EXPECT_LE(world.now() - std::exchange(heard_at, world.now()), 500 * kMillisecond);
    behind = line["status"]["freshness"]["behind"];
  };
  EXPECT_FALSE(world.run_until([&] { return behind; }, 5 * kSecond));
  world.network().isolate("gateway:0");
  EXPECT_TRUE(world.run_until([&] { return behind; }, 2 * kSecond));
  world.run_for(5 * kSecond);
  world.network().heal();
  EXPECT_TRUE(world.run_until([&] { return !behind; }, 3 * kSecond));
}

TEST_F(Follow, ElapsedTimeIncludesTheWaitForATurn) {
  for (ChainId id = 10; id < 1010; ++id) directory.add_chain(id, "acme", std::to_string(id), 1);
  std::vector<std::shared_ptr<Exchange>> flood(20);
  for (auto& exchange : flood) exchange = send("/v1/chains");
  const Nanos asked_at = world.now();
  const auto stream = send(kFollowWeb);
  ASSERT_TRUE(world.run_until([&] { return !stream->lines.empty(); }, 5 * kSecond));
  ASSERT_GT(world.now() - asked_at, kSecond);
  EXPECT_NEAR(stream->lines[0]["status"]["elapsed_ms"],
              static_cast<double>(world.now() - asked_at) / kMillisecond, 5);
}

TEST_F(Follow, AFreedChainEndsItsStreamsAndItsIncidentsReadAsExpired) {
  claim(kWeb);
  const auto verdicts = get(kFollowWeb);
  const auto incidents = get("/v1/incidents?follow=true&chain=web");
  const auto all = get("/v1/incidents?follow=true");
  pb::SyncUpdate update;
  update.add_chains()->set_freed(true);
  update.mutable_chains(0)->mutable_chain()->set_id(kWeb);
  pb::TenantRecord& owner = *update.add_tenants() = directory.directory().tenants().at("acme");
  owner.mutable_last_freed()->set_revision(1);
  owner.mutable_last_freed()->set_time(gateway(0).wall());
  directory.apply(update);
  world.run_for(5 * kSecond);
  EXPECT_TRUE(verdicts->ended && incidents->ended);
  EXPECT_FALSE(all->ended);
  EXPECT_EQ(get("/v1/chains/web/verdicts")->status, 404);

  const Json page = get("/v1/incidents")->body;
  EXPECT_EQ(page["expired"], true);
  EXPECT_EQ(get("/v1/incidents?cursor=" + page["cursor"].get<std::string>())->body["expired"], false);
  EXPECT_EQ(get("/v1/incidents?since=1s")->body["expired"], false);
  EXPECT_EQ(get("/v1/incidents", "zeta")->body["expired"], false);
}

TEST_F(Follow, NamesEachChainWithin2sOfItsStopThoughAnotherIsAlreadyBehind) {
  claim(kWeb);
  const auto stream = send("/v1/follow", "acme", 0, R"({"chains": [{"name": "web"}, {"name": "voice"}]})");
  const auto behind = [&] { return stream->lines.back()["status"]["behind_chains"].size(); };
  for (int trial = 0; trial < 10; ++trial) {
    complete_at.clear();
    world.run_for(kSecond + trial * 37 * kMillisecond);
    ASSERT_EQ(behind(), 1);
    complete_at[kWeb] = [stopped = verifier().now()](Nanos) { return stopped; };
    EXPECT_TRUE(world.run_until([&] { return behind() == 2; }, 2 * kSecond));
  }
}

// A quiet chain's verdicts come 1.7 s after their blocks.
TEST_F(Follow, AReaderThatCountsTheAgeItselfNeverFindsAQuietChainBehind) {
  complete_at[kWeb] = [](Nanos now) { return now - 1700 * kMillisecond; };
  claim(kWeb);
  const auto stream = get(kFollowWeb);
  Nanos lapses = kForever;
  stream->on_line = [&](const Json& line) {
    lapses = world.now() + ledger::kBehindAfter -
             line["status"]["freshness"]["age_ms"].get<Nanos>() * kMillisecond;
  };
  EXPECT_FALSE(world.run_until([&] { return world.now() > lapses; }, 10 * kSecond));
  EXPECT_NE(lapses, kForever);
}

TEST_F(Follow, AChainWithNoVerifierYetIsBehindAndHoldsUpNoOther) {
  directory.add_chain(kVoice, "acme", "voice", 0);
  save(kWeb, {clean(0, 0)});
  const auto stream = send("/v1/follow", "acme", 0, R"({"chains": [{"name": "web"}, {"name": "voice"}]})");
  world.run_for(kSecond);
  ASSERT_THAT(column(stream->lines_with("block"), "chain"), ElementsAre("web"));
  EXPECT_EQ(stream->lines.back()["status"]["behind_chains"], Json::array({"voice"}));
  directory.add_chain(kVoice, "acme", "voice", group_of(kVoice));
  save(kVoice, {clean(0, 0)});
  world.run_for(kSecond);
  EXPECT_THAT(column(stream->lines_with("block"), "chain"), ElementsAre("web", "voice"));
  EXPECT_EQ(stream->lines.back()["status"]["behind_chains"], Json::array());
}

TEST_F(Follow, OneStreamCarriesChainsOfSeveralGroups) {
  save(kWeb, {clean(0, 0), clean(0, 1)});
  const auto stream =
      send("/v1/follow", "acme", 0, R"({"chains": [{"name": "web", "cursor": "1.1"}, {"name": "voice"}]})");
  world.run_for(kSecond);
  EXPECT_EQ(stream->lines.back()["status"]["behind_chains"], Json::array({"voice"}));
  save(kVoice, {clean(0, 0)});
  world.run_for(kSecond);
  EXPECT_THAT(column(stream->lines_with("block"), "cursor"), ElementsAre("1.2", "2.1"));
  EXPECT_EQ(stream->lines.back()["status"]["freshness"]["behind"], false);
}

TEST_F(Follow, MalformedListsOfChainsAreRefused) {
  for (const char* body :
       {"x", "[]", R"({"chains": []})", R"({"chains": [{"name": 1}]})", R"({"chains": 1})"}) {
    const auto stream = send("/v1/follow", "acme", 0, body);
    world.run_for(kMillisecond);
    EXPECT_EQ(stream->status, 400) << body;
  }
}

TEST_F(Follow, ASlowReaderHoldsLittleMemoryAndMissesNothing) {
  claim(kWeb);
  const auto stream = get(kFollowWeb);
  uint64_t next = 0;
  stream->on_line = [&](const Json& line) { next += line.value("sequence", UINT64_MAX) == next ? 1 : 0; };
  stream->reading = false;
  lab::VerdictMaker maker(1, kWeb, 999);
  for (int round = 0; round < 30; ++round) save(kWeb, maker.next_round());
  EXPECT_LT(stream->bytes, 2 * tenant::kStreamBacklogBytes);
  stream->start_reading();
  EXPECT_TRUE(world.run_until([&] { return next == maker.made(); }, 10 * kSecond));
}

TEST_F(Follow, AStreamThatCannotCatchUpIsBehindThoughTheLedgerIsCurrent) {
  claim(kWeb);
  const auto stream = get(kFollowWeb);
  world.network().filter = [](const sim::Packet& packet) {
    return packet.method == ledger::kReadVerdicts ? kForever : 0;
  };
  save(kWeb, lab::VerdictMaker(1, kWeb, 5'000).next_round());  // Too many for a poll.
  world.run_for(3 * kSecond);
  EXPECT_EQ(stream->lines.back()["status"]["freshness"]["behind"], true);
  EXPECT_EQ(get("/v1/chains")->body["chains"][0]["freshness"]["behind"], false);
}

TEST_F(Follow, AStreamThatIsCatchingUpIsCompleteAsFarAsItHasCome) {
  claim(kWeb);
  const auto stream = get(kFollowWeb);
  Nanos complete = kLongAgo;
  stream->on_line = [&](const Json& line) {
    if (line.contains("status"))
      complete = world.now() - line["status"]["freshness"]["age_ms"].get<Nanos>() * kMillisecond;
  };
  world.network().filter = [](const sim::Packet& packet) {
    return packet.method == ledger::kReadVerdicts && packet.is_reply ? 600 * kMillisecond : 0;
  };
  lab::VerdictMaker maker(1, kWeb, 3'000);
  save(kWeb, maker.next_round());
  world.run_for(400 * kMillisecond);
  const Nanos more_came = world.now();
  for (int round = 0; round < 4; ++round) save(kWeb, maker.next_round());
  world.run_for(1400 *
                kMillisecond);  // Two reads have come back, so it has the first round and not the second.
  EXPECT_GT(complete, more_came - 200 * kMillisecond);
  EXPECT_LT(complete, more_came + 50 * kMillisecond);
}

TEST_F(Follow, FiveThousandShareOnePollAndOneMoreIsRefused) {
  claim(kWeb);
  std::vector<std::shared_ptr<Exchange>> streams(tenant::kMaxStreamsPerTenant);
  for (auto& stream : streams) stream = send(kFollowWeb);
  EXPECT_EQ(get(kFollowWeb)->status, 429);
  EXPECT_EQ(get(kFollowWeb, "zeta")->status, 200);
  size_t calls = 0;
  world.network().filter = [&](const sim::Packet& packet) {
    calls += packet.from == "gateway:0" ? 1 : 0;
    return Nanos{0};
  };
  save(kWeb, {clean(0, 0)});
  world.run_for(200 * kMillisecond);
  EXPECT_TRUE(std::ranges::all_of(
      streams, [](const auto& stream) { return stream->lines_with("block").size() == 1; }));
  EXPECT_LT(calls, 20);

  streams[0]->end();
  world.run_for(200 * kMillisecond);
  EXPECT_EQ(get(kFollowWeb)->status, 200);
}

TEST_F(Follow, EndsWhenItsTokenIsRotated) {
  const auto stream = get(kFollowWeb);
  directory.set_tenant("acme", "new");
  world.run_for(300 * kMillisecond);
  EXPECT_TRUE(stream->ended);
  EXPECT_TRUE(stream->lines.back().contains("error"));
}

// A verifier writes and a tenant follows, while messages are lost, repeated and held up, replicas and
// gateways die or pause, and clocks drift and step.
class Storm : public testing::TestWithParam<uint64_t>, public Cluster {
 protected:
  static constexpr Nanos kRound = 200 * kMillisecond;

  Storm() : Cluster(GetParam()) {}

  // Round r leaves the chain r rounds after the start, whether or not the verifier keeps up.
  Nanos complete_in_truth(uint64_t verdicts) const {
    return start_ + static_cast<Nanos>(verdicts / kPerRound) * kRound;
  }

  void start() {
    world.network().weather = {.lost = 0.01, .repeated = 0.02, .late = 0.01};
    for (int i = 0; i < kReplicas; ++i) replica(i).set_drift(i % 2 == 0 ? 100 : -100);
    start_ = world.now();
    const auto complete = [this] {
      return verifier().now() -
             std::max<Nanos>(world.now() - complete_in_truth(writer_.saved()), 0) * 1001 / 1000;
    };
    writer_.start(1, complete, 0, [this] { return stopping_; });
    follow();
  }

  void follow() {
    if (stream_) stream_->end();
    stream_ = send(fmt::format("{}&cursor=1.{}", kFollowWeb, read_), "acme", through_ ^= 1);
    stream_->on_line = [this](const Json& line) { check(line); };
  }

  void check(const Json& line) {
    if (!line.contains("status")) {
      ASSERT_EQ(line["sequence"], read_++);
      ASSERT_TRUE(writer_.maker().is_right(*verdict_from_json(line)));
      return;
    }
    const Json& freshness = line["status"]["freshness"];
    behind_ = freshness["behind"];
    if (freshness["age_ms"].is_null()) return;
    EXPECT_GE(freshness["age_ms"].get<Nanos>() * kMillisecond * 1001 / 1000,
              world.now() - complete_in_truth(read_));
  }

  void strike() {
    sim::Process& victim =
        random_.chance(0.6) && leader(1) != nullptr ? *leader(1) : replica(random_.below(kReplicas));
    const uint64_t fault = random_.below(6);
    if (fault == 0) victim.power_off();
    if (fault == 1) victim.pause();
    if (fault == 2) world.network().isolate(victim.address());
    if (fault == 3) verifier().pause();
    if (fault == 4) victim.step_wall(37 * kSecond);
    if (fault == 5) {
      gateway(through_).restart();
      follow();
    }
    world.run_for(static_cast<Nanos>(random_.below(4 * kSecond)));
    world.network().heal();
    verifier().resume();
    victim.resume();
    victim.start();
    world.run_for(static_cast<Nanos>(random_.below(2 * kSecond)));
  }

  static constexpr uint64_t kPerRound = 4;
  lab::Random random_{GetParam()};
  lab::VerdictWriter writer_{{GetParam(), kWeb, kPerRound - 1}, sink(), [this](Nanos, Runtime::Task task) {
                               verifier().after(
                                   std::max<Nanos>(complete_in_truth(writer_.saved()) - world.now(), 0),
                                   std::move(task));
                             }};
  Nanos start_ = 0;
  bool stopping_ = false;
  std::shared_ptr<Exchange> stream_;
  uint64_t through_ = 0;
  uint64_t read_ = 0;
  bool behind_ = true;
};

TEST_P(Storm, EveryVerdictIsReadOnceAndNoStatusIsFresherThanTheTruth) {
  start();
  for (int i = 0; i < 12; ++i) strike();
  world.network().weather = {};
  world.run_for(20 * kSecond);
  EXPECT_FALSE(behind_);
  stopping_ = true;
  world.run_for(kSecond);
  EXPECT_TRUE(writer_.finished() && writer_.status());
  EXPECT_EQ(read_, writer_.maker().made());
  EXPECT_GT(read_, 400);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Storm, testing::Range<uint64_t>(0, 40));

TEST_F(Follow, AmongThousandsOnlyTheChainsThatChangeCostBytes) {
  constexpr ChainId kLast = 2500;
  Json chains = Json::array({{{"name", "web"}}});
  for (ChainId id = 5; id <= kLast; ++id) {
    directory.add_chain(id, "acme", std::to_string(id), group_of(id));
    chains.push_back({{"name", std::to_string(id)}});
  }
  complete_at[kWeb] = [](Nanos now) { return now - 1700 * kMillisecond; };
  claim(kWeb);
  claim(kLast);
  const auto stream = send("/v1/follow", "acme", 0, Json{{"chains", chains}}.dump());
  world.run_for(kSecond);

  size_t messages = 0;
  size_t largest = 0;
  world.network().filter = [&](const sim::Packet& packet) {
    if (packet.method != ledger::kPoll) return Nanos{0};
    ++messages;
    largest = std::max(largest, packet.bytes.size());
    return Nanos{0};
  };
  world.run_for(2 * kSecond);
  EXPECT_GE(messages, 2 * 40);
  EXPECT_LT(largest, 40 + 25);  // The 25 are the reading of the leader's clock.
  EXPECT_EQ(stream->lines.back()["status"]["behind_chains"].size(), chains.size() - 2);

  save(kLast, {clean(0, 0)});
  world.run_for(100 * kMillisecond);
  EXPECT_EQ(stream->lines_with("block").size(), 1);
}

TEST_F(Follow, ChainsInEveryPartOfAPollGetTheirNews) {
  constexpr ChainId kLast = 1300;
  Json chains = Json::array();
  for (ChainId id = 5; id <= kLast; ++id) {
    directory.add_chain(id, "acme", std::to_string(id), group_of(id));
    chains.push_back({{"name", std::to_string(id)}});
  }
  const auto stream = send("/v1/follow", "acme", 0, Json{{"chains", chains}}.dump());
  for (const ChainId id : {5U, 504U, 505U, kLast}) save(id, {clean(0, 0)});
  world.run_for(100 * kMillisecond);
  EXPECT_THAT(column(stream->lines_with("block"), "chain"), ElementsAre("5", "504", "505", "1300"));
}

}  // namespace
}  // namespace cw::node::test
