#include "tests/fuzz/lying_tap.h"

#include <gtest/gtest.h>

#include "base/text.h"
#include "lab/traffic/random.h"

namespace cw::test {
namespace {

class LyingTap : public testing::TestWithParam<int> {};

TEST_P(LyingTap, NeverStopsTheVerifier) {
  int judged = 0;
  for (int seed = GetParam() * 100; seed < (GetParam() + 1) * 100; ++seed) {
    lab::Random random(seed);
    std::string lies(8 * (1 + random.below(8)), 0);
    for (char& byte : lies) byte = static_cast<char>(random.bits());
    judged += run_lies(lies);
  }
  EXPECT_GT(judged, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LyingTap, testing::Range(0, 4));

TEST(LyingTapSeeds, NeverStopTheVerifier) {
  for (const std::string& lies : lies_seeds()) EXPECT_TRUE(run_lies(lies));
}

TEST(LyingTapSeeds, H1007_ARunThatPassedNothingIsNotSoughtBelow) {
  EXPECT_TRUE(run_lies(*parse_hex("0104fd090a0c7c7c83ff01fcf5bf0200")));
}

}  // namespace
}  // namespace cw::test
