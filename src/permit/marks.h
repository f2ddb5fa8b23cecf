#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/time.h"

namespace cw::packet {

// Counts keyed hashes of packets. Each lasts for `memory` after its packet's time, or an eighth longer,
// however many there are: a bound on their number would let a flood push out what it liked.
class Marks {
 public:
  explicit Marks(Nanos memory) : memory_(memory) {}

  void add(uint64_t key, Nanos time) {
    const Nanos span = memory_ / 8;
    ++spans_[((time + memory_) / span + 1) * span][key];
  }

  bool has(uint64_t key) const {
    return std::ranges::any_of(spans_, [&](const auto& span) { return span.second.contains(key); });
  }

  // Takes the oldest away. Returns whether there was one.
  bool take(uint64_t key) {
    for (auto& [until, counts] : spans_) {
      const auto found = counts.find(key);
      if (found == counts.end()) continue;
      if (--found->second == 0) counts.erase(found);
      return true;
    }
    return false;
  }

  size_t size() const {
    size_t keys = 0;
    for (const auto& [until, counts] : spans_) keys += counts.size();
    return keys;
  }

  void expire(Nanos now) {
    while (!spans_.empty() && spans_.begin()->first < now) spans_.erase(spans_.begin());
  }

  void keep(auto& snapshot) { snapshot(spans_); }

 private:
  Nanos memory_;
  std::map<Nanos, boost::unordered_flat_map<uint64_t, uint32_t>> spans_;  // By when they end.
};

}  // namespace cw::packet
