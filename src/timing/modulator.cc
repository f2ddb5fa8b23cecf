#include "timing/modulator.h"

#include <algorithm>

namespace cw::timing {

Modulator::Modulator(const Mac& mac, const Plan& plan, uint32_t slow_carriers, Nanos max_hold, Nanos expiry)
    : progress_(plan.period_us == 0 ? 1 : 0),
      candidates_(plan),
      mac_(mac),
      shape_(plan.period_us, plan.noise_us),
      slow_shape_(plan.slow_period_us, plan.noise_us),
      slow_carriers_(plan.slow_period_us == plan.period_us ? plan.carriers : slow_carriers),
      max_hold_(max_hold),
      expiry_(expiry) {}

Nanos Modulator::schedule_candidate(Digest digest, Tag tag, Nanos now, Nanos not_before) {
  if (now >= expiry_) {
    progress_ = 1;
    return not_before;
  }
  const std::optional<uint32_t> occurrence = candidates_.count(digest);
  if (!occurrence) return not_before;

  const bool slow = candidates_.slow();
  const Nanos hold = (slow ? slow_shape_ : shape_).hold(now, symbol(mac_, digest, *occurrence));
  const Nanos leaves = std::max(now + std::min(hold, max_hold_), not_before);
  progress_ += candidates_.independence(tag, leaves) / (slow ? slow_carriers_ : plan().carriers);
  last_carrier_ = std::max(last_carrier_, leaves);
  return leaves;
}

}  // namespace cw::timing
