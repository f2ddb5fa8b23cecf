#include "control/rollback.h"

#include <sodium.h>

#include "base/key.h"
#include "base/restore_stamp.h"

namespace cw::control {
namespace {

constexpr size_t kSealBytes = 16;
constexpr int kMostListsAtOnce = 500;

// Empty until the cluster has made its key.
std::string seal_of(const ClusterState& state, uint64_t revision) {
  const auto key = Key::from_bytes(state.settings().export_key());
  if (!key) return {};
  const std::string label = fmt::format("revision {} of incarnation {}", revision, state.incarnation());
  return key->derive(label).to_bytes().substr(0, kSealBytes);
}

// The readers' periods are on the gateways' clocks, and the machine that restored may have had a slow one.
void end_lost_time(Edit edit) {
  const auto& restores = edit.state.settings().restores();
  if (restores.empty() || restores.rbegin()->begun()) return;
  pb::ClusterSettings settings = edit.state.settings();
  pb::Restore& last = *settings.mutable_restores()->rbegin();
  last.set_lost_until(std::max(last.lost_until(), edit.command.time()));
  last.set_begun(true);
  edit.state.put(std::move(settings));
}

}  // namespace

std::string new_export_key(Edit edit) {
  return Key::from_bytes(edit.command.entropy())->derive("exports").to_bytes();
}

uint64_t vni_seal(const ClusterState& state, uint32_t vni, const std::string& tenant) {
  const auto key = Key::from_bytes(state.settings().export_key());
  if (!key) return 0;
  const std::string seal = key->derive(fmt::format("VNI {} of tenant {}", vni, tenant)).to_bytes();
  return Reader(seal).fixed(sizeof(uint64_t)) | 1;
}

pb::Mark mark_of(const ClusterState& state) {
  pb::Mark mark;
  mark.set_revision(state.revision());
  mark.set_seal(seal_of(state, state.revision()));
  return mark;
}

bool is_ahead(const ClusterState& state, const pb::Mark& mark) {
  if (mark.revision() <= state.revision() || mark.seal().size() != kSealBytes) return false;
  const std::string seal = seal_of(state, mark.revision());
  return !seal.empty() && sodium_memcmp(seal.data(), mark.seal().data(), kSealBytes) == 0;
}

// The alarm stays raised, since the numbers that show it will be reached again.
Status compare_with(Edit edit, const pb::ControlCommand::Seen& seen) {
  ClusterState& state = edit.state;
  if (!state.seeded()) return fail(Code::kUnavailable, "the cluster has not been set up");
  pb::ClusterSettings settings = state.settings();
  const bool ahead = seen.pulse() > settings.pulse() || seen.revision() > state.revision() ||
                     seen.last_chain() >= state.next_chain_id();
  if (ahead && settings.went_back().empty()) {
    settings.set_went_back(seen.node());
    state.put(std::move(settings));
  } else if (settings.export_key().empty()) {
    settings.set_export_key(new_export_key(edit));
    state.put(std::move(settings));
  }
  end_lost_time(edit);
  state.set_pulse(state.settings().pulse() + 1);
  edit.result.set_pulse(state.settings().pulse());
  return {};
}

std::optional<pb::ControlCommand::Seen> find_group_ahead(const ClusterState& state, const Roster& roster) {
  if (!state.settings().went_back().empty()) return std::nullopt;
  for (const std::string& ledger : state.ledgers()) {
    const Roster::Entry* entry = roster.find(ledger);
    if (entry == nullptr) continue;
    for (const pb::ReplicaReport& replica : entry->replicas) {
      if (replica.last_chain() < state.next_chain_id()) continue;
      pb::ControlCommand::Seen seen;
      seen.set_node(ledger);
      seen.set_last_chain(replica.last_chain());
      return seen;
    }
  }
  return std::nullopt;
}

// A report counts only if its verifier had the chain's present record.
void plan_short_lists(const ClusterState& state, const Roster& roster,
                      pb::ControlCommand::Decisions& decisions) {
  if (!state.settings().went_back().empty()) return;
  for (const std::string& verifier : roster.naming_chains()) {
    const Roster::Entry* entry = roster.find(verifier);
    if (entry == nullptr || entry->revision > state.revision()) continue;
    for (const ChainId id : std::set(entry->gone_back.begin(), entry->gone_back.end())) {
      const pb::ChainRecord* record = state.chain(id);
      if (record == nullptr || record->verifier() != verifier || record->revision() > entry->revision)
        continue;
      if (decisions.gone_back_size() == kMostListsAtOnce) return;
      pb::ControlCommand::Move& list = *decisions.add_gone_back();
      list.set_chain(id);
      list.set_verifier(verifier);
    }
  }
}

// With a new key the taps begin new logs, so no block's name comes twice.
void restart_list(Edit edit, const pb::ControlCommand::Move& gone_back) {
  const pb::ChainRecord* old = edit.state.chain(gone_back.chain());
  if (old == nullptr || old->retired() || old->verifier() != gone_back.verifier()) return;
  pb::ChainRecord record = *old;
  record.set_assignment(stamp_past(edit.command.time(), record.assignment()));
  if (record.chain().removed()) return edit.state.put(std::move(record));
  give_new_key(edit, std::move(record), "the ledger has lost verdicts");
}

}  // namespace cw::control
