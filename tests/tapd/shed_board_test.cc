#include <gmock/gmock.h>

#include "tapd/kernel_shedding.h"

namespace cw::node {
namespace {

using testing::Pair;

TEST(ShedBoard, KeepsAChainOnlyWhileATapPostsIt) {
  ShedBoard board;
  board.post({{1, 10}, {2, 20}}, 0);
  board.post({{2, 30}}, ShedBoard::kLasts / 2);
  EXPECT_EQ(board.additions(), 2);
  EXPECT_THAT(board.read(ShedBoard::kLasts - 1), testing::ElementsAre(Pair(1, 10), Pair(2, 30)));
  EXPECT_THAT(board.read(ShedBoard::kLasts), testing::ElementsAre(Pair(2, 30)));
  EXPECT_THAT(board.read(2 * ShedBoard::kLasts), testing::IsEmpty());
}

}  // namespace
}  // namespace cw::node
