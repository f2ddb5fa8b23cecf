#pragma once

#include <algorithm>
#include <span>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

namespace cw::node {

// The identity of the server that runs these nodes, which must share one, and a host. It has no enrolment.
pb::Identity identity_for(std::span<const pb::NodeSpec> nodes, Nanos issued, Nanos life);

// Null unless the holder may run a node of that name in that role.
inline const pb::Identity::Node* find_node(const pb::Identity& holder, const std::string& name,
                                           pb::NodeSpec::Role role) {
  const auto found = std::ranges::find(holder.nodes(), name, &pb::Identity::Node::name);
  return found != holder.nodes().end() && found->role() == role ? &*found : nullptr;
}

inline bool is_verifier_of(const pb::Identity& holder, const pb::ChainRecord& chain) {
  return find_node(holder, chain.verifier(), pb::NodeSpec::VERIFIER) != nullptr;
}

// The RPC addresses of the nodes through which a tap syncs, as for control::Ways: its server's verifiers, and
// then the taps that are listed before it. None if the certificate has the tap at another port.
std::vector<std::string> seniors_of(const pb::Identity& holder, const pb::NodeSpec& node);

// Whether "host:port" is on the holder's host.
bool is_at(const pb::Identity& holder, const std::string& address);

// Whether the node is as the holder's certificate describes it, and if not, what differs.
Status check_described(const pb::Identity& holder, const pb::NodeSpec& node);

}  // namespace cw::node
