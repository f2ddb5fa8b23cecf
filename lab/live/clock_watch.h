#pragma once

#include <cstdlib>
#include <utility>

#include "base/time.h"

namespace cw::lab {

// Finds steps of the machine's wall clock, which dates verdicts. The lab dates packets by one that never
// steps.
class ClockWatch {
 public:
  explicit ClockWatch(Nanos tolerance) : tolerance_(tolerance) {}

  // Takes two readings of how far the wall clock is ahead of the lab's. Returns its step since the last that
  // was found, or 0. Readings that disagree show nothing, since one was interrupted.
  Nanos step(Nanos ahead, Nanos again) {
    if (std::abs(ahead - again) > tolerance_ / 2 || std::abs(ahead - ahead_) <= tolerance_) return 0;
    return ahead - std::exchange(ahead_, ahead);
  }

 private:
  Nanos tolerance_;
  Nanos ahead_ = 0;
};

}  // namespace cw::lab
