#pragma once

#include <array>
#include <optional>

#include "timing/candidates.h"
#include "timing/density.h"
#include "timing/mac.h"
#include "timing/shape.h"

namespace cw::timing {

// Tests whether a lane's timing carries one given MAC. It keeps no reference to its arguments.
//
// It is a gambler who starts with a wealth of 1 and bets on each carrier's symbol, given the carrier's phase.
// Stakes are fixed before the symbol is looked at, every bet is fair for a random symbol, and no symbol is
// used twice. For any other MAC than the tagger's the wealth is therefore a martingale, and by Ville's
// inequality it reaches 2^bits with odds of at most 2^-bits, whoever controls the timing.
class Decoder {
 public:
  Decoder(const Keys& keys, const Mac& mac, const Plan& plan, double bits);

  // A guess at the path's delay, as from PathMeter, before the first offer. A good one saves about two
  // carriers and a wrong one costs as many. The bound holds either way.
  void expect_delay(Nanos delay);

  // Offer every packet of the lane in the order that it left the tagger, from the run after the round.
  // `exit_time` is unset for a lost packet; it may be on any clock, but one whose offset stays put for the
  // whole lane. Returns whether the packet was scored.
  bool offer(Digest digest, Tag tag, std::optional<Nanos> exit_time) {
    if (exit_time) candidates_.observe(*exit_time);
    return candidates_.includes(digest) && offer_candidate(digest, tag, exit_time);
  }

  // Both are final, and at most one is ever true.
  bool matched() const { return matched_; }
  bool spent() const { return spent_; }

  uint32_t carriers_seen() const { return scored_; }

  // The evidence so far: log2 of the wealth.
  double bits() const;

  // How far the last scored carrier was from its phase, at the likeliest offset, and the period then in use.
  Nanos last_error() const;
  Nanos period() const { return shape_.period(); }

 private:
  enum Component : uint8_t { kNarrow, kWide, kFlat, kComponents };

  bool offer_candidate(Digest digest, Tag tag, std::optional<Nanos> exit_time);
  void use_period(uint32_t period_us);
  void restake();
  void start_afresh();
  void settle(uint32_t residue, float independence);

  Mac mac_;
  Candidates candidates_;
  Shape shape_;
  const Density* narrow_ = nullptr;
  const Density* wide_ = nullptr;

  // The wealth is split into a stake on each offset and a bank, whose shares add up to 1.
  double wealth_ = 1;
  double goal_;
  std::array<float, kOffsets> stakes_{};
  float bank_ = 1;
  float drift_ = 0;
  double reserve_ = 0;  // Outside `wealth_`; with it, the first wealth of 1.
  std::optional<Nanos> expected_delay_;

  std::array<float, kComponents> fit_;  // How many earlier carriers each part of the density explained.
  float used_ = 0;                      // Carriers gone by, lost ones too.
  uint32_t scored_ = 0;
  uint32_t last_residue_ = 0;
  bool slow_ = false;
  bool matched_ = false;
  bool spent_;
};

}  // namespace cw::timing
