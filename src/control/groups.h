#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "control.pb.h"
#include "control/limits.h"
#include "control/protocol.h"
#include "raft/types.h"

namespace cw::control {

inline bool is_member(const pb::Group& group, const std::string& node) {
  return std::ranges::find(group.members(), node, &pb::GroupMember::node) != group.members().end();
}

// The node that a move under way is adding, which is listed last.
inline const std::string& newcomer(const pb::Group& group) { return group.members().rbegin()->node(); }

// The members that the group will have once any move is over.
inline std::vector<pb::GroupMember> wanted_members(const pb::Group& group) {
  std::vector<pb::GroupMember> wanted;
  for (const pb::GroupMember& member : group.members()) {
    if (group.target().empty() || std::ranges::count(group.target(), member.node()) > 0)
      wanted.push_back(member);
  }
  return wanted;
}

// Sorted, as Raft lists its voters.
inline raft::Addresses wanted_addresses(const pb::Group& group) {
  raft::Addresses addresses;
  for (const pb::GroupMember& member : wanted_members(group)) addresses.push_back(member.address());
  std::ranges::sort(addresses);
  return addresses;
}

// What a replica of the group counts for on a ledger node. Group 0's answer every node of the cluster, on the
// thread that also runs the node's other groups, so in a large cluster they get nodes to themselves.
inline int replica_weight(uint32_t group, size_t cluster_nodes) {
  constexpr size_t kLargeCluster = 4000;
  return group == kControlGroup && cluster_nodes >= kLargeCluster ? kMaxVerdictGroups + 1 : 1;
}

// How badly a node suits a group of `replicas` that has these other members: first the replicas by which its
// zone would hold more than a minority, then its fellows on its host. The least is best.
inline std::pair<int, int> crowding(const pb::NodeSpec& node, const std::vector<const pb::NodeSpec*>& others,
                                    size_t replicas) {
  int in_zone = 1;
  int on_host = 0;
  for (const pb::NodeSpec* other : others) {
    if (!node.zone().empty() && other->zone() == node.zone()) ++in_zone;
    if (other->host() == node.host()) ++on_host;
  }
  return {std::max(0, in_zone - static_cast<int>(replicas / 2)), on_host};
}

inline pb::GroupMember member_for(const pb::NodeSpec& node) {
  pb::GroupMember member;
  member.set_node(node.name());
  member.set_address(node.rpc_address());
  return member;
}

}  // namespace cw::control
