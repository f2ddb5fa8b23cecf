#include "control/replica_plan.h"

#include <optional>

#include "control/groups.h"

namespace cw::control {
namespace {

constexpr Nanos kSettle = 5 * kSecond;  // Before a node gets replicas that could stay where they are.
constexpr int kMaxArriving = 2;         // Replicas being copied to one node at once.

using Members = std::vector<pb::GroupMember>;

class Planner {
 public:
  Planner(const ClusterState& state, const Roster& roster, Nanos now)
      : state_(state), roster_(roster), now_(now) {
    for (const auto& [id, group] : state.groups()) {
      for (const pb::GroupMember& member : wanted_members(group)) ++replicas_[member.node()];
      if (!group.target().empty()) ++arriving_[newcomer(group)];
    }
  }

  std::optional<pb::Group> plan(const pb::Group& group) {
    const pb::ReplicaReport* leader = leader_of(group, roster_, now_).report;
    if (leader == nullptr) return std::nullopt;
    const Members wanted = wanted_members(group);
    const bool moving = !group.target().empty();
    if (moving && leader->settled() == group.revision()) return finish(group, wanted);

    for (const pb::GroupMember& member : wanted) {
      // A move under way waits for its newcomer, and so cannot end if that dies.
      const bool blocks_move = member.node() == newcomer(group);
      if (!must_leave(member.node()) || (moving && !blocks_move)) continue;
      if (const std::string* heir = best_heir(wanted, member.node(), 0))
        return swap(group, member.node(), *heir);
    }
    if (moving || !leader->unhealthy().empty()) return std::nullopt;
    return even_out(group, wanted);
  }

 private:
  bool must_leave(const std::string& node) const {
    return state_.draining().contains(node) || roster_.silence(node, now_) > kReplaceAfter;
  }

  // How many of the members, `except` aside, are on the node's host.
  int neighbours(const Members& members, const std::string& except, const std::string& node) const {
    const std::string& host = state_.node(node)->spec().host();
    return std::ranges::count_if(members, [&](const pb::GroupMember& member) {
      return member.node() != except && state_.node(member.node())->spec().host() == host;
    });
  }

  const std::string* best_heir(const Members& members, const std::string& leaving, Nanos up_for) {
    const std::string* best = nullptr;
    const auto rank = [&](const std::string& node) {
      return std::pair(neighbours(members, leaving, node), replicas_[node]);
    };
    for (const std::string& node : state_.ledgers()) {
      const bool listed = std::ranges::count(members, node, &pb::GroupMember::node) > 0;
      if (listed || state_.draining().contains(node) || !roster_.steady(node, now_, up_for)) continue;
      if (best == nullptr || rank(node) < rank(*best)) best = &node;
    }
    return best != nullptr && arriving_[*best] < kMaxArriving ? best : nullptr;
  }

  std::optional<pb::Group> even_out(const pb::Group& group, const Members& members) {
    const auto burden = [&](const pb::GroupMember& member) {
      return std::pair(neighbours(members, member.node(), member.node()), replicas_[member.node()]);
    };
    const pb::GroupMember& worst = *std::ranges::max_element(members, {}, burden);
    const std::string* heir = best_heir(members, worst.node(), kSettle);
    if (heir == nullptr) return std::nullopt;
    if (std::pair(neighbours(members, worst.node(), *heir), replicas_[*heir] + 1) >= burden(worst)) {
      return std::nullopt;
    }
    return swap(group, worst.node(), *heir);
  }

  pb::Group swap(const pb::Group& old, const std::string& leaving, const std::string& heir) {
    pb::Group group = old;
    group.clear_members();
    group.clear_target();
    for (const pb::GroupMember& member : old.members()) {
      if (member.node() != heir) *group.add_members() = member;
    }
    *group.add_members() = member_for(state_.node(heir)->spec());
    for (const pb::GroupMember& member : wanted_members(old)) {
      group.add_target(member.node() == leaving ? heir : member.node());
    }
    --replicas_[leaving];
    ++replicas_[heir];
    ++arriving_[heir];
    return group;
  }

  static pb::Group finish(pb::Group group, const Members& wanted) {
    group.mutable_members()->Assign(wanted.begin(), wanted.end());
    group.clear_target();
    return group;
  }

  const ClusterState& state_;
  const Roster& roster_;
  const Nanos now_;
  std::map<std::string, int> replicas_;
  std::map<std::string, int> arriving_;
};

}  // namespace

Leader leader_of(const pb::Group& group, const Roster& roster, Nanos now) {
  Leader best;
  for (const pb::GroupMember& member : group.members()) {
    if (!roster.steady(member.node(), now)) continue;
    for (const pb::ReplicaReport& report : roster.find(member.node())->replicas) {
      if (report.group() != group.id() || !report.leader()) continue;
      if (best.report == nullptr || report.term() > best.report->term()) best = {member.node(), &report};
    }
  }
  return best;
}

std::vector<pb::Group> plan_replicas(const ClusterState& state, const Roster& roster, Nanos now) {
  Planner planner(state, roster, now);
  std::vector<pb::Group> changed;
  for (const auto& [id, group] : state.groups()) {
    if (auto next = planner.plan(group)) changed.push_back(std::move(*next));
  }
  return changed;
}

}  // namespace cw::control
