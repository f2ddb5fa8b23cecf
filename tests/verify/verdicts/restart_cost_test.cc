// What a tap's restart costs in coverage.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::restart_cost_test {
namespace {

// In seconds of the reference mix. The tap is away for 200 ms, unless there is none.
double unclean_time(uint64_t seed, std::optional<size_t> place) {
  constexpr double kRate = 625;
  Rig rig({.seed = seed, .rate = kRate, .path = {.loss = 0}, .passive = true});
  rig.run_traffic(6 * kSecond + static_cast<Nanos>(seed) * 130 * kMillisecond);
  if (place) rig.tap(*place).kill();
  rig.run_traffic(200 * kMillisecond);
  if (place) rig.tap(*place).start();
  rig.run_traffic(8 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  double packets = 0;
  for (const Verdict& verdict : rig.verdicts())
    packets += verdict.outcome != Outcome::kClean && verdict.flow != kStrayFlow ? verdict.packets : 0;
  return packets / kRate;
}

// A firewall's witness costs most, since what was blocked just before may have left unseen.
TEST(RestartCost, N1443_IsUnderTwoSeconds) {
  constexpr int kSeeds = 8;
  std::array<double, 5> costs{};
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const double without = unclean_time(seed, std::nullopt);
    for (size_t place = 0; place < costs.size(); ++place)
      costs[place] += (unclean_time(seed, place) - without) / kSeeds;
  }
  EXPECT_THAT(costs, testing::Each(testing::Lt(2)));
}

}  // namespace
}  // namespace cw::lab::restart_cost_test
