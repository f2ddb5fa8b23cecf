#pragma once

#include "control/verifier_pool.h"

namespace cw::control {

// Gives a verifier to each chain that has none, or whose verifier is draining or among the `dead`. A pair's
// chains go together to the first that has room of: the verifier that has others of that pair, the one on
// their exit's host, and their last verifier's heirs. Cheap when there is nothing to do.
//
// While verifiers are still `arriving`, new chains wait for their home.
Moves plan_repairs(const ClusterState& state, const Roster& roster, const std::set<std::string>& dead,
                   bool arriving, Nanos now);

}  // namespace cw::control
