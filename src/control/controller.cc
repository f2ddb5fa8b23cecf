#include "control/controller.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "control/commands.h"
#include "control/earlier.h"
#include "control/editions.h"
#include "control/expulsion_plan.h"
#include "control/machine.h"
#include "control/placement.h"
#include "control/protocol.h"
#include "control/replica_plan.h"
#include "control/rollback.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

constexpr Nanos kTick = 100 * kMillisecond;
constexpr Nanos kStall = 500 * kMillisecond;  // After a longer gap between ticks, heartbeats may be unread.
constexpr Nanos kReplicaPeriod = 500 * kMillisecond;

// A removed chain stays on its taps and its verifier for this long, and until the verifier has finished.
constexpr Nanos kClosingTime = 10 * kSecond;

constexpr int kMostChainSteps = 500;  // Of each kind in one command, so that it holds up no replica for long.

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

void free_erased_chains(const ClusterState& state, const Roster& roster, Nanos now,
                        pb::ControlCommand::Decisions& decisions) {
  for (const auto& [id, group] : state.groups()) {
    const pb::ReplicaReport* report = leader_of(group, roster, now).report;
    if (report == nullptr) continue;
    for (const ChainId chain : report->erased()) {
      if (can_be_freed(state.chain(chain)) && decisions.freed_size() < kMostChainSteps)
        decisions.add_freed(chain);
    }
  }
}

size_t count_beginners(const ClusterState& state, const Moves& moves) {
  std::set<std::string_view> beginners;
  for (const auto& move : moves) {
    if (state.unplaced().contains(move.chain()) && state.work(move.verifier()).chains.empty())
      beginners.insert(move.verifier());
  }
  return beginners.size();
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

  pb::ControlCommand command;
  if (const auto ahead = find_group_ahead(*state, roster_)) {
    *command.mutable_seen() = *ahead;
    return propose(std::move(command));
  }
  const Decisions& decisions = *command.mutable_decisions() = decide(*state, now);
  if (decisions.ByteSizeLong() == 0) return;
  log_decisions(*state, decisions);
  propose(std::move(command));
}

Controller::Decisions Controller::decide(const ClusterState& state, Nanos now) {
  const bool arriving = !state.unplaced().empty() && death_watch_.still_arriving(now);
  Moves moves = plan_repairs(state, roster_, death_watch_.find_dead(state, now), arriving, now);
  death_watch_.expect_connections(count_beginners(state, moves), now);
  if (moves.empty()) moves = balancer_.plan(state, roster_, now);
  Decisions decisions;
  decisions.mutable_moves()->Assign(moves.begin(), moves.end());
  close_chains(state, now, decisions);
  retire_closed_chains(state, now, decisions);
  release(state, decisions);
  plan_short_lists(state, roster_, decisions);
  plan_owed_keys(state, roster_, now, decisions);
  if (now >= next_replica_plan_) {
    next_replica_plan_ = now + kReplicaPeriod;
    plan_caught_up(state, roster_, decisions);
    if (chains_at_ != edition_of(state)) plan_outdated(state, runtime_.wall(), decisions);
    if (chains_at_ != edition_of(state) && count_outdated(state) == 0) chains_at_ = edition_of(state);
    free_erased_chains(state, roster_, now, decisions);
    for (pb::Group& group : plan_replicas(state, roster_, now)) *decisions.add_groups() = std::move(group);
  }
  return decisions;
}

// A new leader begins a chain's time to empty again.
void Controller::close_chains(const ClusterState& state, Nanos now, Decisions& decisions) {
  std::erase_if(emptying_since_, [&](const auto& entry) { return !state.closing().contains(entry.first); });
  for (const ChainId id : state.closing()) {
    const pb::ChainRecord& record = *state.chain(id);
    if (has_stopped(record)) continue;
    const NodeNames taps = awaited_taps(record);
    const auto knows = [&](const std::string& tap) { return roster_.has_saved(tap, record.changed_at()); };
    const bool due =
        !taps.empty() ? std::ranges::all_of(taps, knows)
                      : now >= emptying_since_.emplace(id, now).first->second + emptying_time(record.chain());
    if (!due) continue;
    pb::ControlCommand::Confirmed& confirmed = *decisions.add_confirmed();
    confirmed.set_chain(id);
    confirmed.set_changed_at(record.changed_at());
    if (decisions.confirmed_size() == kMostChainSteps) return;
  }
}

void Controller::release(const ClusterState& state, Decisions& decisions) {
  for (const ChainId id : state.releasing()) {
    const pb::ChainRecord& record = *state.chain(id);
    pb::ControlCommand::Released released;
    for (int i = 0; i < record.given_up_size(); ++i) {
      const pb::ChainRecord::GivenUp& former = record.given_up(i);
      const auto has_let_go = [&](const std::string& tap) {
        return state.node(tap) == nullptr ||
               roster_.has_saved(tap, former.revision() != 0 ? former.revision() : record.revision());
      };
      if (!std::ranges::all_of(former.taps(), has_let_go)) released.add_kept(i);
    }
    if (released.kept_size() == record.given_up_size()) continue;
    released.set_chain(id);
    released.set_revision(record.revision());
    *decisions.add_released() = std::move(released);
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

void Controller::propose(pb::ControlCommand command) {
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); }, edition_of(*state_on(host_)));
  proposing_ = true;
  // If it fails, the next tick decides afresh.
  host_.propose(kControlGroup, command.SerializeAsString(),
                [this](const Result<std::string>&) { proposing_ = false; });
}

}  // namespace cw::control
