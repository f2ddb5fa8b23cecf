#pragma once

#include "verify/hop_ends.h"

namespace cw::verify {

// What the taps' own troubles explain of a hop's missing and extra packets.
class Excuses {
 public:
  explicit Excuses(const HopEnds& ends) : ends_(ends) {}

  // For a packet that left the upper end at `from`, and was due by `to`.
  std::optional<Event> for_loss(Nanos from, Nanos to) const;

  // Whether the upper end may have missed an extra packet of this segment. Lowers `stalled_from`, which the
  // packet keeps for the hops above.
  bool up_was_blind(const Segment& segment, Nanos& stalled_from) const;

  // Whether a guess at the upper end's runs may have left over a packet of this segment.
  bool up_was_guessed(const Segment& segment) const;

  // Whether either tap lost packets itself shortly before.
  bool tap_was_losing(const Segment& segment) const;

  // A packet that left the upper end earlier than this would be past a limit on its arrival.
  Nanos earliest_departure(Nanos arrival) const;

  // A packet has crossed the hop from the run that began at this time.
  void crossed(Nanos run_first) { last_through_ = std::max(last_through_, run_first); }

 private:
  const HopEnds& ends_;
  Nanos last_through_ = kLongAgo;
};

}  // namespace cw::verify
