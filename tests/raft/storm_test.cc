// The suite runs seeds 0 to 399. CW_SEEDS=FIRST,COUNT runs others:
//   CW_SEEDS=1000,5000 build/raft_tests --gtest_filter='*Storms*/0'

#include "tests/raft/storm.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <sstream>

namespace cw::raft::test {
namespace {

constexpr uint64_t kSeedsPerShard = 50;

class Storms : public testing::TestWithParam<uint64_t> {};

TEST_P(Storms, LoseNothingAndReadNothingStale) {
  uint64_t first = GetParam() * kSeedsPerShard;
  uint64_t count = kSeedsPerShard;
  if (const char* seeds = std::getenv("CW_SEEDS")) {
    char comma = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first >> comma >> count) << "CW_SEEDS is FIRST,COUNT";
  }
  StormReport total;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const StormReport report = Storm(seed).run();
    EXPECT_TRUE(report.violations.empty()) << "seed " << seed << ": " << report.violations.front();
    total.faults += report.faults;
    total.acknowledged += report.acknowledged;
    total.reads += report.reads;
    total.snapshots += report.snapshots;
    total.moves += report.moves;
  }
  fmt::print("{} seeds: {} faults, {} writes acknowledged, {} reads, {} snapshots, {} moves\n", count,
             total.faults, total.acknowledged, total.reads, total.snapshots, total.moves);
  if (count < kSeedsPerShard) return;
  EXPECT_GT(std::min({total.acknowledged, total.reads, total.snapshots, total.moves}), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Storms, testing::Range<uint64_t>(0, 8));

TEST(Storm, PassesTheSeedsThatOnceFailed) {
  for (const uint64_t seed : {13617, 18661, 24944})
    EXPECT_THAT(Storm(seed).run().violations, testing::IsEmpty());
}

TEST(Storm, RepeatsExactlyFromItsSeed) {
  const StormReport once = Storm(7).run();
  const StormReport again = Storm(7).run();
  EXPECT_EQ(once.events, again.events);
  EXPECT_EQ(once.acknowledged, again.acknowledged);
  EXPECT_NE(once.events, Storm(8).run().events);
}

TEST(Storm, NoticesWritesAcknowledgedBeforeTheyWereSaved) {
  std::vector<std::string> violations;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::ranges::copy(Storm(seed, Planted::kLyingDisks).run().violations, std::back_inserter(violations));
  }
  EXPECT_THAT(violations, testing::Contains(testing::HasSubstr("applied two commands")));
  EXPECT_THAT(violations, testing::Contains(testing::HasSubstr("copies on disk")));
  EXPECT_THAT(violations, testing::Contains(testing::HasSubstr("a read gave")));
}

}  // namespace
}  // namespace cw::raft::test
