#include "tap/batch_planner.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace cw::tap {
namespace {

using Parcel = BatchPlanner::Parcel;
using testing::ElementsAre;

std::vector<uint32_t> plan(BatchPlanner& planner, const std::vector<Parcel>& parcels) {
  for (const Parcel& parcel : parcels) planner.add(parcel);
  const std::span<const uint32_t> order = planner.plan();
  return {order.begin(), order.end()};
}

bool must_keep_order(const Parcel& a, const Parcel& b) {
  return a.chain == b.chain && (a.pinned || b.pinned || a.order == b.order);
}

TEST(BatchPlanner, SendsEachParcelOnceAndKeepsEveryOrder) {
  std::mt19937 random(1);
  BatchPlanner planner;
  for (uint32_t batch = 0; batch < 300; ++batch) {
    std::vector<Parcel> parcels(batch);
    const uint32_t sizes = 1 + random() % 60;
    for (Parcel& parcel : parcels) {
      const ChainId chain = random() % 6;
      parcel = {chain % 2, static_cast<uint32_t>(random() % sizes * 100), chain, random() % 20,
                random() % 12 == 0};
    }
    const std::vector<uint32_t> order = plan(planner, parcels);
    std::vector<uint32_t> all(batch);
    std::iota(all.begin(), all.end(), 0);
    ASSERT_TRUE(std::ranges::is_permutation(order, all));
    for (size_t late = 0; late < order.size(); ++late) {
      for (size_t early = 0; early < late; ++early)
        ASSERT_FALSE(order[early] > order[late] &&
                     must_keep_order(parcels[order[early]], parcels[order[late]]));
    }
  }
}

TEST(BatchPlanner, WaitsWithASizeUntilAllOfItCanGo) {
  BatchPlanner planner;
  EXPECT_THAT(plan(planner, {{.size = 90, .chain = 1, .order = 100},
                             {.size = 90, .chain = 1, .order = 200},
                             {.size = 70, .chain = 2, .order = 300},
                             {.size = 70, .chain = 2, .pinned = true},
                             {.size = 90, .chain = 2, .order = 400}}),
              ElementsAre(2, 3, 0, 1, 4));
}

}  // namespace
}  // namespace cw::tap
