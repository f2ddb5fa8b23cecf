#pragma once

#include "control/change_times.h"
#include "control/machine.h"
#include "control/news.h"
#include "control/sync_router.h"

namespace cw::control {

// Answers agents on a replica of group 0. It believes what a sync says of its node, so something in front of
// it must have checked that against the caller's certificate.
class SyncServer {
 public:
  SyncServer(Runtime& runtime, raft::Host& host, Client& client, Roster& roster, const Directory& directory,
             const raft::Address& self);

  // For Machine::Hooks::applied.
  void on_applied(const std::set<std::string>& touched);

 private:
  void on_sync(pb::SyncRequest request, SyncAnswer answer);
  pb::SyncUpdate update_for(const pb::NodeSpec& node, uint64_t revision) const;
  bool can_wait(const pb::NodeSpec& node, uint64_t revision) const;
  void tick();

  Runtime& runtime_;
  raft::Host& host_;
  Roster& roster_;
  const raft::Address self_;
  Registrar registrar_;
  HeartbeatRelay relay_;
  SyncRouter router_;
  HeldSyncs held_;
  mutable SharedNews news_;
  ChangeTimes change_times_;
  uint64_t told_everyone_at_ = 0;  // A revision.
};

}  // namespace cw::control
