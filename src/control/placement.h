#pragma once

#include <unordered_map>
#include <vector>

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

using Moves = std::vector<pb::ControlCommand::Move>;

// Gives a verifier to each chain that has none, or whose verifier is dead or draining: the one on its exit's
// host if that has room, else the least loaded. Cheap when there is nothing to do.
Moves plan_repairs(const ClusterState& state, const Roster& roster, Nanos now);

// As shares of a verifier's capacity. The gaps between them keep chains from flapping.
struct BalanceRules {
  double room = 0.7;            // A chain goes home only if that leaves its verifier under this.
  double full = 0.9;            // Above this a verifier sheds chains, its own host's too, down to `room`.
  double uneven = 0.1;          // Verifiers that may equally well hold a chain even out a greater gap.
  Nanos settle = 10 * kSecond;  // A verifier must have been up this long to be given more.
  Nanos rest = 30 * kSecond;    // A chain that it moved stays put for this long.
};

// Moves chains between healthy verifiers: home, off full ones, and toward equal loads.
class Balancer {
 public:
  explicit Balancer(BalanceRules rules = {}) : rules_(rules) {}

  Moves plan(const ClusterState& state, const Roster& roster, Nanos now);

 private:
  const BalanceRules rules_;
  std::unordered_map<ChainId, Nanos> moved_at_;  // Those still at rest.
};

}  // namespace cw::control
