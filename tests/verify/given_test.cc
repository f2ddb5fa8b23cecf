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

}  // namespace
}  // namespace cw::recover
