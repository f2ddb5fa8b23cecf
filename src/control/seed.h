#pragma once

#include <functional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"
#include "raft/store.h"

// The set-up of a new cluster.
namespace cw::control {

// Lays out a new cluster: group 0 and `verdict_groups` more, each with `replicas` replicas, spread over the
// ledger nodes among `specs`. Group 0 gets the first ones, spread over zones and hosts where there are
// enough. The number of groups is fixed for the cluster's life; 0 picks it from the numbers of servers and
// ledger nodes. Fails if the cluster would refuse the specs.
Result<pb::ClusterSeed> make_seed(pb::ApplySpecs specs, std::string_view operator_token,
                                  uint32_t replicas = 5, uint32_t verdict_groups = 0);

// Group 0's first command. Make it once: every founder must be given the same. The first keys come from it,
// so `random` must be unpredictable, and the command kept secret.
pb::ControlCommand seed_command(pb::ClusterSeed seed, Nanos wall, const std::function<uint64_t()>& random);

// Founds, in one ledger node's store, each group that the seed gives it and whose history it does not know.
// The seed of a restore needs `import`, which writes a group's state as for raft::seed_group.
Status found_groups(raft::Store& store, const std::string& node, const pb::ControlCommand& seed,
                    const std::function<Status(uint32_t group)>& import = {});

}  // namespace cw::control
