#pragma once

#include <algorithm>

#include "base/time.h"
#include "lab/traffic/random.h"

namespace cw::lab {

// A server that loses a share of its time, in slices of 5 to 50 ms. Work piles up meanwhile, and drains only
// as fast as the server has time to spare. Two with one seed stand still together.
class StolenCpu {
 public:
  struct Settings {
    double share = 0;
    double busy = 0.5;  // The share of its time that its work needs.
  };

  StolenCpu(Settings settings, uint64_t seed) : settings_(settings), seed_(seed) {}

  // When a packet that comes at `time` gets through.
  Nanos pass(Nanos time) {
    const int64_t slot = time / kSlot;
    const double drained = (1 - settings_.busy) * kSlot;
    for (slot_ = std::max(slot_, slot - kMemory); slot_ < slot;) {
      const uint64_t drawn = scramble(seed_, ++slot_);
      backlog_ = std::max(backlog_ - drained, 0.0);
      if (unit_interval(drawn) < settings_.share * kSlot / ((kShortest + kLongest) / 2))
        backlog_ += kShortest + unit_interval(scramble(drawn)) * (kLongest - kShortest);
    }
    const double into_slot = static_cast<double>(time - slot_ * kSlot) / kSlot;
    return time + static_cast<Nanos>(backlog_ == 0 ? 0 : std::max(backlog_ - drained * into_slot, 0.0));
  }

 private:
  static constexpr Nanos kSlot = kMillisecond;  // A slice may begin at the start of each.
  static constexpr int64_t kMemory = 3000;      // Slots.
  static constexpr double kShortest = 5 * kMillisecond;
  static constexpr double kLongest = 50 * kMillisecond;

  Settings settings_;
  uint64_t seed_;
  int64_t slot_ = INT64_MIN;
  double backlog_ = 0;  // At the start of `slot_`.
};

}  // namespace cw::lab
