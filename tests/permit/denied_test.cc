#include "tests/permit/played_function.h"

namespace cw::packet::played {
namespace {

TEST(Denied, APacketOutsideAPermissionsSelectorsMayNotBeTranslated) {
  Function function(kNat);
  function.enter(segment(kInner, 0, 100), kNat);
  const Interior::Tie tie = function.leave(segment(kOuter, 0, 100));
  EXPECT_FALSE(is_allowed(tie) || is_in_doubt(tie));
  EXPECT_EQ(tie.lacks, kNat);
}

TEST(Denied, NorCut) {
  Function function(kNormalize);
  function.enter(segment(kInner, 0, 1000), kNormalize);
  EXPECT_EQ(function.leave(segment(kInner, 0, 500)).lacks, kNormalize);
}

TEST(Denied, NorRejected) {
  Function function(kReject);
  function.enter(segment(kInner, 0, 100), kReject);
  const Frame answer = reset(reversed(kInner), 77);
  EXPECT_EQ(function.leave(answer).lacks, kReject);
  function.now += 2 * Interior::kMemory;
  EXPECT_EQ(function.leave(answer).kind, kUnknown);
}

}  // namespace
}  // namespace cw::packet::played
