#include "control/replica_plan.h"

#include <optional>

#include "control/groups.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr Nanos kNodeSettle = 5 * kSecond;  // Before a node gets replicas that could stay where they are.
constexpr int kMaxArriving = 2;             // Replicas being copied to one node at once.

struct Ledger {
  const pb::NodeSpec* node = nullptr;
  bool must_leave = false;  // It is draining, or has stayed dead.
  bool open = false;        // It may be given replicas.
  bool settled = false;     // Even replicas that could stay where they are.
  int load = 0;             // The weight of its replicas, once the moves under way are over.
  int arriving = 0;
};

using Members = std::vector<Ledger*>;

// How ill a node suits a group: first how it crowds the other members, then its load with the replica.
using Burden = std::pair<std::pair<int, int>, int>;
Burden burden(const Members& members, int weight, const Ledger* leaving, const Ledger& ledger) {
  std::vector<const pb::NodeSpec*> others;
  others.reserve(members.size());
  for (const Ledger* member : members) {
    if (member != leaving) others.push_back(member->node);
  }
  const int own = &ledger == leaving ? 0 : weight;
  return std::pair(crowding(*ledger.node, others, members.size()), ledger.load + own);
}

class Planner {
 public:
  Planner(const ClusterState& state, const Roster& roster, Nanos now)
      : roster_(roster), now_(now), nodes_(state.nodes().size()) {
    for (const std::string& name : state.ledgers()) {
      const bool draining = state.draining().contains(name);
      ledgers_[name] = {.node = &state.node(name)->spec(),
                        .must_leave = draining || roster.silence(name, now) > kReplaceAfter,
                        .open = !draining && roster.steady(name, now) && !roster.short_of_room(name, now),
                        .settled = roster.steady(name, now, kNodeSettle)};
    }
    for (const auto& [id, group] : state.groups()) {
      for (Ledger* member : members_of(group)) member->load += weight(group);
      if (!group.target().empty()) ++ledgers_.at(newcomer(group)).arriving;
    }
  }

  std::optional<pb::Group> plan(const pb::Group& group) {
    const pb::ReplicaReport* leader = leader_of(group, roster_, now_).report;
    if (leader == nullptr) return std::nullopt;
    const bool moving = !group.target().empty();
    const bool reached = moving && leader->settled() == group.revision();
    // A node may have to join group 0 with nobody to tell it of the last move. So there the replica that
    // leaves stays one of the group's, and keeps its copy, until no member could still vote by the old list.
    if (reached && (group.id() != kControlGroup || leader->known_to_all())) return finish(group, *leader);

    const Members members = members_of(group);
    for (Ledger* member : members) {
      // A move under way is changed only for its newcomer, without which it cannot end.
      const std::string& name = member->node->name();
      const bool replaced = moving && !reached ? name == newcomer(group) &&
                                                     (member->must_leave || roster_.short_of_room(name, now_))
                                               : member->must_leave;
      if (!replaced) continue;
      if (Ledger* heir = best_heir(group, members, member)) return swap(group, *member, *heir);
    }
    if (moving || !leader->unhealthy().empty()) return std::nullopt;
    return even_out(group, members);
  }

 private:
  int weight(const pb::Group& group) const { return replica_weight(group.id(), nodes_); }

  Members members_of(const pb::Group& group) {
    Members members;
    for (const pb::GroupMember& member : wanted_members(group))
      members.push_back(&ledgers_.at(member.node()));
    return members;
  }

  // Null also while the best one is busy: it is worth waiting for.
  Ledger* best_heir(const pb::Group& group, const Members& members, const Ledger* leaving) {
    Ledger* best = nullptr;
    Burden least;
    for (auto& [name, ledger] : ledgers_) {
      const Burden uncrowded({}, ledger.load + weight(group));
      if (!ledger.open || (best != nullptr && uncrowded >= least) || std::ranges::count(members, &ledger) > 0)
        continue;
      const Burden own = burden(members, weight(group), leaving, ledger);
      if (best == nullptr || own < least) std::tie(best, least) = std::pair(&ledger, own);
    }
    return best != nullptr && best->arriving < kMaxArriving ? best : nullptr;
  }

  std::optional<pb::Group> even_out(const pb::Group& group, const Members& members) {
    Members worst_first = members;
    std::ranges::sort(worst_first, std::greater(),
                      [&](Ledger* member) { return burden(members, weight(group), member, *member); });
    for (Ledger* member : worst_first) {
      Ledger* heir = best_heir(group, members, member);
      if (heir != nullptr && heir->settled &&
          burden(members, weight(group), member, *heir) < burden(members, weight(group), member, *member)) {
        return swap(group, *member, *heir);
      }
    }
    return std::nullopt;
  }

  pb::Group swap(const pb::Group& old, Ledger& leaving, Ledger& heir) const {
    pb::Group group = old;
    group.clear_members();
    group.clear_target();
    for (const pb::GroupMember& member : old.members()) {
      if (member.node() != heir.node->name()) *group.add_members() = member;
    }
    *group.add_members() = member_for(*heir.node);
    for (const pb::GroupMember& member : wanted_members(old)) {
      group.add_target(member.node() == leaving.node->name() ? heir.node->name() : member.node());
    }
    leaving.load -= weight(old);
    heir.load += weight(old);
    ++heir.arriving;
    return group;
  }

  static pb::Group finish(pb::Group group, const pb::ReplicaReport& leader) {
    group.set_moved_term(leader.term());
    group.set_moved_index(leader.committed());
    const std::vector<pb::GroupMember> wanted = wanted_members(group);
    group.mutable_members()->Assign(wanted.begin(), wanted.end());
    group.clear_target();
    return group;
  }

  const Roster& roster_;
  const Nanos now_;
  const size_t nodes_;  // Of the cluster.
  std::map<std::string, Ledger> ledgers_;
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
