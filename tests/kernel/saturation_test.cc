#include "kernel/saturation.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

namespace cw::kernel {
namespace {

// CPU 0 is offline, so the first line is CPU 1's.
class SaturationTest : public testing::Test {
 protected:
  bool is_saturated_after(uint32_t more_squeezes, uint32_t more_releases = 0) {
    squeezes += more_squeezes;
    cpus[1].releases += more_releases;
    std::istringstream counts(
        fmt::format("1a 0 {:08x} 0 0 0 0 0 0 0 0 {:08x} 00000001\n", squeezes, backlog));
    saturation.look(counts, now += 100 * kMillisecond, cpus);
    EXPECT_EQ(cpus[0].saturated, 0);
    return cpus[1].saturated != 0;
  }

  Saturation saturation;
  std::array<Cpu, 2> cpus;
  uint32_t squeezes = UINT32_MAX - 5;
  uint32_t backlog = 0;
  Nanos now = 0;
};

TEST_F(SaturationTest, OnlyFrequentSqueezesSinceTheLastLookCount) {
  EXPECT_FALSE(is_saturated_after(0));
  EXPECT_FALSE(is_saturated_after(4));
  EXPECT_TRUE(is_saturated_after(5));
  EXPECT_TRUE(is_saturated_after(0));
  now += Saturation::kLasts;
  EXPECT_FALSE(is_saturated_after(0));
}

TEST_F(SaturationTest, SoDoesALongBacklog) {
  backlog = Saturation::kLongBacklog;
  EXPECT_FALSE(is_saturated_after(0));
  ++backlog;
  EXPECT_TRUE(is_saturated_after(0));
}

TEST_F(SaturationTest, ASpellsOwnSqueezesDoNotCount) {
  is_saturated_after(0);
  EXPECT_FALSE(is_saturated_after(10, 3));
  EXPECT_TRUE(is_saturated_after(11, 3));
}

}  // namespace
}  // namespace cw::kernel
