#include "timing/planner.h"

#include <algorithm>
#include <cmath>

#include "timing/density.h"
#include "timing/marks.h"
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

// Where no number of carriers can be counted on, the path's calm spells are taken to be this much quieter
// than the longest hold.
constexpr double kCalmHold = 11;

constexpr double kFastRate = 400;  // Under 500 packets/s by more than a round's estimate errs.
constexpr Nanos kGentleHold = kMillisecond;
constexpr double kMoments = kSecond >> 20;  // What Rate::spaced can reach.

// In packets for each spaced one. Candidates that crowd together hide each other.
constexpr double kMostCandidates = 2;
constexpr double kMostlyCrowded = 0.7;  // Of the spaced packets.

// In the packets that arrive during one hold. Marks are used from here on; sooner if phases would come too
// late or cannot be counted on at all, and later if the lane may stop at any time.
constexpr double kMarkedTrain = 3;
constexpr double kLateTrain = 1;
constexpr double kHopelessTrain = 0.7;
constexpr double kUnsteadyTrain = 30;
constexpr double kLongestTrain = 512;  // The next queue must take them all at once.

constexpr double kClearMark = 4;  // A hold of this many standard deviations of the noise always leaves a gap.
constexpr double kSpareMarks = 3;  // Times what a MAC usually takes.
constexpr double kLeastMarks = 32;
constexpr double kMostHeldByMarks = 0.7;  // Of the time.

// Seconds.
constexpr double kGentleLimit = 0.9;
constexpr double kPhasedLimit = 2.5;  // A MAC usually takes under half of its carriers.
constexpr double kSpareWindow = 0.45;
constexpr double kThinnedSpan = 0.3;
constexpr double kRoughSpan = 0.7;
constexpr double kLeastMarkedSpan = 0.18;

constexpr double kMostSpare = 2;  // Times the carriers needed, where they cost no time.
constexpr double kPatience = 1.4;
constexpr Nanos kLeastPatience = 450 * kMillisecond;
constexpr Nanos kMostPatience = kSecond;

double seconds(Nanos time) { return static_cast<double>(time) / kSecond; }

// The packets that a lane can be counted on for, since its bursts come and go. That is the random traffic
// that would fill as many of its moments, or nearly all of its packets if it has few empty ones.
double dependable(const Rate& rate) {
  const double filled = rate.spaced / kMoments;
  if (filled >= 1) return rate.packets;
  return std::min(rate.packets,
                  std::max(-kMoments * std::log1p(-filled), rate.packets * std::pow(filled, 6)));
}

Nanos mean_hold(const Plan& plan) {
  return plan.mark_bits != 0 ? plan.period_us * kMicrosecond
                             : Shape(plan.period_us, plan.noise_us).longest_hold() / 2;
}

// Thinning takes packets out of bursts long before it takes whole bursts.
double spaced_candidates(const Rate& rate, int thinning) {
  if (thinning == 0) return rate.spaced;
  const double lone = std::max(0.0, rate.spaced - rate.crowded);
  const double per_burst = std::max(0.0, rate.packets - lone) / std::max(rate.crowded, 1.0);
  return std::ldexp(lone, -thinning) - rate.crowded * std::expm1(-std::ldexp(per_burst, -thinning));
}

// A candidate that comes while the last carrier is still held can seldom carry.
double carriers_per_second(const Plan& plan, const Rate& rate) {
  const double candidates = plan.mark_bits != 0
                                ? std::ldexp(dependable(rate), -plan.mark_bits - plan.thinning)
                                : spaced_candidates(rate, plan.thinning);
  const Nanos blocked = mean_hold(plan) / 2 + (plan.mark_bits != 0 ? 0 : plan.noise_us * kMicrosecond);
  return candidates / (1 + candidates * seconds(blocked));
}

// In case the lane slows down.
void add_fallback(Plan& plan, const Rate& rate, uint32_t slow_period_us) {
  if (slow_period_us == 0) return;
  const Nanos patience = kPatience * Planner::time_to_carry(plan, rate);
  plan.patience_ms = std::clamp(patience, kLeastPatience, kMostPatience) / kMillisecond;
  plan.slow_period_us = slow_period_us;
}

// Spreads the plan's carriers over up to `span` seconds.
void thin(Plan& plan, const Rate& rate, double span, uint32_t slow_period_us) {
  if (rate.crowded > kMostlyCrowded * rate.spaced) {
    const double most = kMostCandidates * std::max(rate.spaced, 1.0);
    while (std::ldexp(rate.packets, -plan.thinning) > most) ++plan.thinning;
  }
  for (Plan thinner = plan; ++thinner.thinning, carriers_per_second(thinner, rate) * span >= plan.carriers;)
    plan = thinner;
  if (plan.thinning != 0 || plan.period_us != slow_period_us) add_fallback(plan, rate, slow_period_us);
}

}  // namespace

Planner::Planner(Nanos max_delay, Nanos tick, uint32_t path_noise_us, int bits, bool noise_is_guess)
    : max_hold_(std::max(max_delay - tick, max_delay / 2)),
      gentle_hold_(std::min(max_hold_, std::max(kGentleHold - tick, kGentleHold / 2))),
      noise_us_(std::max(kLeastNoiseUs,
                         std::hypot(std::min(path_noise_us, kMostNoiseUs), tick / 3.0 / kMicrosecond))),
      bits_(bits),
      noise_is_guess_(noise_is_guess) {
  const Nanos useful = std::min<Nanos>(max_hold_, kUsefulHold * noise_us_ * kMicrosecond);
  full_ = choose(useful);
  if (!noise_is_guess) gentle_ = choose(std::min(useful, gentle_hold_));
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

bool Planner::is_fast(const Rate& rate) { return rate.packets >= kFastRate; }

double Planner::share_held(const Plan& plan, const Rate& rate) {
  return seconds(mean_hold(plan)) * carriers_per_second(plan, rate);
}

Nanos Planner::time_to_carry(const Plan& plan, const Rate& rate) {
  return std::min<Nanos>(plan.carriers / std::max(carriers_per_second(plan, rate), 1.0) * kSecond,
                         kCarryLimit);
}

Plan Planner::plan_of(const Choice& choice) const {
  return {.period_us = choice.period_us, .noise_us = noise_us_, .carriers = choice.carriers};
}

bool Planner::is_in_time(const Choice& choice, const Rate& rate, double seconds) const {
  return choice.carriers > 0 && choice.carriers <= carriers_per_second(plan_of(choice), rate) * seconds;
}

Plan Planner::phased_plan(const Rate& rate, const Choice& choice) const {
  Plan plan = plan_of(choice);
  if (!rate.steady) return plan;  // Its next packets may be its last for a while.
  plan.carriers = std::clamp<double>(carriers_per_second(plan, rate) * kSpareWindow, choice.carriers,
                                     choice.carriers * kMostSpare);
  thin(plan, rate, kThinnedSpan, full_.period_us);
  return plan;
}

// Noise this large comes from queues and stalls, which come and go. So it plans for the calm spells, and
// sends enough carriers to meet some.
Plan Planner::rough_plan(const Rate& rate) const {
  const uint32_t hold_us = max_hold_ / kMicrosecond;
  const uint32_t noise_us = std::max(1.0, hold_us / kCalmHold);
  Plan plan{.period_us = Shape::period_for(hold_us, noise_us), .noise_us = noise_us};
  plan.carriers = std::max(carriers_per_second(plan, rate) * kRoughSpan, kMostSpare * bits_);
  thin(plan, rate, kRoughSpan, plan.period_us);
  return plan;
}

// The shortest hold whose gap stands out from the noise, unless that releases too many packets at once.
Nanos Planner::mark_hold(double packets) const {
  const double clear = noise_is_guess_ ? max_hold_ : kClearMark * noise_us_ * kMicrosecond;
  return std::clamp<double>(std::min(clear, kLongestTrain / packets * kSecond), gentle_hold_, max_hold_);
}

// A mark tells more the more packets its gap stands out from. This fits what `bench channel` measures.
Plan Planner::marked_plan(const Rate& rate, Nanos hold) const {
  const double packets = dependable(rate);
  const bool clear = hold >= kClearMark * noise_us_ * kMicrosecond;
  const double bits_each = std::log2(1 + packets * seconds(hold) / 4) / (clear ? 1 : 2);
  const double marks = std::max(kLeastMarks, kSpareMarks * (bits_ + kSearchBits) / bits_each);
  const double most_per_second = std::min(marks / kLeastMarkedSpan, kMostHeldByMarks / seconds(hold));
  const int bits = std::max<int>(1, std::ceil(std::log2(packets / most_per_second)));

  Plan plan{.period_us = static_cast<uint32_t>(std::max<Nanos>(hold / kMicrosecond, 1)),
            .noise_us = noise_us_};
  plan.mark_bits = std::min(bits, kMostMarkBits);
  plan.thinning = bits - plan.mark_bits;
  const double affordable = carriers_per_second(plan, rate) * (clear ? kSpareWindow : kRoughSpan);
  plan.carriers = std::clamp(affordable, marks / 2, marks);
  add_fallback(plan, rate, full_.period_us);
  return plan;
}

Plan Planner::plan(const Rate& rate) const {
  const double packets = std::max(dependable(rate), 1.0);
  const auto fills = [&](Nanos hold, double train) { return packets * seconds(hold) >= train; };
  if (rate.steady || fills(max_hold_, kUnsteadyTrain)) {
    if (const Nanos hold = mark_hold(std::max(rate.packets, 1.0)); fills(hold, kMarkedTrain))
      return marked_plan(rate, hold);
    if (is_fast(rate) && is_in_time(gentle_, rate, kGentleLimit)) return phased_plan(rate, gentle_);
    const double train = full_.carriers == 0                     ? kHopelessTrain
                         : is_in_time(full_, rate, kPhasedLimit) ? kMarkedTrain
                                                                 : kLateTrain;
    if (fills(max_hold_, train)) return marked_plan(rate, max_hold_);
  }
  return full_.carriers > 0 ? phased_plan(rate, full_) : rough_plan(rate);
}

Modulator Planner::modulator(const Plan& plan, const Mac& mac, Nanos last) const {
  Modulator::Limits limits{plan.carriers, std::max(full_.carriers, 1U), max_hold_, last + kCarryLimit};
  if (plan.mark_bits != 0) {
    limits.needed = std::max(plan.carriers * 2 / 3, 1U);
  } else if (plan.noise_us != noise_us_) {  // A rough plan, in which no carrier is spare.
    limits.slow_needed = plan.carriers;
  } else {
    limits.needed = plan.period_us == full_.period_us ? full_.carriers : gentle_.carriers;
  }
  return {mac, plan, limits};
}

}  // namespace cw::timing
