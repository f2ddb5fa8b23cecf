// Holds reads by a duration to when each block really was, through steps of the tagger's clock and outages.

#include <random>

#include "base/text.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::IsSubsetOf;
using testing::IsSupersetOf;
using testing::SizeIs;

// Each block is a finding of a flow of its own, so it is an incident too.
class History : public Cluster {
 public:
  explicit History(uint64_t seed = 1) : Cluster(seed) {
    claim(kWeb);
    world.run_for(6 * kSecond);
  }

  void step_clock(Nanos error) { error_ = error; }

  void add_block() {
    Verdict& verdict = backlog_.emplace_back(own_incident(kFirstOwnFlow + times_.size(), 0, Kind::kModify));
    times_.push_back(wall());
    verdict.first_time = verdict.last_time = (wall() + error_) / kMicrosecond * kMicrosecond;
    if (!down_) save(kWeb, std::exchange(backlog_, {}));
  }

  void begin_outage() {
    if (!std::exchange(down_, true)) complete_at[kWeb] = [last = verifier().now()](Nanos) { return last; };
  }

  void end_outage() {
    down_ = false;
    // In one append, the incidents of over 32 flows would be joined.
    for (const Verdict& verdict : std::exchange(backlog_, {})) save(kWeb, {verdict});
    complete_at.clear();
    world.run_for(kSecond);
  }

  // The sequence numbers of the blocks from so many seconds ago.
  std::vector<Json> between(int since, int until) {
    std::vector<Json> sequences;
    for (size_t i = 0; i < times_.size(); ++i) {
      if (times_[i] >= wall() - since * kSecond && times_[i] <= wall() - until * kSecond)
        sequences.emplace_back(i);
    }
    return sequences;
  }

  // The same, by each kind of read.
  std::vector<std::vector<Json>> read(int since, int until) {
    const auto date = [&](int ago) { return format_time(wall() - ago * kSecond); };
    std::vector<std::vector<Json>> reads;
    for (const std::string& query : {fmt::format("?since={}s&until={}s&limit=1000", since, until),
                                     fmt::format("?since={}s&until={}s&last=1000", since, until),
                                     fmt::format("?since={}&until={}&limit=1000", date(since), date(until)),
                                     fmt::format("?since={}&until={}s&last=1000", date(since), until)}) {
      reads.push_back(column(get("/v1/chains/web/verdicts" + query)->body["verdicts"], "sequence"));
      reads.emplace_back();
      for (const Json& id :
           column(get("/v1/incidents" + query + "&chain=web&type=tampering")->body["incidents"], "id"))
        reads.back().emplace_back(std::stoi(id.get<std::string>().substr(2)));
    }
    return reads;
  }

  // A block every few seconds. `between_blocks` runs when the clock may step.
  void wander(std::mt19937_64& random, const std::function<void()>& between_blocks) {
    for (uint64_t left = 5 + random() % 20; left > 0; --left) {
      if (random() % 8 == 0) begin_outage();
      between_blocks();
      world.run_for(static_cast<Nanos>(500 + random() % 6000) * kMillisecond);
      add_block();
    }
    end_outage();
    if (random() % 4 != 0) return;
    leader(1)->restart();
    world.run_for(8 * kSecond);
  }

 private:
  Nanos wall() { return gateway(0).wall(); }

  Nanos error_ = 0;
  bool down_ = false;
  std::vector<Nanos> times_;
  std::vector<Verdict> backlog_;
};

class Periods : public testing::TestWithParam<uint64_t> {};

TEST_P(Periods, HoldEveryBlockOfTheirTimeWhateverTheClockDid) {
  std::mt19937_64 random(GetParam());
  History history(GetParam());
  for (int round = 0; round < 6; ++round) {
    history.wander(random, [&] {
      constexpr std::array kErrors{0, 0, 0, 300, -300, 3600, -3600};
      if (random() % 6 == 0) history.step_clock(kErrors[random() % kErrors.size()] * kSecond);
    });
    for (int i = 0; i < 5; ++i) {
      const int until = static_cast<int>(random() % 60);
      const int since = until + static_cast<int>(random() % 120);
      const std::vector<Json> due = history.between(since - 2, until + 2);
      for (const auto& found : history.read(since, until))
        ASSERT_THAT(found, IsSupersetOf(due)) << "round " << round << ", " << since << " to " << until;
    }
  }
}

TEST_P(Periods, HoldNoOtherWhileTheChainIsOnTime) {
  std::mt19937_64 random(GetParam());
  History history(GetParam());
  for (int round = 0; round < 90; ++round) {
    history.world.run_for(static_cast<Nanos>(500 + random() % 6000) * kMillisecond);
    history.add_block();
    const int until = static_cast<int>(random() % 30);
    const int since = until + static_cast<int>(random() % 60);
    const std::vector<Json> allowed = history.between(since + 2, until - 5);
    for (const auto& found : history.read(since, until)) ASSERT_THAT(found, IsSubsetOf(allowed));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Periods, testing::Range<uint64_t>(1, 9));

TEST(Period, HoldsTheOnlyBlockOfAChainThatAnUnseenClockDated) {
  for (const Nanos error : {3600 * kSecond, -3600 * kSecond}) {
    History history;
    history.begin_outage();
    history.world.run_for(60 * kSecond);
    history.step_clock(error);
    history.add_block();
    history.step_clock(0);
    history.world.run_for(60 * kSecond);
    history.end_outage();
    for (int i = 0; i < 3; ++i) {
      EXPECT_THAT(history.read(300, 30), testing::Each(SizeIs(1))) << error;
      history.world.run_for(10 * kSecond);
    }
  }
}

TEST(Period, IsExactAgainOnceTheWrongClockIsOutsideIt) {
  History history;
  history.add_block();
  history.step_clock(-3600 * kSecond);
  history.add_block();
  history.step_clock(0);
  for (int i = 0; i < 10; ++i) {
    history.world.run_for(10 * kSecond);
    history.add_block();
  }
  EXPECT_THAT(history.read(45, 15), testing::Each(testing::ElementsAre(7, 8, 9)));
}

TEST(Period, HoldsABacklogIfItTouchesTheOutageAndOnlyThen) {
  History history;
  history.world.run_for(60 * kSecond);
  history.begin_outage();
  history.world.run_for(400 * kSecond);
  history.step_clock(-300 * kSecond);
  history.add_block();
  history.step_clock(0);
  history.end_outage();
  EXPECT_THAT(history.read(60, 0), testing::Each(SizeIs(1)));
  EXPECT_THAT(history.read(390, 380), testing::Each(SizeIs(1)));
  EXPECT_THAT(history.read(450, 410), testing::Each(SizeIs(0)));
  history.world.run_for(70 * kSecond);
  EXPECT_THAT(history.read(60, 0), testing::Each(SizeIs(0)));
}

TEST(Period, N1562_HoldsAStalledTaggersBlockAtTheDateThatItShows) {
  History history;
  const Nanos came = history.gateway(0).wall() - 3600 * kSecond;
  Verdict verdict = tampered(kFirstOwnFlow, 0);
  verdict.first_time = verdict.last_time = came + 7 * kSecond;
  verdict.waits = {7'000'000, 7'000'000};
  history.save(Cluster::kWeb, {verdict});
  const std::string query =
      fmt::format("?since={}&until={}", format_time(came - kSecond), format_time(came + kSecond));
  EXPECT_THAT(history.get("/v1/chains/web/verdicts" + query)->body["verdicts"], SizeIs(1));
}

TEST(Period, ReachesAcrossTheTimeThatTheLedgerWasDown) {
  History history;
  history.world.run_for(60 * kSecond);
  history.add_block();
  for (int i = 0; i < Cluster::kReplicas; ++i) history.replica(i).kill();
  history.world.run_for(1000 * kSecond);
  for (int i = 0; i < Cluster::kReplicas; ++i) history.replica(i).start();
  history.world.run_for(30 * kSecond);
  history.add_block();
  EXPECT_THAT(history.read(1040, 1020), testing::Each(testing::ElementsAre(0)));
  EXPECT_THAT(history.read(10, 0), testing::Each(testing::ElementsAre(1)));
}

// A minute of clean blocks, and then a finding that arrives while nobody vouches for the chain.
class UnknownAge : public testing::Test, public Cluster {
 protected:
  UnknownAge() {
    for (uint64_t block = 0; block < 60; ++block) {
      save(kWeb, {clean(2, block)});
      world.run_for(kSecond);
    }
    complete_at[kWeb] = [](Nanos) { return kLongAgo; };
    world.run_for(10 * kSecond);
    save(kWeb, {tampered(2, 60)});
    complete_at.clear();
  }

  Json incidents_until(const std::string& ago) {
    return get("/v1/incidents?until=" + ago)->body["incidents"];
  }
};

TEST_F(UnknownAge, N2020_PutsAnIncidentInNoPeriodThatWasCompleteBeforeIt) {
  EXPECT_THAT(incidents_until("30s"), SizeIs(0));
  EXPECT_THAT(incidents_until("8s"), SizeIs(1));
}

TEST_F(UnknownAge, N2020_NorOnceTheVerdictsHaveExpired) {
  retention = 20 * kSecond;
  orders.set_history(kForever);
  world.run_for(100 * kSecond);
  EXPECT_THAT(incidents_until("130s"), SizeIs(0));
  EXPECT_THAT(incidents_until("105s"), SizeIs(1));
}

}  // namespace
}  // namespace cw::node::test
