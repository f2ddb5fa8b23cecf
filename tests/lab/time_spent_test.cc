#include "lab/live/time_spent.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "lab/forward/inline_runtime.h"
#include "lab/forward/stand_ins.h"
#include "net/metrics.h"
#include "verify/timed_sink.h"

namespace cw::lab {
namespace {

TEST(TimeSpent, QuantilesLieEvenlyWithinABucket) {
  const auto figures = delay_figures({{"0.1", 0}, {"0.2", 80}, {"1", 100}, {"+Inf", 100}, {"sum", 25}});
  EXPECT_EQ(figures.dump(), R"({"mean":250,"p50":163,"p90":600,"p99":960})");
}

TEST(TimeSpent, WhatIsPastTheLastBoundIsGivenAsThatBound) {
  EXPECT_EQ(delay_figures({{"2", 1}, {"10", 1}, {"+Inf", 4}, {"sum", 100}})["p90"], 10'000);
  EXPECT_TRUE(delay_figures({{"2", 0}, {"+Inf", 0}, {"sum", 0}}).is_null());
}

TEST(TimeSpent, ADelayOnABoundIsWithinIt) {
  DelayCounts delays;
  for (const Nanos delay : {-kSecond, 2 * kSecond, 2 * kSecond + 1, 60 * kSecond}) delays.add(delay);
  io::Metrics metrics;
  metrics.histogram("delay", "", delays, {});
  const std::string text = metrics.text();
  for (const char* line :
       {"{le=\"0.05\"} 1\n", "{le=\"2\"} 2\n", "{le=\"3\"} 3\n", "{le=\"+Inf\"} 4\n", "_sum 64"})
    EXPECT_NE(text.find(line), std::string::npos) << line << text;
}

TEST(TimeSpent, ABlockIsTimedWhenItIsJudgedAndAgainWhenItIsSaved) {
  struct SetClock : InlineRuntime {
    SetClock() : InlineRuntime(1) {}
    Nanos wall() const override { return time; }
    Nanos time = 11 * kSecond;
  } runtime;
  CountingSink ledger(runtime);
  verify::TimedSink sink(runtime, ledger);
  bool saved = false;
  sink.append({.verdicts = {{.last_time = 10 * kSecond}, {.flow = kStrayFlow}, {.open_ended = true}}},
              [&](const Status& status) { saved = static_cast<bool>(status); });
  EXPECT_EQ(sink.judged().seconds, 1);
  EXPECT_EQ(sink.saved().seconds, 0);
  runtime.time += 2 * kSecond;
  while (!saved) runtime.turn();
  EXPECT_EQ(sink.saved().seconds, 3);
}

TEST(TimeSpent, EachSleepOfAProcessIsOneMoreRun) {
  const double before = process_accounts(getpid())["runs"];
  for (int sleep = 0; sleep < 5; ++sleep) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  EXPECT_GT(process_accounts(getpid())["runs"], before);
  EXPECT_GT(machine_accounts()["user"], 0);
}

}  // namespace
}  // namespace cw::lab
