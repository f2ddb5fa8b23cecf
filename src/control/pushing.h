#pragma once

#include "control/edit.h"
#include "control/roster.h"
#include "raft/host.h"

// Group 0's part in pushing incidents. It stores what gateways have checked, and says which of them are up.
namespace cw::control {

inline constexpr int kMaxDestinations = 4;  // For each tenant.

Status change_push(Edit edit, const pb::PushChange& change);

// Passes over destinations that have been removed.
Status note_pushed(ClusterState& state, const pb::PushReport& report);

void serve_gateways_up(Runtime& runtime, raft::Host& host, const Roster& roster);

}  // namespace cw::control
