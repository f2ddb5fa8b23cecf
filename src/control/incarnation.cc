#include "control/incarnation.h"

#include "base/restore_stamp.h"
#include "base/text.h"
#include "control/audit.h"
#include "control/commands.h"
#include "control/edit.h"
#include "control/joining.h"
#include "control/limits.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/rollback.h"
#include "control/spec_rules.h"
#include "control/token.h"
#include "control/upgrade.h"

namespace cw::control {
namespace {

constexpr uint64_t kRandomIds = 1 << 23;
constexpr uint32_t kVersionLeap = 1 << 16;
constexpr Nanos kClockIsBehind = 60 * kSecond;
constexpr uint64_t kLeapWithoutAClock = uint64_t{1} << 32;

// The list_end of a chain that was closing, whose last verdicts no verifier will now save.
constexpr uint64_t kEndUnknown = UINT64_MAX;

// The settings say who belongs, but for nodes that have joined with a token, and taps that a chain names.
// Those stay, and show as down until they are back. A server that was an edge stays one.
Status replace_nodes(ClusterState& state, const pb::ApplySpecs& specs) {
  std::set<std::string> edges;
  for (const auto& [name, node] : state.nodes()) {
    if (state.is_edge(state.work(name).host)) edges.insert(node.spec().host());
  }
  const auto bare_record = [&](const pb::NodeSpec& spec) {
    pb::NodeRecord bare;
    *bare.mutable_spec() = spec;
    bare.set_had_taps_beside(spec.role() == pb::NodeSpec::VERIFIER && edges.contains(spec.host()));
    return bare;
  };
  for (const auto& [name, node] : std::map(state.nodes())) {
    const bool named = is_tap(node.spec().role()) && !state.work(name).chains.empty();
    if (!named && !is_invited(state, node.spec())) {
      state.erase_node(name);
      continue;
    }
    pb::NodeRecord bare = bare_record(node.spec());
    if (node.has_bindings()) *bare.mutable_bindings() = node.bindings();
    state.put(std::move(bare));
  }
  for (const pb::NodeSpec& spec : specs.nodes()) {
    const pb::NodeRecord* tap = state.node(spec.name());
    if (tap != nullptr && tap->spec().role() != spec.role()) {
      return fail(Code::kConflict, "the backup has '{}' as a {}, and the settings make it a {}", spec.name(),
                  role_name(tap->spec().role()), role_name(spec.role()));
    }
    pb::NodeRecord node = bare_record(spec);
    if (tap != nullptr && tap->has_bindings()) *node.mutable_bindings() = tap->bindings();
    state.put(std::move(node));
  }
  return {};
}

// Whoever was out stays out. The rest was about the old authority's certificates.
void carry_expulsions(ClusterState& state) {
  for (const auto& [key, old] : state.trust().expulsions()) {
    pb::Expulsion expulsion;
    expulsion.set_name(old.name());
    expulsion.set_whole_server(old.whole_server());
    expulsion.set_moved(old.moved());
    expulsion.set_time(old.time());
    if (old.has_admitted_from()) expulsion.set_admitted_from(0);
    state.put(std::move(expulsion));
  }
}

// Its list stays in its group, whose first claim then records the loss (ledger/restore.h).
void carry_chain(Edit edit, const pb::Restore& restore, const pb::ChainRecord& old, const FindNode& find) {
  pb::ChainRecord record;
  *record.mutable_chain() = readdressed(old.chain(), find);
  *record.mutable_history() = old.history();
  if (old.has_last_dropped()) *record.mutable_last_dropped() = old.last_dropped();
  if (old.has_last_archived()) *record.mutable_last_archived() = old.last_archived();
  record.set_group(old.group());
  if (old.chain().removed()) {
    record.set_retired(true);
    record.set_list_end(kEndUnknown);
    return edit.state.put(std::move(record));
  }
  *record.mutable_ports() = old.ports();
  record.set_assignment(restore.stamp());
  record.set_last_version(restore.first_version() - 1);
  record.set_from_backup(true);
  give_new_key(edit, std::move(record), "the cluster was restored from a backup");
}

}  // namespace

Result<pb::Restore> plan_restore(const ClusterState& backup, const Past& past, Nanos wall, uint64_t random) {
  uint64_t stamp = std::max({backup.revision(), past.last_stamp, past.last_restore.stamp()});
  uint32_t version = past.last_restore.first_version();
  for (const pb::ChainRecord& record : backup.chains()) {
    stamp = std::max(stamp, record.assignment());
    version = std::max({version, record.last_version(), record.chain().version()});
  }
  wall = std::max(wall, past.backed_up_at);
  if (stamp > stamp_at(wall + kClockIsBehind)) stamp += kLeapWithoutAClock;
  const uint64_t first_chain =
      uint64_t{std::max({backup.next_chain_id(), past.last_chain, past.last_restore.first_chain()})} +
      kMaxChainsEver + random % kRandomIds;
  if (first_chain + kMaxChainsEver > UINT32_MAX)
    return fail(Code::kLimit, "this cluster has been restored so often that no chain ids are left");

  pb::Restore restore;
  restore.set_stamp(stamp_past(wall, stamp));
  restore.set_lost_from(past.backed_up_at);
  restore.set_lost_until(wall);
  restore.set_last_chain(backup.chains().empty() ? 0 : backup.chains().back().chain().id());
  restore.set_first_chain(first_chain);
  restore.set_first_version(std::max<uint32_t>(wall / kSecond, version + kVersionLeap));
  return restore;
}

Status reincarnate(ClusterState& state, const pb::Restore& restore, const pb::ControlCommand& founding) {
  const pb::ClusterSeed& seed = founding.seed();
  pb::ControlResult unused;
  const Edition edition = std::max(state.settings().edition(), kFirstRollingEdition);
  if (Status spoken = program_editions().check(edition, "the backup"); !spoken) return spoken;
  // The cluster keeps the backup's edition, so one from before an upgrade can go back to the earlier release.
  pb::ControlCommand of_backup = founding;
  of_backup.clear_rehearsal();
  stamp_edition(of_backup, edition);
  const Edit edit{state, of_backup, unused};
  if (awaits_upgrade(state)) migrate(edit);
  state.leap_to(restore.stamp());

  std::map<std::string_view, const pb::NodeSpec*> listed;
  for (const pb::NodeSpec& node : seed.specs().nodes()) listed[node.name()] = &node;
  const FindNode find = [&](const std::string& name) {
    return listed.contains(name) ? listed.at(name) : nullptr;
  };
  for (const pb::ChainRecord& record : state.chains()) {
    if (!record.retired()) carry_chain(edit, restore, record, find);
    if (record.given_up().empty()) continue;
    pb::ChainRecord free = record;
    free.clear_given_up();
    state.put(std::move(free));
  }
  const TapServers former_servers = servers_of_taps(state, seed.specs());
  if (Status replaced = replace_nodes(state, seed.specs()); !replaced) return replaced;
  move_ports(edit, former_servers);
  carry_expulsions(state);
  for (const pb::Group& group : seed.groups()) state.put(group);
  for (const pb::TenantSpec& spec : seed.specs().tenants()) {
    pb::TenantRecord tenant = *state.tenant(spec.name());
    tenant.set_token_hash(spec.token_hash());
    tenant.clear_push();  // These may have been withdrawn since the backup.
    tenant.clear_keys();
    tenant.clear_sign_in();
    state.put(std::move(tenant));
  }

  bool tenants_erase = false;
  for (auto [name, tenant] : std::map(state.tenants())) {
    if (tenant.retention() == 0) continue;
    tenants_erase = true;
    tenant.set_retention_held(true);
    state.put(std::move(tenant));
  }

  const pb::ClusterSettings& old = state.settings();
  pb::ClusterSettings settings;
  settings.set_operator_token_hash(seed.operator_token_hash());
  settings.set_edition(edition);
  settings.set_replicas(seed.replicas());
  settings.set_retention(old.retention());
  settings.set_retention_held(old.retention() != 0);
  if (old.has_history()) settings.set_history(old.history());
  settings.set_history_held(old.has_history() ? old.history() != 0 : old.retention() != 0 || tenants_erase);
  settings.set_export_key(old.export_key().empty() ? new_export_key(edit) : old.export_key());
  settings.set_restored_at(restore.lost_until());
  *settings.mutable_restores() = old.restores();
  *settings.add_restores() = restore;
  state.put(std::move(settings));
  add_restore_to_trails(state, restore);
  return {};
}

std::string cluster_name(const ClusterState& state) {
  return format_hex(hash_token("the cluster with " + state.settings().export_key()));
}

std::vector<std::string> held_retentions(const ClusterState& state) {
  std::vector<std::string> owners;
  if (state.settings().retention_held()) owners.emplace_back("the cluster");
  if (state.settings().history_held()) owners.emplace_back("history");
  for (const auto& [name, tenant] : state.tenants()) {
    if (tenant.retention_held()) owners.push_back(fmt::format("tenant '{}'", name));
  }
  return owners;
}

}  // namespace cw::control
