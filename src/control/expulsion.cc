#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "control/edit.h"
#include "control/groups.h"
#include "control/joining.h"
#include "control/keys.h"

namespace cw::control {
namespace {

constexpr size_t kLongestServerName = 253;

// Those who are left must be able to carry on, and to take the operator's next command.
Status check_cluster_survives(Edit edit, const NodeNames& going) {
  const ClusterState& state = edit.state;
  const auto stays = [&](const std::string& name) {
    return !going.contains(name) && state.trust().admits(state.node(name)->spec());
  };
  const auto serves = [&](const std::string& name) {
    return stays(name) && std::ranges::count(edit.command.down(), name) == 0;
  };
  const auto goes = [&](const std::string& name) { return going.contains(name); };
  for (const auto& [id, group] : state.groups()) {
    const auto most = [&](const auto& test) {
      return 2 * std::ranges::count_if(group.members(), test, &pb::GroupMember::node) > group.members_size();
    };
    if (!most(stays))
      return fail(Code::kConflict, "group {} would lose its majority; move its replicas first", id);
    if (most(serves) || std::ranges::none_of(group.members(), goes, &pb::GroupMember::node)) continue;
    return fail(Code::kConflict, "group {} would lose its majority while these are down or catching up: {}",
                id, fmt::join(edit.command.down(), ", "));
  }
  bool gateway_goes = false;
  for (const auto& [name, node] : state.nodes()) {
    if (node.spec().role() != pb::NodeSpec::GATEWAY) continue;
    if (serves(name)) return {};
    gateway_goes |= going.contains(name);
  }
  return gateway_goes ? fail(Code::kConflict, "no gateway would be left; add or start another first")
                      : Status();
}

NodeNames nodes_on(const ClusterState& state, const std::string& server) {
  NodeNames nodes;
  for (const auto& [name, node] : state.nodes()) {
    if (node.spec().host() == server) nodes.insert(name);
  }
  return nodes;
}

bool was_ever_seen(const ClusterState& state, const std::string& server) {
  return state.trust().expulsions().contains({true, server}) || state.invitations().contains(server) ||
         std::ranges::any_of(state.nodes(), [&](const auto& node) {
           return std::ranges::count(node.second.past().machines(), server, &pb::NodeRecord::Former::server) >
                  0;
         });
}

pb::Expulsion new_expulsion(Edit edit, const std::string& name, bool whole_server) {
  pb::Expulsion expulsion;
  expulsion.set_name(name);
  expulsion.set_whole_server(whole_server);
  expulsion.set_time(std::max(edit.command.time(), edit.state.trust().time()));
  return expulsion;
}

void write_off(const ClusterState& state, const NodeNames& nodes, pb::Expulsion& expulsion) {
  for (const std::string& name : nodes) {
    if (!state.ledgers().contains(name)) continue;
    const std::string& address = state.node(name)->spec().rpc_address();
    if (std::ranges::count(expulsion.ledgers(), address) == 0) expulsion.add_ledgers(address);
  }
}

void rotate_all_keys(Edit edit) {
  end_sessions(edit);
  for (const pb::ChainRecord& record : edit.state.chains()) {
    if (record.chain().removed()) continue;
    give_new_key(edit, record);
    edit.result.set_changed(edit.result.changed() + 1);
  }
}

// A backup holds every chain's key.
bool passes_backups(Edit edit, const std::string& name) {
  const pb::NodeRecord* node = edit.state.node(name);
  return node != nullptr && node->spec().role() == pb::NodeSpec::GATEWAY;
}

std::string host_of(const pb::NodeSpec& node) {
  const auto address = parse_host_port(node.rpc_address());
  return address ? address->host : "";
}

pb::NodeRecord::Former machine_of(const pb::NodeSpec& node) {
  pb::NodeRecord::Former machine;
  machine.set_server(node.host());
  machine.set_host(host_of(node));
  return machine;
}

bool is_on(const pb::NodeSpec& node, const pb::NodeRecord::Former& machine) {
  return node.host() == machine.server() && host_of(node) == machine.host();
}

}  // namespace

void rotate_keys_known_to(Edit edit, const NodeNames& nodes, uint64_t began) {
  std::set<ChainId> known;
  for (const std::string& node : nodes) known.merge(std::set(edit.state.work(node).chains));
  const auto is_among = [&](const std::string& node) { return nodes.contains(node); };
  const bool knew_all = std::ranges::any_of(nodes, std::bind_front(passes_backups, edit));
  if (knew_all) end_sessions(edit);
  for (const pb::ChainRecord& record : edit.state.chains()) {
    if (knew_all || std::ranges::any_of(record.former_holders(), is_among)) known.insert(record.chain().id());
  }
  for (const ChainId id : known) {
    const pb::ChainRecord& record = *edit.state.chain(id);
    if (record.chain().removed()) continue;
    const bool is_new = !record.history().empty() && record.history().rbegin()->revision() > began;
    is_new ? replace_new_key(edit, record) : give_new_key(edit, record);
    edit.result.set_changed(edit.result.changed() + 1);
  }
}

Status remove_node(ClusterState& state, const std::string& name) {
  if (state.node(name) == nullptr) return fail(Code::kNotFound, "there is no node '{}'", name);
  if (const size_t chains = state.work(name).chains.size(); chains > 0) {
    return fail(Code::kConflict, "node '{}' still has {} chain(s); drain it first", name, chains);
  }
  for (const auto& [id, group] : state.groups()) {
    if (!is_member(group, name)) continue;
    return fail(Code::kConflict, "node '{}' still has a replica of group {}; drain it first", name, id);
  }
  state.erase_node(name);
  return {};
}

Status expel_node(Edit edit, const std::string& name) {
  const pb::NodeRecord* node = edit.state.node(name);
  const bool knew_all = edit.state.ledgers().contains(name) || passes_backups(edit, name);
  if (!edit.state.work(name).left.empty() && std::ranges::count(edit.command.down(), name) == 0 &&
      edit.is_under(kEditionOfSeamlessChanges))
    return fail(Code::kConflict, "the logs of tap '{}' are still to be read; drain it first, or stop it",
                name);
  Status done;
  if (node != nullptr && node->spec().role() == pb::NodeSpec::GATEWAY)
    done = check_cluster_survives(edit, {name});
  if (done) done = remove_node(edit.state, name);
  if (!done) return done;
  edit.state.put(new_expulsion(edit, name, false));
  knew_all ? rotate_all_keys(edit) : rotate_keys_known_to(edit, {name});
  return {};
}

// The nodes keep their records. They fall silent, and their chains and replicas move as after any death.
Status expel_server(Edit edit, const std::string& server) {
  const NodeNames nodes = nodes_on(edit.state, server);
  const bool known = !nodes.empty() || was_ever_seen(edit.state, server);
  if (!known && !edit.command.unseen()) {
    return fail(Code::kNotFound, "no node is on a server '{}'; if that is its name, add --unseen", server);
  }
  if (server.size() > kLongestServerName) return fail(Code::kInvalid, "no server has so long a name");
  if (Status safe = check_cluster_survives(edit, nodes); !safe) return safe;
  pb::Expulsion expulsion = new_expulsion(edit, server, true);
  write_off(edit.state, nodes, expulsion);
  expulsion.set_keys_owed(!expulsion.ledgers().empty());
  edit.state.put(std::move(expulsion));
  rotate_keys_known_to(edit, nodes);
  return {};
}

void rotate_owed_keys(Edit edit, const std::string& server) {
  const auto found = edit.state.trust().expulsions().find({true, server});
  if (found == edit.state.trust().expulsions().end() || !found->second.keys_owed()) return;
  pb::Expulsion expulsion = found->second;
  expulsion.clear_keys_owed();
  edit.state.put(std::move(expulsion));
  rotate_all_keys(edit);
}

void end_write_off(ClusterState& state, const std::string& name) {
  if (state.node(name) == nullptr) return;
  const std::string& own = state.node(name)->spec().rpc_address();
  for (auto [key, expulsion] : state.trust().expulsions()) {
    const auto address = std::ranges::find(expulsion.ledgers(), own);
    if (address == expulsion.ledgers().end()) continue;
    expulsion.mutable_ledgers()->erase(address);
    state.put(std::move(expulsion));
  }
}

bool note_move(Edit edit, const pb::NodeSpec& to, pb::NodeRecord& record) {
  pb::NodeRecord::Former from = machine_of(record.spec());
  if (is_on(to, from)) return false;
  auto& former = *record.mutable_past()->mutable_machines();
  former.erase(std::remove_if(former.begin(), former.end(), std::bind_front(is_on, to)), former.end());
  *former.Add() = std::move(from);

  pb::Expulsion left;
  left.set_name(to.name());
  left.set_moved(true);
  left.set_admitted_from(edit.command.enrolment());
  if (edit.command.enrolment() != 0) edit.state.put(std::move(left));
  return true;
}

Status check_not_left_behind(const ClusterState& state, const pb::NodeSpec& node, uint64_t enrolment) {
  const pb::NodeRecord* known = state.node(node.name());
  if (known == nullptr || is_on(node, machine_of(known->spec())) || enrolment > known->enrolment()) return {};
  const bool was_here = std::ranges::any_of(known->past().machines(), std::bind_front(is_on, node));
  if (enrolment == known->enrolment() && !was_here) return {};
  return fail(Code::kDenied,
              "node '{}' has moved to {}; to bring it back here, make this server a new bundle", node.name(),
              known->spec().rpc_address());
}

Status admit(Edit edit, const pb::Admission& admission) {
  ClusterState& state = edit.state;
  std::vector<Trust::Key> keys{{true, admission.server()}};
  for (const std::string& node : admission.nodes()) keys.push_back({false, node});
  const auto is_out = [&](const Trust::Key& key) {
    const auto found = state.trust().expulsions().find(key);
    return found != state.trust().expulsions().end() && !found->second.has_admitted_from();
  };
  if (admission.enrolment() != 0 && std::ranges::any_of(keys, is_out)) {
    if (Status later = check_past_invitations(state, admission); !later) return later;
  }
  bool was_out = false;
  for (const Trust::Key& key : keys) {
    const auto found = state.trust().expulsions().find(key);
    if (found == state.trust().expulsions().end()) continue;
    if (admission.enrolment() == 0)
      return fail(Code::kInvalid,
                  "give the enrolment of the server's new certificate, or the old one would count");
    was_out = true;
    // Nodes may be running with the certificate that ended it.
    if (found->second.has_admitted_from() && edit.is_under(kEditionOfHeldTunnels)) continue;
    pb::Expulsion expulsion = found->second;
    expulsion.set_admitted_from(std::max(expulsion.admitted_from(), admission.enrolment()));
    expulsion.clear_ledgers();
    state.put(std::move(expulsion));
  }
  if (was_out) return {};
  return fail(Code::kNotFound, "neither server '{}' nor any of its nodes was expelled", admission.server());
}

}  // namespace cw::control
