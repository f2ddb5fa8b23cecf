#pragma once

#include "tests/verify/course.h"

// The logs that taps would keep of a course. They carry no MACs.
namespace cw::verify::histories {

// Each tap has its own clock. This, added to a true time, gives the point's.
constexpr Nanos clock_of(size_t point) { return static_cast<Nanos>((point + 1) / 2) * 1000 * kSecond; }

struct LoggedRun {
  tap::Run run;
  std::vector<tap::Detail> details;
  tap::Sum digests = 0;
  Nanos ready = 0;  // The true time from which a poll brings it.
};

// One log, and the true times between which its tap answers for it.
struct Life {
  LogId log = 0;
  Nanos since = kLongAgo;
  Nanos until = kForever;
  std::vector<LoggedRun> runs;
};

// A block that the tagger closed, and told of.
struct Block {
  LogId log = 0;
  uint64_t flow = 0;
  uint64_t number = 0;
  std::vector<Flight> packets;
};

struct TapLogs {
  std::vector<std::vector<Life>> lives;  // By point.
  std::vector<Block> blocks;
};

TapLogs write_logs(const History& history, const Course& course);

}  // namespace cw::verify::histories
