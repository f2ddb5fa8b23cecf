#pragma once

#include "verify/evidence.h"
#include "verify/ruling.h"

// How an extra packet is paired with one in a Shed. A packet that is claimed while its record is open is not
// charged to any lapse. Pairing calls these in the order of the logs' times.
namespace cw::verify {

// Whether it is one of that hop's, unharmed and within the limits.
bool claim_shed_arrival(Evidence& evidence, uint8_t hop, const Extra& extra);

// Whether it is one of that hop's or an earlier one's in any other way. If so, this sets its `was_shed`.
bool claim_shed_stray(Evidence& evidence, uint8_t hop, Extra& extra);

// Whether it stands within `slack` places of one of its own connection, whose altered form it may be.
bool claim_shed_place(Evidence& evidence, uint8_t hop, const Extra& extra, uint64_t slack);

// It is a function's own, and was never meant to reach the exit. So it is not lost, wherever it was shed.
void claim_shed_chatter(Evidence& evidence, uint8_t hop, const Extra& extra);

// What a block is told if it may have lost a packet to the hop's flood at that time.
Ruling shed_ruling(const Evidence& evidence, uint8_t hop, Nanos time);

}  // namespace cw::verify
