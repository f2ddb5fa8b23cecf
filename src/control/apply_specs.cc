#include "control/chain_settings.h"
#include "control/earlier.h"
#include "control/edit.h"
#include "control/groups.h"
#include "control/limits.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/spec_rules.h"
#include "control/token.h"

namespace cw::control {
namespace {

Status check_room(std::string_view what, size_t wanted, size_t limit) {
  if (wanted <= limit) return {};
  return fail(Code::kLimit, "the limit of {} {} would be passed", limit, what);
}

// The node's gate has checked this, but another registration may have come in between.
Status check_enrolment(Edit edit, const pb::NodeSpec& node) {
  const uint64_t enrolment = edit.command.enrolment();
  if (enrolment == 0) return {};
  if (!edit.state.trust().admits(node, enrolment))
    return fail(Code::kDenied, "node '{}' was removed or has moved, or its server was expelled", node.name());
  return check_not_left_behind(edit.state, node, enrolment);
}

// The ledger node, if any, whose address a new one has.
const pb::NodeRecord* rival_of(const ClusterState& state, const pb::NodeSpec& node) {
  if (node.role() != pb::NodeSpec::LEDGER || state.node(node.name()) != nullptr) return nullptr;
  for (const std::string& name : state.ledgers()) {
    if (state.node(name)->spec().rpc_address() == node.rpc_address()) return state.node(name);
  }
  return nullptr;
}

void end_orphan(ClusterState& state, uint32_t vni) {
  const auto found = state.orphans().find(vni);
  if (found == state.orphans().end()) return;
  pb::ChainRecord orphan = *state.chain(found->second);
  orphan.mutable_chain()->clear_vni();
  state.put(std::move(orphan));
}

Status admit_nodes(const ClusterState& state, const pb::ApplySpecs& specs) {
  size_t count = state.nodes().size();
  for (const pb::NodeSpec& node : specs.nodes()) {
    const pb::NodeRecord* old = state.node(node.name());
    if (old == nullptr) {
      ++count;
    } else if (old->spec().role() != node.role()) {
      return fail(Code::kConflict, "node '{}' has the role {}; remove it before reusing its name",
                  node.name(), role_name(old->spec().role()));
    } else if (node.role() == pb::NodeSpec::LEDGER && old->spec().rpc_address() != node.rpc_address()) {
      return fail(Code::kConflict, "ledger node '{}' is known at {}; at another address it needs a new name",
                  node.name(), old->spec().rpc_address());
    }
    if (const pb::NodeRecord* rival = rival_of(state, node))
      return fail(Code::kConflict, "{} is the address of ledger node '{}'", node.rpc_address(),
                  rival->spec().name());
  }
  return check_room("nodes", count, kMaxNodes);
}

Status admit_tenants(const ClusterState& state, const pb::ApplySpecs& specs) {
  size_t count = state.tenants().size();
  for (const pb::TenantSpec& tenant : specs.tenants()) {
    const pb::TenantRecord* old = state.tenant(tenant.name());
    if (old == nullptr) {
      if (Status hashed = check_token_hash(tenant.token_hash()); !hashed) return hashed;
      ++count;
    } else if (old->removed()) {
      return fail(Code::kConflict, "tenant '{}' was removed, and its name stays with its verdicts",
                  tenant.name());
    } else if (specs.only_new()) {
      return fail(Code::kConflict, "tenant '{}' already exists", tenant.name());
    }
  }
  return check_room("tenants", count, kMaxTenants);
}

Status admit_name(const ClusterState& state, const pb::ChainSpec& spec, bool only_new) {
  const pb::ChainRecord* old = state.chain(spec.tenant(), spec.name());
  if (old != nullptr && old->chain().removed())
    return fail(Code::kConflict, "it was just removed, and is still closing; try again shortly");
  const bool goes_live = old != nullptr && old->chain().staged() && !spec.staged();
  if (old != nullptr && only_new && !goes_live) return fail(Code::kConflict, "it already exists");
  if (old != nullptr && spec.staged() && !old->chain().staged())
    return fail(Code::kConflict, "it is live, and cannot be hidden from its tenant by `staged`");
  const pb::ChainRecord* holder = state.chain_with_vni(spec.vni());
  if (holder == nullptr || holder == old) return {};
  return fail(Code::kConflict, "VNI {} belongs to chain '{}' of tenant '{}'{}", spec.vni(),
              holder->chain().name(), holder->chain().tenant(),
              holder->chain().removed() ? ", which is still closing" : "");
}

Status admit_names(const ClusterState& state, const pb::ApplySpecs& specs) {
  std::set<std::string_view> listed_tenants;
  for (const pb::TenantSpec& tenant : specs.tenants()) listed_tenants.insert(tenant.name());

  std::map<std::string_view, size_t> added_by_tenant;
  size_t added = 0;
  for (const pb::ChainSpec& spec : specs.chains()) {
    const pb::TenantRecord* tenant = state.tenant(spec.tenant());
    if (tenant == nullptr ? !listed_tenants.contains(spec.tenant()) : tenant->removed()) {
      return about_chain(spec, fail(Code::kInvalid, "there is no such tenant"));
    }
    Status admitted = admit_name(state, spec, specs.only_new());
    if (admitted && state.chain(spec.tenant(), spec.name()) == nullptr) {
      ++added;
      const size_t wanted = state.chain_count(spec.tenant()) + ++added_by_tenant[spec.tenant()];
      admitted = check_room("chains for a tenant", wanted, kMaxChainsPerTenant);
    }
    if (!admitted) return about_chain(spec, admitted.error());
  }
  if (Status room = check_room("chains", state.chains_by_name().size() + added, kMaxChains); !room)
    return room;
  return check_room("chains, counting removed ones,", state.chains().size() + added, kMaxChainsEver);
}

// A node's move may leave a verifier on a server that has no claim to the chain's next key.
void take_from_a_stranger(ClusterState& state, ChainId id) {
  pb::ChainRecord record = *state.chain(id);
  const ClusterState::HostId host = state.work(record.verifier()).host;
  const auto is_there = [&](const std::string& tap) { return state.work(tap).host == host; };
  if (record.verifier().empty() || std::ranges::any_of(tap_names(record.chain()), is_there) ||
      state.is_spare(host, state.ledger_hosts()))
    return;
  record.clear_verifier();
  record.clear_verifier_address();
  state.put(std::move(record));
}

// A node's new addresses are a change to each of its chains.
void save_node(Edit edit, const pb::NodeSpec& spec, const FindNode& find_node) {
  const pb::NodeRecord* old = edit.state.node(spec.name());
  if (old != nullptr && old->spec().SerializeAsString() == spec.SerializeAsString()) return;
  pb::NodeRecord record = old == nullptr ? pb::NodeRecord() : *old;
  const uint64_t began = edit.state.revision();
  const bool has_moved = old != nullptr && note_move(edit, spec, record);
  if (edit.command.enrolment() != 0) record.set_enrolment(edit.command.enrolment());
  *record.mutable_spec() = spec;
  edit.state.put(std::move(record));
  if (spec.role() == pb::NodeSpec::LEDGER) end_write_off(edit.state, spec.name());

  const std::set<ChainId> chains = edit.state.work(spec.name()).chains;
  for (const ChainId id : chains) {
    const pb::ChainRecord* chain = edit.state.chain(id);
    if (spec.role() == pb::NodeSpec::VERIFIER) {
      pb::ChainRecord moved = *chain;
      moved.set_verifier_address(spec.rpc_address());
      edit.state.put(std::move(moved));
    } else {
      readdress_chain(edit, id, find_node);
    }
    if (has_moved) take_from_a_stranger(edit.state, id);
  }
  if (has_moved) rotate_keys_known_to(edit, {spec.name()}, began);
}

void save_tenant(Edit edit, const pb::TenantSpec& spec) {
  if (edit.state.tenant(spec.name()) != nullptr) return;
  pb::TenantRecord tenant;
  tenant.set_name(spec.name());
  tenant.set_token_hash(spec.token_hash());
  edit.state.put(std::move(tenant));
  edit.result.add_new_tenants(spec.name());
}

void list_differences(Edit edit, const pb::ApplySpecs& specs, std::span<const pb::Chain> chains) {
  pb::ControlResult& result = edit.result;
  for (const pb::TenantSpec& tenant : specs.tenants()) {
    if (edit.state.tenant(tenant.name()) == nullptr) result.add_new_tenants(tenant.name());
  }
  for (const pb::Chain& chain : chains) {
    const pb::ChainRecord* old = edit.state.chain(chain.tenant(), chain.name());
    const bool is_new = old == nullptr || old->chain().staged() != chain.staged();
    if (!is_new && is_unchanged(edit.state, *old, chain)) {
      result.set_unchanged(result.unchanged() + 1);
      continue;
    }
    is_new ? result.set_added(result.added() + 1) : result.set_changed(result.changed() + 1);
    pb::ChainDifference& difference = *result.add_differences();
    if (old != nullptr) *difference.mutable_before() = spec_of(old->chain());
    *difference.mutable_after() = spec_of(chain);
  }
}

// A verifier may be waiting for the very tap that a change takes away.
bool needs_room(const pb::ChainRecord& old, const pb::Chain& chain) {
  const NodeNames before = tap_names(old.chain());
  const NodeNames after = tap_names(chain);
  return !old.chain().removed() && !describe_change(old.chain(), chain).empty() &&
         !(after.size() < before.size() && std::ranges::includes(before, after));
}

void go_live(Edit edit, const pb::ChainRecord& staged, pb::Chain chain) {
  const ChainId id = edit.state.next_chain_id();
  end_trial(edit, staged);
  save_chain(edit, nullptr, std::move(chain));
  if (staged.ports().empty()) return;
  pb::ChainRecord live = *edit.state.chain(id);
  *live.mutable_ports() = staged.ports();
  edit.state.put(std::move(live));
}

}  // namespace

Status apply_specs(Edit edit, const pb::ApplySpecs& specs) {
  if (Status checked = check_specs(specs); !checked) return checked;
  for (const pb::ChainSpec& chain : specs.chains()) {
    const Status fixed = check_fixed_selection(chain, !edit.is_under(kEditionOfExceptions));
    if (!fixed) return about_chain(chain, fixed.error());
  }
  for (const pb::NodeSpec& node : specs.nodes()) {
    if (Status own = check_enrolment(edit, node); !own) return own;
  }
  for (const auto admit : {check_version, admit_nodes, admit_tenants, admit_names}) {
    if (Status admitted = admit(edit.state, specs); !admitted) return admitted;
  }

  std::map<std::string_view, const pb::NodeSpec*> listed_nodes;
  for (const pb::NodeSpec& node : specs.nodes()) listed_nodes[node.name()] = &node;
  const FindNode find_listed = [&](const std::string& name) {
    const auto listed = listed_nodes.find(name);
    return listed == listed_nodes.end() ? nullptr : listed->second;
  };
  const FindNode find_node = [&](const std::string& name) -> const pb::NodeSpec* {
    const pb::NodeSpec* listed = find_listed(name);
    return listed != nullptr ? listed : nodes_of(edit.state)(name);
  };
  std::vector<pb::Chain> chains;
  for (const pb::ChainSpec& spec : specs.chains()) {
    auto chain = resolve(spec, find_node);
    if (!chain) return chain.error();
    if (Status admitted = admit_sets(edit, *chain); !admitted) return about_chain(spec, admitted.error());
    chains.push_back(std::move(*chain));
  }
  if (edit.is_under(kEditionOfFixedPaths)) {
    for (const pb::NodeSpec& node : specs.nodes()) {
      if (Status admitted = admit_addresses(edit.state, node); !admitted) return admitted;
    }
    if (Status admitted = admit_chains(edit, chains, find_node); !admitted) return admitted;
  }
  for (const pb::Chain& chain : chains) {
    const pb::ChainRecord* old = edit.state.chain(chain.tenant(), chain.name());
    if (old == nullptr || !edit.is_under(kEditionOfSeamlessChanges) || !needs_room(*old, chain)) continue;
    if (Status admitted = admit_change(*old, edit.command.time()); !admitted) return admitted;
  }

  // Nothing fails from here on.
  if (specs.dry_run()) {
    list_differences(edit, specs, chains);
    return {};
  }
  const TapServers former_servers = servers_of_taps(edit.state, specs);
  for (const pb::NodeSpec& node : specs.nodes()) save_node(edit, node, find_listed);
  move_ports(edit, former_servers);
  for (const pb::TenantSpec& tenant : specs.tenants()) save_tenant(edit, tenant);
  for (pb::Chain& chain : chains) {
    end_orphan(edit.state, chain.vni());
    const pb::ChainRecord* old = edit.state.chain(chain.tenant(), chain.name());
    const bool goes_live = old != nullptr && old->chain().staged() && !chain.staged();
    const std::optional before =
        old != nullptr && !old->ports().empty() ? std::optional(old->chain()) : std::nullopt;
    goes_live ? go_live(edit, *old, std::move(chain)) : save_chain(edit, old, std::move(chain));
    if (before) follow_renamed_set(edit, *before);
  }
  return {};
}

}  // namespace cw::control
