#include "control/news.h"

#include <algorithm>

#include "base/wire.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/rollback.h"

namespace cw::control {
namespace {

constexpr size_t kPageBytes = 512 << 10;
constexpr size_t kLeastRecordBytes = 256;       // However short, a record takes more than this in memory.
constexpr int kMostExpulsionsInAPage = 20'000;  // With the longest names, 6 MB.

// Chains by the revision at which they last changed for the node.
using Changes = std::map<uint64_t, ChainId>;

// What a ledger node needs in order to tell who may claim the chain, and whose turns its writes take.
void pack_assignment(const pb::ChainRecord& record, std::string& packed) {
  Writer out(packed);
  out.varint(record.chain().id());
  out.text(record.chain().tenant());
  out.fixed(record.chain().added_at(), sizeof(Nanos));
  out.varint(record.group());
  out.text(record.verifier());
  out.varint(record.assignment());
  out.varint(record.retired());
  out.varint(record.freed());
}

pb::ChainRecord view_for(const pb::ChainRecord& whole, const pb::NodeSpec& node, ChainId chains_at_restart) {
  pb::ChainRecord record = whole;
  record.clear_former_holders();
  if (node.role() != pb::NodeSpec::VERIFIER) record.clear_earlier();
  if (node.role() == pb::NodeSpec::GATEWAY) {
    record.mutable_chain()->clear_key();
    record.mutable_chain()->clear_former_key();
    return record;
  }
  record.mutable_chain()->set_remembered(record.chain().id() <= chains_at_restart);
  record.clear_given_up();
  record.clear_history();
  return record;
}

// Adds the records of one list that lie after `since` and within the update's revision, until they fill a
// page. The update then ends at the last one's revision. No two records share one, so the next page begins
// right after it. `add` returns the bytes that a record takes.
void add_page(const auto& by_revision, uint64_t since, pb::SyncUpdate& update, const auto& add) {
  size_t bytes = 0;
  for (auto next = by_revision.upper_bound(since);
       next != by_revision.end() && next->first <= update.revision(); ++next) {
    if (bytes >= kPageBytes) {
      update.set_revision(std::prev(next)->first);
      return update.set_more(true);
    }
    bytes += std::max(add(next->second), kLeastRecordBytes);
  }
}

// Where one list's page must end, for a list that is added only once all have had their say.
void end_page_within(const auto& by_revision, uint64_t since, pb::SyncUpdate& update) {
  add_page(by_revision, since, update, [](const auto* record) { return record->ByteSizeLong(); });
}

void add_chains(const ClusterState& state, const Changes& changes, uint64_t since, const pb::NodeSpec& node,
                pb::SyncUpdate& update) {
  const pb::NodeRecord* known = state.node(node.name());
  const ChainId chains_at_restart = known == nullptr ? 0 : known->chains_at_restart();
  add_page(changes, since, update, [&](ChainId id) -> size_t {
    if (node.role() == pb::NodeSpec::LEDGER) {
      pack_assignment(*state.chain(id), *update.mutable_assignments());
      return kLeastRecordBytes;
    }
    pb::ChainRecord& record = *update.add_chains() = view_for(*state.chain(id), node, chains_at_restart);
    show_ports_to(state, node, record);
    if (is_tap(node.role()))
      record.set_vni_seal(vni_seal(state, record.chain().vni(), record.chain().tenant()));
    return record.ByteSizeLong();
  });
}

// Expulsions do not wait for their page: a node should refuse the expelled from its first answer on. Only a
// list that is too long for that comes in pages.
void add_expulsions(const Trust& trust, uint64_t since, pb::SyncUpdate& update) {
  trust.tell(since, update);
  auto& expulsions = *update.mutable_expulsions();
  if (expulsions.size() <= kMostExpulsionsInAPage) return;
  std::sort(expulsions.pointer_begin(), expulsions.pointer_end(),
            [](const auto* one, const auto* other) { return one->revision() < other->revision(); });
  expulsions.DeleteSubrange(kMostExpulsionsInAPage, expulsions.size() - kMostExpulsionsInAPage);
  update.set_revision(expulsions.rbegin()->revision());
  update.set_more(true);
  update.set_more_expulsions(true);
}

// The operator has applied or removed that chain, or added it again, and perhaps without this tap.
bool is_superseded(const ClusterState& state, const pb::Leftover& leftover) {
  const auto is_operators = [&](const pb::ChainRecord* record) {
    return record != nullptr && record->chain().tenant() == leftover.tenant() &&
           (record->chain().removed() || !record->from_backup()) && !record->lost();
  };
  if (leftover.state() != pb::Leftover::RUNNING) return false;
  // To remove the backup's chain with that VNI says nothing of the one that followed it.
  const pb::ChainRecord* heir = state.chain_with_vni(leftover.vni());
  const bool is_forerunner = heir != nullptr && heir->chain().removed() && state.incarnation() != 0 &&
                             heir->chain().id() <= state.settings().restores().rbegin()->last_chain();
  const pb::ChainRecord* same = state.chain(leftover.chain());
  return (is_operators(same) && same->chain().incarnation() == leftover.incarnation()) ||
         (!is_forerunner && is_operators(heir));
}

void add_own_record(const ClusterState& state, const pb::NodeSpec& node, pb::SyncUpdate& update) {
  const pb::NodeRecord* known = state.node(node.name());
  if (known == nullptr) return;
  update.set_leftovers_sum(known->leftovers().sum());
  update.set_bindings_sum(known->bindings().sum());
  for (const pb::Leftover& leftover : known->leftovers().list()) {
    if (is_superseded(state, leftover)) update.add_superseded(leftover.chain());
  }
}

void add_work(const ClusterState& state, const pb::NodeSpec& node, uint64_t since, pb::SyncUpdate& update) {
  const ClusterState::Work& work = state.work(node.name());
  pb::SyncUpdate::ChainIds keep;
  Changes changes;
  if (work.revision <= since && update.superseded().empty()) return;
  for (const ChainId id : work.chains) {
    keep.add_ids(id);
    const pb::ChainRecord& record = *state.chain(id);
    if (record.revision() > since) changes[record.revision()] = id;
  }
  for (const auto& [vni, id] : state.orphans()) {
    if (is_tap(node.role())) keep.add_ids(id);
  }
  for (const ChainId id : work.left) (*update.mutable_left())[id] = state.chain(id)->verifier();
  *update.mutable_keep() = std::move(keep);
  add_chains(state, changes, since, node, update);
}

// A tap needs only group 0, and a verifier its chains' groups too. Each of those comes with its chain.
void add_groups(const ClusterState& state, const pb::NodeSpec& node, uint64_t since, pb::SyncUpdate& update) {
  std::set<uint32_t> wanted;
  const auto add_if_new = [&](const pb::Group& group) {
    if (group.revision() > since) wanted.insert(group.id());
  };
  add_if_new(state.groups().at(kControlGroup));
  if (syncs_with_leader(node.role())) {
    for (const auto& [id, group] : state.groups()) add_if_new(group);
  } else if (node.role() == pb::NodeSpec::VERIFIER) {
    for (const ChainId id : state.work(node.name()).chains)
      add_if_new(state.groups().at(state.placing(id).group));
    for (const pb::ChainRecord& record : update.chains()) wanted.insert(record.group());
  }
  for (const uint32_t id : wanted) *update.add_groups() = state.groups().at(id);
}

// What a ledger node passes on to the groups that it leads.
pb::TenantRecord orders_of(const pb::TenantRecord& tenant) {
  pb::TenantRecord brief;
  brief.set_name(tenant.name());
  brief.set_withdrawn_at(tenant.withdrawn_at());
  if (tenant.has_retention()) brief.set_retention(tenant.retention_held() ? 0 : tenant.retention());
  return brief;
}

void add_tenants(const ClusterState& state, const pb::NodeSpec& node, uint64_t since,
                 pb::SyncUpdate& update) {
  add_page(state.tenants_by_revision(), since, update, [&](const pb::TenantRecord* tenant) {
    *update.add_tenants() = node.role() == pb::NodeSpec::GATEWAY ? *tenant : orders_of(*tenant);
    return tenant->ByteSizeLong();
  });
}

}  // namespace

pb::SyncUpdate news_for(const ClusterState& state, const pb::NodeSpec& node, uint64_t since) {
  pb::SyncUpdate update;
  update.set_format(kFormat);
  update.set_revision(state.revision());
  update.set_servers(state.servers());
  update.set_edition(edition_to_state(state.settings().edition()));
  add_own_record(state, node, update);
  if (node.role() == pb::NodeSpec::LEDGER) {
    for (const std::string& name : state.draining()) {
      if (state.ledgers().contains(name)) update.add_draining(name);
    }
  }
  // A node's own settings are then later than the cluster's. A gateway needs some in order to say so.
  update.set_went_back(!state.settings().went_back().empty());
  if (update.went_back() && (since > state.revision() || !syncs_with_leader(node.role())))
    update.set_revision(since);
  if (since >= update.revision()) return update;

  update.set_edition_is_new(state.settings().edition_raised_at() > since);
  add_expulsions(state.trust(), since, update);
  if (syncs_with_leader(node.role())) {
    end_page_within(state.tenants_by_revision(), since, update);
    add_chains(state, state.chains_by_revision(), since, node, update);
  } else {
    add_work(state, node, since, update);
  }
  add_groups(state, node, since, update);
  const bool needs_settings = node.role() == pb::NodeSpec::GATEWAY || node.role() == pb::NodeSpec::LEDGER;
  if (needs_settings) add_tenants(state, node, since, update);
  if (needs_settings && state.settings().revision() > since) *update.mutable_settings() = state.settings();
  if (node.role() == pb::NodeSpec::LEDGER) {
    if (update.settings().retention_held()) update.mutable_settings()->set_retention(0);
    if (update.settings().history_held()) update.mutable_settings()->set_history(0);
    if (update.has_settings()) update.mutable_settings()->clear_push();
  }
  *update.mutable_mark() = mark_of(state);
  return update;
}

pb::SyncUpdate SharedNews::news_for(const ClusterState& state, const pb::NodeSpec& node, uint64_t since) {
  if (node.role() != pb::NodeSpec::LEDGER) return control::news_for(state, node, since);
  if (std::exchange(revision_, state.revision()) != state.revision() || by_since_.size() == kMostPages)
    forget();
  const auto [page, is_new] = by_since_.try_emplace(since);
  if (is_new) page->second = control::news_for(state, node, since);
  return page->second;
}

void unpack_assignments(pb::SyncUpdate& update) {
  for (Reader in(update.assignments()); !in.done();) {
    pb::ChainRecord& record = *update.add_chains();
    record.mutable_chain()->set_id(in.varint());
    record.mutable_chain()->set_tenant(std::string(in.text()));
    record.mutable_chain()->set_added_at(static_cast<Nanos>(in.fixed(sizeof(Nanos))));
    record.set_group(in.varint());
    record.set_verifier(std::string(in.text()));
    record.set_assignment(in.varint());
    record.set_retired(in.varint() != 0);
    record.set_freed(in.varint() != 0);
  }
  update.clear_assignments();
}

bool is_empty(const pb::SyncUpdate& update) {
  return update.chains().empty() && update.assignments().empty() && !update.has_keep() &&
         update.groups().empty() && update.tenants().empty() && !update.has_settings() &&
         update.expulsions().empty() && !update.edition_is_new();
}

}  // namespace cw::control
