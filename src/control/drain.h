#pragma once

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

struct DrainProgress {
  bool safe_to_stop = false;
  std::string note;  // What it waits for, or what stopping it would cost.
};

// For a node that is draining.
DrainProgress drain_progress(const ClusterState& state, const Roster& roster, const pb::NodeSpec& node,
                             Nanos now);

// Whether a drain with this note cannot end by itself, since only the operator can move a tap's chains.
bool waits_for_the_operator(std::string_view note);

}  // namespace cw::control
