#pragma once

#include "verify/spells.h"

namespace cw::verify {

// A tap's stalls. Those that overlap stay apart, since each packet waited only for its own: a tap that runs
// 200 ms late for a minute has held no packet for a minute.
class Stalls {
 public:
  void add(Nanos from, Nanos to) {
    if (end_of_those_begun_by(from) >= to) return;
    const auto first = std::ranges::lower_bound(stalls_, from, {}, &Stall::from);
    const auto last = std::ranges::upper_bound(first, stalls_.end(), to, {}, &Stall::to);
    stalls_.insert(stalls_.erase(first, last), {from, to});
  }

  Nanos end_of_those_begun_by(Nanos time) const {
    const auto after = std::ranges::upper_bound(stalls_, time, {}, &Stall::from);
    return after == stalls_.begin() ? kLongAgo : std::prev(after)->to;
  }

  // What is logged at `time`, or up to `reach` before it, may have waited. Returns `time` less the longest
  // such wait, or else the time before which none of those packets came.
  Nanos less_waits(Nanos time, Nanos reach) const {
    Nanos least = time;
    for (auto stall = std::ranges::lower_bound(stalls_, time - reach, {}, &Stall::to);
         stall != stalls_.end() && stall->from < least; ++stall)
      least = std::min(least, stall->from + std::max<Nanos>(time - stall->to, 0));
    return least;
  }

  bool empty() const { return stalls_.empty(); }

  void forget_before(Nanos time) {
    stalls_.erase(stalls_.begin(), std::ranges::lower_bound(stalls_, time, {}, &Stall::to));
  }

 private:
  using Stall = Spells::Spell;

  std::vector<Stall> stalls_;  // None lies within another, so both ends rise.
};

}  // namespace cw::verify
