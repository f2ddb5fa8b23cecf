#pragma once

#include <map>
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
  size_t size() const { return traces_.size() + early_size_; }
  Trace& operator[](uint64_t place) { return traces_[place - head_]; }
  const Trace& operator[](uint64_t place) const { return traces_[place - head_]; }
  std::span<const Trace> between(uint64_t first, uint64_t end) const {
    return {traces_.begin() + (first - head_), end - first};
  }
  const Segment& segment_of(uint64_t place) const {
    return *std::ranges::upper_bound(segments_, place, {}, &Segment::end);
  }

  // It is `merged` from several logs, whose runs it puts in the order in which they began.
  explicit Stream(bool merged) : merged_(merged) {}

  void append(std::span<const Trace> traces, Nanos lo, Nanos hi) {
    if (traces.empty()) return;
    if (!merged_) return push(traces, lo, hi);
    early_size_ += traces.size();
    early_.emplace(std::pair(lo, hi), std::vector(traces.begin(), traces.end()));
  }

  // No trace that is yet to be appended passed by then.
  void reach(Nanos time) {
    through = time;
    for (auto run = early_.begin(); run != early_.end() && run->first.first <= time;
         run = early_.erase(run)) {
      const auto [lo, hi] = run->first;
      early_size_ -= run->second.size();
      push(run->second, lo, segments_.empty() ? hi : std::max(hi, segments_.back().hi));
    }
  }

  // Runs of one log follow one another. A merged one may hold a packet that passed before those of earlier
  // runs, but not before this.
  Nanos unordered_from() const {
    Nanos from = kForever;
    for (size_t index = 0; merged_ && index < segments_.size(); ++index)
      from = std::min(from, segments_[index].lo);
    return from;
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

  Nanos through = kLongAgo;  // As reach() last had it.

 private:
  void push(std::span<const Trace> traces, Nanos lo, Nanos hi) {
    traces_.append(traces.data(), traces.data() + traces.size());
    segments_.push({end(), lo, hi});
  }

  bool merged_;
  std::multimap<std::pair<Nanos, Nanos>, std::vector<Trace>> early_;  // Another log may have earlier runs.
  size_t early_size_ = 0;
  verify::Fifo<Trace> traces_;
  verify::Fifo<Segment> segments_;
  uint64_t head_ = 0;
};

}  // namespace cw::recover
