#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// The packets that were lately missing or extra at one hop, or crossed it while a tap there was in trouble,
// and the copies that have followed them.
//
// A copy that the lower tap missed may have been matched with a later copy's arrival, and that copy with the
// next, until one is missing long after the trouble. An arrival whose sending was not logged leaves one extra
// in the same way. This keeps count of how many of each a packet's copies may still come to.
class Exposure {
 public:
  struct Entry {
    Nanos opened = kForever;
    Nanos stirred = kLongAgo;  // When a copy was last missing, extra or exposed.
    uint32_t copies = 0;
    uint32_t mended = 0;  // Dead copies that were matched with a live arrival.
    bool was_missing = false;
    bool was_extra = false;
    bool began_before_replay = false;

    // When and where a copy was sent that arrived only after a stall, and so may have taken a later one's
    // arrival.
    std::optional<std::pair<Nanos, uint64_t>> stalled;

    // The rest is about trouble, and unset without any.
    Nanos since = kForever;
    Nanos last_sent = kLongAgo;
    Nanos until = kLongAgo;  // A copy sent by then follows closely.
    uint32_t missing = 0;
    uint32_t extra = 0;
    uint32_t old = 0;  // Extra ones that stand for arrivals from before a replay began.

    bool exposed() const { return since != kForever; }

    void follow(Nanos sent, Nanos seen) {
      last_sent = std::max(last_sent, sent);
      until = std::max(until, seen);
    }

    // Its copies are many and out of step, so that no one of them proves anything.
    bool tangled() const { return copies >= kManyCopies && (exposed() || (was_missing && was_extra)); }
  };

  static constexpr uint32_t kManyCopies = 8;
  static constexpr Nanos kMemory = kStallLimit + kSecond;

  bool watching(Nanos time) const {
    return time <= stirred_ + kMemory;
  }  // Whether find_recent() may find any.

  Entry* find_recent(Digest digest, Nanos time) {
    const auto found = watching(time) ? entries_.find(digest) : entries_.end();
    return found == entries_.end() || found->second.stirred + kMemory < time ? nullptr : &found->second;
  }

  // `until` is `time`, or later if a tap was stalled.
  Entry& stir(Digest digest, Nanos time, Nanos until) {
    Entry& entry = entries_[digest];
    entry.opened = std::min(entry.opened, time);
    entry.stirred = std::max(entry.stirred, until);
    stirred_ = std::max(stirred_, until);
    return entry;
  }

  // Whether the packet has copies here, one of which the lower tap may have missed.
  void note_rolling(Digest digest) { rolling_.insert(digest); }
  bool any_rolling() const { return !rolling_.empty(); }
  bool rolling(Digest digest) const { return rolling_.contains(digest); }

  void forget_before(Nanos time) {
    if (entries_.empty() || time < next_sweep_) return;
    next_sweep_ = std::min(time, kForever / 2) + kSecond;
    erase_if(entries_, [&](const auto& each) { return each.second.stirred + kMemory < time; });
    erase_if(rolling_, [&](Digest digest) { return !entries_.contains(digest); });
    if (entries_.empty()) entries_ = {};
  }

 private:
  boost::unordered_flat_map<Digest, Entry> entries_;
  boost::unordered_flat_set<Digest> rolling_;
  Nanos stirred_ = kLongAgo;
  Nanos next_sweep_ = kLongAgo;
};

}  // namespace cw::verify
