#pragma once

#include <algorithm>

#include "base/time.h"

namespace cw::tap {

// How long a function has lately kept packets that others seemed to overtake, and yet let them out.
//
// Either some packets take a slower way through it, or the witness has taken a copy for a later one, as it
// may after a restart. It cannot tell which, and need not: in both cases being overtaken proves nothing so
// soon.
class SlowLane {
 public:
  void saw(Nanos delay, Nanos now) {
    if (2 * delay < longest_ && now < until_) return;
    longest_ = std::max(delay, now < until_ ? longest_ : 0);
    until_ = now + kMemory;
  }

  bool may_hold(Nanos entered, Nanos now) const { return entered > oldest_held(now); }
  Nanos oldest_held(Nanos now) const { return now < until_ ? now - 2 * longest_ : kForever; }

 private:
  static constexpr Nanos kMemory = 10 * kSecond;

  Nanos longest_ = 0;
  Nanos until_ = kLongAgo;
};

}  // namespace cw::tap
