#pragma once

#include <algorithm>

#include "verify/clock_slips.h"
#include "verify/limits.h"

namespace cw::verify {

// Bounds the offset from a tap's monotonic clock to ours. A tap reads its clock between our request and its
// answer, so the bounds hold whatever the network does; delay only widens them.
class TapClock {
 public:
  static constexpr Nanos kDriftDivisor = 1000;  // Twice the 500 ppm by which NTP may slew each clock.

  // Returns false if the sample contradicts the earlier ones: a clock has stood still or jumped.
  bool observe(Nanos asked, Nanos theirs, Nanos answered) {
    const Nanos drift = known_ ? (answered - sampled_) / kDriftDivisor : 0;
    const Nanos low = asked - theirs - kMicrosecond;
    const Nanos high = answered - theirs + kMicrosecond;
    const bool overlaps = known_ && low <= high_ + drift && high >= low_ - drift;
    // A wide sample may hide a great jump, which no later one would show once it has replaced the bounds.
    const bool is_near = low >= low_ - drift - kSmallJump && high <= high_ + drift + kSmallJump;
    const bool jumped = known_ && !overlaps && !is_near;
    const bool slipped = known_ && !overlaps && is_near;
    if (slipped) slips_.add(answered, std::max(high - low_, high_ - low));
    // Other taps' times were placed before a small jump, and ours must still compare with them.
    blur_ = slipped ? 2 * kSmallJump : std::max<Nanos>(blur_ - drift, 0);
    low_ = overlaps ? std::max(low, low_ - drift) : low;
    high_ = overlaps ? std::min(high, high_ + drift) : high;
    sampled_ = answered;
    known_ = true;
    rough_samples_ = good() ? 0 : std::min(rough_samples_ + 1, kTries);
    return !jumped;
  }

  // Two taps whose clocks are both this good are within kClockError of each other.
  bool good() const { return known_ && 2 * half_width() <= kClockError; }

  // It has not been good for many samples in a row, so the round trip is long and waiting will not help.
  bool rough() const { return rough_samples_ == kTries; }

  Nanos offset() const { return low_ + half_width(); }
  Nanos error() const { return half_width() + blur_; }

  // How much further out an old time may be, which offset() has placed here.
  Nanos slip_since(Nanos time) const { return slips_.since(time); }

 private:
  static constexpr Nanos kSmallJump = 10 * kMillisecond;
  static constexpr int kTries = 24;

  Nanos half_width() const { return (high_ - low_) / 2; }

  Nanos low_ = 0;
  Nanos high_ = 0;
  Nanos blur_ = 0;
  Nanos sampled_ = 0;
  int rough_samples_ = 0;
  bool known_ = false;
  ClockSlips slips_;
};

}  // namespace cw::verify
