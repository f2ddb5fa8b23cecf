#pragma once

#include "control/cluster_state.h"
#include "raft/host.h"

// The trails of who changed what: the provider's, and one for each tenant. They lie in group 0's store, and
// not in its memory.
namespace cw::control {

// Fills in the author's `tenant`, `action` and `details` from the command. No field of bytes is shown, so no
// secret is.
void describe_for_audit(pb::ControlCommand& command);

// For a command that has taken effect.
void add_to_trails(ClusterState& state, const pb::ControlCommand& command);

void add_restore_to_trails(ClusterState& state, const pb::Restore& restore);

void serve_audit(raft::Host& host);

}  // namespace cw::control
