// Why a block that is intact was not confirmed.

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::reasons_test {
namespace {

double share_with(Reason reason, const Rig::Settings& settings) {
  Rig rig(settings);
  rig.run_traffic(40 * kSecond);
  const auto all = static_cast<double>(rig.finish().packets);
  uint64_t packets = 0;
  for (const Verdict& verdict : rig.verdicts()) packets += verdict.reason == reason ? verdict.packets : 0;
  return static_cast<double>(packets) / all;
}

TEST(Reasons, H1212_AJammedChainIsNotCalledQuiet) {
  EXPECT_GT(share_with(Reason::kTimingNoise, {.rate = 35, .path = {.jam = 10 * kMillisecond}}), 0.7);
  EXPECT_LT(share_with(Reason::kTimingNoise, {.rate = 10}), 0.02);
}

TEST(Reasons, U43_AChainThatMayNotBeHeldIsNotCalledNoisy) {
  Rig::Settings settings{.rate = 200};
  settings.carries = pb::CARRIES_NONE;
  EXPECT_EQ(share_with(Reason::kTooFewCarriers, settings), 1);
}

}  // namespace
}  // namespace cw::lab::reasons_test
