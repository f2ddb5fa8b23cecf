#include "timing/legacy/density.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace cw::timing::legacy {
namespace {

// Narrower curves would fall between the offsets.
constexpr double kNarrowest = 1.0 / 48;
constexpr int kCurvesPerDoubling = 12;
constexpr int kCurves = 5 * kCurvesPerDoubling;

// What the planner allows for: a little more noise than was reported, and some carriers with no signal.
constexpr double kNoiseMargin = 1.05;
constexpr double kSpoiltShare = 0.02;

std::vector<double> wrapped_normal(double spread, size_t steps) {
  std::vector<double> curve(steps);
  for (size_t step = 0; step < steps; ++step) {
    for (int turn = -3; turn <= 3; ++turn) {
      const double distance = (static_cast<double>(step) / steps + turn) / spread;
      curve[step] += std::exp(-distance * distance / 2);
    }
    curve[step] += 1e-9;  // Keeps products clear of slow subnormal numbers.
  }
  const double mean = std::reduce(curve.begin(), curve.end()) / steps;
  for (double& value : curve) value /= mean;
  return curve;
}

}  // namespace

Density::Density(double spread) {
  const std::vector<double> curve = wrapped_normal(spread, kSteps);
  for (size_t fine = 0; fine < kFine; ++fine) {
    for (size_t i = 0; i < 2 * kOffsets; ++i) rows_[fine][i] = curve[(fine - i * kFine) % kSteps];
  }

  const std::vector<double> path = wrapped_normal(spread * kNoiseMargin, kSteps);
  double mean = 0;
  for (size_t step = 0; step < kSteps; ++step) {
    const double odds = std::lerp(path[step], 1.0, kSpoiltShare) / kSteps;
    const double bits = std::log2(std::lerp(curve[step], 1.0, 2 * kSpoiltShare));
    mean += odds * bits;
  }
  mean_bits_ = mean;
}

const Density& Density::nearest(float spread) {
  static const std::vector<Density> curves = [] {
    std::vector<Density> made;
    made.reserve(kCurves);
    for (double i = 0; i < kCurves; ++i)
      made.push_back(Density(kNarrowest * std::exp2(i / kCurvesPerDoubling)));
    return made;
  }();
  const double place = std::log2(spread / kNarrowest) * kCurvesPerDoubling;
  return curves[std::lround(std::clamp(place, 0.0, kCurves - 1.0))];
}

}  // namespace cw::timing::legacy
