#pragma once

#include <cstdint>

#include "base/time.h"

namespace cw::timing::legacy {

// What follows from a period and the noise planned for.
//
// The period is longer than the longest hold, by a few standard deviations of the noise. A carrier leaves at
// its phase if it can wait that long, and otherwise as near to it as it may: at once, or at the last moment.
class Shape {
 public:
  Shape(uint32_t period_us, uint32_t noise_us);

  // For reading a Plan that is `pulled`.
  static Shape pulled(uint32_t period_us, uint32_t noise_us);

  // How far `time` is past the phase `symbol`, in 2^-32ths of the period.
  uint32_t residue(Nanos time, uint32_t symbol) const;

  // The standard deviation of a carrier's phase at the exit, as a share of the period.
  float spread() const { return spread_; }
  Nanos shortfall() const { return shortfall_; }  // How early a carrier is, on average.
  Nanos period() const { return period_; }

 private:
  Nanos period_;
  Nanos longest_hold_;
  int32_t shortfall_ = 0;
  float spread_;
};

}  // namespace cw::timing::legacy
