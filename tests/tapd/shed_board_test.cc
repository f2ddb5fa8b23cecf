#include <gmock/gmock.h>

#include "tapd/kernel_shedding.h"

namespace cw::node {
namespace {

TEST(ShedBoard, KeepsAChainOnlyWhileATapPostsIt) {
  ShedBoard board;
  board.post({1, 2}, 0);
  board.post({2}, ShedBoard::kLasts / 2);
  EXPECT_EQ(board.additions(), 2);
  EXPECT_THAT(board.read(ShedBoard::kLasts - 1), testing::ElementsAre(1, 2));
  EXPECT_THAT(board.read(ShedBoard::kLasts), testing::ElementsAre(2));
  EXPECT_THAT(board.read(2 * ShedBoard::kLasts), testing::IsEmpty());
}

}  // namespace
}  // namespace cw::node
