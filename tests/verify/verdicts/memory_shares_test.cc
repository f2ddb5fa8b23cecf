#include "verify/memory_shares.h"

#include <gtest/gtest.h>

namespace cw::verify::memory_shares_test {
namespace {

TEST(MemoryShares, OneTenantGetsHalfAndGivesUpItsLargestChain) {
  MemoryShares shares;
  shares.set_budget(1000);
  shares.set("a", 1, 300);
  shares.set("a", 2, 200);
  EXPECT_EQ(shares.must_give_up(), std::nullopt);
  shares.set("a", 2, 201);
  EXPECT_EQ(shares.must_give_up(), 1);
  shares.set("a", 1, 0);
  EXPECT_EQ(shares.must_give_up(), std::nullopt);
}

TEST(MemoryShares, ANewcomerTakesItsRoomFromTheHeaviest) {
  MemoryShares shares;
  shares.set_budget(1000);
  shares.set("a", 1, 500);
  shares.set("b", 2, 200);
  EXPECT_EQ(shares.must_give_up(), 1);
}

TEST(MemoryShares, OneTenantsExcessCostsAnotherNothing) {
  MemoryShares shares;
  shares.set_budget(1000);
  shares.set("a", 1, 200);
  for (ChainId chain = 2; chain <= 11; ++chain) shares.set("b", chain, 100);
  while (const std::optional<ChainId> chain = shares.must_give_up()) {
    ASSERT_NE(chain, 1);
    shares.set("b", *chain, 0);
  }
}

}  // namespace
}  // namespace cw::verify::memory_shares_test
