#pragma once

#include "control/roster.h"

namespace cw::control {

// Weighs verifiers' reports that a chain's taps do not answer. A verifier cannot tell a dead tap from its own
// broken link, so it is held at fault only once every tap of the chain has shown itself alive to the
// controller, and while none of them fails its other verifiers too.
class Complaints {
 public:
  // The chains that another verifier would do better with, by their present one. Call it about twice a
  // second.
  std::map<std::string, std::vector<ChainId>> review(const ClusterState& state, const Roster& roster,
                                                     Nanos now);

 private:
  struct Complaint {
    uint64_t assignment = 0;
    Nanos proof_from = 0;  // A tap's heartbeat counts if it came after this.
  };

  bool fails_everyone(const ClusterState& state, const std::string& tap) const;

  std::unordered_map<ChainId, Complaint> standing_;
};

}  // namespace cw::control
