#pragma once

#include <array>

#include "packet/sighting.h"

namespace cw::tap {

// A bridge that has not learned an address floods its frames. An exit whose points name no receiver then has
// each at several points, within a moment.
class FloodedCopies {
 public:
  // Whether another point has just had that packet, and this one has not.
  bool is_copy(Digest packet, uint16_t point, Nanos time) {
    Recent& recent = recent_[packet % recent_.size()];
    const uint64_t bit = uint64_t{1} << point % 64;
    if (recent.packet != packet || time > recent.time + kWindow) {
      recent = {packet, time, bit};
      return false;
    }
    return (std::exchange(recent.points, recent.points | bit) & bit) == 0;
  }

 private:
  static constexpr Nanos kWindow = 10 * kMillisecond;

  struct Recent {
    Digest packet = 0;
    Nanos time = kLongAgo;
    uint64_t points = 0;
  };

  std::array<Recent, 64> recent_;
};

}  // namespace cw::tap
