#include "control/commands.h"

#include <algorithm>

#include "base/key.h"
#include "base/rehearsal.h"
#include "base/text.h"
#include "control/audit.h"
#include "control/earlier.h"
#include "control/edit.h"
#include "control/editions.h"
#include "control/joining.h"
#include "control/kept_bindings.h"
#include "control/keys.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/pushing.h"
#include "control/rollback.h"
#include "control/token.h"

namespace cw::control {
namespace {

using Command = pb::ControlCommand;

constexpr Nanos kLeastRetention = kSecond;

Status check_retention(Nanos retention) {
  if (retention == 0 || retention >= kLeastRetention) return {};
  return fail(Code::kInvalid, "the retention time must be at least {}", format_duration(kLeastRetention));
}

Status seed(Edit edit, const pb::ClusterSeed& seed) {
  if (edit.state.seeded()) return fail(Code::kConflict, "the cluster has been set up already");
  if (Status checked = check_retention(seed.retention()); !checked) return checked;
  if (Status applied = apply_specs(edit, seed.specs()); !applied) return applied;
  for (const pb::Group& group : seed.groups()) edit.state.put(group);
  pb::ClusterSettings settings;
  settings.set_operator_token_hash(seed.operator_token_hash());
  settings.set_replicas(seed.replicas());
  settings.set_retention(seed.retention());
  settings.set_edition(edit.command.edition());
  settings.set_export_key(new_export_key(edit));
  edit.state.put(std::move(settings));
  return {};
}

Status check_no_chains(const ClusterState& state, const std::string& name) {
  const auto& chains = state.chains_by_name();
  for (auto at = chains.lower_bound({name, ""}); at != chains.end() && at->first.first == name; ++at) {
    if (state.chain(at->second)->chain().removed()) continue;
    return fail(Code::kConflict, "tenant '{}' still has chains, such as '{}'; remove them first", name,
                at->first.second);
  }
  return {};
}

Status remove_tenant(ClusterState& state, const std::string& name) {
  auto tenant = find_tenant(state, name);
  if (!tenant) return tenant.error();
  if (Status empty = check_no_chains(state, name); !empty) return empty;
  tenant->set_removed(true);
  tenant->clear_token_hash();
  tenant->set_withdrawn_at(state.revision() + 1);
  tenant->clear_push();
  tenant->clear_keys();
  tenant->clear_sign_in();
  state.put(std::move(*tenant));
  return {};
}

// A list may be a repeat, so it waits too for those of its chains that an earlier command removed.
void await_earlier_removals(Edit edit, const pb::Removal& list) {
  std::set<std::pair<std::string_view, std::string_view>> listed;
  for (const pb::ChainName& name : list.chains()) listed.emplace(name.tenant(), name.name());
  for (const auto* ids : {&edit.state.closing(), &edit.state.releasing()}) {
    for (const ChainId id : *ids) {
      const pb::Chain& chain = edit.state.chain(id)->chain();
      if (chain.removed() && listed.contains({chain.tenant(), chain.name()}))
        edit.result.mutable_audience()->add_chains(id);
    }
  }
}

// After these checks, a name can fail only by being absent.
Status remove_many(Edit edit, const pb::Removal& removal) {
  for (const pb::ChainName& chain : removal.chains()) {
    if (chain.tenant().empty()) return fail(Code::kInvalid, "chain '{}' needs its tenant", chain.name());
  }
  for (const std::string& tenant : removal.tenants()) {
    if (Status empty = check_no_chains(edit.state, tenant); !empty) return empty;
  }
  await_earlier_removals(edit, removal);
  uint32_t removed = 0;
  for (const pb::ChainName& chain : removal.chains()) removed += remove_chain(edit, chain) ? 1 : 0;
  for (const std::string& tenant : removal.tenants()) removed += remove_tenant(edit.state, tenant) ? 1 : 0;
  edit.result.set_removed(removed);
  return {};
}

Status rotate_token(ClusterState& state, const pb::TenantSpec& spec) {
  auto tenant = find_tenant(state, spec.name());
  if (!tenant) return tenant.error();
  if (Status hashed = check_token_hash(spec.token_hash()); !hashed) return hashed;
  tenant->set_token_hash(spec.token_hash());
  tenant->set_withdrawn_at(state.revision() + 1);
  state.put(std::move(*tenant));
  return {};
}

Status rotate_operator_token(ClusterState& state, const std::string& hash) {
  if (Status hashed = check_token_hash(hash); !hashed) return hashed;
  pb::ClusterSettings settings = state.settings();
  settings.set_operator_token_hash(hash);
  settings.set_withdrawn_at(state.revision() + 1);
  state.put(std::move(settings));
  return {};
}

Status set_retention(ClusterState& state, Nanos retention) {
  if (Status checked = check_retention(retention); !checked) return checked;
  pb::ClusterSettings settings = state.settings();
  settings.set_retention(retention);
  state.put(std::move(settings));
  return {};
}

// A removed tenant's verdicts stay, so its time can still be set.
Status change_retention(Edit edit, const pb::RetentionChange& change) {
  ClusterState& state = edit.state;
  for (const Nanos time : {change.retention(), change.history()}) {
    if (Status checked = check_retention(time); !checked) return checked;
  }
  pb::ClusterSettings settings = state.settings();
  if (change.tenant().empty()) {
    if (change.has_retention()) settings.set_retention(change.retention());
    if (change.has_retention()) settings.clear_retention_held();
    if (change.has_history()) settings.set_history(change.history());
    if (change.has_history()) settings.clear_history_held();
  } else {
    if (change.has_history()) return fail(Code::kInvalid, "the time for history is the same for all tenants");
    if (!state.tenants().contains(change.tenant()))
      return fail(Code::kNotFound, "there is no tenant '{}'", change.tenant());
    pb::TenantRecord tenant = state.tenants().at(change.tenant());
    change.has_retention() ? tenant.set_retention(change.retention()) : tenant.clear_retention();
    tenant.clear_retention_held();
    state.put(std::move(tenant));
  }
  settings.set_retention_set_at(state.revision() + 1);
  state.put(std::move(settings));
  edit.result.mutable_audience()->set_groups(state.revision());
  return {};
}

Status set_draining(ClusterState& state, const std::string& name, bool draining) {
  if (state.node(name) == nullptr) return fail(Code::kNotFound, "there is no node '{}'", name);
  pb::NodeRecord node = *state.node(name);
  node.set_draining(draining);
  state.put(std::move(node));
  return {};
}

Status set_certificate_time(ClusterState& state, Nanos time) {
  pb::ClusterSettings settings = state.settings();
  settings.set_certificate_time(time);
  state.put(std::move(settings));
  return {};
}

bool has_role(const ClusterState& state, const std::string& name, pb::NodeSpec::Role role) {
  return state.node(name) != nullptr && state.node(name)->spec().role() == role;
}

void move_chain(Edit edit, const Command::Move& move) {
  ClusterState& state = edit.state;
  const pb::ChainRecord* old = state.chain(move.chain());
  if (old == nullptr || old->retired()) return;
  const bool only_a_group = move.verifier().empty() && old->group() == kControlGroup;
  if (!only_a_group &&
      (old->verifier() == move.verifier() || !has_role(state, move.verifier(), pb::NodeSpec::VERIFIER)))
    return;
  pb::ChainRecord record = *old;
  if (record.group() == kControlGroup) record.set_group(move.group());
  if (record.group() == kControlGroup || !state.groups().contains(record.group())) return;
  if (only_a_group) return state.put(std::move(record));
  record.set_verifier(move.verifier());
  record.set_verifier_address(state.node(move.verifier())->spec().rpc_address());
  record.set_assignment(record.assignment() + 1);
  state.put(std::move(record));
}

void release(ClusterState& state, const Command::Released& released) {
  const pb::ChainRecord* old = state.chain(released.chain());
  if (old == nullptr || old->revision() != released.revision()) return;
  pb::ChainRecord record = *old;
  record.clear_given_up();
  for (const uint32_t kept : released.kept())
    *record.add_given_up() = old->given_up().at(static_cast<int>(kept));
  state.put(std::move(record));
}

// Its id stays, so that none is used twice. Whose its VNIs were is kept apart from the record.
void free_chain(Edit edit, ChainId id) {
  ClusterState& state = edit.state;
  const pb::ChainRecord* old = state.chain(id);
  if (!can_be_freed(old)) return;
  const pb::TenantRecord* owner = state.tenant(old->chain().tenant());
  if (owner != nullptr && !old->chain().staged() && !old->history().empty() &&
      old->history().rbegin()->revision() > owner->last_freed().revision()) {
    pb::TenantRecord tenant = *owner;
    tenant.mutable_last_freed()->set_revision(old->history().rbegin()->revision());
    tenant.mutable_last_freed()->set_time(old->history().rbegin()->time());
    state.put(std::move(tenant));
  } else if (owner != nullptr && old->chain().staged() && !owner->freed_a_trial() &&
             edit.is_under(kEditionOfUniqueVersions)) {
    pb::TenantRecord tenant = *owner;
    tenant.set_freed_a_trial(true);
    state.put(std::move(tenant));
  }
  if (old->has_last_archived()) state.erase_changes(id, old->last_archived().revision());
  pb::ChainRecord record;
  record.mutable_chain()->set_id(id);
  record.mutable_chain()->set_removed(true);
  record.set_retired(true);
  record.set_freed(true);
  state.put(std::move(record));
}

void change_group(ClusterState& state, const pb::Group& group) {
  const auto old = state.groups().find(group.id());
  if (old == state.groups().end() || old->second.revision() != group.revision()) return;
  const auto is_ledger = [&](const pb::GroupMember& member) {
    return has_role(state, member.node(), pb::NodeSpec::LEDGER);
  };
  if (std::ranges::all_of(group.members(), is_ledger)) state.put(group);
}

Status decide(Edit edit, const Command::Decisions& decisions) {
  ClusterState& state = edit.state;
  for (const Command::Confirmed& confirmed : decisions.confirmed()) continue_closing(edit, confirmed);
  for (const Command::Confirmed& chain : decisions.caught_up()) note_caught_up(state, chain);
  for (const Command::Move& move : decisions.moves()) move_chain(edit, move);
  for (const ChainId id : decisions.retired()) retire_chain(edit, id);
  for (const Command::Released& released : decisions.released()) release(state, released);
  for (const ChainId id : decisions.freed()) free_chain(edit, id);
  for (const pb::Group& group : decisions.groups()) change_group(state, group);
  for (const Command::Move& chain : decisions.gone_back()) restart_list(edit, chain);
  for (const std::string& server : decisions.cut_off()) rotate_owed_keys(edit, server);
  for (const ChainId id : decisions.outdated()) bring_up_to_date(edit, id);
  return {};
}

Status note_starts(ClusterState& state, const Command::Starts& starts) {
  for (const Command::Starts::Start& start : starts.taps()) {
    if (start.life() != 0) state.note_start(start.node(), start.life());
    if (start.edition() != 0) note_edition(state, start.node(), start.edition());
    if (start.has_bindings()) keep_bindings(state, start.node(), start.bindings());
    if (!start.has_leftovers() || state.node(start.node()) == nullptr) continue;
    pb::NodeRecord node = *state.node(start.node());
    *node.mutable_leftovers() = start.leftovers();
    state.put(std::move(node));
  }
  return {};
}

// Taking trust away is in full effect only once all who would have honoured it have heard.
void await_withdrawal(Edit edit) {
  const Command& command = edit.command;
  if (command.has_expel_node() || command.has_expel_server())
    edit.result.mutable_audience()->set_everyone(true);
  if (command.has_rotate_token() || command.has_rotate_operator_token() || command.has_remove_tenant() ||
      !command.remove().tenants().empty() || command.key().has_withdraw() || command.has_sign_in()) {
    uint64_t last = edit.state.settings().withdrawn_at();
    for (const auto& [name, tenant] : edit.state.tenants()) last = std::max(last, tenant.withdrawn_at());
    edit.result.mutable_audience()->set_groups(last);
    edit.result.mutable_audience()->set_gateways(true);
  }
}

Status dispatch(Edit edit) {
  const Command& command = edit.command;
  if (command.format() != kFormat || command.entropy().size() != Key::kSize) {
    return fail(Code::kInvalid, "the command is malformed, or of another version");
  }
  if (command.has_sent_before() && command.sent_before() < edit.state.answers_forgotten())
    return fail(Code::kUnavailable, "the cluster no longer knows whether it has had this command");
  if (command.author().has_credential() &&
      !is_valid(edit.state, command.author().credential(), command.time()))
    return fail(Code::kDenied, "the token is no longer valid");
  switch (command.action_case()) {
    case Command::kSeed:
      return seed(edit, command.seed());
    case Command::kApply:
      return apply_specs(edit, command.apply());
    case Command::kRemoveChain:
      return remove_chain(edit, command.remove_chain());
    case Command::kRemove:
      return remove_many(edit, command.remove());
    case Command::kRotateKey:
      return rotate_key(edit, command.rotate_key());
    case Command::kInsertFunction:
      return insert_function(edit, command.insert_function());
    case Command::kRemoveFunction:
      return remove_function(edit, command.remove_function());
    case Command::kRemoveTenant:
      return remove_tenant(edit.state, command.remove_tenant());
    case Command::kRotateToken:
      return rotate_token(edit.state, command.rotate_token());
    case Command::kRotateOperatorToken:
      return rotate_operator_token(edit.state, command.rotate_operator_token());
    case Command::kRetention:
      return change_retention(edit, command.retention());
    case Command::kSetRetention:
      return set_retention(edit.state, command.set_retention());
    case Command::kDrainNode:
      return set_draining(edit.state, command.drain_node(), true);
    case Command::kUndrainNode:
      return set_draining(edit.state, command.undrain_node(), false);
    case Command::kRemoveNode:
      return remove_node(edit.state, command.remove_node());
    case Command::kExpelNode:
      return expel_node(edit, command.expel_node());
    case Command::kExpelServer:
      return expel_server(edit, command.expel_server());
    case Command::kAdmit:
      return admit(edit, command.admit());
    case Command::kInvite:
      return invite(edit, command.invite());
    case Command::kJoin:
      return use_invitation(edit, command.join());
    case Command::kSetCertificateTime:
      if (command.has_certificate_time_was() && command.certificate_time_was() != edit.state.trust().time())
        return {};
      return set_certificate_time(edit.state, command.set_certificate_time());
    case Command::kDecisions:
      return decide(edit, command.decisions());
    case Command::kSeen:
      return compare_with(edit, command.seen());
    case Command::kStarts:
      return note_starts(edit.state, command.starts());
    case Command::kPush:
      return change_push(edit, command.push());
    case Command::kKey:
      return change_key(edit, command.key());
    case Command::kSignIn:
      return change_sign_in(edit, command.sign_in());
    case Command::kPort:
      return change_port(edit, command.port());
    case Command::kFinishUpgrade:
      return finish_upgrade(edit);
    case Command::kPushed:
      return note_pushed(edit.state, command.pushed());
    case Command::kAcknowledge:
      return {};
    case Command::kRestatement:  // The Machine applies it.
    case Command::ACTION_NOT_SET:
      break;
  }
  return fail(Code::kInvalid, "the command is unknown");
}

}  // namespace

Result<pb::TenantRecord> find_tenant(const ClusterState& state, const std::string& name) {
  const pb::TenantRecord* tenant = state.tenant(name);
  if (tenant == nullptr || tenant->removed()) return fail(Code::kNotFound, "there is no tenant '{}'", name);
  return *tenant;
}

void stamp_edition(pb::ControlCommand& command, Edition edition) {
  command.set_edition(edition);
  if (edition == rehearsal::kNext) command.set_rehearsal(" rehearsed");
}

void stamp(pb::ControlCommand& command, Nanos wall, const std::function<uint64_t()>& random,
           Edition edition) {
  command.set_format(kFormat);
  stamp_edition(command, edition);
  command.set_id(random());
  command.set_time(wall);
  std::string entropy;
  while (entropy.size() < Key::kSize) Writer(entropy).fixed(random(), sizeof(uint64_t));
  command.set_entropy(std::move(entropy));
}

pb::ControlResult execute(ClusterState& state, const pb::ControlCommand& command) {
  // Decisions, starts, pulses, reports and registrations are too many to remember, and a repeat of one does
  // no harm.
  const bool may_repeat = !command.has_decisions() && !command.has_starts() && !command.has_seen() &&
                          !command.has_pushed() && command.apply().nodes().empty() &&
                          !command.apply().dry_run();
  if (const pb::ControlResult* first = may_repeat ? state.answer_to(command.id()) : nullptr) return *first;

  pb::ControlResult result;
  if (const Status done = dispatch({state, command, result}); !done) {
    result.set_error_code(static_cast<uint32_t>(done.error().code));
    result.set_error(done.error().message);
  } else {
    await_withdrawal({state, command, result});
    if (command.has_author() && !command.apply().dry_run() && !command.has_port())
      add_to_trails(state, command);
  }
  result.set_revision(state.revision());
  if (result.has_audience()) result.mutable_audience()->set_revision(state.revision());
  if (may_repeat && !is_to_be_repeated(result)) state.remember_answer(command.id(), result);
  return result;
}

bool is_to_be_repeated(const pb::ControlResult& result) {
  return !result.error().empty() && static_cast<Code>(result.error_code()) == Code::kUnavailable;
}

Result<pb::ControlResult> outcome_of(Result<pb::ControlResult> result) {
  if (!result || result->error().empty()) return result;
  return Error{static_cast<Code>(result->error_code()), result->error()};
}

}  // namespace cw::control
