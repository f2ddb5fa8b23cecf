#pragma once

#include <array>
#include <optional>

#include "packet/sighting.h"
#include "timing/legacy/plan.h"

namespace cw::timing::legacy {

// Which packets of a lane may carry, as the tagger and the verifier both work it out, each on its own clock.
class Candidates {
 public:
  explicit Candidates(const Plan& plan);

  // Call with every packet of the lane that has a time, before includes().
  void observe(Nanos time) {
    if (time >= next_stage_) begin_stage(time);
  }
  bool includes(Digest digest) const { return (digest & thinning_mask_) == 0; }

  // The plan's fallback has begun.
  bool slow() const { return slow_; }
  uint32_t period_us() const { return slow_ ? plan_.slow_period_us : plan_.period_us; }
  bool marked() const { return plan_.mark_bits != 0 && !slow_; }
  const Plan& plan() const { return plan_; }

  // A candidate's occurrence number. A digest never gets the same number twice; it gets none once its
  // counter, which it shares with one digest in 128, is used up.
  std::optional<uint32_t> count(Digest digest);

  // How likely a candidate at `time` is to have a phase of its own, from 0 to 1. One that follows another
  // closely was probably just queued behind it.
  float independence(Tag tag, Nanos time);

 private:
  static constexpr size_t kCounters = 128;
  static constexpr size_t kRecent = 16;

  void begin_stage(Nanos time);

  Plan plan_;
  Nanos next_stage_ = kLongAgo;
  Digest thinning_mask_;
  bool slow_ = false;
  uint8_t next_recent_ = 0;
  std::array<uint8_t, kCounters> occurrences_{};
  std::array<Tag, kRecent> recent_tags_{};     // All 0, unless the plan is `overtaken`.
  std::array<uint32_t, kRecent> recent_us_{};  // Wraps.
};

}  // namespace cw::timing::legacy
