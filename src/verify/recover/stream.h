#pragma once

#include <span>

#include "verify/fifo.h"
#include "verify/recover/trace.h"

namespace cw::recover {

// The packets that passed one point, for the point above to be guessed from. They are numbered from 0.
class Stream {
 public:
  // One run's traces, which end before `end`.
  struct Segment {
    uint64_t end = 0;
    Nanos lo = 0;
    Nanos hi = 0;
  };

  uint64_t head() const { return head_; }
  uint64_t end() const { return head_ + traces_.size(); }
  size_t size() const { return traces_.size(); }
  Trace& operator[](uint64_t place) { return traces_[place - head_]; }
  const Trace& operator[](uint64_t place) const { return traces_[place - head_]; }
  std::span<const Trace> between(uint64_t first, uint64_t end) const {
    return {traces_.begin() + (first - head_), end - first};
  }
  const Segment& segment_of(uint64_t place) const {
    return *std::ranges::upper_bound(segments_, place, {}, &Segment::end);
  }

  void append(std::span<const Trace> traces, Nanos lo, Nanos hi) {
    if (traces.empty()) return;
    traces_.append(traces.data(), traces.data() + traces.size());
    segments_.push({end(), lo, hi});
  }

  // The first trace that may have passed at `time` or later.
  uint64_t first_reaching(Nanos time) const {
    const Segment* segment = std::ranges::lower_bound(segments_, time, {}, &Segment::hi);
    return segment == segments_.begin() ? head_ : std::prev(segment)->end;
  }

  void pop_to(uint64_t place) {
    traces_.pop(place - head_);
    head_ = place;
    while (!segments_.empty() && segments_.front().end <= place) segments_.pop();
  }

  Nanos through = kLongAgo;  // No trace to come passed by then.

 private:
  verify::Fifo<Trace> traces_;
  verify::Fifo<Segment> segments_;
  uint64_t head_ = 0;
};

}  // namespace cw::recover
