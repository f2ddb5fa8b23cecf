#include "gateway/tenant/stream_allowance.h"

#include <gtest/gtest.h>

namespace cw::node::tenant::stream_allowance_test {
namespace {

constexpr size_t kMegabyte = 1'000'000;

// The megabytes that a greedy reader gets in a second.
size_t read_a_second(StreamAllowance& allowance) {
  size_t bytes = 0;
  for (Nanos time = 0; time < kSecond; time += StreamAllowance::kTick) {
    for (; !allowance.is_spent(); bytes += 1000) allowance.spend(1000);
    allowance.end_tick(true);
  }
  return (bytes + kMegabyte / 2) / kMegabyte;
}

void wait(StreamAllowance& allowance, Nanos time, bool has_streams) {
  for (; time > 0; time -= StreamAllowance::kTick) allowance.end_tick(has_streams);
}

TEST(StreamAllowance, AFollowerCatchesUpAtTwiceItsRateForTwoSecondsAtMost) {
  StreamAllowance allowance;
  wait(allowance, 60 * kSecond, true);
  EXPECT_EQ(read_a_second(allowance), 200);
  EXPECT_EQ(read_a_second(allowance), 200);
  EXPECT_EQ(read_a_second(allowance), 100);
}

TEST(StreamAllowance, ATenantWithNoStreamSavesNothing) {
  StreamAllowance allowance;
  wait(allowance, kSecond, true);
  wait(allowance, kSecond, false);
  EXPECT_EQ(read_a_second(allowance), 100);
}

}  // namespace
}  // namespace cw::node::tenant::stream_allowance_test
