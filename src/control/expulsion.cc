#include <algorithm>

#include "control/edit.h"
#include "control/groups.h"

namespace cw::control {
namespace {

// Those who are left must be able to carry on, and to take the operator's next command.
Status check_cluster_survives(const ClusterState& state, const NodeNames& going) {
  const auto stays = [&](const std::string& name) {
    return !going.contains(name) && state.trust().admits(state.node(name)->spec());
  };
  for (const auto& [id, group] : state.groups()) {
    if (2 * std::ranges::count_if(group.members(), stays, &pb::GroupMember::node) > group.members_size())
      continue;
    return fail(Code::kConflict, "group {} would lose its majority; move its replicas first", id);
  }
  bool gateway_goes = false;
  for (const auto& [name, node] : state.nodes()) {
    if (node.spec().role() != pb::NodeSpec::GATEWAY) continue;
    if (stays(name)) return {};
    gateway_goes |= going.contains(name);
  }
  return gateway_goes ? fail(Code::kConflict, "no gateway would be left; add another first") : Status();
}

void rotate_keys_known_to(Edit edit, const NodeNames& nodes) {
  std::set<ChainId> known;
  for (const std::string& node : nodes) known.merge(std::set(edit.state.work(node).chains));
  const auto is_among = [&](const std::string& node) { return nodes.contains(node); };
  for (const pb::ChainRecord& record : edit.state.chains()) {
    if (std::ranges::any_of(record.former_holders(), is_among)) known.insert(record.chain().id());
  }
  for (const ChainId id : known) {
    if (edit.state.chain(id)->chain().removed()) continue;
    give_new_key(edit, *edit.state.chain(id));
    edit.result.set_changed(edit.result.changed() + 1);
  }
}

void record_expulsion(ClusterState& state, const std::string& name, bool whole_server) {
  pb::Expulsion expulsion;
  expulsion.set_name(name);
  expulsion.set_whole_server(whole_server);
  state.put(std::move(expulsion));
}

}  // namespace

Status remove_node(ClusterState& state, const std::string& name) {
  if (state.node(name) == nullptr) return fail(Code::kNotFound, "there is no node '{}'", name);
  if (const size_t chains = state.work(name).chains.size(); chains > 0) {
    return fail(Code::kConflict, "node '{}' still has {} chain(s); drain it first", name, chains);
  }
  for (const auto& [id, group] : state.groups()) {
    if (!is_member(group, name)) continue;
    return fail(Code::kConflict, "node '{}' still has a replica of group {}; drain it first", name, id);
  }
  for (const pb::ChainRecord& old : state.chains()) {
    if (std::ranges::count(old.departed(), name) == 0) continue;
    pb::ChainRecord record = old;
    record.mutable_departed()->erase(std::ranges::find(record.departed(), name));
    state.put(std::move(record));
  }
  state.erase_node(name);
  return {};
}

Status expel_node(Edit edit, const std::string& name) {
  const pb::NodeRecord* node = edit.state.node(name);
  Status done;
  if (node != nullptr && node->spec().role() == pb::NodeSpec::GATEWAY)
    done = check_cluster_survives(edit.state, {name});
  if (done) done = remove_node(edit.state, name);
  if (!done) return done;
  record_expulsion(edit.state, name, false);
  rotate_keys_known_to(edit, {name});
  return {};
}

// The nodes keep their records. They fall silent, and their chains and replicas move as after any death.
Status expel_server(Edit edit, const std::string& server) {
  NodeNames nodes;
  for (const auto& [name, node] : edit.state.nodes()) {
    if (node.spec().host() == server) nodes.insert(name);
  }
  if (nodes.empty()) return fail(Code::kNotFound, "no node is on a server '{}'", server);
  if (Status safe = check_cluster_survives(edit.state, nodes); !safe) return safe;
  record_expulsion(edit.state, server, true);
  rotate_keys_known_to(edit, nodes);
  return {};
}

Status admit(ClusterState& state, const pb::Admission& admission) {
  std::vector<Trust::Key> keys{{true, admission.server()}};
  for (const std::string& node : admission.nodes()) keys.emplace_back(false, node);
  const uint64_t before = state.revision();
  for (const Trust::Key& key : keys) {
    const auto found = state.trust().expulsions().find(key);
    if (found == state.trust().expulsions().end()) continue;
    pb::Expulsion expulsion = found->second;
    expulsion.set_admitted_from(std::max(expulsion.admitted_from(), admission.enrolment()));
    state.put(std::move(expulsion));
  }
  if (state.revision() != before) return {};
  return fail(Code::kNotFound, "neither server '{}' nor any of its nodes was expelled", admission.server());
}

}  // namespace cw::control
