#include "control/registrar.h"

#include "control/protocol.h"
#include "control/rollback.h"

namespace cw::control {
namespace {

constexpr size_t kMostStartBytes = 1 << 20;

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

void Registrar::note_start(const pb::SyncRequest& request, bool new_edition, SyncAnswer answer) {
  const std::string& tap = request.node().name();
  pb::ControlCommand::Starts::Start start;
  start.set_node(tap);
  start.set_life(request.life());
  if (new_edition) start.set_edition(stated_edition(request.edition()));
  if (request.has_leftovers()) *start.mutable_leftovers() = request.leftovers();
  if (request.has_bindings()) *start.mutable_bindings() = request.bindings();
  // A tap in a hurry may ask both through its senior and directly.
  if (const auto earlier = starting_.extract(tap)) earlier.mapped().answer(ask_again());
  starting_[tap] = {std::move(start), std::move(answer)};
  submit_starts();
}

// A gateway has its own pulse, and a ledger node's cache was put back with its store.
void Registrar::check_mark(const ClusterState& state, const pb::SyncRequest& request) {
  if (syncs_with_leader(request.node().role()) || !state.settings().went_back().empty()) return;
  if (!is_ahead(state, request.mark()) || std::exchange(alarming_, true)) return;
  pb::ControlCommand command;
  command.mutable_seen()->set_node(request.node().name());
  command.mutable_seen()->set_revision(request.mark().revision());
  client_.submit(std::move(command), [this](const Result<pb::ControlResult>&) { alarming_ = false; });
}

// One command at a time, so that a whole fleet's start takes few.
void Registrar::submit_starts() {
  if (starting_.empty() || std::exchange(submitting_, true)) return;
  pb::ControlCommand command;
  std::map<std::string, Starting> noted;
  for (size_t bytes = 0; !starting_.empty() && bytes < kMostStartBytes;) {
    const auto& start = noted.insert(starting_.extract(starting_.begin())).position->second.start;
    *command.mutable_starts()->add_taps() = start;
    bytes += start.ByteSizeLong();
  }
  client_.submit(std::move(command),
                 [this, noted = std::move(noted)](const Result<pb::ControlResult>& result) {
                   submitting_ = false;
                   for (const auto& [node, start] : noted) start.answer(ask_again_after(result));
                   submit_starts();
                 });
}

}  // namespace cw::control
