#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "packet/sighting.h"

namespace cw::verify {

// What the packets that a witness missed may explain at a function that cuts and joins.
//
// One of them may be cut into as many as it has bytes, or joined from as many, so no count of packets holds.
// But all those are of its own connection.
class MissedParts {
 public:
  // A connection as it enters and as it leaves, each with its ports and as fragments.
  static constexpr uint64_t kTagsEach = 4;

  void add(uint64_t missed_packets, Nanos time) {
    grants_.emplace_back(time, kTagsEach * missed_packets);
    room_ += grants_.back().second;
  }

  // For a packet that is missing or extra in the time of some miss.
  bool excuses(Tag tag, Nanos time) {
    // A grant outlives the tags that it paid for.
    for (; !order_.empty() && order_.front().first + kMemory < time; order_.pop_front())
      tags_.erase(order_.front().second);
    for (; !grants_.empty() && grants_.front().first + 2 * kMemory < time; grants_.pop_front())
      room_ -= grants_.front().second;
    if (tags_.contains(tag) || tags_.size() >= kMostTags) return true;
    if (tags_.size() >= room_) return false;
    tags_.insert(tag);
    order_.emplace_back(time, tag);
    return true;
  }

 private:
  static constexpr Nanos kMemory = 10 * kSecond;  // Longer than a miss explains anything.
  static constexpr size_t kMostTags = 1 << 18;    // Only as many misses can fill it.

  std::deque<std::pair<Nanos, uint64_t>> grants_;
  uint64_t room_ = 0;
  boost::unordered_flat_set<Tag> tags_;
  std::deque<std::pair<Nanos, Tag>> order_;
};

}  // namespace cw::verify
