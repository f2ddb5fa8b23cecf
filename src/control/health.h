#pragma once

#include "control.pb.h"

namespace cw::control {

// A verifier whose slowest chain trails by more is behind.
inline constexpr uint32_t kBehindMs = 2000;

// Fills in `health` and `problems` from the rest of a whole cluster's status, and from incarnation.h's
// held_retentions().
void judge_health(pb::ClusterStatus& status, std::vector<std::string> held_retentions = {});

}  // namespace cw::control
