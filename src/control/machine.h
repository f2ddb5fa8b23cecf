#pragma once

#include <functional>

#include "base/edition.h"
#include "control/cluster_state.h"
#include "raft/host.h"

namespace cw::control {

// Group 0's state machine: a ClusterState that commands change.
class Machine final : public raft::StateMachine {
 public:
  struct Hooks {
    // The nodes whose chains have changed. Other records may have changed too.
    std::function<void(const std::set<std::string>& touched)> applied;
    std::function<void(const Error&)> unreadable;  // The process should exit.
  };

  Machine(const raft::View& saved, Hooks hooks, const Editions& editions = program_editions());

  Result<std::string> apply(std::string_view command, raft::Batch& changes) override;
  Status failure() const override { return failure_; }
  void applied() override;
  void reload() override;

  const ClusterState& state() const { return state_; }
  const raft::View& saved() const { return saved_; }

 private:
  void load();
  bool must_speak(Edition edition, std::string_view what);

  const raft::View& saved_;
  const Hooks hooks_;
  const Editions editions_;
  ClusterState state_;
  Status failure_;
};

// Null unless the host has a replica of group 0. Keep neither past the callback.
const Machine* machine_on(const raft::Host& host);
// Also null before the seed, and while the state awaits an upgrade.
const ClusterState* state_on(const raft::Host& host);

inline Error no_state() { return fail(Code::kUnavailable, "this node does not hold the cluster's state"); }

}  // namespace cw::control
