#pragma once

#include <unordered_map>
#include <vector>

#include "control/verifier_pool.h"

namespace cw::control {

using Moves = std::vector<pb::ControlCommand::Move>;

// Gives a verifier to each chain that has none, or whose verifier is dead or draining: the one on its exit's
// host if that has room, else the pool's heir. Cheap when there is nothing to do.
Moves plan_repairs(const ClusterState& state, const Roster& roster, Nanos now);

// As shares of a verifier's capacity. The gaps between them keep chains from flapping.
struct BalanceRules {
  double room = 0.7;            // A chain goes home only if that leaves its verifier under this.
  double full = 0.9;            // Above this a verifier sheds chains, its own host's too, down to `room`.
  double uneven = 0.1;          // Verifiers that may equally well hold a chain even out a greater gap.
  Nanos settle = 10 * kSecond;  // A verifier must have been up this long to be given more.
  Nanos rest = 30 * kSecond;    // A chain that it moved stays put for this long.
};

// Moves chains between running verifiers: off those that cannot reach their taps, home, off full ones, and
// toward equal loads.
class Balancer {
 public:
  explicit Balancer(BalanceRules rules = {}) : rules_(rules) {}

  Moves plan(const ClusterState& state, const Roster& roster, Nanos now);

 private:
  // A verifier that lost chains for not reaching their taps is given none for a time, which doubles.
  struct Doubt {
    Nanos until = kLongAgo;
    Nanos length = 0;
  };

  Moves rescue(const ClusterState& state, const Roster& roster, VerifierPool& pool, Nanos now);
  Moves even_out(const ClusterState& state, const Roster& roster, VerifierPool& pool, Nanos now);

  const BalanceRules rules_;
  std::unordered_map<std::string, Doubt> doubts_;
  std::unordered_map<ChainId, Nanos> rescued_at_;  // Those whose last move was a rescue.
  std::unordered_map<ChainId, Nanos> moved_at_;    // Those still at rest.
};

}  // namespace cw::control
