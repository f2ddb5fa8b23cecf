#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"

namespace cw::verify {

// Packets are copies if they are identical at any point of the chain. A function that changes packets gives
// each a new digest, and may give two the same one. This finds the one name that all those digests go by,
// which is the digest of the first such packet as the tagger sent it.
class CopyNames {
 public:
  // A packet left the function above `point` as `left`, and had entered it as `entered`. Lower points first.
  void note(uint8_t point, Digest left, Digest entered, Nanos time) {
    const auto known = links_.find(left);
    const bool repeats = known != links_.end() && (known->second.to != left || known->second.point <= point);
    const Digest earlier = touch(repeats ? left : entered, time);
    const Digest later = repeats ? touch(entered, time) : left;
    if (!repeats || later != earlier) links_.insert_or_assign(later, Link{earlier, time, point});
  }

  Digest of(Digest digest) const {
    if (links_.empty()) return digest;
    for (auto link = links_.find(digest); link != links_.end() && link->second.to != digest;)
      link = links_.find(digest = link->second.to);
    return digest;
  }

  void forget_before(Nanos time) {
    if (links_.empty() || time < next_sweep_) return;
    next_sweep_ = std::min(time, kForever / 2) + kSecond;
    erase_if(links_, [&](const auto& each) { return each.second.used < time; });
    if (links_.empty()) links_ = {};
  }

  size_t bytes() const { return links_.size() * sizeof(Link); }

 private:
  // Only a name is ever given a link, and only to another name or itself, so there are no loops.
  struct Link {
    Digest to;
    Nanos used;
    uint8_t point;
  };

  // As of(), and keeps the links on the way.
  Digest touch(Digest digest, Nanos time) {
    for (auto link = links_.find(digest); link != links_.end(); link = links_.find(digest)) {
      link->second.used = std::max(link->second.used, time);
      if (std::exchange(digest, link->second.to) == link->second.to) break;
    }
    return digest;
  }

  boost::unordered_flat_map<Digest, Link> links_;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
