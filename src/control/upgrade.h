#pragma once

#include "control/edit.h"
#include "raft/host.h"

// For the upgrade from a release before kFirstRollingEdition. Later ones are in editions.h.
//
// One replica may have applied a command under an earlier release, and another only after the upgrade, by
// this release's rules. Their states can then differ. So an upgraded group 0 first agrees on one: its leader
// restates all of its own through the log, and every replica takes that in place of its own, and migrates it.
// Until then the group answers nobody. No release needs to keep the rules of another.
namespace cw::control {

// Whether the state is of an earlier edition, and so has yet to be agreed on.
bool awaits_upgrade(const ClusterState& state);

// Brings what an earlier release stored into this one's form.
void migrate(Edit edit);

// The inline chains whose packets a tap with an old disk would send to another tenant. Only the operator can
// switch a sender to a new VNI, so the upgrade is not complete until each has had a successor.
std::vector<std::string> chains_on_others_vnis(const ClusterState& state);

// Applies one step of a restatement to `state`, whose rows are in `saved`.
Status apply_restatement(const pb::ControlCommand& command, const raft::View& saved, ClusterState& state,
                         raft::Batch& changes);

// Runs on every ledger node, and restates the state while that node leads a group 0 that awaits it.
class Restater {
 public:
  Restater(Runtime& runtime, raft::Host& host) : runtime_(runtime), host_(host) {}

  void tick();

 private:
  void propose(pb::ControlCommand::Restatement step);

  Runtime& runtime_;
  raft::Host& host_;
  bool proposing_ = false;
};

}  // namespace cw::control
