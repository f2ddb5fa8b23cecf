#include <gtest/gtest.h>

#include "tests/timing/lane.h"
#include "timing/path_meter.h"

namespace cw::timing {
namespace {

Nanos longest_hold(const Plan& plan) {
  return plan.mark_bits != 0 ? plan.period_us * kMicrosecond
                             : Shape(plan.period_us, plan.noise_us).longest_hold();
}

const Planner& usual_planner() {
  static const Planner planner(kMaxDelay, 100 * kMicrosecond, kNoiseUs, kBits);
  return planner;
}

TEST(Planner, ACallCarriesAMacWithinASecond) {
  const Plan plan = usual_planner().plan({50, 50});
  EXPECT_LE(Planner::time_to_carry(plan, {50, 50}), kSecond);
  EXPECT_GT(longest_hold(plan), 2800 * kMicrosecond);
  EXPECT_EQ(plan.thinning, 0);
}

TEST(Planner, AFastSteadyLaneIsHeldUnderAMillisecond) {
  for (const double rate : {500, 5'000, 500'000}) {
    const Plan plan = usual_planner().plan({rate, rate});
    EXPECT_LT(longest_hold(plan), kMillisecond) << rate;
    EXPECT_LT(Planner::time_to_carry(plan, {rate, rate}), plan.patience_ms * kMillisecond) << rate;
  }
}

TEST(Planner, CoverageComesBeforeShortHolds) {
  EXPECT_GT(longest_hold(usual_planner().plan({5000, 5000, 0, false})), 2 * kMillisecond);
  EXPECT_GT(longest_hold(Planner(kMaxDelay, 0, 450, kBits).plan({500, 500})), 2 * kMillisecond);
}

TEST(Planner, NoHoldIsShortWhileTheNoiseIsAGuess) {
  const Planner planner(kMaxDelay, 0, kNoiseUs, kBits, true);
  for (const double rate : {500, 2000, 50'000})
    EXPECT_GT(longest_hold(planner.plan({rate, std::min(rate, 950.0)})), 2 * kMillisecond) << rate;
}

TEST(Planner, ASlowLaneOnARoughPathPlansForCalmSpells) {
  const Plan plan = Planner(kMaxDelay, 0, 5000, kBits).plan({200, 200});
  EXPECT_LT(plan.noise_us, 300);
  EXPECT_GT(plan.carriers, 100);
  EXPECT_LT(Planner::time_to_carry(plan, {200, 200}), 750 * kMillisecond);
}

TEST(Planner, ABusyLaneGetsMarksWhoseTrainsAreBounded) {
  const Planner rough(kMaxDelay, 0, 5000, kBits);
  const Plan plan = rough.plan({50'000, 950});
  EXPECT_GT(plan.mark_bits, 0);
  EXPECT_EQ(longest_hold(plan), kMaxDelay);
  EXPECT_LT(Planner::time_to_carry(plan, {50'000, 950}), 750 * kMillisecond);
  EXPECT_LE(longest_hold(rough.plan({400'000, 950})), 1300 * kMicrosecond);
}

TEST(Planner, NoPlanHoldsPastMaxDelay) {
  Dice dice(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const Nanos max_delay = (1 + dice() % 10'000) * kMicrosecond;
    const double packets = dice() >> (40 + dice() % 24);
    const Plan plan =
        Planner(max_delay, 0, dice() >> (48 + dice() % 16), kBits)
            .plan({packets, packets / static_cast<double>(1 + dice() % 100), packets / 200, dice() % 2 == 0});
    ASSERT_LE(longest_hold(plan), max_delay + kMicrosecond) << trial;
    ASSERT_GT(plan.carriers, 0) << trial;
  }
}

TEST(Modulator, StopsOnceTheMacIsCarriedOrTooLate) {
  Dice dice(2);
  const auto held = [&](Nanos gap) {
    const std::vector<Sent> packets = arrivals(500, dice, gap);
    Modulator modulator =
        usual_planner().modulator(usual_planner().plan({}), random_mac(dice), packets[0].time);
    const auto count = std::ranges::count_if(packets, [&](const Sent& packet) {
      const float before = modulator.progress();  // A carrier that leaves at once shows only here.
      return modulator.schedule({packet.digest, packet.time}).leaves != kLongAgo ||
             modulator.progress() > before;
    });
    EXPECT_TRUE(modulator.done(packets.back().time));
    return count;
  };
  EXPECT_NEAR(held(kGap), usual_planner().fewest_carriers(), 1);
  EXPECT_EQ(held(kCarryLimit / 10), 10);
}

TEST(Modulator, AFollowerThatCannotReachItsPhaseStaysBehindItsLeader) {
  Dice dice(5);
  const Plan plan = plan_of(1000);
  Modulator modulator(random_mac(dice), plan, {1000, 1000, kMaxDelay, kForever});
  int moved = 0;
  for (const Sent& packet : arrivals(1000, dice)) {
    const Nanos leader = packet.time + kMaxDelay - 300 * kMicrosecond;
    moved += modulator.schedule({packet.digest, packet.time, leader}).leaves != leader;
  }
  EXPECT_NEAR(moved, 140, 40);  // 300 us of room and a miss of up to 250, in a period of 4 ms.
}

TEST(Shape, ACarrierLeavesAtItsPhaseOrAtTheNearerEnd) {
  const Shape shape(4000, 250);
  const auto hold_us = [&](double phase) {
    return shape.nearest(phase * 0x1p32, 0, 3 * kMillisecond) / kMicrosecond;
  };
  EXPECT_EQ(hold_us(0.5), 2000);
  EXPECT_EQ(hold_us(0.85), 3000);
  EXPECT_EQ(hold_us(0.9), 0);
}

TEST(PathMeter, ReportsARoughPathSooner) {
  const auto samples_to_report = [](Nanos step) {
    PathMeter meter;
    Nanos samples = 0;
    for (; !meter.take_report(); ++samples)
      meter.observe(samples * kSecond, samples * kSecond + samples % 2 * step);
    return samples;
  };
  EXPECT_EQ(samples_to_report(250 * kMicrosecond), 24);
  EXPECT_EQ(samples_to_report(kMillisecond), 6);
}

TEST(PathMeter, IgnoresDriftStallsAndNeighbours) {
  Dice dice(3);
  PathMeter meter;
  EXPECT_FALSE(meter.take_report());
  Nanos delay = 0;
  for (Nanos sent = 0; sent < 10 * kSecond; sent += 100 * kMicrosecond) {
    if (sent % kMillisecond == 0) delay = 37 * kSecond + sent / 10'000 + normal(dice, 300);
    const bool stalled = sent % kSecond < 10 * kMillisecond;
    meter.observe(sent, sent + delay + (stalled ? 50 * kMillisecond : 0));
  }
  EXPECT_NEAR(*meter.take_report(), 300, 45);
  EXPECT_NEAR(*meter.usual_delay(), 37 * kSecond + kMillisecond, 300 * kMicrosecond);
  EXPECT_FALSE(meter.take_report());
  meter.report_again();
  EXPECT_TRUE(meter.take_report());
}

TEST(PathMeter, FollowsAClockStep) {
  PathMeter meter;
  for (Nanos sent = 0; sent < 2 * kSecond; sent += 100 * kMillisecond) {
    meter.observe(sent, sent + (sent < kSecond ? 0 : 5 * kSecond));
  }
  EXPECT_EQ(meter.usual_delay(), 5 * kSecond);
}

}  // namespace
}  // namespace cw::timing
