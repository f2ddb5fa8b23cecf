#include "control/recovery.h"

#include "base/key.h"
#include "base/restore_stamp.h"
#include "control/commands.h"
#include "control/groups.h"
#include "control/memory.h"

namespace cw::control {
namespace {

constexpr ChainId kMostIds = 2'000'000;  // Twice what a cluster may give out.
constexpr ChainId kUnheardIds = 1000;
constexpr const char* kRestoreNote = "the cluster was restored from a backup";

uint64_t stamp_past(Edit edit, uint64_t highest) {
  return std::max(stamp_at(edit.command.time()), highest + 4 * kLeastLeap);
}

bool is_just_restored(const ClusterState& state) {
  constexpr uint64_t kPulses = 60;  // Two minutes, with one gateway.
  return state.settings().pulse() < stamp_at(state.settings().restored_at()) + kPulses;
}

void restore_chain(Edit edit, pb::ChainRecord record, uint64_t stamp) {
  record.set_assignment(stamp);
  if (edit.command.edition() >= 1) record.set_as_of(as_of(record));
  if (record.chain().removed()) return edit.state.put(std::move(record));
  record.set_last_version(std::max<uint32_t>(record.last_version(), time_of_stamp(stamp) / kSecond));
  give_new_key(edit, std::move(record), kRestoreNote);
}

// A node may hold a record from another history, as after the wrong backup was restored first. It is sent
// this one only under a new revision.
template <typename Record>
void reissue(ClusterState& state, Record record) {
  record.set_as_of(as_of(record));
  state.put(std::move(record));
}

// Settings and tenants come first, so that a gateway gets them in the first page of its news.
void restore(Edit edit, uint64_t highest_seen) {
  ClusterState& state = edit.state;
  const bool asks_survivors = edit.command.edition() >= 1;
  uint64_t highest = std::max({state.revision(), state.settings().pulse(), highest_seen});
  for (const pb::ChainRecord& record : state.chains()) {
    if (asks_survivors) highest = std::max(highest, record.assignment());
  }
  const uint64_t stamp = stamp_past(edit, highest);
  state.leap_to(stamp);
  pb::ClusterSettings settings = state.settings();
  const Nanos restored_before = settings.restored_at();
  settings.set_restored_at(time_of_stamp(stamp));
  settings.set_pulse(stamp);
  settings.clear_went_back();
  if (asks_survivors) settings.set_operator_token_as_of(operator_token_as_of(settings));
  state.put(std::move(settings));
  for (auto [name, tenant] : state.tenants()) {
    if (asks_survivors) tenant.set_as_of(as_of(tenant));
    state.put(std::move(tenant));
  }
  for (auto [id, group] : state.groups()) {
    group.set_unheard(asks_survivors && id != kControlGroup);
    state.put(std::move(group));
  }
  for (const auto& [key, expulsion] : state.trust().expulsions()) {
    if (asks_survivors) reissue(state, expulsion);
  }
  for (pb::ChainRecord record : state.chains()) {
    if (record.retired()) continue;
    if (asks_survivors) {
      pb::ChainRecord::Ran& ran = *record.mutable_ran() = {};
      ran.set_chain(record.chain().id());
      ran.set_version(record.chain().version());
      ran.set_restored_at(restored_before);
      ran.set_as_of(as_of(record));
    }
    restore_chain(edit, std::move(record), stamp);
  }
  for (const pb::ChainRecord& record : state.chains()) {
    if (asks_survivors && record.retired()) reissue(state, record);
  }
}

void reserve_ids(ClusterState& state, ChainId through) {
  while (state.chains().size() < std::min(through, kMostIds)) {
    pb::ChainRecord record;
    record.mutable_chain()->set_id(state.chains().size() + 1);
    record.mutable_chain()->set_removed(true);
    record.set_retired(true);
    record.set_lost(true);
    state.put(std::move(record));
  }
}

// Makes the chain the heir of the lost ones that had its name. Returns whether there were any.
bool inherit_losses(ClusterState& state, const pb::Chain& chain) {
  std::vector<pb::ChainRecord> lost;
  const auto end = state.heirless().lower_bound({chain.tenant(), chain.id()});
  for (auto next = state.heirless().lower_bound({chain.tenant(), 0}); next != end; ++next) {
    const pb::ChainRecord& record = *state.chain(next->second);
    const pb::ChainRecord::Was& was = record.was();
    if (was.name().empty() ? was.vni() == chain.vni() : was.name() == chain.name()) lost.push_back(record);
  }
  for (pb::ChainRecord& record : lost) {
    record.mutable_was()->set_has_heir(true);
    state.put(record);
  }
  return !lost.empty();
}

// The chain may have been added again before any node that remembers it was heard.
void name_lost_chain(Edit edit, const pb::Tenure& tenure) {
  ClusterState& state = edit.state;
  reserve_ids(state, tenure.chain());
  if (state.chain(tenure.chain()) == nullptr) return;
  pb::ChainRecord lost = *state.chain(tenure.chain());
  lost.mutable_was()->set_tenant(tenure.tenant());
  lost.mutable_was()->set_name(tenure.name());
  lost.mutable_was()->set_vni(tenure.vni());
  state.put(std::move(lost));

  const pb::ChainRecord* found = tenure.name().empty() ? state.chain_with_vni(tenure.vni())
                                                       : state.chain(tenure.tenant(), tenure.name());
  if (found == nullptr || found->group() == kControlGroup) return;
  const pb::ChainRecord heir = *found;
  if (inherit_losses(state, heir.chain())) restore_chain(edit, heir, stamp_past(edit, heir.assignment()));
}

void take_in_path(Edit edit, pb::ChainRecord record, const pb::Tenure& tenure) {
  const pb::Chain& path = tenure.path();
  pb::ChainRecord::Ran& ran = *record.mutable_ran();
  ran.set_chain(tenure.chain());
  ran.set_version(path.version());
  ran.set_removed(path.removed());
  if (path.vni() == record.chain().vni()) {
    ran.set_restored_at(tenure.restored_at());
    ran.set_as_of(tenure.as_of());
  }
  edit.state.put(std::move(record));
}

void take_in(Edit edit, const pb::Tenure& tenure) {
  ClusterState& state = edit.state;
  if (names_lost_chain(state, tenure)) name_lost_chain(edit, tenure);
  const Due due = due_for(state, tenure);
  if (due == Due::kRenumber) {
    pb::ChainRecord record = *state.chain(tenure.chain());
    record.set_last_version(std::max(record.last_version(), tenure.version()));
    give_new_key(edit, std::move(record), kRestoreNote);
  } else if (due == Due::kCutShort) {
    pb::ChainRecord record = *state.chain(tenure.chain());
    record.set_list_end(kEndUnknown);
    state.put(std::move(record));
  } else if (due == Due::kEvict) {
    evict_chain(edit, *usurper_of(state, tenure));
  } else if (due == Due::kRollOut) {
    take_in_path(edit, *behind(state, tenure), tenure);
  } else if (due == Due::kHold) {
    pb::ChainRecord record = *state.chain(tenure.chain());
    record.add_given_up()->set_vni(tenure.vni());
    state.put(std::move(record));
  } else if (due == Due::kForward) {
    reserve_ids(state, tenure.chain());
    end_orphan(state, tenure.vni());
    pb::ChainRecord orphan = *state.chain(tenure.chain());
    orphan.set_as_of(tenure.as_of());
    orphan.mutable_chain()->set_vni(tenure.vni());
    orphan.mutable_chain()->set_tenant(tenure.tenant());
    orphan.mutable_chain()->set_version(tenure.version());
    state.put(std::move(orphan));
  }
}

// It stays raised until a restore, since the revision that shows it will be reached again.
void raise_alarm(ClusterState& state, const pb::ControlCommand::Recovery& seen) {
  if (seen.revision() <= state.revision() || !state.settings().went_back().empty()) return;
  pb::ClusterSettings settings = state.settings();
  settings.set_went_back(seen.witness());
  // It is from a restore that was lost too. The next must leap past it, even if the clocks are behind.
  if (seen.revision() > settings.pulse() + 4 * kLeastLeap) settings.set_pulse(seen.revision());
  state.put(std::move(settings));
}

// A tenant that was removed only loses its token, since it may have chains again.
void take_in(Edit edit, const pb::Memory& memory) {
  ClusterState& state = edit.state;
  const pb::Memory news = news_in(state, memory);
  reserve_ids(state, news.mark().last_chain());
  for (const pb::Expulsion& expulsion : news.expulsions()) repeat_expulsion(edit, expulsion);
  for (const pb::Tenure& tenure : news.tenures()) take_in(edit, tenure);
  for (const pb::TenantRecord& later : news.tenants()) {
    pb::TenantRecord tenant = *state.tenant(later.name());
    tenant.set_token_hash(later.token_hash());
    tenant.set_as_of(as_of(later));
    state.put(std::move(tenant));
  }
  if (news.operator_token_hash().empty() && news.certificate_time() == 0 && news.lost_clocks().empty())
    return;
  pb::ClusterSettings settings = state.settings();
  settings.mutable_lost_clocks()->MergeFrom(news.lost_clocks());
  if (news.certificate_time() != 0) settings.set_certificate_time(news.certificate_time());
  if (!news.operator_token_hash().empty()) {
    settings.set_operator_token_hash(news.operator_token_hash());
    settings.set_operator_token_as_of(news.operator_token_as_of());
  }
  state.put(std::move(settings));
}

// False while one of them has yet to register, or the group is between two lists.
bool adopt_voters(const ClusterState& state, const pb::Holdings& holdings, pb::Group& group) {
  const size_t wanted = wanted_members(group).size();
  group.clear_members();
  group.clear_target();
  for (const std::string& name : state.ledgers()) {
    const pb::NodeSpec& node = state.node(name)->spec();
    if (std::ranges::count(holdings.voters(), node.rpc_address()) > 0)
      *group.add_members() = member_for(node);
  }
  return group.members_size() == holdings.voters_size() && std::cmp_equal(group.members_size(), wanted);
}

}  // namespace

pb::ControlCommand restore_command(uint64_t term, Nanos wall, const std::function<uint64_t()>& random) {
  pb::ControlCommand command;
  command.mutable_recovery()->set_restored(true);
  stamp(command, std::max(wall, time_of_stamp(term)), random);
  return command;
}

std::string new_export_key(Edit edit) {
  return Key::from_bytes(edit.command.entropy())->derive("exports").to_bytes();
}

Status recover(Edit edit, const pb::ControlCommand::Recovery& seen) {
  ClusterState& state = edit.state;
  if (!state.seeded()) return fail(Code::kUnavailable, "the cluster has not been set up");
  if (seen.last_chain() > kMostIds) return fail(Code::kInvalid, "no chain has the id {}", seen.last_chain());
  if (!seen.witness().empty()) {
    raise_alarm(state, seen);
    return {};
  }
  const uint64_t revision = std::max(seen.revision(), seen.memory().mark().revision());
  if (seen.restored() || seen.pulse() > state.settings().pulse() || revision > state.revision())
    restore(edit, std::max(revision, seen.pulse()));
  reserve_ids(state, seen.last_chain());
  if (seen.has_memory()) {
    take_in(edit, seen.memory());
    return {};
  }
  if (state.settings().export_key().empty()) {
    pb::ClusterSettings settings = state.settings();
    settings.set_export_key(new_export_key(edit));
    state.put(std::move(settings));
  }
  state.set_pulse(state.settings().pulse() + 1);
  edit.result.set_pulse(state.settings().pulse());
  return {};
}

std::optional<pb::Group> group_once_heard(const ClusterState& state, const pb::ControlCommand::Heard& heard) {
  const auto found = state.groups().find(heard.group());
  if (found == state.groups().end() || heard.group() == kControlGroup) return std::nullopt;
  pb::Group group = found->second;
  if (agrees_on_restore(group, heard.holdings().restored())) return std::nullopt;
  if (group.unheard() && !adopt_voters(state, heard.holdings(), group)) return std::nullopt;
  group.set_restored(heard.holdings().restored());
  group.set_unheard(false);
  return group;
}

void hear_group(Edit edit, const pb::ControlCommand::Heard& heard) {
  ClusterState& state = edit.state;
  const pb::Holdings& holdings = heard.holdings();
  const std::optional<pb::Group> group = group_once_heard(state, heard);
  if (!group) {
    // Nothing else shows that group 0 alone was put back from copies.
    if (holdings.last_chain() > state.chains().size() && !awaits_groups(state)) restore(edit, 0);
    return;
  }
  // No claim has been taken since group 0's own restore, so that has usually done all that a chain needs.
  const bool leapt = state.groups().at(heard.group()).unheard();
  reserve_ids(state, holdings.last_chain());
  for (const pb::ChainRecord& record : state.chains()) {
    if (record.retired() || record.group() != heard.group()) continue;
    if (leapt && record.assignment() > holdings.last_assignment() + kLeastLeap) continue;
    const uint64_t highest = std::max({record.assignment(), holdings.last_assignment(), holdings.restored()});
    restore_chain(edit, record, stamp_past(edit, highest));
  }
  state.put(*group);
}

Status check_no_orphan(const ClusterState& state, uint32_t vni, const std::string& tenant) {
  const auto orphan = state.orphans().find(vni);
  if (orphan == state.orphans().end()) return {};
  const std::string& owner = state.chain(orphan->second)->chain().tenant();
  if (owner == tenant) return {};
  return fail(
      Code::kConflict,
      "taps still forward VNI {} for tenant '{}', whose chain a restore lost; add it again, and remove it",
      vni, owner);
}

void end_orphan(ClusterState& state, uint32_t vni) {
  const auto found = state.orphans().find(vni);
  if (found == state.orphans().end()) return;
  pb::ChainRecord orphan = *state.chain(found->second);
  orphan.mutable_chain()->clear_vni();
  state.put(std::move(orphan));
}

bool waits_for_groups(const ClusterState& state) { return awaits_groups(state) && is_just_restored(state); }

void note_caught_up(ClusterState& state, const std::string& name, Nanos restored_at) {
  if (state.node(name) == nullptr) return;
  pb::NodeRecord node = *state.node(name);
  node.set_caught_up(restored_at);
  state.put(std::move(node));
}

void skip_unheard_ids(Edit edit) {
  ClusterState& state = edit.state;
  const Nanos restored_at = state.settings().restored_at();
  if (edit.command.edition() < 2 || restored_at == 0) return;
  const pb::ChainRecord* last = state.chain(state.chains().size());
  if (last != nullptr && !last->history().empty() && last->history(0).revision() >= stamp_at(restored_at))
    return;
  const auto is_unheard = [&](const auto& node) {
    return is_tap(node.second.spec().role()) && !has_caught_up(state, node.second);
  };
  if (std::ranges::any_of(state.nodes(), is_unheard)) reserve_ids(state, state.chains().size() + kUnheardIds);
}

bool awaits_groups(const ClusterState& state) {
  return std::ranges::any_of(state.groups(), [](const auto& group) { return group.second.unheard(); });
}

uint64_t first_assignment(Edit edit, const pb::Chain& chain) {
  if (!inherit_losses(edit.state, chain)) return 0;
  return std::max(stamp_past(edit, 0), stamp_at(edit.state.settings().restored_at()));
}

void restore_list(Edit edit, const pb::ControlCommand::Move& gone_back) {
  const pb::ChainRecord* record = edit.state.chain(gone_back.chain());
  if (record == nullptr || record->retired() || record->verifier() != gone_back.verifier()) return;
  restore_chain(edit, *record, stamp_past(edit, record->assignment()));
}

}  // namespace cw::control
