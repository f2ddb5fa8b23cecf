#pragma once

#include <cstdint>

#include "base/time.h"

namespace cw::timing {

// What follows from a period and the noise planned for.
//
// A carrier is moved only the share `pull` of the way to its phase (distortion compensation). For a given
// longest hold that allows a longer period, at the price of some noise of the tagger's own.
class Shape {
 public:
  Shape(uint32_t period_us, uint32_t noise_us);

  // The best period that holds no carrier longer than `hold_us`.
  static uint32_t period_for(uint32_t hold_us, uint32_t noise_us);

  // How long a packet that is ready at `time` waits to spell `symbol`.
  Nanos hold(Nanos time, uint32_t symbol) const;

  // How far `time` is past the phase `symbol`, in 2^-32ths of the period.
  uint32_t residue(Nanos time, uint32_t symbol) const;

  // The standard deviation of a carrier's phase at the exit, as a share of the period.
  float spread() const { return spread_; }
  Nanos period() const { return period_; }
  Nanos longest_hold() const { return pull_ * period_; }

 private:
  Nanos period_;
  float pull_;
  float spread_;
};

}  // namespace cw::timing
