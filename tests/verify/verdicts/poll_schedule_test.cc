#include "verify/poll_schedule.h"

#include <gmock/gmock.h>

#include "lab/sim/process.h"
#include "lab/sim/world.h"

namespace cw::verify::poll_schedule_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class Schedule : public testing::Test {
 protected:
  using Chains = std::vector<ChainId>;

  Schedule() { world_.run_for(kMillisecond); }

  Nanos at(int ms) const { return zero_ + ms * kMillisecond; }

  void add_active_chains(ChainId count) {
    for (ChainId id = 100; id < 100 + count; ++id) schedule_.set_due(id, at(100'000));
  }

  // Those after the first sweep.
  auto rounds_until(int ms) {
    world_.run_for(at(ms) - process_.now());
    return std::vector(rounds_.begin() + 1, rounds_.end());
  }

  sim::World world_{1};
  sim::Process& process_ = world_.add("verifier:1");
  Nanos zero_ = process_.now();
  Nanos last_round_ = 0;
  bool is_well_ = false;
  std::vector<std::pair<int, Chains>> rounds_;
  PollSchedule schedule_{process_,
                         [this](const Chains& only) {
                           rounds_.emplace_back((process_.now() - zero_ + kMillisecond / 2) / kMillisecond,
                                                only);
                           last_round_ = process_.now();
                         },
                         [this] { return is_well_; }};
};

TEST_F(Schedule, OnlySweepsWhileNothingIsDue) {
  add_active_chains(50);
  EXPECT_THAT(rounds_until(500), ElementsAre(Pair(240, IsEmpty()), Pair(480, IsEmpty())));
}

TEST_F(Schedule, PollsDueChainsTogetherAndLeavesOutTheRest) {
  add_active_chains(50);
  schedule_.set_due(1, at(100));
  schedule_.set_due(2, at(110));
  EXPECT_THAT(rounds_until(300), ElementsAre(Pair(115, ElementsAre(1, 2)), Pair(240, IsEmpty())));
}

TEST_F(Schedule, SweepsForADueChainIfFewWouldBeLeftOut) {
  add_active_chains(3);
  schedule_.set_due(1, at(125));
  EXPECT_THAT(rounds_until(400), ElementsAre(Pair(140, IsEmpty()), Pair(380, IsEmpty())));
}

TEST_F(Schedule, KeepsRoundsApart) {
  add_active_chains(50);
  schedule_.set_due(1, kLongAgo);
  schedule_.set_due(2, at(90));
  EXPECT_THAT(rounds_until(200), ElementsAre(Pair(80, ElementsAre(1)), Pair(160, ElementsAre(2))));
}

TEST_F(Schedule, NeverNamesAChainThatHasGoneIdle) {
  add_active_chains(50);
  schedule_.set_due(1, at(100));
  schedule_.set_due(1, kForever);
  EXPECT_THAT(rounds_until(400), testing::Each(Pair(testing::_, IsEmpty())));
}

// Its times count from a calm sweep.
class CalmSchedule : public Schedule {
 protected:
  CalmSchedule() {
    is_well_ = true;
    while (rounds_.size() < 3) world_.run_for(kMillisecond);
    zero_ = last_round_;
    rounds_.resize(1);
  }

  // From a multiple of the wall clock to the last round.
  Nanos lateness() const { return (last_round_ + process_.wall() - process_.now()) % PollSchedule::kCalmGap; }
};

TEST_F(CalmSchedule, SweepsHalfAsOften) {
  EXPECT_THAT(rounds_until(1000), ElementsAre(Pair(480, IsEmpty()), Pair(960, IsEmpty())));
}

TEST_F(CalmSchedule, PollsOnlyTheChainsThatAreDueHoweverFewAreLeftOut) {
  schedule_.set_due(1, at(130));
  schedule_.set_due(2, at(230));
  schedule_.set_due(3, at(370));
  EXPECT_THAT(rounds_until(500), ElementsAre(Pair(240, ElementsAre(1, 2)), Pair(480, IsEmpty())));
}

TEST_F(CalmSchedule, HasNoRoundForAChainThatHasGoneIdle) {
  schedule_.set_due(1, at(100));
  schedule_.set_due(1, kForever);
  EXPECT_THAT(rounds_until(500), ElementsAre(Pair(480, IsEmpty())));
}

TEST_F(CalmSchedule, EndsAtOnceForAnAlertAndThenReturns) {
  schedule_.stay_alert();
  EXPECT_THAT(rounds_until(500), ElementsAre(Pair(240, IsEmpty()), Pair(480, IsEmpty())));
  EXPECT_FALSE(schedule_.is_calm());
  rounds_until(2500);
  EXPECT_TRUE(schedule_.is_calm());
}

TEST_F(CalmSchedule, EndsWithTheNextRoundWhenAllIsNotWell) {
  is_well_ = false;
  EXPECT_THAT(rounds_until(800), ElementsAre(Pair(480, IsEmpty()), Pair(720, IsEmpty())));
}

TEST_F(CalmSchedule, K55_SweepsOnceInEachBeatWhileItHearsOfThem) {
  for (const int beat : {-1260, -540 + 30}) schedule_.note_beat(at(beat));
  EXPECT_TRUE(schedule_.is_in_step());
  EXPECT_THAT(rounds_until(2000),
              ElementsAre(Pair(720, IsEmpty()), Pair(1440, IsEmpty()), Pair(1920, IsEmpty())));
  EXPECT_FALSE(schedule_.is_in_step());
}

TEST_F(CalmSchedule, IsNotInStepWithTwoTaggersOrAReplay) {
  for (const int beat : {-1260, -1000, -540, -280, -5000, -4280}) schedule_.note_beat(at(beat));
  EXPECT_FALSE(schedule_.is_in_step());
}

TEST_F(CalmSchedule, FollowsTheWallClockWithoutWaitingForIt) {
  EXPECT_LT(lateness(), kMillisecond);
  for (const Nanos step : {-3600 * kSecond - 17 * kMillisecond, 7200 * kSecond + 95 * kMillisecond}) {
    process_.step_wall(step);
    rounds_.clear();
    world_.run_for(2 * kSecond);
    EXPECT_THAT(rounds_.size(), testing::AllOf(testing::Ge(3), testing::Le(5)));
    EXPECT_LT(lateness(), kMillisecond);
  }
}

}  // namespace
}  // namespace cw::verify::poll_schedule_test
