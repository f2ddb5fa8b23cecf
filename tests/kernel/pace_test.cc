#include "kernel/pace.h"

#include <gtest/gtest.h>

namespace cw::kernel {
namespace {

TEST(PaceTest, FollowsWhatTurnsOfManySmallFramesTake) {
  Pace pace;
  for (const Nanos each : {12 * kMicrosecond, 2 * kMicrosecond}) {
    for (int turn = 0; turn < 200; ++turn) pace.note_turn(32 * each, 32, 3200);
    EXPECT_NEAR(pace.per_frame(), each, 100);
  }
}

TEST(PaceTest, AStallAndTurnsOfFewOrLargeFramesHardlyCount) {
  Pace pace;
  const Nanos before = pace.per_frame();
  pace.note_turn(kSecond, 32, 3200);
  for (int turn = 0; turn < 200; ++turn) {
    pace.note_turn(kMillisecond, 1, 100);
    pace.note_turn(kMillisecond, 32, 32 << 16);
  }
  EXPECT_LT(pace.per_frame(), before + kMicrosecond);
}

}  // namespace
}  // namespace cw::kernel
