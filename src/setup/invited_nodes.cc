#include "setup/invited_nodes.h"

#include <algorithm>

#include "access/identity.h"
#include "base/text.h"
#include "control/joining.h"
#include "control/protocol.h"
#include "control/spec_rules.h"
#include "setup/settings.h"

namespace cw::node {
namespace {

using Invited = pb::InviteRequest::Node;

// In the order of their ports, which for nodes with defaults is the order in which they were invited.
std::vector<Invited> present_nodes(const std::string& server, std::span<const pb::NodeSpec> known,
                                   pb::InviteRequest& asked) {
  std::vector<Invited> present;
  for (const pb::NodeSpec& spec : known) {
    const auto address = parse_host_port(spec.rpc_address());
    if (spec.host() != server || !address || control::syncs_with_leader(spec.role())) continue;
    if (asked.host().empty()) asked.set_host(address->host);
    Invited& node = present.emplace_back();
    node.set_role(std::string(control::role_name(spec.role())));
    node.set_name(spec.name());
    node.set_port(address->port);
    node.set_capacity_pps(spec.capacity_pps());
  }
  std::ranges::sort(present, {}, &Invited::port);
  return present;
}

bool has_node_named(const pb::InviteRequest& asked, const std::string& name) {
  return std::ranges::count(asked.nodes(), name, &Invited::name) > 0;
}

void add_present_nodes(const std::vector<Invited>& present, pb::InviteRequest& asked) {
  for (const Invited& old : present) {
    auto& nodes = *asked.mutable_nodes();
    auto same = std::ranges::find(nodes, old.name(), &Invited::name);
    if (same == nodes.end()) {
      same = std::ranges::find_if(
          nodes, [&](const Invited& node) { return node.name().empty() && node.role() == old.role(); });
    }
    Invited& node = same == nodes.end() ? *asked.add_nodes() : *same;
    node.set_name(old.name());
    if (node.role().empty()) node.set_role(old.role());
    if (node.port() == 0) node.set_port(old.port());
    if (node.capacity_pps() == 0 && asked.capacity_pps() == 0) node.set_capacity_pps(old.capacity_pps());
  }
}

// `place` counts the nodes of its role that come before it.
void give_defaults(const std::string& server, Role role, int place, const pb::InviteRequest& asked,
                   Invited& node) {
  std::string suffix = server;
  std::ranges::replace(suffix, ':', '-');
  for (int number = place + 1; node.name().empty(); ++number) {
    const auto name = fmt::format("{}{}-{}", node.role(), number == 1 ? "" : std::to_string(number), suffix);
    if (!has_node_named(asked, name)) node.set_name(name);
  }
  for (int port = default_port(role) + place * kPortsPerNode; node.port() == 0; port += kPortsPerNode) {
    const auto overlaps = [&](const Invited& other) {
      return std::abs(int64_t{other.port()} - port) < kPortsPerNode;
    };
    if (std::ranges::none_of(asked.nodes(), overlaps)) node.set_port(port);
  }
  if (role == Role::kVerifier && node.capacity_pps() == 0) node.set_capacity_pps(asked.capacity_pps());
}

}  // namespace

Result<pb::Identity> invited_holder(const std::string& server, std::span<const pb::NodeSpec> known,
                                    pb::InviteRequest& asked) {
  add_present_nodes(present_nodes(server, known, asked), asked);
  if (asked.nodes().empty()) {
    for (const Role role : {Role::kTagger, Role::kWitness, Role::kExit, Role::kVerifier})
      asked.add_nodes()->set_role(std::string(role_name(role)));
  }
  if (asked.nodes_size() > control::kMostInvitedNodes)
    return fail(Code::kInvalid, "a token is for 1 to {} nodes", control::kMostInvitedNodes);
  Settings settings;
  std::vector<pb::NodeSpec> specs;
  std::map<Role, int> counts;
  for (Invited& node : *asked.mutable_nodes()) {
    const Result<Role> role = parse_role(node.role());
    if (!role) return role.error();
    give_defaults(server, *role, counts[*role]++, asked, node);
    if (node.port() > UINT16_MAX + 1 - kPortsPerNode)
      return fail(Code::kInvalid, "node {}: {} is too high a port", node.name(), node.port());
    NodeSettings& made = settings.nodes.emplace_back(
        make_node(node.name(), *role, asked.host().empty() ? server : asked.host(), node.port()));
    made.server = server;
    made.capacity_pps = node.capacity_pps();
    specs.push_back(made.spec());
  }
  if (Status sound = settings.check(); !sound) return sound.error();
  return identity_for(specs, 0, 0);
}

}  // namespace cw::node
