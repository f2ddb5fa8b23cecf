#include "timing/planner.h"

#include <algorithm>
#include <cmath>

#include "timing/density.h"
#include "timing/shape.h"

namespace cw::timing {
namespace {

constexpr double kLeastNoiseUs = 40;  // A quieter path is planned as this, since a report can be out of date.
constexpr uint32_t kMostNoiseUs = 1'000'000;
constexpr double kUsefulHold = 24;  // In standard deviations of the noise; the offsets resolve no more.

constexpr double kSearchBits = 5;  // What finding the path's delay costs.
constexpr double kSureness = 4;    // In standard deviations of the evidence.
constexpr uint32_t kMostCarriers = 4096;
// Over one a bit. A quiet path can turn rough before the next report.
constexpr int kLeastExtraCarriers = 12;

// A path is rough if the longest hold is under this many standard deviations of its noise. Its calm spells
// are taken to be this quiet, and a lane must afford this many times the carriers that normal noise needs.
constexpr double kRoughHold = 7;
constexpr double kCalmHold = 11;
constexpr double kLeastRoughSpare = 3;
constexpr double kMostRoughSpare = 8;
constexpr double kMostRoughCarriers = 3000;

constexpr double kFastRate = 400;  // Under 500 packets/s by more than a round's estimate errs.
constexpr Nanos kGentleHold = kMillisecond;

// In packets for each spaced one. Candidates that crowd a connection hide each other. On a dense connection
// each carrier also releases a train, which the next queue must take, and clear before the next carrier.
constexpr double kMostCandidates = 2;
constexpr double kMostlyCrowded = 0.7;  // Of the spaced packets.
constexpr double kDense = 32;
constexpr double kLongestTrain = 512;
constexpr uint32_t kMostGentleTrains = 250;  // For one MAC. If short holds need more, long ones are used.

// Seconds.
constexpr double kGentleLimit = 0.9;
constexpr double kSpareWindow = 0.45;
constexpr double kThinnedSpan = 0.3;
constexpr double kDenseSpan = 1.0;
constexpr double kRoughSpan = 0.7;

constexpr double kMostSpare = 2;  // Times the carriers needed, where they cost no time.
constexpr double kPatience = 1.4;
constexpr Nanos kLeastPatience = 450 * kMillisecond;
constexpr Nanos kMostPatience = kSecond;

// Thinning takes packets out of bursts long before it takes whole bursts.
double carriers_per_second(const Rate& rate, int thinning) {
  if (thinning == 0) return rate.spaced;
  const double lone = std::max(0.0, rate.spaced - rate.crowded);
  const double per_burst = std::max(0.0, rate.packets - lone) / std::max(rate.crowded, 1.0);
  return std::ldexp(lone, -thinning) - rate.crowded * std::expm1(-std::ldexp(per_burst, -thinning));
}

// Spreads the plan's carriers over up to `span` seconds, with a fallback in case the lane slows down.
void thin(Plan& plan, const Rate& rate, double span, uint32_t slow_period_us) {
  if (rate.crowded > kMostlyCrowded * rate.spaced) {
    const double most = kMostCandidates * std::max(rate.spaced, 1.0);
    while (std::ldexp(rate.packets, -plan.thinning) > most) ++plan.thinning;
  }
  while (carriers_per_second(rate, plan.thinning + 1) * span >= plan.carriers) ++plan.thinning;
  if (plan.thinning == 0 && plan.period_us == slow_period_us) return;
  const Nanos patience = kPatience * Planner::time_to_carry(plan, rate);
  plan.patience_ms = std::clamp(patience, kLeastPatience, kMostPatience) / kMillisecond;
  plan.slow_period_us = slow_period_us;
}

}  // namespace

Planner::Planner(Nanos max_delay, Nanos tick, uint32_t path_noise_us, int bits)
    : max_hold_(std::max(max_delay - tick, max_delay / 2)),
      noise_us_(std::max(kLeastNoiseUs,
                         std::hypot(std::min(path_noise_us, kMostNoiseUs), tick / 3.0 / kMicrosecond))),
      bits_(bits) {
  const Nanos useful = std::min<Nanos>(max_hold_, kUsefulHold * noise_us_ * kMicrosecond);
  full_ = choose(useful);
  gentle_ = choose(std::min(useful, std::max(kGentleHold - tick, kGentleHold / 2)));
}

// Solves n * mean - kSureness * deviation * sqrt(n) = the bits needed.
Planner::Choice Planner::choose(Nanos hold) const {
  const uint32_t period_us = Shape::period_for(hold / kMicrosecond, noise_us_);
  const Density& density = Density::nearest(Shape(period_us, noise_us_).spread());
  const double mean = density.mean_bits();
  if (mean <= 0) return {};
  const double doubt = kSureness * density.bits_deviation();
  const double root = (doubt + std::sqrt(doubt * doubt + 4 * mean * (bits_ + kSearchBits))) / (2 * mean);
  if (root * root > kMostCarriers) return {};
  return {period_us, std::max<uint32_t>(std::ceil(root * root), bits_ + kLeastExtraCarriers)};
}

bool Planner::is_dense(const Rate& rate) { return rate.packets > kDense * std::max(rate.spaced, kFastRate); }

Planner::Choice Planner::choose_for(const Rate& rate) const {
  if (is_dense(rate)) {
    Nanos hold = kLongestTrain * rate.spaced / rate.packets * kMillisecond;
    if (gentle_.carriers > 0 && gentle_.carriers <= kMostGentleTrains) {
      hold = std::min(hold, Shape(gentle_.period_us, noise_us_).longest_hold());
    }
    if (hold >= Shape(full_.period_us, noise_us_).longest_hold()) return full_;
    const Choice shorter = choose(hold);
    return shorter.carriers > 0 ? shorter : full_;
  }
  const bool gentle_is_in_time = gentle_.carriers > 0 && gentle_.carriers <= rate.spaced * kGentleLimit;
  return rate.steady && rate.packets >= kFastRate && gentle_is_in_time ? gentle_ : full_;
}

bool Planner::calls_for_rough_plan(const Rate& rate) const {
  if (full_.carriers == 0) return true;
  if (max_hold_ >= kRoughHold * noise_us_ * kMicrosecond || is_dense(rate)) return false;
  return rate.spaced * kRoughSpan >= kLeastRoughSpare * full_.carriers;
}

// Noise this large comes from queues and stalls, which come and go, and change little from one packet of a
// busy lane to the next. So it plans for the calm spells, and sends enough carriers to meet some.
Plan Planner::rough_plan(const Rate& rate) const {
  const uint32_t hold_us = max_hold_ / kMicrosecond;
  const uint32_t noise_us = std::max(1.0, hold_us / kCalmHold);
  const double most = full_.carriers == 0 ? kMostRoughCarriers
                                          : std::min(kMostRoughCarriers, kMostRoughSpare * full_.carriers);
  Plan plan{.period_us = Shape::period_for(hold_us, noise_us), .noise_us = noise_us};
  plan.carriers = std::max<double>(std::min(rate.spaced * kRoughSpan, most), kMostSpare * bits_);
  thin(plan, rate, kRoughSpan, plan.period_us);
  return plan;
}

Plan Planner::plan(const Rate& rate) const {
  if (calls_for_rough_plan(rate)) return rough_plan(rate);
  const Choice choice = choose_for(rate);
  Plan plan{.period_us = choice.period_us, .noise_us = noise_us_, .carriers = choice.carriers};
  if (!rate.steady && !is_dense(rate)) return plan;  // Its next packets may be its last for a while.

  plan.carriers =
      std::clamp<double>(rate.spaced * kSpareWindow, choice.carriers, choice.carriers * kMostSpare);
  thin(plan, rate, is_dense(rate) ? kDenseSpan : kThinnedSpan, full_.period_us);
  return plan;
}

Modulator Planner::modulator(const Plan& plan, const Mac& mac, Nanos last) const {
  if (plan.noise_us != noise_us_) {  // A rough plan, in which no carrier is spare.
    return {mac, plan, {plan.carriers, plan.carriers, max_hold_, last + kCarryLimit}};
  }
  const uint32_t needed = plan.period_us == full_.period_us     ? full_.carriers
                          : plan.period_us == gentle_.period_us ? gentle_.carriers
                                                                : plan.carriers;
  return {mac, plan, {needed, std::max(full_.carriers, 1U), max_hold_, last + kCarryLimit}};
}

Nanos Planner::time_to_carry(const Plan& plan, const Rate& rate) {
  const double per_second = std::max(carriers_per_second(rate, plan.thinning), 1.0);
  return std::min<Nanos>(plan.carriers / per_second * kSecond, kCarryLimit);
}

}  // namespace cw::timing
