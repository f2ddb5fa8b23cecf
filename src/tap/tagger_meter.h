#pragma once

#include <bitset>
#include <utility>

#include "packet/sighting.h"
#include "timing/planner.h"

namespace cw::tap {

// Measures one chain's traffic over a round.
class Meter {
 public:
  void add(const Sighting& packet) {
    const Nanos moment = packet.time >> kSpacingShift;
    if (std::exchange(moment_, moment) != moment) {
      seen_.reset();
      seen_twice_.reset();
    }
    const size_t slot = packet.tag % seen_.size();
    const bool again = seen_[slot];
    spaced_ += !again;
    crowded_ += again && !seen_twice_[slot];
    seen_[slot] = true;
    seen_twice_[slot] = again;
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
  Nanos moment_ = 0;
  std::bitset<256>
      seen_;  // The connections of this moment. Collisions count too few, which is the safe side.
  std::bitset<256> seen_twice_;
  uint64_t packets_ = 0;
  uint64_t spaced_ = 0;
  uint64_t crowded_ = 0;
};

}  // namespace cw::tap
