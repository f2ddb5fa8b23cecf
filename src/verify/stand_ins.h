#pragma once

#include <span>

#include "verify/evidence.h"
#include "verify/hop_ends.h"
#include "verify/ruling.h"

// A copy that passed the tagger unlogged is in no group, and no sum tells it from the next one. So its
// arrival could stand in for a logged copy that was dropped. It gives itself away by reaching the next point
// before that one was sent. If it came later, only the two's being in the chain together can be seen.
namespace cw::verify {

// Whether a run of the hop has to be searched for such arrivals.
bool may_take_stand_ins(const HopEnds& ends, const Evidence& evidence, const PointLog::Entry& run,
                        bool packed);

// Lists those among the traces that the run is about to take, whose places rise. Returns false, and lists
// none, while a tap has yet to say when it saw them.
bool list_stand_ins(const HopEnds& ends, std::span<const uint64_t> places, Evidence& evidence);

// The same for an extra packet that is taken for a missing one's arrival.
bool may_stand_in(const Extra& extra, const Missing& missing, const Evidence& evidence);

// Every missing packet as it is told, for what it shows of the first link and of unlogged packets.
void note_in_wake(const Missing& missing, bool blocked, Evidence& evidence);

// Whether its late arrival may be that of a copy which passed the tagger unlogged after it.
bool may_have_late_stand_in(const Missing& missing, const Evidence& evidence);

// Whether packets that were in the chain at this time met an unlogged one which may have taken the place of
// one of them, or its harm. A pool has no tag.
bool met_stand_in(std::optional<Tag> tag, Nanos from, Nanos to, const Evidence& evidence);

// Why a block with such a packet of this time is of unknown contents.
Ruling stand_in_ruling(Nanos from, Nanos to, const Evidence& evidence);

}  // namespace cw::verify
