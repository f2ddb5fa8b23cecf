#pragma once

#include <algorithm>
#include <cmath>

#include "timing/effort.h"

namespace cw::tap {

// Measures one chain's traffic over a round, and over some seconds.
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

  // Its rates over some seconds up to `time`. The round began at `began`, if it has.
  timing::Traffic usual(Nanos began, Nanos time) const {
    const bool is_first = restarted_ == kLongAgo;
    const Nanos elapsed = std::max(time - (is_first ? began : restarted_), kShortest);
    const timing::Traffic lately = traffic(elapsed, 0);
    const double weight = is_first ? 1 : std::min(static_cast<double>(elapsed) / kMemory, 1.0);
    return {std::lerp(usual_packets_, lately.packets, weight),
            std::lerp(usual_spaced_, lately.spaced, weight)};
  }

  void restart(Nanos began, Nanos time) {
    const timing::Traffic rates = usual(began, time);
    usual_packets_ = rates.packets;
    usual_spaced_ = rates.spaced;
    restarted_ = time;
    packets_ = spaced_ = 0;
  }

 private:
  static constexpr int kSpacingShift = 20;  // About a millisecond.
  static constexpr Nanos kShortest = 50 * kMillisecond;
  static constexpr Nanos kMemory = 4 * kSecond;

  Nanos moment_ = kLongAgo;
  uint32_t packets_ = 0;
  uint32_t spaced_ = 0;
  double usual_packets_ = 0;
  double usual_spaced_ = 0;
  Nanos restarted_ = kLongAgo;
};

}  // namespace cw::tap
