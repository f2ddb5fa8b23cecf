#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/time.h"

namespace cw::verify {

// Estimates the standard deviation of a path's delay from the median step between samples, which neither
// the clocks' drift nor a few stalls can move.
class NoiseMeter {
 public:
  void observe(Nanos delay) {
    if (previous_)
      steps_[count_++] = std::min<Nanos>(std::abs(delay - *previous_) / kMicrosecond, UINT16_MAX);
    previous_ = delay;
    if (count_ < steps_.size()) return;
    count_ = 0;
    std::ranges::nth_element(steps_, steps_.begin() + steps_.size() / 2);
    const double sample = std::max(1.0, steps_[steps_.size() / 2] / kMedianStepInDeviations);
    // It rises fast and falls slowly, as too low an estimate costs coverage and too high a one only delay.
    noise_us_ = noise_us_ == 0 ? sample : noise_us_ + (sample - noise_us_) * (sample > noise_us_ ? 0.5 : 0.2);
    if (std::abs(noise_us_ - reported_us_) > kWorthReporting * reported_us_) report_due_ = true;
  }

  // The estimate in microseconds, if it has moved since it was last taken.
  std::optional<uint32_t> take_report() {
    if (!std::exchange(report_due_, false)) return std::nullopt;
    reported_us_ = noise_us_;
    return static_cast<uint32_t>(noise_us_);
  }

  // The tagger has forgotten the last report.
  void report_again() { report_due_ = noise_us_ > 0; }

 private:
  static constexpr double kMedianStepInDeviations = 0.954;  // For normal noise.
  static constexpr double kWorthReporting = 0.1;

  std::array<uint16_t, 25> steps_{};
  size_t count_ = 0;
  std::optional<Nanos> previous_;
  double noise_us_ = 0;
  double reported_us_ = 0;
  bool report_due_ = false;
};

}  // namespace cw::verify
