#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "packet/sighting.h"
#include "verify/limits.h"

namespace cw::verify {

// The packets that a hop has lately read in full, by which it knows a keepalive that comes once a run.
class RecentDigests {
 public:
  bool contains(Digest digest) const { return newer_.contains(digest) || older_.contains(digest); }

  void add(Digest digest) {
    if (newer_.size() == kMost) older_ = std::exchange(newer_, {});
    newer_.insert(digest);
  }

  // The next run begins at this time.
  void advance(Nanos time) {
    if (time < since_ + kLasts) return;
    older_ = std::exchange(newer_, {});
    if (time > std::exchange(since_, time) + 2 * kLasts) older_ = {};
  }

 private:
  static constexpr size_t kMost = 2048;
  static constexpr Nanos kLasts = kOvertakenLimit;

  boost::unordered_flat_set<Digest> newer_;
  boost::unordered_flat_set<Digest> older_;
  Nanos since_ = kLongAgo;  // Of `newer_`.
};

}  // namespace cw::verify
