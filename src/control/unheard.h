#pragma once

#include "control/roster.h"
#include "raft/host.h"

namespace cw::control {

// Those of the audience that are not known to follow the state up to its revision, and to have saved what
// they would need of it after a restart. Nodes that the cluster refuses are left out.
// A verdict group is named as "group 3".
NodeNames unheard(const ClusterState& state, const Roster& roster, const pb::Audience& audience);

// Serves kUnheard.
void serve_unheard(raft::Host& host, const Roster& roster);

}  // namespace cw::control
