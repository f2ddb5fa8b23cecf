#pragma once

#include "control/cluster_state.h"
#include "control/roster.h"
#include "raft/host.h"

namespace cw::control {

// How long ago any replica last heard from each tap.
using TapSilence = std::map<std::string, Nanos>;

// The status of `node`, or of every node if that is empty, as group 0's leader sees it.
pb::ClusterStatus make_status(const ClusterState& state, const Roster& roster, const TapSilence& taps,
                              const std::string& node, Nanos now);

// Serves kStatus and kPresence. The arguments must last as long as the runtime.
void serve_status(Runtime& runtime, raft::Host& host, const Roster& roster, std::string own_name);

}  // namespace cw::control
