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

  const Shape& shape = slow ? slow_shape_ : shape_;
  const Nanos earliest = std::max(now, not_before);
  const Nanos latest = now + std::min(shape.longest_hold(), limits_.max_hold);
  const uint32_t phase = symbol(mac_, digest, *occurrence);
  Nanos leaves = shape.nearest(phase, earliest, std::max(earliest, latest));
  // One that waits behind another and cannot reach its phase stays close behind, so that the decoder skips
  // it.
  if (not_before > now && !shape.is_near(leaves, phase)) leaves = not_before;
  const float independence = candidates_.independence(tag, leaves);
  if (leaves == not_before) return not_before;
  progress_ += independence / (slow ? limits_.slow_needed : limits_.needed);
  last_carrier_ = std::max(last_carrier_, leaves);
  return leaves == now ? not_before : leaves;
}

}  // namespace cw::timing
