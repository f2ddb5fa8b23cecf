#pragma once

#include <array>
#include <span>

#include "timing/spells.h"

namespace cw::timing {

// Finds out whether the ends of a chain's spells overflow a queue or a policer on its path. Times are in
// microseconds.
//
// It bets on each lost packet that it was held, at the true odds of that. Any loss that the holds do not
// cause is blind to the MAC, and makes the bet fair. So policy and congestion raise a false alarm at most
// once in 2^kBitsOfProof losses for each stake, however they come.
class OverflowWatch {
 public:
  static constexpr double kBitsOfProof = 36;

  // Takes a run that came under `mac`. `first` is when its first packet came, and `before` when the one ahead
  // of that did. `lost` has the places in it of the packets that never reached the exit, in order. Returns
  // whether the losses have now proved the holds guilty, and then starts afresh.
  bool read(const Mac& mac, const Arrivals& arrivals, int64_t first, int64_t before,
            std::span<const uint32_t> lost);

 private:
  // Shares of the wealth. The smaller ones win where most losses have other causes.
  static constexpr std::array kStakes{1.0 / 2, 1.0 / 8, 1.0 / 32, 1.0 / 128};

  std::array<double, kStakes.size()> bits_{};
};

}  // namespace cw::timing
