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
    const Nanos moment = packet.time >> kSpacingShift;
    if (std::exchange(moment_, moment) != moment) seen_.fill(Seen{});
    Seen& seen = seen_[packet.tag % seen_.size()];
    const auto before = static_cast<unsigned>(seen);
    spaced_ += before == 0;
    crowded_ += before == 1;
    seen = static_cast<Seen>(before + (before < 2));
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
  // Packets of each connection in this moment, up to 2. Collisions count too few, which is the safe side.
  enum class Seen : uint8_t {};  // Not a plain byte, whose stores might alias every counter.
  std::array<Seen, 256> seen_{};
  uint64_t packets_ = 0;
  uint64_t spaced_ = 0;
  uint64_t crowded_ = 0;
};

}  // namespace cw::tap
