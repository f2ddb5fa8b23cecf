#pragma once

#include "control/cluster_state.h"

// What each node is told of the cluster's state. Directory says what that is for each role.
namespace cw::control {

// The changes after revision `since` that concern the node, or their first page.
pb::SyncUpdate news_for(const ClusterState& state, const pb::NodeSpec& node, uint64_t since);

// Dozens of ledger nodes hear of every chain, so what each needs is sent packed. This puts it among `chains`.
void unpack_assignments(pb::SyncUpdate& update);

bool is_empty(const pb::SyncUpdate& update);

}  // namespace cw::control
