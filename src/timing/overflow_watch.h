#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "timing/spells.h"

namespace cw::timing {

// Finds out whether the ends of a chain's spells overflow a queue or a policer on its path. Times are in
// microseconds.
//
// Where a hop has lost a packet that a cell's spell would have crowded, it bets at the true odds that the
// cell had that spell. A loss that the holds do not cause is blind to the MAC, and makes the bet fair. Each
// hop has its own wealth, so what a firewall blocks hides no other hop's overflow.
class OverflowWatch {
 public:
  // A wealth never falls below 0 bits. So a hop's other losses, however they come, raise a false alarm at
  // most once in 2^kBitsOfProof bets, and by the head start with odds of 2^(kFirstBits - kBitsOfProof).
  static constexpr int kBitsOfProof = 40;
  static constexpr int kFirstBits = 16;
  static constexpr int kBitsAfterProof = 28;  // A hop that has overflowed is likely to do so again.

  static constexpr int64_t kSettling = 20'000'000;

  struct Loss {
    uint32_t place = 0;  // In its run.
    uint8_t hop = 0;     // Hops may share a number, and then a wealth.
  };

  // Takes the next run, which came under `mac`. `first` is when its first packet came, and `before` when the
  // one ahead of that did. `lost` is in order. Returns whether spells of this run's length are now proved to
  // lose packets. Those of over half that length then tell it nothing for kSettling, since they are of the
  // same cause.
  bool read(const Mac& mac, const Arrivals& arrivals, int64_t first, int64_t before,
            std::span<const Loss> lost);

  // Passes over a run that held nothing, or whose losses have no places.
  void skip() { open_.clear(); }

 private:
  using Hops = uint32_t;  // A bit for each.

  // A queue that is too short loses a spell's last packet, or the one after. A shared one may lose any.
  enum Sign : uint8_t { kLast, kNext, kAny, kSigns };

  // How much likelier a bet takes the spell to be, given the sign. Small ones win among many other losses.
  static constexpr std::array kRatios{1.25, 2.0, 6.0, 32.0};

  using Wealth = std::array<std::array<double, kRatios.size()>, kSigns>;

  // A cell whose longest spell would still go on.
  struct OpenCell {
    int64_t start = 0;
    uint32_t odds = 0;
    Hops lost = 0;
  };

  static Wealth wealth_of(int bits);
  bool bet(const OpenCell& cell, const std::array<Hops, kSigns>& signs);

  Schedule schedule_;
  std::vector<OpenCell> open_;
  Hops last_ = 0;  // That lost the last packet.
  int64_t harmless_ = INT64_MAX;
  int64_t proved_at_ = 0;
  std::map<int, Wealth> wealth_;  // By hop, from its first loss.
};

}  // namespace cw::timing
