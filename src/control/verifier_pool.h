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
    bool open = false;   // It is heard from, and not draining.
    bool spare = false;  // Its server has no taps, so the operator means it for any chain.
    bool avoided = false;
    size_t chains = 0;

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

  // Where the chain should go if not home: an open verifier that is not avoided, and if possible stays under
  // the share `room`. May be null.
  //
  // The heir gets the chain's key, and a stolen verifier can claim any load. So loads choose only among the
  // servers that have the key already, and the spares, none of which gets over twice its part of their
  // chains. Failing those, the heir is drawn by lot, where a claim can only decline a chain.
  const Verifier* heir_of(ChainId chain, double room) const;

  // Counts one chain more, or with a negative load one fewer.
  void add_load(const Verifier& verifier, double load);
  void avoid(const Verifier& verifier);

 private:
  auto verifiers_on(ClusterState::HostId host) const;
  const Verifier* lightest_spare() const;
  const Verifier* lightest_entitled(ChainId chain) const;
  const Verifier* drawn(ChainId chain, double room) const;

  const ClusterState& state_;
  const Roster& roster_;
  std::vector<Verifier> verifiers_;                               // By name.
  std::vector<std::pair<ClusterState::HostId, size_t>> by_host_;  // Sorted.
  std::set<std::pair<double, size_t>> spares_by_share_;           // Open, and not avoided.
  double spare_capacity_ = 0;                                     // These two are of the open spares.
  size_t spare_chains_ = 0;
};

}  // namespace cw::control
