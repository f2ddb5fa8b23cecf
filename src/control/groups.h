#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "control.pb.h"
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
  constexpr size_t kNodesLikeAGroup = 4000;
  return 1 + (group == kControlGroup ? static_cast<int>(cluster_nodes / kNodesLikeAGroup) : 0);
}

inline pb::GroupMember member_for(const pb::NodeSpec& node) {
  pb::GroupMember member;
  member.set_node(node.name());
  member.set_address(node.rpc_address());
  return member;
}

}  // namespace cw::control
