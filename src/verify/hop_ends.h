#pragma once

#include "verify/differences.h"
#include "verify/layout.h"
#include "verify/point_log.h"

namespace cw::verify {

// What the parts of one hop share. The hop matches the runs of `up` against the stream `below`, and so
// rebuilds the stream `above`.
struct HopEnds {
  // A run that lacks this many packets at kOvertakenLimit may be stalled, which is cheaper to wait out.
  static constexpr size_t kWorthWaitingFor = 16;

  // How many packets of other runs a search passes over.
  static constexpr size_t kReach = 8 * tap::kMaxRunPackets;

  // How many runs are asked for in full ahead of their turn.
  static constexpr size_t kMostReadAhead = 128;

  uint8_t point;  // The number of `up`.
  PointLog& up;
  PointLog& down;
  TraceStream& below;
  TraceStream& above;

  bool is_link() const { return !Layout::is_function(point); }
  const PointLog::Entry& run() const { return up.runs().front(); }  // The one being matched.

  // When a wait for a packet that left `up` at `time` ends.
  Nanos deadline(Nanos time, Nanos limit) const {
    return std::max(up.trouble.deadline(time, limit), down.trouble.deadline(time, limit));
  }

  // The run takes no packet that arrives after this. One that does is missing, and then extra.
  Nanos horizon(size_t lacking) const {
    const Nanos soon = deadline(run().last, kOvertakenLimit);
    const bool stalled = lacking >= kWorthWaitingFor && !down.trouble.blind(run().first, soon);
    return stalled ? deadline(run().last, kStallLimit) : soon;
  }
};

}  // namespace cw::verify
