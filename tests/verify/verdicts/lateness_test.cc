// Ways in which verdicts are still late, or a backlog is still lost. Times are simulated.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::lateness_test {
namespace {

constexpr Nanos kBehind = 2 * kSecond;

// Does `upset` to a quiet chain at each of many moments, and returns how far it was behind at worst.
Nanos worst_lag(const std::function<void(Rig&)>& upset) {
  Nanos worst = 0;
  for (Nanos moment = 4 * kSecond; moment < 6 * kSecond; moment += 50 * kMillisecond) {
    Rig rig({.rate = 10});
    rig.run_traffic(moment);
    upset(rig);
    for (int look = 0; look < 600; ++look) {
      rig.run_traffic(5 * kMillisecond);
      worst = std::max(worst, rig.lag());
    }
  }
  return worst;
}

TEST(Lateness, AQuietChainIsCurrent) {
  EXPECT_LT(worst_lag([](Rig&) {}), kBehind);
}

TEST(Lateness, Open_K88_AShortStallLeavesAQuietChainCurrent) {
  const Nanos worst = worst_lag([](Rig& rig) {
    rig.verifier().pause();
    rig.run_traffic(400 * kMillisecond);
    rig.verifier().resume();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst, kBehind), "");
}

TEST(Lateness, AQuietChainIsCurrentAgainASecondAfterAMove) {
  const Nanos worst = worst_lag([](Rig& rig) {
    rig.move(0);
    rig.run_traffic(kSecond);
  });
  EXPECT_LT(worst, kBehind);
}

// The simulator gives each step on a side thread the time of a disk's write.
class HeavyChain : public testing::Test {
 protected:
  // The heir begins after the controller's 1.4 s.
  void fail_over() {
    rig_.run_traffic(2 * kSecond);
    rig_.verifier().kill();
    rig_.run_traffic(1400 * kMillisecond);
    rig_.verifier().start();
  }

  Rig rig_{{.rate = 40'000}};
};

TEST_F(HeavyChain, ReadsAsBehindAfterAFailoverUntilItHasCaughtUp) {
  rig_.verifier().set_disk_time(500 * kMillisecond);
  fail_over();
  rig_.run_traffic(600 * kMillisecond);
  EXPECT_GE(rig_.lag(), kBehind);
  rig_.verifier().set_disk_time(kMillisecond);
  rig_.run_traffic(4 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
}

// A benchmark waits 20 s for the last verdicts. Here a step takes longer than that, for a whole minute.
TEST_F(HeavyChain, G5_GetsEveryVerdictOrRecordHoweverLate) {
  fail_over();
  rig_.verifier().set_disk_time(25 * kSecond);
  Nanos most_lag = 0;
  for (int second = 0; second < 60; ++second) {
    rig_.run_traffic(kSecond);
    most_lag = std::max(most_lag, rig_.lag());
  }
  EXPECT_GT(most_lag, 20 * kSecond);
  rig_.verifier().set_disk_time(kMillisecond);
  rig_.world().run_for(40 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  EXPECT_THAT(rig_.finish().kinds_of_wrong,
              testing::Not(testing::Contains(testing::AnyOf(Audit::kFalseClean, Audit::kSkipped))));
}

// Open: K63
TEST_F(HeavyChain, Open_K58_K63_LosesOnlyWhatItsTapsLost) {
  fail_over();
  rig_.tap(0).restart();
  rig_.verifier().set_disk_time(8 * kSecond);
  for (int second = 0; second < 22; ++second) rig_.run_traffic(kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig_.verifier_stats().backlogs_skipped, 0), "");
}

}  // namespace
}  // namespace cw::lab::lateness_test
