#include "timing/modulator.h"

#include <algorithm>

namespace cw::timing {

Modulator::Modulator(const Mac& mac, const Plan& plan, const Limits& limits)
    : goal_(plan.period_us == 0 ? 0 : static_cast<float>(plan.carriers) / limits.needed),
      candidates_(plan),
      mac_(mac),
      shape_(plan.period_us, plan.noise_us),
      slow_shape_(plan.slow_period_us, plan.noise_us),
      limits_(limits) {}

Nanos Modulator::schedule_candidate(const Offer& packet) {
  const auto [digest, tag, now, not_before, may_hold] = packet;
  const bool slow = candidates_.slow();
  if (slow) goal_ = std::min(goal_, 1.0F);
  if (now >= limits_.expiry) goal_ = 0;
  if (progress_ >= goal_) return not_before;
  const std::optional<uint32_t> occurrence = candidates_.count(digest);
  if (!occurrence || !may_hold) return not_before;

  const Nanos hold = (slow ? slow_shape_ : shape_).hold(now, symbol(mac_, digest, *occurrence));
  const Nanos leaves = std::max(now + std::min(hold, limits_.max_hold), not_before);
  const float independence = candidates_.independence(tag, leaves);
  if (leaves == not_before) return leaves;
  progress_ += independence / (slow ? limits_.slow_needed : limits_.needed);
  last_carrier_ = std::max(last_carrier_, leaves);
  return leaves;
}

}  // namespace cw::timing
