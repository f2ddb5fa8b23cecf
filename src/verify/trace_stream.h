#pragma once

#include <algorithm>
#include <compare>
#include <ranges>

#include "packet/sighting.h"
#include "verify/fifo.h"
#include "verify/story.h"

namespace cw::verify {

// A packet at some point of the chain, with what became of it downstream.
struct Trace {
  enum Flag : uint8_t {
    kGhost = 1,      // It was not at this point: it first appeared further down.
    kTaken = 2,      // The hop upstream has matched it.
    kBlocked = 4,    // A function dropped it, by policy.
    kMade = 8,       // A function made it, by policy.
    kRerouted = 16,  // A taken ghost that was led around this point.
  };
  static constexpr Nanos kNoExit = kLongAgo;

  Digest digest = 0;
  Nanos exit_time = kNoExit;  // On the exit's own clock.
  Tag tag = 0;
  uint32_t story = 0;
  uint32_t taker = 0;  // If taken: the low bits of the serial number of the packet that it matched.
  Health health = Health::kHealthy;
  uint8_t flags = 0;

  bool is(uint8_t any) const { return (flags & any) != 0; }
  bool delivered() const { return exit_time != kNoExit; }
};
static_assert(sizeof(Trace) == 32);

// A run of a point. `life` counts the starts that the verifier has had from that point.
struct RunId {
  uint32_t life = 0;
  uint64_t number = 0;

  auto operator<=>(const RunId&) const = default;
};

// The traces of one run, or some ghosts that came between two runs.
struct Segment {
  uint64_t end = 0;  // The index after its last trace.
  Nanos first = 0;   // On the timeline.
  Nanos last = 0;
  RunId run;        // For ghosts, the run that follows.
  Nanos floor = 0;  // Set by its stream: the earliest `first` of this segment and the later ones.
  bool ghosts_only = false;
  bool checked = true;   // False for a tagger's run that was cut by its marker alone.
  bool guessed = false;  // And the tagger no longer had that run in full, so a replay would do no better.
};

// The packets of one point in order, as the hop below it has rebuilt them for the hop above it.
class TraceStream {
 public:
  explicit TraceStream(uint64_t first_index = 0) : head_(first_index) {}

  // A replay may have to begin earlier than its reader: the first traces are then discarded.
  void skip(uint64_t traces) {
    wanted_ = head_ + traces;
    pop_to(std::min(wanted_, end()));
  }

  bool skipping() const { return head_ < wanted_; }
  Nanos skipped_through() const { return skipped_through_; }

  uint64_t head() const { return head_; }
  uint64_t end() const { return head_ + traces_.size(); }
  uint64_t next_wanted() const { return std::max(head_, wanted_); }
  bool empty() const { return traces_.empty(); }

  Trace& operator[](uint64_t index) { return traces_[index - head_]; }
  const Trace& operator[](uint64_t index) const { return traces_[index - head_]; }

  const Segment& front() const { return segments_.front(); }
  const Segment& segment_of(uint64_t index) const {
    return *std::ranges::upper_bound(segments_, index, {}, &Segment::end);
  }

  // No trace to come has a time before this.
  Nanos through() const { return through_; }
  void set_through(Nanos through) { through_ = through; }

  // No trace that is unread, or to come, has a time before this.
  Nanos unread_from() const { return empty() ? through_ : std::min(through_, front().floor); }

  void expect(size_t count) { traces_.expect(count); }
  void push(const Trace& trace) { traces_.push(trace); }
  Trace* extend(size_t count) { return traces_.extend(count); }
  void append(const Trace* first, const Trace* last) { traces_.append(first, last); }

  // Ends a segment after the traces pushed so far.
  void close(Segment segment) {
    segment.end = end();
    segment.floor = segment.first;
    // A ghost that overtook a stall comes before packets that are older.
    for (Segment& earlier : segments_ | std::views::reverse) {
      if (earlier.floor <= segment.first) break;
      earlier.floor = segment.first;
    }
    segments_.push(segment);
    if (!skipping()) return;
    skipped_through_ = std::max(skipped_through_, segment.last);
    pop_to(std::min(wanted_, end()));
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
  uint64_t wanted_ = 0;
  Nanos through_ = kLongAgo;
  Nanos skipped_through_ = kLongAgo;
};

}  // namespace cw::verify
