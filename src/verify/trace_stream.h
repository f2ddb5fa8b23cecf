#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <span>

#include "packet/sighting.h"
#include "verify/fifo.h"

// Times on the timeline are bounds here, and in all the deciding: a `first` or `sent` is no later than the
// truth, and a `last` or `seen` no earlier, whatever the error of the taps' clocks.
namespace cw::verify {

// A packet at some point of the chain, with how far it got.
struct Trace {
  enum Flag : uint8_t {
    kTaken = 1,    // The hop upstream has matched it.
    kMissing = 2,  // It did not reach the exit. `exit_time` names its Missing record.

    // It stands for no packet of the hop upstream. It is one that a function was allowed to make, or only
    // keeps a segment from being empty.
    kNothing = 4,

    kOwed = 8,  // It is kept for a missing packet of the hop upstream, and no run may take it.
    kOld = 16,  // It is of a run upstream that this replay does not read.
    kSpokenFor = kTaken | kOwed | kNothing | kOld,

    kChanged = 32,  // A function further on changed it as allowed.
  };

  Digest digest = 0;
  Nanos exit_time = 0;  // On the exit's own clock.
  Envelope envelope : 8 * kEnvelopeBytes = 0;
  Health health : 2 = Health::kHealthy;
  uint8_t flags : 6 = 0;
  Tag tag = 0;
  uint32_t seen_stamp = 0;  // When it was seen for the last time, at any point.

  bool is(uint8_t any) const { return (flags & any) != 0; }
  bool delivered() const { return !is(kMissing); }

  static constexpr int kStampShift = 10;
  static uint32_t stamp(Nanos time) { return static_cast<uint32_t>((time >> kStampShift) + 1); }

  // `near` is any time within half an hour of it.
  Nanos last_seen(Nanos near) const {
    return ((near >> kStampShift) + 1 + static_cast<int32_t>(seen_stamp - stamp(near))) << kStampShift;
  }
};
static_assert(sizeof(Trace) == 32);

// A run of a point. `life` counts the starts that the verifier has had from that point.
struct RunId {
  uint32_t life = 0;
  uint64_t number = 0;

  auto operator<=>(const RunId&) const = default;
};

// How well a run is known to hold the packets that were found for it.
enum class Certainty : uint8_t {
  kProven,     // By its sum, or in full.
  kUnchecked,  // A tagger's run that fitted its count and marker.
  kGuessed,    // The same or less, and the tagger has no more to say, so a replay would do no better.
};

// The traces of one run.
struct Segment {
  uint64_t end = 0;  // The index after its last trace.
  Nanos first = 0;
  Nanos last = 0;
  RunId run;
  Certainty certainty = Certainty::kProven;
  bool timed = false;  // Its traces bear this point's own times, as the exit's do.

  // One of its traces had passed this point by then, unless it was taken for another copy further down.
  Nanos seen(const Trace& trace) const { return std::min(last, trace.last_seen(last)); }

  // And by then for sure. Only this may rule out that it is a packet sent later.
  Nanos seen_by(const Trace& trace) const { return timed ? seen(trace) : last; }
};

// The packets that passed one point, as the hop below it has rebuilt them for the hop above it.
class TraceStream {
 public:
  uint64_t head() const { return head_; }
  uint64_t end() const { return head_ + traces_.size(); }
  uint64_t closed() const { return segments_.empty() ? head_ : segments_.back().end; }
  bool empty() const { return traces_.empty(); }

  Trace& operator[](uint64_t index) { return traces_[index - head_]; }
  const Trace& operator[](uint64_t index) const { return traces_[index - head_]; }

  std::span<const Trace> between(uint64_t first, uint64_t end) const {
    return {first == end ? nullptr : &(*this)[first], end - first};
  }

  const Fifo<Segment>& segments() const { return segments_; }
  const Segment& front() const { return segments_.front(); }
  const Segment& segment_of(uint64_t index) const {
    return *std::ranges::upper_bound(segments_, index, {}, &Segment::end);
  }
  Nanos seen(uint64_t index) const { return segment_of(index).seen((*this)[index]); }

  Nanos seen_by(uint64_t index) const { return segment_of(index).seen_by((*this)[index]); }

  // No trace to come passed the point before this.
  Nanos through() const { return through_; }
  void set_through(Nanos through) { through_ = through; }

  // Nor did any that is unread.
  Nanos unread_from() const { return empty() ? through_ : std::min(through_, front().first); }

  void expect(size_t count) { traces_.expect(count); }
  void push(const Trace& trace) { traces_.push(trace); }
  Trace* extend(size_t count) { return traces_.extend(count); }
  void append(const Trace* first, const Trace* last) { traces_.append(first, last); }

  // Ends a segment after the traces pushed so far.
  void close(Segment segment) {
    segment.end = end();
    segments_.push(segment);
  }

  void pop_to(uint64_t index) {
    traces_.pop(index - head_);
    head_ = index;
    while (!segments_.empty() && segments_.front().end <= index) segments_.pop();
  }

  void prefetch() const {
    traces_.prefetch(32);
    segments_.prefetch(2);
  }

 private:
  Fifo<Trace> traces_;
  Fifo<Segment> segments_;
  uint64_t head_ = 0;
  Nanos through_ = kLongAgo;
};

}  // namespace cw::verify
