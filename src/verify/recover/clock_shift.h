#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/time.h"

namespace cw::recover {

// Leads from one exit's clock to another's, since a MAC is read from the times of both. Each new measurement
// has an error of its own, which would be noise in that timing. So the shift follows no faster than clocks
// drift.
class ClockShift {
 public:
  // `now` is on either clock.
  Nanos follow(Nanos measured, Nanos now) {
    const Nanos most = std::max<Nanos>(now - last_, 0) / kDriftDivisor;
    last_ = now;
    shift_ =
        std::abs(measured - shift_) > kStep ? measured : std::clamp(measured, shift_ - most, shift_ + most);
    return shift_;
  }

 private:
  static constexpr Nanos kDriftDivisor = 4000;
  static constexpr Nanos kStep = 5 * kMillisecond;  // It is another clock.

  Nanos shift_ = 0;
  Nanos last_ = 0;
};

}  // namespace cw::recover
