#pragma once

#include "verify/limits.h"
#include "verify/point_log.h"

namespace cw::verify {

// The usual time from a point's clock to the exit's: the path's delay plus the clocks' difference.
class UsualDelay {
 public:
  void observe(Nanos sample) {
    const bool jumped = !usual_ || sample < *usual_ - kRepeatTolerance || sample > *usual_ + kStallLimit;
    usual_ = jumped ? sample : *usual_ + (sample - *usual_) / 8;
  }

  bool known() const { return usual_.has_value(); }

  // When a delivered packet would usually have passed the point, on the point's clock.
  std::optional<Nanos> sent_at(const Trace& trace) const {
    if (!usual_ || !trace.delivered()) return std::nullopt;
    return trace.exit_time - *usual_;
  }

 private:
  std::optional<Nanos> usual_;
};

// What the parts of one hop share. The hop matches the runs of `up` against the stream `below`, and so
// rebuilds the stream `above`.
struct HopEnds {
  uint8_t point;  // The number of `up`.
  bool may_drop;
  bool may_send;
  PointLog& up;
  PointLog& down;
  TraceStream& below;
  TraceStream& above;
  Stories& stories;
  const Nanos& old_packets_until;  // See ChainVerifier::expect_old_packets().
  UsualDelay delay;

  // When a wait for a packet that left `up` at `time` ends.
  Nanos deadline(Nanos time, Nanos limit) const {
    return std::max(up.deadline(time, limit), down.deadline(time, limit));
  }

  // Whether a trace below is free to be a packet that passed `up` at or after `time`.
  static bool can_follow(const Segment& segment, Nanos time) { return segment.last + kClockError >= time; }
};

// One packet of a run, and the trace below that it is.
struct Match {
  static constexpr uint64_t kNowhere = UINT64_MAX;

  Sighting sighting;  // Its time is unset unless the run was read in full.
  uint64_t place = kNowhere;
  const Connection* connection = nullptr;  // Set if the run was read in full.

  bool found() const { return place != kNowhere; }
};

}  // namespace cw::verify
