#include "timing/modulator.h"

#include <algorithm>

#include "timing/marks.h"

namespace cw::timing {

Modulator::Modulator(const Mac& mac, const Plan& plan, const Limits& limits)
    : goal_(plan.period_us == 0 ? 0 : static_cast<float>(plan.carriers) / limits.needed),
      candidates_(plan),
      mac_(mac),
      shape_(plan.period_us, plan.noise_us),
      slow_shape_(plan.slow_period_us, plan.noise_us),
      limits_(limits) {}

Modulator::Slot Modulator::schedule_candidate(const Offer& packet, Nanos gap) {
  const Slot passed_over{packet.not_before};
  if (candidates_.slow() && !slow_) fall_back();
  if (packet.now >= limits_.expiry) goal_ = 0;
  if (progress_ >= goal_) return passed_over;
  const std::optional<uint32_t> occurrence = candidates_.count(packet.digest);
  if (!occurrence || !packet.may_hold || !has_room(packet)) return passed_over;

  const uint32_t drawn = symbol(mac_, packet.digest, *occurrence);
  // One that came after a wide gap keeps it, as a mark would. So no regrouping makes wide gaps favour marks.
  if (candidates_.marked() && !is_mark(drawn, plan().mark_bits))
    return {packet.not_before, is_wide(gap, shape_.period())};
  const Nanos leaves = candidates_.marked() ? hold_mark(packet) : hold_to_phase(packet, drawn);
  last_carrier_ = std::max(last_carrier_, leaves);
  return {leaves == packet.now ? packet.not_before : leaves, true};
}

// Marks tell far less than was planned on a lane that has slowed down, so they are not counted on.
void Modulator::fall_back() {
  slow_ = true;
  goal_ = std::min(goal_, 1.0F);
  if (plan().mark_bits != 0) progress_ = 0;
}

Nanos Modulator::longest_hold() const {
  const Shape& shape = slow_ ? slow_shape_ : shape_;
  return std::min(candidates_.marked() ? shape.period() : shape.longest_hold(), limits_.max_hold);
}

// Whether a hold could open a gap, behind the packets that are already held, which the decoder would notice.
bool Modulator::has_room(const Offer& packet) const {
  const Nanos least = candidates_.marked() ? longest_hold() / 2 : plan().noise_us * kMicrosecond;
  return packet.not_before <= packet.now || packet.not_before + least <= packet.now + longest_hold();
}

Nanos Modulator::hold_mark(const Offer& packet) {
  progress_ += 1.0F / limits_.needed;
  return packet.now + longest_hold();
}

Nanos Modulator::hold_to_phase(const Offer& packet, uint32_t phase) {
  const Shape& shape = slow_ ? slow_shape_ : shape_;
  const Nanos earliest = std::max(packet.now, packet.not_before);
  const Nanos latest = packet.now + longest_hold();
  Nanos leaves = shape.nearest(phase, earliest, latest);
  // One that waits behind another and cannot reach its phase stays close behind, so that the decoder skips
  // it.
  if (packet.not_before > packet.now && !shape.is_near(leaves, phase)) leaves = packet.not_before;
  const float independence = candidates_.independence(0, leaves);
  if (leaves != packet.not_before) progress_ += independence / (slow_ ? limits_.slow_needed : limits_.needed);
  return leaves;
}

}  // namespace cw::timing
