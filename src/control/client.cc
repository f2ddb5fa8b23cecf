#include "control/client.h"

#include "control/commands.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

// A ledger node may have refused this node, which says nothing of the command or of its author.
Error unanswered(const Error& cause) {
  return {cause.code == Code::kDenied ? Code::kUnavailable : cause.code, cause.message};
}

}  // namespace

void Client::submit(pb::ControlCommand command, Done done, std::function<bool()> is_awaited) {
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); });
  if (command.has_author()) {
    return ask_for_turn(
        std::make_shared<Errand>(Errand{std::move(command), std::move(done), std::move(is_awaited),
                                        runtime_.now() + raft::CallOptions().timeout}));
  }
  raft::call<pb::ControlResult>(
      groups_, kControlGroup, kCommand, command,
      [done = std::move(done)](Result<pb::ControlResult> result) { done(outcome_of(std::move(result))); });
}

void Client::ask_for_turn(const std::shared_ptr<Errand>& errand) {
  raft::call<pb::Turn>(groups_, kControlGroup, kTurn, pb::Turn(),
                       [this, errand](const Result<pb::Turn>& turn) {
                         turn ? send_in_turn(errand, *turn) : errand->done(unanswered(turn.error()));
                       },
                       {.timeout = errand->deadline - runtime_.now()});
}

// A turn is good only if it was given while the author still waited, so that is checked after it has come.
void Client::send_in_turn(const std::shared_ptr<Errand>& errand, const pb::Turn& turn) {
  if (runtime_.now() >= errand->deadline || !errand->is_awaited())
    return errand->done(fail(Code::kUnavailable, "group 0 has not taken the command in time"));
  pb::ControlCommand& command = errand->command;
  command.set_turn(turn.number());
  command.set_time(runtime_.wall());
  raft::call<pb::ControlResult>(
      groups_, kControlGroup, kCommand, command,
      [this, errand](Result<pb::ControlResult> result) {
        if (!result && result.error().code == Code::kConflict) return ask_for_turn(errand);
        errand->done(result ? outcome_of(std::move(result)) : unanswered(result.error()));
      },
      {.timeout = errand->deadline - runtime_.now()});
  if (!command.has_sent_before()) command.set_sent_before(turn.answers());
}

void Client::revision(Nanos timeout, std::function<void(Result<pb::Mark>)> done) {
  raft::call<pb::Mark>(groups_, kControlGroup, kRevision, pb::Mark(), std::move(done), {.timeout = timeout});
}

void Client::status(const std::string& node, std::function<void(Result<pb::ClusterStatus>)> done) {
  pb::StatusRequest request;
  request.set_node(node);
  raft::call<pb::ClusterStatus>(groups_, kControlGroup, kStatus, request, std::move(done));
}

void Client::unheard(const pb::Audience& audience, std::function<void(Result<pb::Unheard>)> done) {
  raft::call<pb::Unheard>(groups_, kControlGroup, kUnheard, audience, std::move(done));
}

}  // namespace cw::control
