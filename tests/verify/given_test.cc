#include "verify/recover/given.h"

#include <gtest/gtest.h>

namespace cw::recover {
namespace {

TEST(Given, H107_KeepsEveryNameOfALongBacklogThatIsAnsweredAtOnce) {
  constexpr uint16_t kRuns = 13;
  PointLog log;
  log.start({.log = 1}, 0, 0);
  Given given;
  const auto name = [&](Tag run) { return given.name(run, {run * kSecond, run * kSecond}, log); };
  for (uint16_t run = 0; run < kRuns; ++run) {
    given.add({{0, run}, {run * kSecond, run * kSecond}, run, run + 1});
    EXPECT_FALSE(name(run));
  }
  for (const tap::Question& question : log.take_questions()) {
    tap::Detail packet;
    packet.sighting.tag = packet.connection.src_port = question.run;
    given.answer({question, {packet}}, log);
  }
  for (uint16_t run = 0; run < kRuns; ++run) EXPECT_EQ(name(run).value().value().src_port, run);
}

TEST(Given, N4100_NamesAPacketWhoseBoundsAreWiderThanItsRun) {
  PointLog log;
  log.start({.log = 1}, 0, 0);
  Given given;
  for (uint16_t run = 0; run < 5; ++run) given.add({{0, run}, {run * 100, run * 100 + 110}, run, run + 1});
  const auto name = [&] { return given.name(2, {160, 350}, log); };
  EXPECT_FALSE(name());
  for (const tap::Question& question : log.take_questions()) {
    tap::Detail packet;
    packet.sighting.tag = packet.connection.src_port = question.run;
    given.answer({question, {packet}}, log);
  }
  EXPECT_EQ(name().value().value().src_port, 2);
}

}  // namespace
}  // namespace cw::recover
