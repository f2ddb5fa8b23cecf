#pragma once

#include "control/directory.h"
#include "raft/host.h"

// A ledger node's part in moving replicas.
namespace cw::control {

// Joins the groups that list the node and leaves the others. Where the node leads, it steers the group toward
// its wanted members, and hands the lead over if the node is draining. Call it again and again.
void keep_replicas(raft::Host& host, const Directory& directory, const pb::NodeSpec& self);

void report_replicas(const raft::Host& host, const Directory& directory, pb::NodeReport& report);

}  // namespace cw::control
