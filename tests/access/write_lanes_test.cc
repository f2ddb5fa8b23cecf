#include "access/write_lanes.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "access/rations.h"

namespace cw::node {
namespace {

TEST(WriteLanes, AHeavyCommandIsBulkWhateverItsSenderSays) {
  WriteLanes lanes;
  EXPECT_FALSE(lanes.enter({"edge", 1, "acme", 2000, 50'000})->bulk);
  EXPECT_TRUE(lanes.enter({"edge", 1, "acme", 150'000, 4'000'000})->bulk);
}

TEST(WriteLanes, AServerThatFloodsIsRefusedAloneUntilItsCommandsAreAnswered) {
  WriteLanes lanes;
  std::vector<WriteLanes::Place> places;
  while (const auto place = lanes.enter({"thief", 1, "acme", 100, 200})) {
    places.push_back(*place);
    ASSERT_LE(places.size(), 16);
  }
  EXPECT_EQ(std::ranges::count(places, false, &WriteLanes::Place::bulk), 8);
  EXPECT_TRUE(lanes.enter({"edge", 1, "acme", 500'000, 3'000'000, true}));
  EXPECT_TRUE(lanes.enter({"thief", 1, "other", 500'000, 3'000'000, true}));
  places.clear();
  EXPECT_FALSE(lanes.enter({"thief", 1, "acme", 100, 200})->bulk);
}

TEST(WriteLanes, AServerHasAboutTwoMegabytesInATenantsQueue) {
  WriteLanes lanes;
  const auto first = lanes.enter({"thief", 1, "acme", 3'000'000, 0, true});
  EXPECT_EQ(lanes.enter({"thief", 1, "acme", 100, 0, true}).error().code, Code::kLimit);
}

TEST(Rations, AServerThatCallsTooOftenOrGetsTooMuchWaitsAlone) {
  Rations rations;
  int taken = 0;
  for (Nanos now = 0; now < 3 * kSecond; now += 10 * kMicrosecond)
    taken += rations.take("thief", 0, now) ? 1 : 0;
  EXPECT_NEAR(taken, 4.0 * Rations::kBytesPerSecond / Rations::kBytesPerCall, 10);
  EXPECT_TRUE(rations.take("edge", 8 << 20, 3 * kSecond));

  rations.charge("edge", 2 * Rations::kBytesPerSecond, 3 * kSecond);
  EXPECT_FALSE(rations.take("edge", 0, 4 * kSecond));
  EXPECT_TRUE(rations.take("edge", 0, 5 * kSecond));
}

}  // namespace
}  // namespace cw::node
