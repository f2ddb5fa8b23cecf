#pragma once

#include <array>
#include <utility>

#include "packet/sighting.h"
#include "timing/planner.h"

namespace cw::tap {

// Measures one chain's traffic over a round.
class Meter {
 public:
  void add(const Sighting& packet) {
    const uint32_t burst = packet.tag + static_cast<uint32_t>(packet.time >> kSpacingShift);
    uint32_t& recent = recent_[packet.tag % recent_.size()];
    spaced_ += recent != burst;
    recent = burst;
    ++packets_;
  }

  // The rate since the last call, which was `elapsed` ago.
  timing::Rate take(Nanos elapsed) {
    const double seconds = static_cast<double>(elapsed) / kSecond;
    return {std::exchange(packets_, 0) / seconds, std::exchange(spaced_, 0) / seconds};
  }

  static constexpr int kSpacingShift = 20;  // About a millisecond.

 private:
  std::array<uint32_t, 32> recent_{};
  uint64_t packets_ = 0;
  uint64_t spaced_ = 0;
};

}  // namespace cw::tap
