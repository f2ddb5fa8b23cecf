#pragma once

#include <utility>

#include "timing/candidates.h"
#include "timing/mac.h"
#include "timing/shape.h"

namespace cw::timing {

// Writes one MAC into the times at which a lane's packets leave.
class Modulator {
 public:
  struct Limits {
    uint32_t needed = 0;       // Of the plan's carriers. The rest are spare, and not worth the fallback.
    uint32_t slow_needed = 0;  // Would carry the whole MAC under the fallback.
    Nanos max_hold = 0;
    Nanos expiry = 0;  // No carrier counts after it.
  };

  struct Offer {
    Digest digest = 0;
    Nanos now = 0;
    Nanos not_before = kLongAgo;  // When the packet ahead of it leaves, if one is held.
    bool may_hold = true;         // If not, a later packet takes its place as a carrier.
  };

  struct Slot {
    Nanos leaves = kLongAgo;  // `not_before`, or for a carrier perhaps later, within `max_hold` of `now`.

    // It must keep its place among the chain's packets, or that place would tell something of its symbol.
    bool pinned = false;
  };

  Modulator(const Mac& mac, const Plan& plan, const Limits& limits);

  // Offer every packet of the lane as it arrives.
  Slot schedule(const Offer& packet) {
    if (progress_ >= goal_) return {packet.not_before};
    candidates_.observe(packet.now);
    const Nanos gap = packet.now - std::exchange(last_arrival_, packet.now);
    return candidates_.includes(packet.digest) ? schedule_candidate(packet, gap) : Slot{packet.not_before};
  }

  // No more packets will be held, and the last carrier is due to have left.
  bool done(Nanos now) const { return (progress_ >= goal_ && now >= last_carrier_) || now >= limits_.expiry; }

  // The share of the needed carriers that has been scheduled.
  float progress() const { return progress_; }
  const Plan& plan() const { return candidates_.plan(); }

 private:
  Slot schedule_candidate(const Offer& packet, Nanos gap);
  void fall_back();
  Nanos longest_hold() const;
  bool has_room(const Offer& packet) const;
  Nanos hold_mark(const Offer& packet);
  Nanos hold_to_phase(const Offer& packet, uint32_t phase);

  float progress_ = 0;
  float goal_;
  Nanos last_arrival_ = 0;
  Candidates candidates_;
  Mac mac_;
  Shape shape_;
  Shape slow_shape_;
  Limits limits_;
  Nanos last_carrier_ = kLongAgo;
  bool slow_ = false;
};

}  // namespace cw::timing
