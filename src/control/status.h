#pragma once

#include "control/cluster_state.h"
#include "control/roster.h"
#include "raft/host.h"

namespace cw::control {

// A node's latest word to any replica.
struct LastWord {
  Nanos silence = kForever;
  std::string version;
  bool unwatched = false;
  std::string unheld;
};
using TapWords = std::unordered_map<std::string, LastWord>;

// The status of `node`, or of every node if that is empty, as group 0's leader sees it.
pb::ClusterStatus make_status(const ClusterState& state, const Roster& roster, const TapWords& taps,
                              const std::string& node, Nanos now, Nanos wall);

// Serves kStatus and kPresence. The arguments must last as long as the runtime.
void serve_status(Runtime& runtime, raft::Host& host, const Roster& roster, std::string own_name);

}  // namespace cw::control
