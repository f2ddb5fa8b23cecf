#include "timing/shape.h"

#include <algorithm>
#include <cmath>

namespace cw::timing {
namespace {

constexpr uint32_t kMaxPeriodUs = 2'000'000;  // Keeps residue() within 64 bits, whatever a manifest says.
constexpr double kUniformVariance = 1.0 / 12;

}  // namespace

// The best pull is SNR / (1 + SNR), where the signal is the variance of the holds. Since the longest hold is
// pull * period, the pull solves pull * (1 - pull) = 12 * (noise / period)^2. Below an SNR of 1 it stays 1/2.
Shape::Shape(uint32_t period_us, uint32_t noise_us)
    : period_(std::clamp(period_us, 1U, kMaxPeriodUs) * kMicrosecond) {
  const double noise = static_cast<double>(noise_us) * kMicrosecond / period_;
  const double pull = 0.5 + std::sqrt(std::max(0.0, 0.25 - noise * noise / kUniformVariance));
  pull_ = pull;
  spread_ = std::sqrt(noise * noise + (1 - pull) * (1 - pull) * kUniformVariance);
}

uint32_t Shape::period_for(uint32_t hold_us, uint32_t noise_us) {
  const double hold = std::max(hold_us, 1U);
  return hold + std::min(hold, static_cast<double>(noise_us) * noise_us / kUniformVariance / hold);
}

uint32_t Shape::residue(Nanos time, uint32_t symbol) const {
  const Nanos remainder = time % period_;
  const uint64_t phase = remainder < 0 ? remainder + period_ : remainder;
  return static_cast<uint32_t>((phase << 32) / period_) - symbol;
}

Nanos Shape::hold(Nanos time, uint32_t symbol) const {
  const uint32_t to_go = -residue(time, symbol);
  return static_cast<Nanos>(pull_ * 0x1p-32 * to_go * period_);
}

}  // namespace cw::timing
