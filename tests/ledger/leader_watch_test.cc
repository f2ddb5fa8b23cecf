#include "ledger/leader_watch.h"

#include <gtest/gtest.h>

namespace cw::ledger {
namespace {

// Two clocks, and a watch of one by the other. A call takes 1 ms each way.
class LeaderWatchTest : public testing::Test {
 protected:
  LeaderWatchTest() {
    read();
    read();
  }

  void pass(Nanos time) {
    own_ += time;
    leaders_ += time + time / kSecond * gain_each_second_;
  }

  pb::ClockWatch read() {
    pb::ClockWatch reading = watch_.question();
    asked_at_ = own_;
    pass(kMillisecond);
    reading.set_clock(clock_);
    reading.set_now(leaders_);
    pass(kMillisecond);
    watch_.take(reading, asked_at_, own_);
    return reading;
  }

  void watch_for(int seconds) {
    for (int i = 0; i < seconds; ++i) {
      pass(kSecond);
      read();
    }
  }

  Age checked(Age age) {
    const pb::ClockWatch reading = read();
    return watch_.checked(age, reading, asked_at_);
  }

  LeaderWatch watch_;
  uint64_t clock_ = 7;
  Nanos own_ = 500 * kSecond;
  Nanos leaders_ = 90'000 * kSecond;
  Nanos asked_at_ = 0;
  Nanos gain_each_second_ = 0;
};

TEST_F(LeaderWatchTest, LeavesAgesAloneAfterADayOfDriftEitherWay) {
  for (const Nanos gain : {500 * kMicrosecond, -500 * kMicrosecond}) {
    gain_each_second_ = gain;
    watch_for(86'400);
    EXPECT_EQ(checked(100), 100);
    EXPECT_EQ(checked(1900), 1900);
    EXPECT_NEAR(checked(3'600'000), 3'600'000, 10'000);
  }
}

TEST_F(LeaderWatchTest, AddsAStandstillOnlyToWhatMayHaveComeBeforeIt) {
  watch_for(10);
  own_ += 5 * kSecond;
  EXPECT_NEAR(checked(300), 5300, 10);
  watch_for(3);
  EXPECT_NEAR(checked(3300), 8300, 10);
  EXPECT_EQ(checked(300), 300);
}

// A verifier may have counted the leader's clock on into the standstill, and its report been held up.
TEST_F(LeaderWatchTest, DoubtsAMomentJustAfterAStandstill) {
  watch_for(10);
  own_ += 5 * kSecond;
  read();
  pass(500 * kMillisecond);
  EXPECT_NEAR(checked(100), 5100, 10);
}

TEST_F(LeaderWatchTest, SeesAStandstillThatFollowsOneOfItsOwnClock) {
  watch_for(10);
  leaders_ += 20 * kSecond;
  watch_for(1);
  own_ += 5 * kSecond;
  EXPECT_NEAR(checked(300), 5300, 50);
}

TEST_F(LeaderWatchTest, TakesNoAgeThatWasGivenForAnotherWatch) {
  watch_for(3);
  const pb::ClockWatch held_up = read();
  for (const uint64_t clock : {8, 7, 7}) {
    clock_ = clock;
    read();
  }
  EXPECT_EQ(watch_.checked(300, held_up, own_), kUnknownAge);
  EXPECT_EQ(checked(300), 300);
}

}  // namespace
}  // namespace cw::ledger
