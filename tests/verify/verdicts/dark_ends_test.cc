#include "verify/dark_ends.h"

#include <gmock/gmock.h>

namespace cw::verify::dark_ends_test {
namespace {

using recover::Trace;

constexpr Nanos kGap = 100 * kMillisecond;

// One run, which is the whole block. Each `x` is kept. The others pass, and are so many gaps slow.
Verdict ends_of(std::string_view packets, uint32_t turned_up = 0) {
  std::vector<Trace> traces;
  for (const char packet : packets) {
    const Nanos left = 900 * kSecond + (std::ssize(traces) + packet - '0') * kGap;
    traces.push_back(packet == 'x' ? Trace{.flags = Trace::kMissing} : Trace{.exit_time = left});
  }
  const SendingTimes run(0, (std::ssize(traces) - 1) * kGap, traces);
  DarkEnds dark;
  for (const Trace& trace : traces) trace.delivered() ? dark.pass(run, trace) : dark.keep(run, trace);
  Verdict verdict{.policy_drops = static_cast<uint32_t>(std::ranges::count(packets, 'x')) - turned_up};
  dark.tell({.first = run.first, .last = run.last}, verdict);
  return verdict;
}

TEST(DarkEnds, ReachToThePacketsThatPassedHoweverSlowTheChain) {
  EXPECT_EQ(ends_of("xxx0x0").dark_head, DarkEnd({3, 300'000}));
  EXPECT_EQ(ends_of("xxx9x9").dark_head, DarkEnd({3, 300'000}));
  EXPECT_EQ(ends_of("9x9xx").dark_tail, DarkEnd({2, 200'000}));
  EXPECT_EQ(ends_of("9x9xx").dark_head, DarkEnd());
}

TEST(DarkEnds, HaveNoLengthWhereNothingDatesThose) {
  EXPECT_EQ(ends_of("xx00xx").dark_head.microseconds, 0);
  EXPECT_EQ(ends_of("xx00xx").dark_tail.microseconds, 0);
}

TEST(DarkEnds, AreNotToldIfAKeptPacketHasTurnedUp) { EXPECT_EQ(ends_of("00xxx", 1).dark_tail, DarkEnd()); }

// A proxy keeps all that takes its way. That one may have been sent before the packet that is listed first.
TEST(DarkEnds, N8028_KnowTheFirstPacketsFateOnlyIfEachWayBeginsAlike) {
  for (const Envelope way : {Envelope{0}, Envelope{1} << tap::Steering::kMarksAt}) {
    const std::array traces{Trace{.exit_time = kSecond}, Trace{.envelope = way, .flags = Trace::kMissing}};
    DarkEnds dark;
    dark.pass({0, kGap, traces}, traces[0]);
    dark.keep({kGap, 2 * kGap, {}}, traces[1]);
    EXPECT_TRUE(dark.knows_first());
    dark.keep({0, kGap, traces}, traces[1]);
    EXPECT_EQ(dark.knows_first(), way == 0);
  }
}

}  // namespace
}  // namespace cw::verify::dark_ends_test
