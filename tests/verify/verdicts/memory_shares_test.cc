#include "verify/memory_shares.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

TEST(MemoryShares, OneTenantGetsHalfAndGivesUpItsLargestChain) {
  MemoryShares shares;
  shares.set_budget(1000);
  shares.set("a", 1, 300);
  shares.set("a", 2, 200);
  EXPECT_FALSE(shares.must_give_up("a", 1));
  shares.set("a", 2, 201);
  EXPECT_TRUE(shares.must_give_up("a", 1));
  EXPECT_FALSE(shares.must_give_up("a", 2));
  shares.set("a", 1, 0);
  EXPECT_FALSE(shares.must_give_up("a", 2));
}

TEST(MemoryShares, ANewcomerTakesItsRoomFromTheHeaviest) {
  MemoryShares shares;
  shares.set_budget(1000);
  shares.set("a", 1, 500);
  shares.set("b", 2, 200);
  EXPECT_TRUE(shares.must_give_up("a", 1));
  EXPECT_FALSE(shares.must_give_up("b", 2));
  EXPECT_FALSE(shares.must_give_up("c", 3));
}

}  // namespace
}  // namespace cw::verify
