#include "timing/path_meter.h"

#include <algorithm>
#include <cmath>

namespace cw::timing {
namespace {

// Packets closer together meet the same queues, so their delays differ too little.
constexpr Nanos kLeastSpacing = 4 * kMillisecond;

constexpr double kMeanStepInDeviations = 1.12;  // For normal noise, clipped as below.
constexpr double kClip = 3;                     // In mean steps.
constexpr double kLeastStep = 5 * kMicrosecond;

// The mean is over about this long, within these numbers of samples.
constexpr double kMemory = 2 * kSecond;
constexpr double kFewestSamples = 64;
constexpr double kMostSamples = 256;

// A path that is far rougher than a tagger first plans for is reported sooner, though less exactly.
constexpr uint64_t kSamplesToReport = 24;
constexpr uint64_t kSamplesToWarn = 6;
constexpr double kAlarmingStep = 400 * kMicrosecond;
constexpr double kWorthReporting = 0.05;

constexpr uint64_t kDelaySamples = 8;
constexpr int kStraysToJump = 3;

}  // namespace

void PathMeter::observe(Nanos sent, Nanos exit_time) {
  const Nanos elapsed = std::abs(sent - last_sent_);
  if (samples_ > 0 && elapsed < kLeastSpacing) return;
  const Nanos delay = exit_time - sent;
  if (++samples_ == 1) {
    usual_ = delay;
  } else {
    follow_delay(delay);
    observe_step(std::abs(delay - last_delay_), elapsed);
  }
  last_sent_ = sent;
  last_delay_ = delay;
}

void PathMeter::observe_step(Nanos step, Nanos elapsed) {
  const double span = std::min<double>(samples_, std::clamp(kMemory / elapsed, kFewestSamples, kMostSamples));
  mean_step_ += (std::min<double>(step, kClip * mean_step_) - mean_step_) / span;
  mean_step_ = std::max(mean_step_, kLeastStep);
}

void PathMeter::follow_delay(Nanos delay) {
  if (std::abs(delay - usual_) <= kClip * mean_step_) {
    usual_ += (delay - usual_) / static_cast<Nanos>(std::min(samples_, kDelaySamples));
    strays_ = 0;
  } else if (++strays_ >= kStraysToJump) {
    usual_ = delay;
    strays_ = 0;
  }
}

std::optional<uint32_t> PathMeter::take_report() {
  if (samples_ < (mean_step_ > kAlarmingStep ? kSamplesToWarn : kSamplesToReport)) return std::nullopt;
  if (std::abs(mean_step_ - reported_step_) <= kWorthReporting * reported_step_) return std::nullopt;
  reported_step_ = mean_step_;
  return std::min<double>(mean_step_ / kMeanStepInDeviations / kMicrosecond, UINT32_MAX);
}

}  // namespace cw::timing
