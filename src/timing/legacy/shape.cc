#include "timing/legacy/shape.h"

#include <algorithm>
#include <cmath>

namespace cw::timing::legacy {
namespace {

constexpr uint32_t kMaxPeriodUs = 2'000'000;  // Keeps residue() within 64 bits, whatever a manifest says.
constexpr double kUniformVariance = 1.0 / 12;

// By how many standard deviations of the noise the period exceeds the longest hold.
constexpr double kGuard = 4.5;

Nanos guard_us(uint32_t noise_us) { return static_cast<Nanos>(kGuard * noise_us); }

}  // namespace

// The phases that are out of reach are missed by up to half of the guard, evenly.
Shape::Shape(uint32_t period_us, uint32_t noise_us)
    : period_(std::clamp(period_us, 1U, kMaxPeriodUs) * kMicrosecond),
      longest_hold_(std::max<Nanos>(0, period_ - guard_us(noise_us) * kMicrosecond)) {
  const double noise = static_cast<double>(noise_us) * kMicrosecond / period_;
  const double missed = 1 - static_cast<double>(longest_hold_) / period_;
  spread_ = std::sqrt(noise * noise + missed * missed * missed * kUniformVariance);
}

Shape Shape::pulled(uint32_t period_us, uint32_t noise_us) {
  Shape shape(period_us, noise_us);
  const double noise = static_cast<double>(noise_us) * kMicrosecond / shape.period_;
  const double missed = 0.5 - std::sqrt(std::max(0.0, 0.25 - noise * noise / kUniformVariance));
  shape.shortfall_ = static_cast<int32_t>(missed * shape.period_ / 2);
  shape.spread_ = std::sqrt(noise * noise + missed * missed * kUniformVariance);
  return shape;
}

uint32_t Shape::residue(Nanos time, uint32_t symbol) const {
  const Nanos remainder = time % period_;
  const uint64_t phase = remainder < 0 ? remainder + period_ : remainder;
  return static_cast<uint32_t>((phase << 32) / period_) - symbol;
}

}  // namespace cw::timing::legacy
