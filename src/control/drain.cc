#include "control/drain.h"

#include <fmt/ranges.h>

#include "control/groups.h"
#include "control/path.h"
#include "control/protocol.h"
#include "control/replica_plan.h"
#include "control/verifier_pool.h"

namespace cw::control {
namespace {

constexpr size_t kChainsNamed = 10;
constexpr std::string_view kOperatorsTurn = "which only you can move, replace or remove";

// A tap that has not been heard since a restore may run chains of which nobody else knows.
std::string doubt_after_restore(const ClusterState& state, const std::string& name) {
  const pb::NodeRecord& node = *state.node(name);
  if (std::ranges::count(node.leftovers().list(), pb::Leftover::RUNNING, &pb::Leftover::state) > 0)
    return "it runs a chain that a restore has lost; add that again, and move or remove it";
  if (state.incarnation() != 0 && !node.has_leftovers())
    return "it has yet to say whether it runs a chain that a restore has lost";
  return "";
}

DrainProgress drain_tap(const ClusterState& state, const std::string& name) {
  const std::set<ChainId>& chains = state.work(name).chains;
  if (chains.empty()) {
    if (const size_t left = state.work(name).left.size(); left > 0)
      return {false, fmt::format("its logs of {} former chain(s) are still to be read", left)};
    std::string doubt = doubt_after_restore(state, name);
    return {doubt.empty(), std::move(doubt)};
  }
  if (std::ranges::all_of(chains, [&](ChainId id) { return state.closing().contains(id); }))
    return {false, "its chains are closing"};
  std::vector<std::string> names;
  for (const ChainId id : chains) {
    if (names.size() == kChainsNamed) break;
    names.push_back(fmt::format("{}/{}", state.chain(id)->chain().tenant(), state.chain(id)->chain().name()));
  }
  return {false, fmt::format("it carries the packets of {} chain(s), {}: {}{}", chains.size(), kOperatorsTurn,
                             fmt::join(names, ", "), chains.size() > names.size() ? ", ..." : "")};
}

DrainProgress drain_verifier(const ClusterState& state, const Roster& roster, const std::string& name,
                             Nanos now) {
  const ClusterState::Work& work = state.work(name);
  if (!work.chains.empty()) {
    const std::vector<ChainId> chains(work.chains.begin(), work.chains.end());
    const VerifierPool pool(state, roster, now, chains);
    size_t stranded = 0;
    for (const VerifierPool::Bundle& bundle : pool.bundles(chains)) {
      if (pool.heir_of(bundle, &pool.find(name), [](const auto&) { return true; }) == nullptr)
        stranded += bundle.chains.size();
    }
    return {false,
            stranded == 0
                ? fmt::format("{} chain(s) are still to move", work.chains.size())
                : fmt::format("no other verifier is up to take its {} chain(s); start a spare", stranded)};
  }
  for (const std::string& other : state.verifiers()) {
    const Roster::Entry* heard = roster.find(other);
    if (!state.work(other).chains.empty() &&
        (heard == nullptr || heard->revision < std::min(work.revision, state.work(other).revision))) {
      return {false, fmt::format("{} has yet to confirm its chains", other)};
    }
  }
  return {true};
}

// With no node to take its replica, a member may still stop if the others are all healthy and a majority.
DrainProgress leave_in_place(const pb::Group& group, const Roster& roster, const pb::NodeSpec& node,
                             Nanos now) {
  const Leader leader = leader_of(group, roster, now);
  if (leader.report == nullptr) return {false, fmt::format("group {} has no leader", group.id())};
  if (group.members_size() == 1)
    return {false, fmt::format("it has the only replica of group {}", group.id())};
  for (const pb::GroupMember& member : group.members()) {
    if (member.node() == node.name() || std::ranges::count(leader.report->unhealthy(), member.address()) == 0)
      continue;
    return {false, fmt::format("the replica of group {} on {} is not healthy", group.id(), member.node())};
  }
  if (leader.node == node.name()) {
    return {false, fmt::format("it still leads group {}", group.id())};
  }
  return {true};
}

DrainProgress drain_ledger(const ClusterState& state, const Roster& roster, const pb::NodeSpec& node,
                           Nanos now) {
  size_t kept = 0;
  for (const auto& entry : state.groups()) {
    const pb::Group& group = entry.second;
    if (!is_member(group, node.name())) continue;
    // Just after an election a spare node may not have been heard from yet.
    const auto is_spare = [&](const std::string& other) {
      return !is_member(group, other) && !state.draining().contains(other) &&
             roster.silence(other, now) <= kSilenceLimit && !roster.short_of_room(other, now);
    };
    if (!group.target().empty() || std::ranges::any_of(state.ledgers(), is_spare)) {
      return {false, fmt::format("its replica of group {} is still to move", group.id())};
    }
    for (const pb::GroupMember& member : group.members()) {
      if (member.node() == node.name() || !state.draining().contains(member.node())) continue;
      return {false, fmt::format("{} is draining too, and no node can take their replicas", member.node())};
    }
    if (DrainProgress progress = leave_in_place(group, roster, node, now); !progress.safe_to_stop)
      return progress;
    // The leader's report may be from before the drain began.
    for (const pb::GroupMember& member : group.members()) {
      const Roster::Entry* heard = roster.find(member.node());
      if (member.node() != node.name() && (heard == nullptr || heard->revision < state.revision()))
        return {false, fmt::format("{} has yet to show that it is up", member.node())};
    }
    ++kept;
  }
  if (kept == 0) return {true};
  return {true,
          fmt::format("no other node can take its {} replica(s), so those groups are one short until it "
                      "returns; keep its disk",
                      kept)};
}

}  // namespace

DrainProgress drain_progress(const ClusterState& state, const Roster& roster, const pb::NodeSpec& node,
                             Nanos now) {
  if (is_tap(node.role())) return drain_tap(state, node.name());
  if (node.role() == pb::NodeSpec::VERIFIER) return drain_verifier(state, roster, node.name(), now);
  if (node.role() == pb::NodeSpec::LEDGER) return drain_ledger(state, roster, node, now);
  return {true, "its readers will resume on another gateway, if they were given one"};
}

bool waits_for_the_operator(std::string_view note) {
  return note.find(kOperatorsTurn) != std::string_view::npos;
}

}  // namespace cw::control
