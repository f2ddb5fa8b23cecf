#include "control/controller.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "control/commands.h"
#include "control/machine.h"
#include "control/placement.h"
#include "control/protocol.h"
#include "control/recovery.h"
#include "control/recovery_plan.h"
#include "control/replica_plan.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

constexpr Nanos kTick = 100 * kMillisecond;
constexpr Nanos kStall = 500 * kMillisecond;  // After a longer gap between ticks, heartbeats may be unread.
constexpr Nanos kReplicaPeriod = 500 * kMillisecond;

// A removed chain stays on its taps and its verifier for this long, and until the verifier has finished.
constexpr Nanos kClosingTime = 10 * kSecond;

constexpr int kMostChainSteps = 500;  // Of each kind in one command, so that it holds up no replica for long.

// An exit sends nothing into its chain.
bool may_send_on(const ClusterState& state, const std::string& tap) {
  const pb::NodeRecord* node = state.node(tap);
  return node != nullptr && node->spec().role() != pb::NodeSpec::EXIT;
}

// A moved tap's former process counts as lingering too, since the operator has that long to stop it.
Nanos last_link(const ClusterState& state, const pb::ChainRecord& record) {
  return std::ranges::any_of(record.departed(), std::bind_front(may_send_on, std::cref(state))) ? kLastLink
                                                                                                : 0;
}

// Its move has gone ahead of settings that have no use for it, which must not wait long in case it has died.
bool is_to_be_replaced(const pb::ChainRecord& record, const std::string& tap) {
  return record.has_later() && std::ranges::count(taps_of(record.later()), tap, &pb::Tap::node) == 0;
}

void log_decisions(const ClusterState& state, const pb::ControlCommand::Decisions& decisions) {
  std::map<std::string_view, size_t> taken;
  for (const auto& move : decisions.moves()) ++taken[state.chain(move.chain())->verifier()];
  taken.erase("");
  for (const auto& [verifier, chains] : taken) spdlog::info("moving {} chain(s) from {}", chains, verifier);
  for (const pb::Group& group : decisions.groups()) {
    if (group.target().empty()) continue;
    spdlog::info("moving the replicas of group {} to {}", group.id(), fmt::join(group.target(), ", "));
  }
}

}  // namespace

Controller::Controller(Runtime& runtime, raft::Host& host, Roster& roster)
    : runtime_(runtime), host_(host), roster_(roster), death_watch_(runtime, roster) {
  runtime_.after(kTick, [this] { tick(); });
}

void Controller::tick() {
  const auto again = [this] { tick(); };
  host_.leads(kControlGroup) ? runtime_.after(kTick, again) : raft::after_beats(runtime_, 1, again);
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !host_.leads(kControlGroup)) {
    led_at_ = kLongAgo;
    return;
  }
  const Nanos now = runtime_.now();
  if (std::exchange(led_at_, now) < now - kStall) roster_.begin_listening(now);
  if (proposing_) return;

  Decisions decisions = decide(*state, now);
  if (decisions.ByteSizeLong() == 0) return;
  log_decisions(*state, decisions);
  propose(std::move(decisions));
}

Controller::Decisions Controller::decide(const ClusterState& state, Nanos now) {
  const bool arriving = !state.unplaced().empty() && death_watch_.still_arriving(state, now);
  Moves moves = plan_repairs(state, roster_, death_watch_.find_dead(state, now), arriving, now);
  if (moves.empty()) moves = balancer_.plan(state, roster_, now);
  Decisions decisions;
  decisions.mutable_moves()->Assign(moves.begin(), moves.end());
  confirm_changes(state, now, decisions);
  retire_closed_chains(state, now, decisions);
  release(state, now, decisions);
  plan_recovery(state, roster_, now, decisions);
  if (now >= next_replica_plan_ && !waits_for_groups(state)) {
    next_replica_plan_ = now + kReplicaPeriod;
    for (pb::Group& group : plan_replicas(state, roster_, now)) *decisions.add_groups() = std::move(group);
  }
  return decisions;
}

// A tap that is sent its chains in pages has a record only once it has that record's own revision.
bool Controller::knows(const std::string& tap, const pb::ChainRecord& record) const {
  const Roster::Entry* heard = roster_.find(tap);
  return heard != nullptr && heard->revision >= record.revision();
}

// A tap's former address may be dead, so traffic follows it as soon as it runs the chain. The step after
// that waits for it to save.
bool Controller::has_arrived(const std::string& tap, const pb::ChainRecord& record) const {
  const Roster::Entry* heard = roster_.find(tap);
  return heard != nullptr && heard->running >= record.revision() && joining_taps(record).contains(tap) &&
         moved_taps(record.next(), record.chain()).contains(tap);
}

// Whether this has been asked of the record for as long as a tap that has left forwards, and `more`.
bool Controller::has_lingered(const pb::ChainRecord& record, Nanos now, Nanos more) {
  return now >=
         lingering_since_.emplace(std::pair(record.chain().id(), record.changed_at()), now).first->second +
             kLingering + more;
}

bool Controller::may_step(const ClusterState& state, const pb::ChainRecord& record, Nanos now) {
  const auto has_heard = [&](const std::string& tap) {
    return knows(tap, record) || has_arrived(tap, record) ||
           (is_to_be_replaced(record, tap) && has_lingered(record, now)) ||
           (awaits_departed(record) && !may_send_on(state, tap));
  };
  if (!std::ranges::all_of(awaited_taps(record), has_heard)) return false;
  return !awaits_departed(record) || has_lingered(record, now, last_link(state, record));
}

// An open path excuses tampering, so it must not queue behind settings that may wait for a dead tap. A
// witness that changes its place leaves as a part of those settings' own steps.
bool Controller::may_old_path_step(const ClusterState& state, const pb::ChainRecord& record, Nanos now) {
  if (!record.has_next() || !old_path_open(record)) return false;
  if (!record.leaving().empty() && must_leave_first(record, record.next())) return false;
  pb::ChainRecord running = record;
  running.clear_next();
  running.clear_later();
  return may_step(state, running, now);
}

void Controller::confirm_changes(const ClusterState& state, Nanos now, Decisions& decisions) {
  std::erase_if(lingering_since_, [&](const auto& entry) {
    const auto [id, changed_at] = entry.first;
    return (!state.awaiting().contains(id) && !state.releasing().contains(id)) ||
           state.chain(id)->changed_at() != changed_at;
  });
  for (const ChainId id : state.awaiting()) {
    const pb::ChainRecord& record = *state.chain(id);
    const bool whole = may_step(state, record, now);
    if (!whole && !may_old_path_step(state, record, now)) continue;
    pb::ControlCommand::Confirmed& confirmed = *decisions.add_confirmed();
    confirmed.set_chain(id);
    confirmed.set_changed_at(record.changed_at());
    confirmed.set_exit_is_next(whole && exit_must_wait(record));
    confirmed.set_old_path_only(!whole);
    if (decisions.confirmed_size() == kMostChainSteps) return;
  }
}

// A tap that is leaving keeps its old settings. A chain that has been retired has carried nothing for long.
void Controller::release(const ClusterState& state, Nanos now, Decisions& decisions) {
  for (const ChainId id : state.releasing()) {
    const pb::ChainRecord& record = *state.chain(id);
    const auto has_let_go = [&](const std::string& tap) {
      return state.node(tap) == nullptr ||
             (knows(tap, record) && std::ranges::count(record.leaving(), tap) == 0);
    };
    const auto is_free = [&](const auto& former) { return std::ranges::all_of(former.taps(), has_let_go); };
    if (!std::ranges::all_of(record.given_up(), is_free)) continue;
    if (!record.retired() && !has_lingered(record, now)) continue;
    pb::ControlCommand::Released& released = *decisions.add_released();
    released.set_chain(id);
    released.set_revision(record.revision());
    if (decisions.released_size() == kMostChainSteps) return;
  }
}

void Controller::retire_closed_chains(const ClusterState& state, Nanos now, Decisions& decisions) {
  std::erase_if(closing_since_,
                [&](const auto& closing) { return !state.closing().contains(closing.first); });
  for (const ChainId id : state.closing()) {
    const Nanos waited = now - closing_since_.emplace(id, now).first->second;
    if (waited < kClosingTime) continue;
    const Roster::Entry* owner = roster_.find(state.chain(id)->verifier());
    if (owner == nullptr || !owner->finished.contains(id)) continue;
    decisions.add_retired(id);
    (*decisions.mutable_list_ends())[id] = owner->finished.at(id);
    if (decisions.retired_size() == kMostChainSteps) return;
  }
}

void Controller::propose(Decisions decisions) {
  pb::ControlCommand command;
  *command.mutable_decisions() = std::move(decisions);
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); });
  proposing_ = true;
  // If it fails, the next tick decides afresh.
  host_.propose(kControlGroup, command.SerializeAsString(),
                [this](const Result<std::string>&) { proposing_ = false; });
}

}  // namespace cw::control
