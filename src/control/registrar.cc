#include "control/registrar.h"

#include "control/memory.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

Result<pb::SyncUpdate> ask_again_after(const Result<pb::ControlResult>& result) {
  if (!result) return result.error();
  return ask_again();
}

}  // namespace

void Registrar::register_node(const pb::SyncRequest& request, SyncAnswer answer) {
  pb::ControlCommand command;
  *command.mutable_apply()->add_nodes() = request.node();
  command.set_enrolment(request.enrolment());
  client_.submit(std::move(command), [answer = std::move(answer)](const Result<pb::ControlResult>& result) {
    answer(ask_again_after(result));
  });
}

void Registrar::note_start(const std::string& tap, uint64_t life, SyncAnswer answer) {
  // A tap in a hurry may ask both through its senior and directly.
  if (const auto earlier = starting_.extract(tap)) earlier.mapped().answer(ask_again());
  starting_[tap] = {life, std::move(answer)};
  submit_starts();
}

// Most nodes remember the same, so each waits for the command before it.
void Registrar::take_memory(const ClusterState& state, const pb::SyncRequest& request, SyncAnswer answer) {
  pb::ControlCommand command;
  pb::Memory& news = *command.mutable_recovery()->mutable_memory() =
      news_in(state, believed(state, request.node().role(), request.memory()));
  if (news.ByteSizeLong() == 0) {
    pb::SyncUpdate reminded;
    reminded.set_revision(request.revision());
    reminded.set_restored_at(state.settings().restored_at());
    reminded.set_reminded(true);
    return answer(std::move(reminded));
  }
  if (std::exchange(reminding_, true)) return answer(ask_again());
  client_.submit(std::move(command),
                 [this, answer = std::move(answer)](const Result<pb::ControlResult>& result) {
                   reminding_ = false;
                   answer(ask_again_after(result));
                 });
}

// A gateway's own pulse would restore the cluster.
void Registrar::check_mark(const ClusterState& state, const pb::SyncRequest& request) {
  if (syncs_with_leader(request.node().role()) || !state.settings().went_back().empty()) return;
  if (!is_ahead(state, request.mark()) || std::exchange(alarming_, true)) return;
  pb::ControlCommand command;
  command.mutable_recovery()->set_witness(request.node().name());
  command.mutable_recovery()->set_revision(request.mark().revision());
  client_.submit(std::move(command), [this](const Result<pb::ControlResult>&) { alarming_ = false; });
}

// One command at a time, so that a whole fleet's start takes few.
void Registrar::submit_starts() {
  if (starting_.empty() || std::exchange(submitting_, true)) return;
  pb::ControlCommand command;
  for (const auto& [node, start] : starting_) {
    pb::ControlCommand::Starts::Start& tap = *command.mutable_starts()->add_taps();
    tap.set_node(node);
    tap.set_life(start.life);
  }
  client_.submit(std::move(command),
                 [this, noted = std::exchange(starting_, {})](const Result<pb::ControlResult>& result) {
                   submitting_ = false;
                   for (const auto& [node, start] : noted) start.answer(ask_again_after(result));
                   submit_starts();
                 });
}

}  // namespace cw::control
