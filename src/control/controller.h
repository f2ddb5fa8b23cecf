#pragma once

#include <map>

#include "control/balancer.h"
#include "control/death_watch.h"
#include "raft/host.h"

namespace cw::control {

// Runs on every ledger node, and acts while that node leads group 0. It decides from the replicated state and
// from the roster, and proposes one batch of decisions at a time. A wrong decision costs only time: the
// ledger lets the newest assignment alone write.
class Controller {
 public:
  Controller(Runtime& runtime, raft::Host& host, Roster& roster);

 private:
  using Decisions = pb::ControlCommand::Decisions;

  void tick();
  Decisions decide(const ClusterState& state, Nanos now);
  void release(const ClusterState& state, Decisions& decisions);
  void close_chains(const ClusterState& state, Nanos now, Decisions& decisions);
  void retire_closed_chains(const ClusterState& state, Nanos now, Decisions& decisions);
  void propose(pb::ControlCommand command);

  Runtime& runtime_;
  raft::Host& host_;
  Roster& roster_;
  DeathWatch death_watch_;
  Balancer balancer_;
  std::map<ChainId, Nanos> closing_since_;
  std::map<ChainId, Nanos> emptying_since_;
  Nanos led_at_ = kLongAgo;  // The last tick as leader.
  Nanos next_replica_plan_ = 0;
  Edition chains_at_ = kFirstRollingEdition;  // No chain is known to have an earlier one.
  bool proposing_ = false;
};

}  // namespace cw::control
