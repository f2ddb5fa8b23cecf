#pragma once

#include "control/edit.h"
#include "raft/host.h"

// Group 0's part in pushing incidents. It stores what gateways have checked, and says which of them can push.
namespace cw::control {

inline constexpr int kMaxDestinations = 4;  // For each tenant, and for the provider.
inline constexpr uint32_t kEditionOfProvidersPush = 5;

Status change_push(Edit edit, const pb::PushChange& change);

// Passes over destinations that have been removed, and progress that does not follow from what is saved.
Status note_pushed(ClusterState& state, const pb::PushReport& report);

// An offer holds for this long. Each is answered with all that hold.
inline constexpr Nanos kPushLease = 1400 * kMillisecond;
void serve_push_offers(Runtime& runtime, raft::Host& host);

}  // namespace cw::control
