#include "control/upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/commands.h"
#include "control/keys.h"
#include "control/machine.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

using Restatement = pb::ControlCommand::Restatement;

constexpr uint32_t kEditionOfMarkedEdges = 4;
constexpr int kChangesOnceKept = 64;  // For a chain, up to edition 4.
constexpr size_t kRestatedPageBytes = 256 << 10;

// Nodes may have heard of later revisions than the leader's, from a replica that went by the earlier rules.
constexpr uint64_t kRevisionsSkipped = 100'000;

// Earlier releases changed a path in steps. A change that awaits a tap which is new to an inline chain is
// withdrawn, since that tap may be dead. Any other is finished: its first steps may have left a function out.
void end_rollout(Edit edit, pb::ChainRecord record) {
  pb::Rollout rollout;
  rollout.ParseFromString(record.SerializeAsString());
  record.DiscardUnknownFields();
  if (!rollout.has_next()) return edit.state.put(std::move(record));

  pb::Chain wanted = rollout.has_later() ? rollout.later() : rollout.next();
  NodeNames known = tap_names(record.chain());
  known.insert(rollout.leaving().begin(), rollout.leaving().end());
  known.insert(rollout.departed().begin(), rollout.departed().end());
  if (has_inline_tap(wanted) && !std::ranges::includes(known, tap_names(wanted))) {
    spdlog::warn("chain '{}' of tenant '{}': this change was still waiting, and is withdrawn: {}",
                 wanted.name(), wanted.tenant(), describe_change(record.chain(), wanted));
    wanted = record.chain();
  }
  wanted.DiscardUnknownFields();
  change_chain(edit, std::move(record), readdressed(std::move(wanted), nodes_of(edit.state)));
}

bool may_have_lost_history(const pb::ChainRecord& record) {
  return record.history_size() >= kChangesOnceKept;
}

// Paths were fixed in the release that gave changes an author, and each upgrade leaps in revisions.
bool may_predate_fixed_paths(const ClusterState& state) {
  if (state.settings().edition() < kEditionOfFixedPaths) return true;
  const pb::ChainRecord* first = state.chain(1);
  const bool first_has_author = first != nullptr && !may_have_lost_history(*first) &&
                                !first->history().empty() && !first->history(0).by().empty();
  return state.revision() >= kRevisionsSkipped && !first_has_author;
}

// Those that may have had a VNI which no record names. Before paths were fixed a chain's VNI could change,
// and only its history said so.
std::set<std::string> tenants_with_forgotten_vnis(const ClusterState& state) {
  std::set<std::string> tenants;
  if (!may_predate_fixed_paths(state)) return tenants;
  for (const auto& [name, tenant] : state.tenants()) {
    if (tenant.has_last_freed()) tenants.insert(name);
  }
  const auto set_vni = [](const pb::SettingsChange& change) {
    return change.by().empty() && change.what().find("vni set to") != std::string::npos;
  };
  for (const pb::ChainRecord& record : state.chains()) {
    if (may_have_lost_history(record) || std::ranges::any_of(record.history(), set_vni))
      tenants.insert(record.chain().tenant());
  }
  return tenants;
}

// Earlier releases let a VNI go to another tenant. It stays with the last one.
void note_vni_owners(ClusterState& state, const std::set<std::string>& forgetful) {
  std::set<std::pair<uint32_t, std::string>> forwarded;
  for (const bool live : {false, true}) {
    for (const pb::ChainRecord& record : state.chains()) {
      const pb::Chain& chain = record.chain();
      if (record.retired() == live || chain.tenant().empty()) continue;
      for (const pb::ChainRecord::GivenUp& former : record.given_up()) {
        if (former.vni() == 0) continue;
        state.give_vni(former.vni(), chain.tenant());
        forwarded.emplace(former.vni(), chain.tenant());
      }
      state.give_vni(chain);
      if (!has_inline_tap(chain)) continue;
      forwarded.emplace(chain.vni(), chain.tenant());
      if (forgetful.size() > forgetful.count(chain.tenant())) state.note_changed_hands(chain.vni());
    }
  }
  for (const auto& [vni, tenant] : forwarded) {
    if (*state.owner_of_vni(vni) != tenant) state.note_changed_hands(vni);
  }
}

// Each upgrade leaps in revisions, so a cluster with few was founded by a release that marked verifiers.
bool may_have_removed_taps_unmarked(const ClusterState& state) {
  const uint32_t edition = state.settings().edition();
  if (edition > kEditionOfMarkedEdges ||
      (edition == kEditionOfMarkedEdges && state.revision() < kRevisionsSkipped))
    return false;
  return std::ranges::any_of(state.trust().expulsions(), [](const auto& entry) {
    return !entry.second.whole_server() && !entry.second.moved();
  });
}

// Earlier releases marked no verifier when a tap left its server. Of a removed node they kept only the name,
// so it may have been a tap on any server. A ledger's server has every key anyway.
void note_former_edges(ClusterState& state) {
  const bool any_removed = may_have_removed_taps_unmarked(state);
  const std::set<ClusterState::HostId> ledger_hosts = state.ledger_hosts();
  std::set<std::string> servers;
  for (const auto& [name, node] : state.nodes()) {
    if (!is_tap(node.spec().role())) continue;
    for (const pb::NodeRecord::Former& machine : node.past().machines()) servers.insert(machine.server());
  }
  for (const std::string& name : std::vector(state.verifiers().begin(), state.verifiers().end())) {
    pb::NodeRecord verifier = *state.node(name);
    const ClusterState::HostId host = state.work(name).host;
    const bool is_in_doubt = any_removed && !state.is_edge(host) && !ledger_hosts.contains(host);
    if (!is_in_doubt && !servers.contains(verifier.spec().host())) continue;
    if (is_in_doubt)
      spdlog::warn(
          "verifier '{}' may be on a former edge server; if it is a spare, remove it and add another", name);
    verifier.set_had_taps_beside(true);
    state.put(std::move(verifier));
  }
}

Restatement page_from(const raft::View& saved, const std::string& begin) {
  Restatement page;
  size_t bytes = 0;
  const Status read = saved.scan(begin, kRestatedKeys, [&](std::string_view key, std::string_view value) {
    page.add_keys(std::string(key));
    page.add_values(std::string(value));
    bytes += key.size() + value.size();
    return bytes < kRestatedPageBytes;
  });
  page.set_step(!read ? Restatement::BEGIN : page.keys().empty() ? Restatement::ADOPT : Restatement::ROWS);
  return page;
}

Status adopt(const pb::ControlCommand& command, const raft::View& saved, ClusterState& state,
             raft::Batch& changes) {
  const raft::PrefixView restated(saved, kRestatedKeys);
  ClusterState agreed;
  if (Status loaded = agreed.load(restated); !loaded) return loaded;
  changes.erase_range("", raft::prefix_end(kRestatedKeys));
  Status copied = restated.scan("", "", [&](std::string_view key, std::string_view value) {
    changes.put(key, std::string(value));
    return true;
  });
  if (!copied) return copied;
  state = std::move(agreed);
  pb::ControlResult unused;
  migrate({state, command, unused});
  state.flush(changes);
  return {};
}

}  // namespace

bool awaits_upgrade(const ClusterState& state) {
  return state.seeded() && state.settings().edition() < kFirstRollingEdition;
}

void migrate(Edit edit) {
  ClusterState& state = edit.state;
  const std::set<std::string> forgetful = tenants_with_forgotten_vnis(state);
  note_former_edges(state);
  state.leap_to(state.revision() + kRevisionsSkipped);
  for (const pb::ChainRecord& record : state.chains()) {
    if (!record.retired()) end_rollout(edit, record);
  }
  if (state.settings().edition() < kEditionOfSealedVnis) note_vni_owners(state, forgetful);
  end_sessions(edit);  // Earlier releases' backups have their keys.
  pb::ClusterSettings settings = state.settings();
  settings.set_edition(edit.command.edition());  // A replay may be of an earlier upgrade.
  state.put(std::move(settings));
}

std::vector<std::string> chains_on_others_vnis(const ClusterState& state) {
  std::vector<std::string> names;
  for (const auto& [name, id] : state.chains_by_name()) {
    const pb::Chain& chain = state.chain(id)->chain();
    if (state.has_changed_hands(chain.vni()) && !chain.removed() && has_inline_tap(chain))
      names.push_back(fmt::format("{}/{} (VNI {})", chain.tenant(), chain.name(), chain.vni()));
  }
  return names;
}

Status apply_restatement(const pb::ControlCommand& command, const raft::View& saved, ClusterState& state,
                         raft::Batch& changes) {
  const Restatement& restatement = command.restatement();
  if (!awaits_upgrade(state) || state.settings().edition() >= command.edition() ||
      restatement.keys_size() != restatement.values_size())
    return fail(Code::kInvalid, "there is nothing to restate");
  if (restatement.step() == Restatement::ADOPT) return adopt(command, saved, state, changes);
  if (restatement.step() == Restatement::BEGIN) {
    changes.erase_range(kRestatedKeys, raft::prefix_end(kRestatedKeys));
    return {};
  }
  for (int i = 0; i < restatement.keys_size(); ++i)
    changes.put(kRestatedKeys + restatement.keys(i), restatement.values(i));
  return {};
}

void Restater::tick() {
  const Machine* machine = machine_on(host_);
  if (!proposing_ && machine != nullptr && host_.leads(kControlGroup) && awaits_upgrade(machine->state()))
    propose({});
}

// Each step follows the last in one term, in which nothing else changes the state. A failure begins it anew.
void Restater::propose(Restatement step) {
  const std::string next = step.step() == Restatement::ROWS ? *step.keys().rbegin() + '\0' : "";
  pb::ControlCommand command;
  *command.mutable_restatement() = std::move(step);
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); }, kFirstRollingEdition);
  proposing_ = true;
  host_.propose(kControlGroup, command.SerializeAsString(), [this, next](const Result<std::string>& done) {
    proposing_ = false;
    const Machine* machine = machine_on(host_);
    if (done && machine != nullptr && awaits_upgrade(machine->state()))
      propose(page_from(machine->saved(), next));
  });
}

}  // namespace cw::control
