#pragma once

#include "timing/effort.h"

namespace cw::tap {

// Measures one chain's traffic over a round.
class Meter {
 public:
  void add(Nanos time) {
    const Nanos moment = time >> kSpacingShift;
    spaced_ += moment != moment_ ? 1 : 0;
    moment_ = moment;
    ++packets_;
  }

  // The traffic since restart(), which was `elapsed` ago, if the pool had so many of the packets.
  timing::Traffic traffic(Nanos elapsed, uint32_t pooled) const {
    const double seconds = static_cast<double>(elapsed) / kSecond;
    return {packets_ / seconds, spaced_ / seconds, pooled / std::max<double>(packets_, 1)};
  }
  uint32_t spaced() const { return spaced_; }
  void restart() { packets_ = spaced_ = 0; }

 private:
  static constexpr int kSpacingShift = 20;  // About a millisecond.

  Nanos moment_ = kLongAgo;
  uint32_t packets_ = 0;
  uint32_t spaced_ = 0;
};

}  // namespace cw::tap
