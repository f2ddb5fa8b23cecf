#include "control/risks.h"

#include "control/groups.h"

namespace cw::control {
namespace {

using Zones = std::set<std::string_view>;

// By zone, the groups that would have no majority without it.
std::map<std::string_view, int> groups_that_need(const ClusterState& state) {
  std::map<std::string_view, int> needing;
  for (const auto& [id, group] : state.groups()) {
    const std::vector<pb::GroupMember> members = wanted_members(group);
    std::map<std::string_view, size_t> replicas;
    for (const pb::GroupMember& member : members) {
      if (const pb::NodeRecord* node = state.node(member.node())) ++replicas[node->spec().zone()];
    }
    for (const auto& [zone, count] : replicas) {
      if (!zone.empty() && 2 * count >= members.size()) ++needing[zone];
    }
  }
  return needing;
}

}  // namespace

std::vector<std::string> list_risks(const ClusterState& state) {
  const std::set<ClusterState::HostId> ledger_hosts = state.ledger_hosts();
  Zones named;
  Zones with_spares;
  Zones with_gateways;
  for (const auto& [name, record] : state.nodes()) {
    const pb::NodeSpec& node = record.spec();
    if (record.draining()) continue;
    if (!node.zone().empty()) named.insert(node.zone());
    if (node.role() == pb::NodeSpec::GATEWAY) with_gateways.insert(node.zone());
    if (node.role() == pb::NodeSpec::VERIFIER && state.is_spare(state.work(name).host, ledger_hosts))
      with_spares.insert(node.zone());
  }

  std::vector<std::string> risks;
  if (with_spares.empty()) {
    risks.emplace_back(
        "no verifier is a spare, so a dead verifier's chains get no verdicts; run one beside each ledger "
        "node");
  }
  if (named.size() < 2) return risks;
  for (const auto& [zone, groups] : groups_that_need(state)) {
    risks.push_back(fmt::format(
        "losing zone {} would stop {} group(s); put two ledger nodes or more in each of three zones", zone,
        groups));
  }
  for (const auto& [what, zones] : {std::pair("spare verifier", with_spares), {"gateway", with_gateways}}) {
    if (zones.size() == 1 && named.contains(*zones.begin()))
      risks.push_back(fmt::format("only zone {} has a {}; run one in another", *zones.begin(), what));
  }
  return risks;
}

}  // namespace cw::control
