#pragma once

#include "control.pb.h"

namespace cw::control {

// A verifier whose slowest chain trails by more is behind.
inline constexpr uint32_t kBehindMs = 2000;

// Fills in `health` and `problems` from the rest of a whole cluster's status, incarnation.h's
// held_retentions() and upgrade.h's chains_on_others_vnis().
void judge_health(pb::ClusterStatus& status, std::vector<std::string> held_retentions = {},
                  std::vector<std::string> on_others_vnis = {});

}  // namespace cw::control
