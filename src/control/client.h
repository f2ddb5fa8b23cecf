#pragma once

#include "control.pb.h"
#include "raft/group_client.h"

namespace cw::control {

// The operator's requests, sent to whichever replica leads group 0. `groups` must know that group's members.
class Client {
 public:
  Client(Runtime& runtime, raft::GroupClient& groups) : runtime_(runtime), groups_(groups) {}

  using Done = std::function<void(Result<pb::ControlResult>)>;

  // Stamps the command and sends it. With kUnavailable it may still take effect.
  //
  // One that has an author does so at most once, and never after another that was begun once this one was
  // over (turns.h). It is over when `done` runs, or as soon as `is_awaited` is false.
  void submit(pb::ControlCommand command, Done done, std::function<bool()> is_awaited = [] { return true; });

  // A revision that has every change which was confirmed before this call.
  void revision(Nanos timeout, std::function<void(Result<pb::Mark>)> done);

  // Of one node, or of all if `node` is empty.
  void status(const std::string& node, std::function<void(Result<pb::ClusterStatus>)> done);

  void unheard(const pb::Audience& audience, std::function<void(Result<pb::Unheard>)> done);

 private:
  struct Errand {
    pb::ControlCommand command;
    Done done;
    std::function<bool()> is_awaited;
    Nanos deadline = 0;
  };

  void ask_for_turn(const std::shared_ptr<Errand>& errand);
  void send_in_turn(const std::shared_ptr<Errand>& errand, const pb::Turn& turn);

  Runtime& runtime_;
  raft::GroupClient& groups_;
};

}  // namespace cw::control
