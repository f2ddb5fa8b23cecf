#pragma once

#include <span>

#include "verify/evidence.h"
#include "verify/hop_ends.h"

// A copy that passed the tagger unlogged is in no group, and no sum tells it from the next one. So its
// arrival could stand in for a logged copy that was dropped. It gives itself away by reaching the next point
// before that one was sent. If it came later, what left the chain is as if it had been lost itself, which the
// record of its own time allows.
namespace cw::verify {

// Whether a run of the hop has to be searched for such arrivals.
bool may_take_stand_ins(const HopEnds& ends, const Evidence& evidence, const PointLog::Entry& run,
                        bool packed);

// Lists those among the traces that the run is about to take, whose places rise. Returns false, and lists
// none, while a tap has yet to say when it saw them.
bool list_stand_ins(const HopEnds& ends, std::span<const uint64_t> places, Evidence& evidence);

// The same for an extra packet that is taken for a missing one's arrival.
bool may_stand_in(const Extra& extra, const Missing& missing, const Evidence& evidence);

}  // namespace cw::verify
