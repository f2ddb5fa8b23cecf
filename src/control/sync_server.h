#pragma once

#include <map>

#include "control/client.h"
#include "control/heartbeat_relay.h"
#include "control/machine.h"
#include "control/roster.h"

namespace cw::control {

// Answers agents on a replica of group 0. It holds each sync until there is news for that node or its time
// is up.
class SyncServer {
 public:
  SyncServer(Runtime& runtime, raft::Host& host, Client& client, Roster& roster, raft::Address self);

  // For Machine::Hooks::applied.
  void on_applied(const std::set<std::string>& touched);

 private:
  using Answer = std::function<void(Result<pb::SyncUpdate>)>;
  struct Held {
    pb::NodeSpec node;
    uint64_t revision = 0;
    Nanos deadline = 0;
    Answer answer;
  };
  struct Starting {
    uint64_t life = 0;
    Answer answer;
  };

  void on_sync(pb::SyncRequest request, Answer answer);
  void register_node(const pb::SyncRequest& request, Answer answer);
  void note_starts();
  void answer_or_hold(const pb::SyncRequest& request, Answer answer);
  bool serves(pb::NodeSpec::Role role) const;
  pb::SyncUpdate redirect(pb::NodeSpec::Role role) const;
  pb::SyncUpdate update_for(const pb::NodeSpec& node, uint64_t revision) const;
  void release(const std::string& node, bool even_without_news);
  Answer take_held(const std::string& node);
  void review_all();
  void review_watchers();
  void send_some_elsewhere();
  void tick();

  Runtime& runtime_;
  raft::Host& host_;
  Client& client_;
  Roster& roster_;

  const raft::Address self_;
  const Nanos started_at_;
  HeartbeatRelay relay_;
  std::unordered_map<std::string, Held> held_;  // At most one for each known node.
  std::set<std::pair<Nanos, std::string>> by_deadline_;
  std::set<std::string> watching_all_;        // Gateways and ledger nodes among those held.
  std::map<std::string, Starting> starting_;  // By node, for the next command.
  bool noting_starts_ = false;

  // Of this replica, as of the last tick.
  raft::Address leader_;
  bool in_touch_ = false;
  uint64_t members_revision_ = 0;  // Of group 0.
};

}  // namespace cw::control
