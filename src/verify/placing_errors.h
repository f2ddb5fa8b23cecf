#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace cw::verify {

// How far out the times may be that a chain has placed on the timeline. A clock that is known better later
// does not move them.
class PlacingErrors {
 public:
  // A time up to `until` has been placed with this error.
  void add(Nanos until, Nanos error) {
    error += kGrain - 1 - (error + kGrain - 1) % kGrain;
    if (error <= from(until)) return;
    std::erase_if(steps_, [&](const Step& step) { return step.until <= until && step.error <= error; });
    steps_.push_back({until, error});
  }

  // The greatest of any time from this one on.
  Nanos from(Nanos time) const {
    Nanos most = 0;
    for (const Step& step : steps_) most = std::max(most, step.until >= time ? step.error : 0);
    return most;
  }

  void forget_before(Nanos time) {
    std::erase_if(steps_, [&](const Step& step) { return step.until < time; });
  }

 private:
  static constexpr Nanos kGrain = kMillisecond;  // Errors are rounded up to it, so that there are few steps.

  struct Step {
    Nanos until = 0;
    Nanos error = 0;
  };

  std::vector<Step> steps_;
};

}  // namespace cw::verify
