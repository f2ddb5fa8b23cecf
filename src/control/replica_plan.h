#pragma once

#include <vector>

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

// A ledger node that has been silent for this long has its replicas rebuilt elsewhere, if there is room.
inline constexpr Nanos kReplaceAfter = 30 * kSecond;

// The groups whose members should change, one replica each: off dead and draining nodes, over zones and
// hosts, and toward equal loads. A move first adds the newcomer to `members` and names a `target`; the
// replica that leaves is dropped from `members` only once the group's leader reports that target reached.
std::vector<pb::Group> plan_replicas(const ClusterState& state, const Roster& roster, Nanos now);

struct Leader {
  std::string node;
  const pb::ReplicaReport* report = nullptr;  // Null if there is no leader.
};

// The member that is up and claims to lead in the highest term.
Leader leader_of(const pb::Group& group, const Roster& roster, Nanos now);

}  // namespace cw::control
