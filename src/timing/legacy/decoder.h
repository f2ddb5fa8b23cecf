#pragma once

#include <array>
#include <optional>

#include "timing/legacy/candidates.h"
#include "timing/legacy/density.h"
#include "timing/legacy/marks.h"
#include "timing/legacy/shape.h"
#include "timing/mac.h"

namespace cw::timing::legacy {

// Tests whether a lane's timing carries one given MAC. It keeps no reference to its arguments.
//
// It is a gambler who starts with a wealth of 1 and bets on each carrier's symbol, given the carrier's phase,
// or under a plan of marks given the gap ahead of it.
// Stakes are fixed before the symbol is looked at, every bet is fair for a random symbol, and no symbol is
// used twice. For any other MAC than the tagger's the wealth is therefore a martingale, and by Ville's
// inequality it reaches 2^bits with odds of at most 2^-bits, whoever controls the timing.
class Decoder {
 public:
  Decoder(const Mac& mac, const Plan& plan, double bits);

  // A guess at the path's delay, as from PathMeter, before the first offer. A good one saves about two
  // carriers and a wrong one costs as many. The bound holds either way.
  void expect_delay(Nanos delay);

  // Offer every packet of the lane in the order that it left the tagger, from the run after the round.
  // `exit_time` is unset for a lost packet; it may be on any clock, but one whose offset stays put for the
  // whole lane. Returns whether the packet was scored.
  bool offer(Digest digest, Tag tag, std::optional<Nanos> exit_time) {
    const uint32_t before_us = last_exit_us_;
    if (exit_time) {
      candidates_.observe(*exit_time);
      last_exit_us_ = *exit_time / kMicrosecond;
    }
    return candidates_.includes(digest) &&
           offer_candidate(digest, tag, exit_time, static_cast<int32_t>(last_exit_us_ - before_us));
  }

  // Both are final, and at most one is ever true.
  bool matched() const { return matched_; }
  bool spent() const { return spent_; }

  uint32_t carriers_seen() const { return scored_; }

  // The evidence so far: log2 of the wealth.
  double bits() const;

  // How far the last scored carrier was from its phase, at the likeliest offset, and the period then in use.
  // For a mark, they are how far its gap was from the hold, and twice the hold.
  Nanos last_error() const;
  Nanos period() const { return shape_.period() * (candidates_.marked() ? 2 : 1); }

 private:
  enum Component : uint8_t { kNarrow, kWide, kFlat, kComponents };

  bool offer_candidate(Digest digest, Tag tag, std::optional<Nanos> exit_time, int32_t gap_us);
  bool bet_on_mark(uint32_t symbol, Nanos gap);
  bool bet_on_phase(uint32_t symbol, Tag tag, Nanos exit_time);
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
  float goal_;
  std::array<float, kOffsets> stakes_{};
  float bank_ = 1;
  double reserve_ = 0;               // Outside `wealth_`; with it, the first wealth of 1.
  Nanos expected_delay_ = kForever;  // If there is a guess.

  MarkBets marks_;
  uint32_t last_exit_us_ = 0;  // Of any packet of the lane. Wraps.

  std::array<float, kComponents> fit_;  // How many earlier carriers each part of the density explained.
  float used_ = 0;                      // Carriers gone by, lost ones too.
  uint32_t scored_ = 0;
  uint32_t last_residue_ = 0;  // For a mark, its gap in microseconds.
  bool rough_ = false;
  bool slow_ = false;
  bool matched_ = false;
  bool spent_;
};

}  // namespace cw::timing::legacy
