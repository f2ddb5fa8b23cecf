#include "lab/check/departures.h"

#include <gtest/gtest.h>

namespace cw::lab {
namespace {

TEST(Departures, AwaitAVerdictFromWhenAnOvertakenPacketWasSent) {
  Departures departures(~uint64_t{0});
  departures.add({.sent = 5 * kSecond, .departed = 5 * kSecond, .connection = 1}, 0, true);
  departures.add({.sent = 2 * kSecond, .departed = 6 * kSecond, .connection = 2}, 0, true);
  EXPECT_EQ(departures.first_unjudged(), 2 * kSecond);
}

}  // namespace
}  // namespace cw::lab
