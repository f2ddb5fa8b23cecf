#pragma once

#include <string_view>

#include "base/result.h"
#include "control.pb.h"

namespace cw::control {

// Lays out a new cluster: group 0 and `verdict_groups` more, each with `replicas` replicas, spread over the
// ledger nodes among `specs`. The same arguments give the same groups. The number of groups is fixed for the
// cluster's life; 0 picks it from the number of ledger nodes. Fails if the cluster would refuse the specs.
Result<pb::ClusterSeed> make_seed(pb::ApplySpecs specs, std::string_view operator_token,
                                  uint32_t replicas = 5, uint32_t verdict_groups = 0);

}  // namespace cw::control
