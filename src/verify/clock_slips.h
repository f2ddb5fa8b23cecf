#pragma once

#include <algorithm>

#include "base/time.h"
#include "verify/fifo.h"

namespace cw::verify {

// The small jumps of a tap's clock against ours. A clock that is being slewed makes one at every poll, so
// they add up.
class ClockSlips {
 public:
  // One of at most this size was found then, on our clock.
  void add(Nanos time, Nanos size) {
    if (groups_.empty() || groups_.back().last / kGrain != time / kGrain) groups_.push({time, total_});
    groups_.back().last = time;
    total_ += size;
    if (groups_.size() <= kMostGroups) return;
    groups_.pop();
    groups_.front().total_before = 0;
  }

  // The most that the clock has slipped since a time, which is itself out by that much.
  Nanos since(Nanos time) const {
    Nanos slip = 0;
    while (found_since(time - slip) > slip) slip = found_since(time - slip);
    return slip;
  }

 private:
  static constexpr Nanos kGrain = 250 * kMillisecond;
  static constexpr size_t kMostGroups = 4096;

  struct Group {
    Nanos last;
    Nanos total_before;
  };

  Nanos found_since(Nanos time) const {
    const Group* first = std::ranges::lower_bound(groups_, time, {}, &Group::last);
    return first == groups_.end() ? 0 : total_ - first->total_before;
  }

  Fifo<Group> groups_;
  Nanos total_ = 0;
};

}  // namespace cw::verify
