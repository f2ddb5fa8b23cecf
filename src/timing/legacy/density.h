#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace cw::timing::legacy {

// The path's delay is unknown, so a carrier is scored at this many offsets round the period.
inline constexpr size_t kOffsets = 32;

// A bell curve wrapped round the period. At every offset, its mean over all residues is 1.
class Density {
 public:
  // The tabled curve nearest to this standard deviation, given as a share of the period.
  static const Density& nearest(float spread);

  // Its value at each of the kOffsets offsets, for a carrier with this residue.
  const float* at(uint32_t residue) const {
    const uint32_t step = residue >> (32 - kStepBits);
    return &rows_[step % kFine][kOffsets - step / kFine];
  }

  // The mean bits that a carrier adds, on a path somewhat worse than this curve.
  float mean_bits() const { return mean_bits_; }

 private:
  static constexpr int kStepBits = 8;
  static constexpr size_t kSteps = 1 << kStepBits;
  static constexpr size_t kFine = kSteps / kOffsets;

  explicit Density(double spread);

  std::array<std::array<float, 2 * kOffsets>, kFine> rows_{};  // Each twice over, so any rotation is a slice.
  float mean_bits_ = 0;
};

}  // namespace cw::timing::legacy
