#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// Adds up the spells in which one reason and place leave a chain's contents unknown, also across incidents.
// Each counts as a second at least, and each minute without one takes a second off. Returns the sum, with the
// spell of this verdict.
//
// Honest multicast and ICMP errors give `misaddressed` and `unchecked_change`. Those count only with their
// true length, and within one incident.
Nanos add_unknown_time(const Verdict& verdict, const std::string& where, pb::ChainHead& head);

}  // namespace cw::ledger
