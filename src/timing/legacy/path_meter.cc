#include "timing/legacy/path_meter.h"

#include <algorithm>
#include <cmath>

namespace cw::timing::legacy {
namespace {

// Packets closer together meet the same queues, so their delays differ too little.
constexpr Nanos kLeastSpacing = 4 * kMillisecond;

constexpr double kClip = 3;  // In mean steps.
constexpr double kLeastStep = 5 * kMicrosecond;

// The mean is over about this long, within these numbers of samples.
constexpr double kMemory = 2 * kSecond;
constexpr double kFewestSamples = 64;
constexpr double kMostSamples = 256;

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

}  // namespace cw::timing::legacy
