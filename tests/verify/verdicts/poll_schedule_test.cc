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
  const Nanos zero_ = process_.now();
  std::vector<std::pair<int, Chains>> rounds_;
  PollSchedule schedule_{process_, [this](const Chains& only) {
                           rounds_.emplace_back((process_.now() - zero_ + kMillisecond / 2) / kMillisecond,
                                                only);
                         }};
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

}  // namespace
}  // namespace cw::verify::poll_schedule_test
