#pragma once

#include "kernel/hooks.h"
#include "kernel/programs/gate_layout.h"

namespace cw::kernel {

// Asks Linux about a hook that has a tagger's programs. Whatever is there and is not known to be harmless to
// a held frame is an obstacle.
Clearance examine_hook(const Program& program, const Hooks::Owner& owner, int interface,
                       Point::Direction direction);

// True if nftables is found to have no egress chain in this namespace, not even one that awaits its
// interface.
bool lacks_egress_chains();

// To follow "no packet of the chain is held, since".
std::string_view describe(Obstacle obstacle);

std::string_view name_of(Overtaking way);  // For its counter.

}  // namespace cw::kernel
