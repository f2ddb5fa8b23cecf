#pragma once

#include "control/cluster_state.h"

// A point that is only a name belongs to the first guest that its tap finds (src/kernel/bindings.h). Group 0
// keeps each tap's word of those guests in that tap's own record, and gives it back when the tap starts. So
// it outlasts the tap's disk, concerns no other node, and costs one write for a whole tap.
//
// A sync that has other bindings counts as no heartbeat until they are in the log. So `apply` cannot see a
// tap confirm a chain before group 0 has that chain's guests.
namespace cw::control {

// What a tap tells, given all that it has.
pb::SavedBindings with_sum(pb::SavedBindings bindings);

// Takes them out of the request unless they are news, from a tap, and fit in a command.
void trim_bindings(const pb::NodeRecord& known, pb::SyncRequest& request);

// Keeps at most one for each name that the tap's chains give it.
void keep_bindings(ClusterState& state, const std::string& tap, const pb::SavedBindings& told);

}  // namespace cw::control
