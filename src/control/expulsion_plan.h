#pragma once

#include "control/directory.h"
#include "control/roster.h"
#include "raft/types.h"

// What the nodes' reports tell the controller about expulsions.
namespace cw::control {

// Adds the expelled ledger servers that are now cut off, and so may have the keys rotated.
void plan_owed_keys(const ClusterState& state, const Roster& roster, Nanos now,
                    pb::ControlCommand::Decisions& decisions);

// The ledger nodes and gateways that are silent, or that a leader does not count.
NodeNames not_serving(const ClusterState& state, const Roster& roster, Nanos now);

// The addresses to write off, by what a ledger node has heard or its own replica holds, whichever is later.
// `state` is null if it has no replica of group 0.
raft::Addresses expelled_ledgers(const Trust& heard, const ClusterState* state);

}  // namespace cw::control
