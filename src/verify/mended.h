#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// The dead packets that one hop lately matched with a live arrival. The hop may have mended each, or the
// arrival was a copy's, whose sending is then left with the dead one's.
class Mended {
 public:
  void add(Digest digest, Nanos time) {
    Entry& entry = entries_[digest];
    entry = {entry.count + 1, time};
  }

  bool has(Digest digest) const { return entries_.contains(digest); }
  void spend(Digest digest) {
    if (--entries_.at(digest).count == 0) entries_.erase(digest);
  }

  void forget_before(Nanos time) {
    if (entries_.empty() || time < next_sweep_) return;
    next_sweep_ = std::min(time, kForever / 2) + kSecond;
    erase_if(entries_, [&](const auto& each) { return each.second.last + kLongestCount < time; });
    if (entries_.empty()) entries_ = {};
  }

 private:
  struct Entry {
    uint32_t count = 0;
    Nanos last = kLongAgo;
  };

  boost::unordered_flat_map<Digest, Entry> entries_;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
