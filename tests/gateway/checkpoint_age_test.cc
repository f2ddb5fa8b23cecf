// A claim dates its chain's checkpoint, though the ledger has changed its leader since.
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

class DatedCheckpoint {
 public:
  explicit DatedCheckpoint(uint64_t seed) : cluster(seed) {
    for (int i = 0; i < Cluster::kReplicas; ++i) cluster.replica(i).set_drift(500.0 * (i % 3 - 1));
    cluster.world.run_for(11 * kSecond + cluster.world.dice().between(0, 5 * kSecond));
    const SavedChain saved = claim();
    bool is_saved = false;
    sent_at_ = cluster.world.now();
    cluster.sink().append({Cluster::kWeb, saved.epoch, 0, {}, "a mark", "a checkpoint"},
                          [&](const Status& status) { is_saved = static_cast<bool>(status); });
    EXPECT_TRUE(cluster.world.run_until([&] { return is_saved; }, 60 * kSecond));
    saved_at_ = cluster.world.now();
  }

  // As when a server that has both is lost.
  sim::Process& lose_leader_and_verifier() {
    sim::Process& leader = *cluster.leader(1);
    leader.power_off();
    cluster.verifier().restart();
    return leader;
  }

  SavedChain claim() {
    std::optional<SavedChain> saved;
    cluster.sink().claim(
        Cluster::kWeb, 1, ++assignment_, [] { return kLongAgo; },
        [&](const Result<SavedChain>& answer) { saved = *answer; });
    EXPECT_TRUE(cluster.world.run_until([&] { return saved.has_value(); }, 60 * kSecond));
    return saved.value_or(SavedChain());
  }

  // It may be too great only by the clocks' drift.
  void expect_true_age(const SavedChain& saved) {
    const Nanos most = cluster.world.now() - sent_at_;
    const Nanos least = cluster.world.now() - saved_at_ - 50 * kMillisecond;
    EXPECT_THAT(saved.checkpoint_age,
                testing::Optional(testing::AllOf(testing::Ge(least - least / 2000),
                                                 testing::Le(most + most / 2000 + kMillisecond))));
  }

  Cluster cluster;

 private:
  uint64_t assignment_ = 0;
  Nanos sent_at_ = 0;
  Nanos saved_at_ = 0;
};

TEST(CheckpointAge, N4663_CountsTheTimeOfEachElectionAndNamesTheMachines) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    DatedCheckpoint story(seed);
    sim::World& world = story.cluster.world;
    std::vector machines{story.cluster.leader(1)->machine()};
    world.run_for(seed % 3 == 0 ? 0 : world.dice().between(0, 120 * kSecond));
    for (int election = 0; election < 2; ++election) {
      sim::Process& lost = story.lose_leader_and_verifier();
      const SavedChain saved = story.claim();
      story.expect_true_age(saved);
      machines.push_back(story.cluster.leader(1)->machine());
      EXPECT_THAT(saved.timed_by, testing::UnorderedElementsAreArray(machines));
      lost.start();
      world.run_for(11 * kSecond);
    }
  }
}

TEST(CheckpointAge, N4663_IsUnknownToALeaderThatNeverAskedTheLastOneTheTime) {
  DatedCheckpoint story(1);
  story.lose_leader_and_verifier();
  for (int i = 0; i < Cluster::kReplicas; ++i) story.cluster.replica(i).kill();
  story.cluster.world.run_for(3 * kSecond);
  for (int i = 0; i < Cluster::kReplicas; ++i) story.cluster.replica(i).set_machine(100 + i);
  for (int i = 0; i < Cluster::kReplicas; ++i) story.cluster.replica(i).start();
  const SavedChain saved = story.claim();
  EXPECT_EQ(saved.checkpoint, "a checkpoint");
  EXPECT_EQ(saved.checkpoint_age, std::nullopt);
  EXPECT_THAT(saved.timed_by, testing::SizeIs(2));
}

TEST(CheckpointAge, N4663_ASlowAnswerOrAnotherLeadersMeasuresNothing) {
  using ledger::LeadersClock;
  pb::LedgerMeta meta;
  meta.mutable_steady()->set_origin(5);
  meta.set_clock(102 * kSecond);
  pb::ClockReading reading;
  *reading.mutable_steady() = meta.steady();
  reading.set_clock(100 * kSecond);
  LeadersClock clock;
  clock.take(reading, 0, LeadersClock::kLongestTrip + 1);
  EXPECT_EQ(clock.would_show(meta, 10 * kSecond), std::nullopt);
  clock.take(reading, kSecond, kSecond);
  EXPECT_EQ(clock.would_show(meta, 10 * kSecond), 109 * kSecond - 2 * kMillisecond);
  meta.set_clock(101 * kSecond + LeadersClock::kLongestReach);
  EXPECT_EQ(clock.would_show(meta, 60 * kSecond), std::nullopt);
  meta.set_clock(102 * kSecond);
  meta.mutable_steady()->set_origin(6);
  EXPECT_EQ(clock.would_show(meta, 10 * kSecond), std::nullopt);
}

}  // namespace
}  // namespace cw::node::test
