#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace cw::verify {

// Makes a capture's times into a clock that never runs backwards, keeping their fine spacing. A packet
// that is merely out of place takes the time of the one before it. A backward step is taken out.
class SteadyClock {
 public:
  static constexpr Nanos kLatest = kForever / 4 * 3;  // In the year 2134.
  static constexpr Nanos kMaxDisorder = 50 * kMillisecond;
  static constexpr Nanos kMaxGap = 3600 * kSecond;  // So that steps of years, back and forth, cannot add up.

  Nanos read(Nanos captured) {
    if (!latest_) latest_ = now_ = captured;
    const Nanos elapsed = captured - *latest_;
    const bool far_behind = elapsed < -kMaxDisorder;
    const bool stepped = far_behind && was_far_behind_;
    was_far_behind_ = far_behind && !stepped;
    if (elapsed > 0 || stepped) latest_ = captured;
    now_ = std::min(now_ + std::clamp<Nanos>(elapsed, 0, kMaxGap), kLatest);
    return now_;
  }

 private:
  std::optional<Nanos> latest_;
  Nanos now_ = 0;
  bool was_far_behind_ = false;
};

}  // namespace cw::verify
