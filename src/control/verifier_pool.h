#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/cluster_state.h"
#include "control/roster.h"

namespace cw::control {

// The verifiers and their loads at one moment, for trying out moves. It must not outlive its arguments.
class VerifierPool {
 public:
  struct Verifier {
    const pb::NodeRecord* node = nullptr;
    double capacity = 0;
    double load = 0;
    bool open = false;  // It is heard from, and not draining.

    const std::string& name() const { return node->spec().name(); }
    double share(double extra = 0) const { return (load + extra) / capacity; }
  };

  VerifierPool(const ClusterState& state, const Roster& roster, Nanos now);

  // In packets a second. An idle chain counts as a few, so that idle chains are spread too.
  double cost(ChainId chain) const;

  const std::vector<Verifier>& verifiers() const { return verifiers_; }
  const Verifier* find(const std::string& name) const;

  // The least loaded verifier on the host of the chain's exit that is not draining or dead. May be null.
  const Verifier* home_of(const pb::ChainRecord& record) const;
  bool is_home(const Verifier& verifier, const pb::ChainRecord& record) const;

  // Of the open ones. May be null.
  const Verifier* least_loaded() const;

  // Shifts the chain's cost from its present verifier, if it has one.
  void move(const pb::ChainRecord& record, const Verifier& to);

 private:
  void add_load(const Verifier& verifier, double load);

  const ClusterState& state_;
  const Roster& roster_;
  std::vector<Verifier> verifiers_;  // By name.
  std::multimap<std::string_view, size_t> by_host_;
  std::set<std::pair<double, size_t>> open_by_share_;
};

// The host of a chain's exit.
const std::string& host_of(const ClusterState& state, const pb::ChainRecord& record);

}  // namespace cw::control
