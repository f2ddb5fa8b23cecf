#pragma once

#include <set>
#include <vector>

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

// The verifiers and their loads at one moment, for trying out moves. It must not outlive its arguments.
class VerifierPool {
 public:
  struct Verifier {
    const std::string* name = nullptr;
    const ClusterState::Work* work = nullptr;
    double capacity = 0;
    double load = 0;
    bool open = false;  // It is heard from, and not draining.
    bool avoided = false;

    double share(double extra = 0) const { return (load + extra) / capacity; }
  };

  VerifierPool(const ClusterState& state, const Roster& roster, Nanos now);

  // In packets a second. An idle chain counts as a few, so that idle chains are spread too.
  double cost(ChainId chain) const;

  const std::vector<Verifier>& verifiers() const { return verifiers_; }

  // The least loaded verifier on the host of the chain's exit that is not draining or dead. May be null.
  const Verifier* home_of(ChainId chain) const;
  bool is_home(const Verifier& verifier, ChainId chain) const {
    return verifier.work->host == state_.placings()[chain].host;
  }

  // Of the open ones that are not avoided. May be null.
  const Verifier* least_loaded() const;

  void add_load(const Verifier& verifier, double load);
  void avoid(const Verifier& verifier);

 private:
  const ClusterState& state_;
  const Roster& roster_;
  std::vector<Verifier> verifiers_;                               // By name.
  std::vector<std::pair<ClusterState::HostId, size_t>> by_host_;  // Sorted.
  std::set<std::pair<double, size_t>> open_by_share_;
};

}  // namespace cw::control
