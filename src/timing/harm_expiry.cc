#include "timing/harm_expiry.h"

#include <algorithm>
#include <utility>

namespace cw::timing {

// A tagger is told only of limits, so one that has expired stays as one that no hold reaches.
Harm HarmExpiry::next(Harm known, Harm proved, uint32_t max_delay_us, Nanos now) {
  if (known.max_delay_us != max_delay_us) {
    known = {};
    *this = {};
  }
  changed_at_ = std::min(changed_at_, now);
  if (proved.max_delay_us == max_delay_us && (known.hold_us == 0 || proved.hold_us < known.hold_us)) {
    if (std::exchange(is_trying_, false)) rest_ = std::min(kGrowth * rest_, kLongestRest);
    changed_at_ = now;
    return proved;
  }
  if (known.limits() && now >= changed_at_ + rest_) {
    known.hold_us *= 2;
    changed_at_ = now;
    is_trying_ = true;
  }
  return known;
}

}  // namespace cw::timing
