#pragma once

#include <algorithm>

#include "base/time.h"

namespace cw::tap {

// How long a function may have had a packet before a later copy of it is the likelier one to come out.
//
// It rises only for a packet that had no copy inside, so a wrong pairing cannot teach it a longer delay.
class Patience {
 public:
  // Whether a packet that has been inside this long is the one, whatever copies follow it.
  bool is_prompt(Nanos delay, Nanos now) const {
    return delay <= usual_ || (delay <= slow_ && now < slow_since_ + kSlowRecheck);
  }

  bool is_overdue(Nanos delay, Nanos now) const {
    return delay > usual_ && (delay > slow_ || now >= slow_since_ + kSlowLife);
  }

  void saw_prompt(Nanos delay) { usual_ -= std::max<Nanos>(usual_ - allowance(delay), 0) / 2; }

  void saw_without_copy(Nanos delay, Nanos now) {
    slow_ = allowance(delay);
    slow_since_ = now;
    usual_ = std::min(slow_, kMostUsual);
  }

 private:
  // A longer delay is believed only while packets go on showing it.
  static constexpr Nanos kMostUsual = 50 * kMillisecond;
  static constexpr Nanos kSlowRecheck = 100 * kMillisecond;
  static constexpr Nanos kSlowLife = kSecond;

  // Taking too old a copy only moves a drop to a later one. Taking too new a copy invents a drop.
  static Nanos allowance(Nanos delay) { return 2 * std::max<Nanos>(delay, 0) + 2 * kMillisecond; }

  Nanos usual_ = kMostUsual;
  Nanos slow_ = 0;
  Nanos slow_since_ = kLongAgo;
};

}  // namespace cw::tap
