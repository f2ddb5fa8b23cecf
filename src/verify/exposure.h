#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// The packets that crossed one hop while a tap there was in trouble, for as long as copies of them follow closely.
//
// A copy that the lower tap missed may have been matched with a later copy's arrival, and that copy with the
// next, until one is missing long after the trouble. An arrival whose sending was not logged leaves one extra in
// the same way. This keeps count of how many of each a packet's copies may still come to.
class Exposure {
 public:
  struct Entry {
    Nanos since = kForever;
    Nanos last_sent = kLongAgo;
    Nanos until = kLongAgo;  // A copy sent by then follows closely.
    uint32_t missing = 0;
    uint32_t extra = 0;
    uint32_t old = 0;  // Extra ones that stand for arrivals from before a replay began.
  };

  bool watching(Nanos sent) const { return sent <= until_; }  // Whether find() may find any.

  // The entry that a copy sent from this time on continues, if any.
  Entry* find(Digest digest, Nanos sent) {
    const auto found = watching(sent) ? entries_.find(digest) : entries_.end();
    return found == entries_.end() || found->second.until < sent ? nullptr : &found->second;
  }

  Entry& expose(Digest digest, Nanos time) {
    Entry& entry = entries_[digest];
    entry.since = std::min(entry.since, time);
    extend(entry, time, time);
    return entry;
  }

  void extend(Entry& entry, Nanos sent, Nanos until) {
    entry.last_sent = std::max(entry.last_sent, sent);
    entry.until = std::max(entry.until, until);
    until_ = std::max(until_, until);
  }

  void forget_before(Nanos time) {
    if (entries_.empty() || time < next_sweep_) return;
    next_sweep_ = time + kOvertakenLimit;
    erase_if(entries_, [&](const auto& each) { return each.second.until + kTroubleLingers < time; });
    if (entries_.empty()) entries_ = {};
  }

 private:
  boost::unordered_flat_map<Digest, Entry> entries_;
  Nanos until_ = kLongAgo;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
