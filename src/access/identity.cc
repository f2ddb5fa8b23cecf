#include "access/identity.h"

#include "base/text.h"
#include "control/limits.h"
#include "control/protocol.h"
#include "control/spec_rules.h"

namespace cw::node {
namespace {

constexpr size_t kMostSeniors = 3;  // Each that is paused makes a tap wait.

uint32_t capacity(uint32_t pps) { return pps == 0 ? control::kDefaultCapacityPps : pps; }

}  // namespace

pb::Identity identity_for(std::span<const pb::NodeSpec> nodes, Nanos issued, Nanos life) {
  pb::Identity identity;
  identity.set_server(nodes.front().host());
  if (const auto address = parse_host_port(nodes.front().rpc_address())) identity.set_host(address->host);
  for (const pb::NodeSpec& node : nodes) {
    pb::Identity::Node& listed = *identity.add_nodes();
    listed.set_name(node.name());
    listed.set_role(node.role());
    listed.set_capacity_pps(node.capacity_pps());
    if (const auto address = parse_host_port(node.rpc_address())) listed.set_port(address->port);
  }
  identity.set_issued(issued);
  identity.set_life(life);
  return identity;
}

// A tap that is where its certificate says calls only earlier ones, so no circle can form.
std::vector<std::string> seniors_of(const pb::Identity& holder, const pb::NodeSpec& node) {
  const auto address_of = [&](const pb::Identity::Node& listed) {
    return format_host_port({holder.host(), static_cast<uint16_t>(listed.port())});
  };
  const pb::Identity::Node* own = find_node(holder, node.name(), node.role());
  if (!control::is_tap(node.role()) || own == nullptr || address_of(*own) != node.rpc_address()) return {};
  std::vector<std::string> seniors;
  for (const pb::Identity::Node& listed : holder.nodes()) {
    if (listed.role() == pb::NodeSpec::VERIFIER) seniors.push_back(address_of(listed));
  }
  for (const pb::Identity::Node& listed : holder.nodes()) {
    if (&listed == own) break;
    if (control::is_tap(listed.role())) seniors.push_back(address_of(listed));
  }
  seniors.resize(std::min(seniors.size(), kMostSeniors));
  return seniors;
}

bool is_at(const pb::Identity& holder, const std::string& address) {
  const auto parsed = parse_host_port(address);
  return parsed && parsed->host == holder.host();
}

Status check_described(const pb::Identity& holder, const pb::NodeSpec& node) {
  const pb::Identity::Node* listed = find_node(holder, node.name(), node.role());
  if (listed == nullptr) {
    return fail(
        Code::kDenied,
        "server '{}' may not run a {} named '{}': its certificate lists none, or it was removed or has moved",
        holder.server(), control::role_name(node.role()), node.name());
  }
  if (node.host() != holder.server() || !is_at(holder, node.rpc_address())) {
    return fail(Code::kDenied, "the certificate of '{}' is for server '{}' at {}, not for '{}' at {}",
                node.name(), holder.server(), holder.host(), node.host(), node.rpc_address());
  }
  if (capacity(node.capacity_pps()) > capacity(listed->capacity_pps())) {
    return fail(Code::kDenied, "the certificate of '{}' allows a capacity_pps of {} at most", node.name(),
                capacity(listed->capacity_pps()));
  }
  return {};
}

}  // namespace cw::node
