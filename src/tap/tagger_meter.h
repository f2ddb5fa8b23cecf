#pragma once

#include "timing/planner.h"

namespace cw::tap {

// Measures one chain's traffic over a round, as it arrives.
class Meter {
 public:
  void add(Nanos time) {
    const Nanos moment = time >> kSpacingShift;
    in_moment_ = (in_moment_ + 1) * static_cast<uint32_t>(moment == moment_);  // No branch.
    moment_ = moment;
    spaced_ += in_moment_ == 0;
    crowded_ += in_moment_ == 1;
    ++packets_;
  }

  // The rate since restart(), which was `elapsed` ago.
  timing::Rate rate(Nanos elapsed) const {
    const double seconds = static_cast<double>(elapsed) / kSecond;
    return {packets_ / seconds, spaced_ / seconds, crowded_ / seconds};
  }
  void restart() { packets_ = spaced_ = crowded_ = 0; }

  static constexpr int kSpacingShift = 20;  // About a millisecond.

 private:
  Nanos moment_ = kLongAgo;
  uint32_t in_moment_ = 0;  // Packets, after its first.
  uint32_t packets_ = 0;
  uint32_t spaced_ = 0;
  uint32_t crowded_ = 0;
};

}  // namespace cw::tap
