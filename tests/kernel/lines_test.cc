#include "kernel/lines.h"

#include <gtest/gtest.h>

namespace cw::kernel {
namespace {

TEST(LinesTest, ABacklogDelaysAnotherLineByOneTurnAtMost) {
  Lines lines;
  for (uint64_t ticket = 0; ticket < 1000; ++ticket) lines.add(1, {.ticket = ticket, .leaves = 10});
  lines.add(2, {.ticket = 1000, .leaves = 20});
  const std::vector<Part> parts = lines.take(20);
  ASSERT_EQ(parts.size(), Lines::kTurn + 1);
  EXPECT_EQ(parts.back().ticket, 1000);
  EXPECT_EQ(lines.take(20).front().ticket, Lines::kTurn);
}

TEST(LinesTest, TrainsThatAreDueLeaveInOnePiece) {
  Lines lines;
  for (uint64_t ticket = 0; ticket < 1000; ++ticket)
    lines.add(ticket % 10 == 5 ? 2 : 1, {.ticket = ticket, .first = ticket / 10 * 10, .whole = false});
  EXPECT_EQ(lines.take(0).size(), 1000);
}

// Two CPUs that race for a gate can give such times.
TEST(LinesTest, NoPartLeavesBeforeAnEarlierOneOfItsLine) {
  Lines lines;
  lines.add(1, {.ticket = 0, .leaves = 20});
  lines.add(1, {.ticket = 1, .leaves = 10});
  EXPECT_EQ(lines.due(), 20);
  EXPECT_TRUE(lines.take(19).empty());
  EXPECT_EQ(lines.take(20).size(), 2);
  EXPECT_EQ(lines.due(), INT64_MAX);
}

}  // namespace
}  // namespace cw::kernel
