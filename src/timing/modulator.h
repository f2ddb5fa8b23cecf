#pragma once

#include "timing/candidates.h"
#include "timing/mac.h"
#include "timing/shape.h"

namespace cw::timing {

// Writes one MAC into the times at which a lane's packets leave.
class Modulator {
 public:
  // `slow_carriers` would carry the whole MAC under the plan's fallback. None counts after `expiry`.
  Modulator(const Mac& mac, const Plan& plan, uint32_t slow_carriers, Nanos max_hold, Nanos expiry);

  // Offer every packet of the lane as it arrives. `not_before` is when the packet ahead of it in its
  // connection leaves, or kLongAgo. Returns when this one should leave: `not_before`, or for a carrier a
  // time that is later still, and within `max_hold` of `now`.
  Nanos schedule(Digest digest, Tag tag, Nanos now, Nanos not_before) {
    if (progress_ >= 1) return not_before;
    candidates_.observe(now);
    return candidates_.includes(digest) ? schedule_candidate(digest, tag, now, not_before) : not_before;
  }

  // No more packets will be held, and the last carrier is due to have left.
  bool done(Nanos now) const { return (progress_ >= 1 && now >= last_carrier_) || now >= expiry_; }

  // The share of the planned carriers that has been scheduled.
  float progress() const { return progress_; }
  const Plan& plan() const { return candidates_.plan(); }

 private:
  Nanos schedule_candidate(Digest digest, Tag tag, Nanos now, Nanos not_before);

  float progress_;
  Candidates candidates_;
  Mac mac_;
  Shape shape_;
  Shape slow_shape_;
  uint32_t slow_carriers_;
  Nanos max_hold_;
  Nanos expiry_;
  Nanos last_carrier_ = kLongAgo;
};

}  // namespace cw::timing
