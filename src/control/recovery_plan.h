#pragma once

#include "control/directory.h"
#include "control/roster.h"
#include "raft/host.h"

// What the nodes' reports tell the controller about restores and expulsions.
namespace cw::control {

// Fills in all but the voters.
using DescribeGroup = std::function<void(const raft::StateMachine&, const pb::Group&, pb::Holdings&)>;

// Adds to the report of each verdict group that this node leads.
void report_holdings(const raft::Host& host, const Directory& directory, const DescribeGroup& describe,
                     pb::NodeReport& report);

// Adds the groups that are to be heard and the lists that have gone back (recovery.h), the keys that are
// owed, and the written-off nodes that are back.
void plan_recovery(const ClusterState& state, const Roster& roster, Nanos now,
                   pb::ControlCommand::Decisions& decisions);

// The ledger nodes and gateways that are silent, or that a leader does not count.
NodeNames not_serving(const ClusterState& state, const Roster& roster, Nanos now);

// The addresses to write off, by what a ledger node has heard or its own replica holds, whichever is later.
// `state` is null if it has no replica of group 0.
raft::Addresses expelled_ledgers(const Trust& heard, const ClusterState* state);

}  // namespace cw::control
