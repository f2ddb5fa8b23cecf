#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/time.h"

namespace cw::packet {

// Counts keyed hashes of packets. Each lasts for `memory` after its packet's time, or a little longer,
// however many there are: a bound on their number would let a flood push out what it liked.
class Marks {
 public:
  explicit Marks(Nanos memory) : memory_(memory) {}

  void add(uint64_t key, Nanos time) {
    if (spans_.empty() || spans_.back().until < time + memory_)
      spans_.push_back({time + memory_ + memory_ / kSpans});
    ++spans_.back().counts[key];
  }

  bool has(uint64_t key) const {
    return std::ranges::any_of(spans_, [&](const Span& span) { return span.counts.contains(key); });
  }

  // Takes the oldest away. Returns whether there was one.
  bool take(uint64_t key) {
    for (Span& span : spans_) {
      const auto found = span.counts.find(key);
      if (found == span.counts.end()) continue;
      if (--found->second == 0) span.counts.erase(found);
      return true;
    }
    return false;
  }

  void expire(Nanos now) {
    while (!spans_.empty() && spans_.front().until < now) spans_.pop_front();
  }

 private:
  static constexpr int kSpans = 8;

  struct Span {
    Nanos until;
    boost::unordered_flat_map<uint64_t, uint32_t> counts;
  };

  Nanos memory_;
  std::deque<Span> spans_;
};

}  // namespace cw::packet
