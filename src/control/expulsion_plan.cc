#include "control/expulsion_plan.h"

#include "control/protocol.h"
#include "control/replica_plan.h"

namespace cw::control {

// The leader must refuse an expelled ledger node before the new keys are in its log, and so must any next
// one.
void plan_owed_keys(const ClusterState& state, const Roster& roster, Nanos now,
                    pb::ControlCommand::Decisions& decisions) {
  for (const auto& [key, expulsion] : state.trust().expulsions()) {
    if (!expulsion.keys_owed()) continue;
    int heard = 0;
    int unaware = 0;
    for (const std::string& name : state.ledgers()) {
      if (state.node(name)->spec().host() == expulsion.name() || !roster.steady(name, now)) continue;
      ++(roster.find(name)->revision >= expulsion.revision() ? heard : unaware);
    }
    if (heard > 0 && unaware == 0) decisions.add_cut_off(expulsion.name());
  }
}

raft::Addresses expelled_ledgers(const Trust& heard, const ClusterState* state) {
  std::map<Trust::Key, pb::Expulsion> latest = heard.expulsions();
  raft::Addresses addresses;
  if (state != nullptr) {
    for (const auto& [key, expulsion] : state->trust().expulsions()) {
      if (latest[key].revision() < expulsion.revision()) latest[key] = expulsion;
    }
    // An earlier release's expulsion has no time, and names no addresses.
    for (const std::string& name : state->ledgers()) {
      const pb::NodeSpec& node = state->node(name)->spec();
      const auto found = latest.find({true, node.host()});
      if (found != latest.end() && found->second.time() == 0 && !found->second.has_admitted_from())
        addresses.push_back(node.rpc_address());
    }
  }
  for (const auto& [key, expulsion] : latest)
    addresses.insert(addresses.end(), expulsion.ledgers().begin(), expulsion.ledgers().end());
  return addresses;
}

NodeNames not_serving(const ClusterState& state, const Roster& roster, Nanos now) {
  NodeNames down;
  for (const auto& [name, node] : state.nodes()) {
    if (!syncs_with_leader(node.spec().role())) continue;
    const Roster::Entry* entry = roster.find(name);
    if (entry == nullptr || now - entry->heard_at > kSilenceLimit) down.insert(name);
  }
  for (const auto& [id, group] : state.groups()) {
    const pb::ReplicaReport* leader = leader_of(group, roster, now).report;
    for (const pb::GroupMember& member : group.members()) {
      if (leader != nullptr && std::ranges::count(leader->unhealthy(), member.address()) > 0)
        down.insert(member.node());
    }
  }
  return down;
}

}  // namespace cw::control
