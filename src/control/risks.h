#pragma once

#include "control/cluster_state.h"

namespace cw::control {

// The failures that the cluster is not laid out to survive, each with its cure. Zones count once the nodes
// name two or more.
std::vector<std::string> list_risks(const ClusterState& state);

}  // namespace cw::control
