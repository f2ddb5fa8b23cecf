#include "verify/excuses.h"

#include "tap/witness.h"

namespace cw::verify {

std::optional<Event> Excuses::for_loss(Nanos from, Nanos to) const {
  const uint8_t down = ends_.point + 1;
  if (ends_.down.blind(from, to)) return Event{.excuse = Reason::kTapBlind, .point = down};
  if (ends_.up.guessed(from, from)) return Event{.excuse = Reason::kNoEvidence};
  // A packet that the witness lists as absent may have come back at any time while it waited.
  const Nanos latest = ends_.may_drop ? ends_.deadline(to, tap::Witness::kSilenceLimit) : to;
  if (ends_.down.lost_packets(tap::Lapse::Kind::kOverflow, from, latest)) {
    return Event{.excuse = Reason::kTapOverflow, .point = down};
  }
  if (ends_.up.lost_packets(tap::Lapse::Kind::kSendFailed, from, to)) {
    return Event{.excuse = Reason::kTapOverflow, .point = ends_.point};
  }
  return std::nullopt;
}

Nanos Excuses::earliest_departure(Nanos arrival) const {
  return std::min(arrival, std::max(arrival - kStallLimit, last_through_ - kOvertakenLimit)) - kClockError;
}

// A ghost's time is where it was first seen, so it may have waited in any tap from here to there.
bool Excuses::up_was_blind(const Segment& segment, Nanos& stalled_from) const {
  const Nanos departure = earliest_departure(segment.first);
  stalled_from = std::min(stalled_from, segment.first);  // A run above that takes it in may be later.
  for (const PointLog* log : {&ends_.down, &ends_.up})
    stalled_from = std::min(stalled_from,
                            log->stalled_from(std::min(departure, stalled_from - kClockError), segment.last));
  return ends_.up.blind(std::min(departure, stalled_from), segment.last);
}

bool Excuses::up_was_guessed(const Segment& segment) const {
  return ends_.up.guessed(earliest_departure(segment.first), segment.last);
}

bool Excuses::tap_was_losing(const Segment& segment) const {
  const Nanos from = segment.first - kStallLimit;
  return ends_.down.lost_packets(tap::Lapse::Kind::kOverflow, from, segment.last) ||
         ends_.up.lost_packets(tap::Lapse::Kind::kSendFailed, from, segment.last);
}

}  // namespace cw::verify
