#include "control/leader_spread.h"

#include "control/groups.h"

namespace cw::control {
namespace {

constexpr Nanos kSpreadEvery = 5 * kSecond;
constexpr Nanos kLeaderRest = 300 * kSecond;

}  // namespace

// Each change lowers the sum of the counts' squares, so they come to an end.
std::map<uint32_t, pb::GroupMember> plan_leaders(const std::map<uint32_t, pb::Group>& groups) {
  std::map<uint32_t, pb::GroupMember> leaders;
  std::map<std::string, int> counts;
  for (bool changed = true; std::exchange(changed, false);) {
    for (const auto& [id, group] : groups) {
      if (id == kControlGroup) continue;
      pb::GroupMember& leader = leaders[id];
      for (const pb::GroupMember& member : wanted_members(group)) {
        if (!leader.node().empty() && counts[member.node()] + 1 >= counts[leader.node()]) continue;
        --counts[leader.node()];
        ++counts[member.node()];
        leader = member;
        changed = true;
      }
    }
  }
  return leaders;
}

void LeaderSpread::tick(raft::Host& host, const Directory& directory, const std::string& self, Nanos now) {
  if (now < next_look_) return;
  next_look_ = now + kSpreadEvery;
  const std::map<uint32_t, pb::GroupMember> plan = plan_leaders(directory.groups());
  int excess = 0;
  for (const auto& [id, leader] : plan) excess += (host.leads(id) ? 1 : 0) - (leader.node() == self ? 1 : 0);

  const std::set<uint32_t> was_fit = std::exchange(heir_was_fit_, {});
  for (const auto& [id, heir] : plan) {
    const auto status = host.status(id);
    if (!status || !status->leading || heir.node() == self || directory.is_draining(heir.node())) continue;
    const auto member = std::ranges::find(status->members, heir.address(), &raft::MemberStatus::address);
    if (member == status->members.end() || !member->healthy() || !status->settled) continue;
    heir_was_fit_.insert(id);
    if (excess < 2 || !was_fit.contains(id) || now < resting_until_[id]) continue;
    if (!host.transfer_leadership(id, heir.address())) continue;
    resting_until_[id] = now + kLeaderRest;
    --excess;
  }
}

}  // namespace cw::control
