#include <algorithm>

#include "base/key.h"
#include "control/chain_settings.h"
#include "control/edit.h"
#include "control/limits.h"
#include "control/spec_rules.h"

namespace cw::control {
namespace {

std::string new_key(Edit edit, const pb::Chain& chain) {
  const Key entropy = *Key::from_bytes(edit.command.entropy());  // execute() has checked its size.
  return entropy.derive(fmt::format("chain {} version {}", chain.id(), chain.version())).to_bytes();
}

bool is_current(Edit edit) { return edit.command.edition() >= 1; }

void put_changed(Edit edit, pb::ChainRecord record) {
  const pb::ChainRecord* old = edit.state.chain(record.chain().id());
  if (old != nullptr && is_current(edit)) hold_places(*old, record);
  record.set_changed_at(edit.state.revision() + 1);
  edit.state.put(std::move(record));
}

// Every change that takes effect goes through here, so a chain's last history entry tells taps what is new.
void put_with_history(Edit edit, pb::ChainRecord record, std::string what) {
  auto& history = *record.mutable_history();
  if (history.size() >= kMaxHistory) history.erase(history.begin());
  pb::SettingsChange& change = *history.Add();
  change.set_revision(edit.state.revision() + 1);
  change.set_version(record.chain().version());
  change.set_time(edit.command.time());
  change.set_what(std::move(what));
  if (old_path_open(record)) record.set_old_path_version(record.chain().version());
  put_changed(edit, std::move(record));
}

uint32_t new_version(pb::ChainRecord& record) {
  record.set_last_version(std::max(record.last_version(), record.chain().version()) + 1);
  return record.last_version();
}

// `chain` has its id and version. Any settings that were waiting are dropped, unless they are to go on
// waiting.
void take_effect(Edit edit, pb::ChainRecord record, pb::Chain chain, bool keep_next = false) {
  if (is_current(edit) && chain.vni() != record.chain().vni()) hold_vni(record, record.chain().vni());
  NodeNames leaving = (is_current(edit) ? taps_only_in : receivers_only_in)(record.chain(), chain);
  if (is_current(edit)) leaving.merge(moved_taps(record.chain(), chain));
  leaving.insert(record.leaving().begin(), record.leaving().end());
  NodeNames departed(record.departed().begin(), record.departed().end());
  const std::string& tagger = record.chain().tagger().node();
  if (tagger != chain.tagger().node() && !leaving.contains(tagger)) departed.insert(tagger);
  NodeNames joined = receivers_only_in(chain, record.chain());
  if (tagger != chain.tagger().node()) joined.insert(chain.tagger().node());
  for (NodeNames* former : {&leaving, &departed}) {
    for (const std::string& tap : joined) former->erase(tap);
    if (chain.vni() != record.chain().vni()) former->clear();  // The path takes none of theirs.
  }
  record.mutable_leaving()->Assign(leaving.begin(), leaving.end());
  record.mutable_departed()->Assign(departed.begin(), departed.end());
  if (!keep_next) record.clear_next();

  std::string what = describe_change(record.chain(), chain);
  chain.set_key(record.chain().key());
  chain.set_added_at(record.chain().added_at());
  chain.set_original_hops(hops_kept(chain, record.chain()));
  *record.mutable_chain() = std::move(chain);
  put_with_history(edit, std::move(record), std::move(what));
}

// No hop of the path sends to the taps that were leaving any more. A witness that left with them still may.
void let_leave(Edit edit, pb::ChainRecord record) {
  for (const std::string& tap : record.leaving()) {
    if (is_current(edit) || edit.state.node(tap)->spec().role() != pb::NodeSpec::EXIT)
      record.add_departed(tap);
  }
  record.clear_leaving();
  put_changed(edit, std::move(record));
}

// One step toward settings that put a witness in another place.
void make_way(Edit edit, pb::ChainRecord record) {
  if (!record.leaving().empty()) return let_leave(edit, std::move(record));
  pb::Chain shorter = without_those_that_move(record.chain(), record.next());
  shorter.set_version(new_version(record));
  record.mutable_next()->set_version(new_version(record));
  take_effect(edit, std::move(record), std::move(shorter), true);
}

// Whether the chain waits only for taps that have just registered at new addresses, and so are about to
// answer. An address from a backup is not such a one.
bool awaits_only_arrivals(const ClusterState& state, const pb::ChainRecord& record) {
  const NodeNames joining = joining_taps(record);
  const auto has_registered = [&](const std::string& tap) {
    const pb::NodeRecord* node = state.node(tap);
    return node != nullptr && node->restored_at() == state.settings().restored_at();
  };
  return !joining.empty() && joining == moved_taps(record.next(), record.chain()) &&
         std::ranges::all_of(joining, has_registered);
}

bool must_wait(Edit edit, const pb::ChainRecord& record, const pb::Chain& chain) {
  if (!is_current(edit)) return !receivers_only_in(chain, record.chain()).empty();
  return !taps_only_in(chain, record.chain()).empty() || must_leave_first(record, chain) ||
         !moved_taps(chain, record.chain()).empty();
}

// A new VNI breaks off the traffic anyway, and is not reserved while it waits, so it takes effect at once.
void change_chain(Edit edit, pb::ChainRecord record, pb::Chain chain) {
  record.clear_later();
  if (describe_change(record.chain(), chain).empty()) {
    record.clear_next();
    return put_changed(edit, std::move(record));
  }
  chain.set_id(record.chain().id());
  chain.set_version(new_version(record));
  if (chain.vni() != record.chain().vni() || !must_wait(edit, record, chain)) {
    return take_effect(edit, std::move(record), std::move(chain));
  }
  *record.mutable_next() = std::move(chain);
  put_changed(edit, std::move(record));
}

void save_version(Edit edit, pb::ChainRecord record, pb::Chain chain) {
  const ChainId id = record.chain().id();
  if (describe_change(wanted_settings(record), chain).empty()) {
    edit.result.set_unchanged(edit.result.unchanged() + 1);
  } else {
    if (!std::ranges::includes(places_of(record.chain()), places_of(chain))) record.clear_as_of();
    change_chain(edit, std::move(record), std::move(chain));
    edit.result.set_changed(edit.result.changed() + 1);
  }
  if (edit.state.chain(id)->has_next()) edit.result.add_waiting(id);
}

void add_chain(Edit edit, pb::Chain chain) {
  pb::ChainRecord record;
  chain.set_id(edit.state.chains().size() + 1);
  chain.set_version(new_version(record));
  chain.set_key(new_key(edit, chain));
  chain.set_added_at(edit.command.time());
  if (is_current(edit)) chain.set_original_hops(all_hops(chain));
  *record.mutable_chain() = std::move(chain);
  put_with_history(edit, std::move(record), "chain added");
}

// Whether `other` has one of the chain's taps at another address for its verifier.
bool has_tap_elsewhere(const pb::Chain& chain, const pb::Chain& other) {
  const std::vector<const pb::Tap*> others = taps_of(other);
  return std::ranges::any_of(taps_of(chain), [&](const pb::Tap* tap) {
    const auto same = std::ranges::find(others, tap->node(), &pb::Tap::node);
    return same != others.end() && (*same)->rpc_address() != tap->rpc_address();
  });
}

void begin_closing(Edit edit, pb::ChainRecord record) {
  record.set_tap_lost(is_current(edit) && has_tap_elsewhere(record.chain(), record.next()));
  record.mutable_chain()->set_removed(true);
  record.clear_next();
  record.clear_later();
  put_with_history(edit, std::move(record), "chain removed");
}

Result<const pb::ChainRecord*> find_chain(const ClusterState& state, const pb::ChainName& name) {
  const auto of = [&](const std::string& tenant) {
    const pb::ChainRecord* record = state.chain(tenant, name.name());
    return record == nullptr || record->chain().removed() ? nullptr : record;
  };
  if (!name.tenant().empty()) {
    if (const pb::ChainRecord* record = of(name.tenant())) return record;
    return fail(Code::kNotFound, "tenant '{}' has no chain '{}'", name.tenant(), name.name());
  }
  const pb::ChainRecord* match = nullptr;
  for (const auto& [tenant, record] : state.tenants()) {
    const pb::ChainRecord* candidate = of(tenant);
    if (candidate == nullptr) continue;
    if (match != nullptr) {
      return fail(Code::kInvalid, "several tenants have a chain '{}'; name the tenant", name.name());
    }
    match = candidate;
  }
  if (match != nullptr) return match;
  return fail(Code::kNotFound, "there is no chain '{}'", name.name());
}

Status respecify(Edit edit, const pb::ChainSpec& spec) {
  pb::ApplySpecs specs;
  *specs.add_chains() = spec;
  return apply_specs(edit, specs);
}

Result<int> function_index(const pb::ChainSpec& spec, const std::string& name) {
  const auto found = std::ranges::find(spec.functions(), name, &pb::FunctionSpec::name);
  if (found != spec.functions().end()) return static_cast<int>(found - spec.functions().begin());
  return about_chain(spec, fail(Code::kNotFound, "it has no function '{}'", name));
}

}  // namespace

void save_chain(Edit edit, const pb::ChainRecord* old, pb::Chain chain) {
  if (old == nullptr) {
    add_chain(edit, std::move(chain));
    return edit.result.set_added(edit.result.added() + 1);
  }
  pb::ChainRecord record = *old;
  record.clear_ran();
  save_version(edit, std::move(record), std::move(chain));
}

void readdress_chain(Edit edit, ChainId id, const FindNode& find_node) {
  pb::ChainRecord record = *edit.state.chain(id);
  pb::Chain wanted = readdressed(wanted_settings(record), find_node);
  // A removed chain takes no new version, and without one its verifier could not tell who has the new
  // address.
  if (record.chain().removed()) {
    if (!is_current(edit) || !has_tap_elsewhere(record.chain(), wanted)) return;
    record.set_tap_lost(true);
    return edit.state.put(std::move(record));
  }
  const bool joins = is_current(edit) && awaits_only_arrivals(edit.state, record);
  if (!record.has_next() || (joins && !record.has_later())) return save_version(edit, record, wanted);
  // A tap's new address must not queue behind settings that may wait for a dead tap, so it goes ahead.
  record.clear_later();
  save_version(edit, record, readdressed(joins ? record.next() : record.chain(), find_node));
  record = *edit.state.chain(id);
  if (!record.has_next() || !is_current(edit)) return save_version(edit, record, wanted);
  *record.mutable_later() = std::move(wanted);
  put_changed(edit, std::move(record));
}

// A change of VNI takes effect at once, so the old one, which another chain may have, is never put back.
void roll_out_from(Edit edit, pb::ChainRecord record, pb::Chain running, std::string why) {
  pb::Chain wanted = wanted_settings(record);
  if (describe_change(running, record.chain()).empty()) return edit.state.put(std::move(record));
  running.set_id(record.chain().id());
  running.set_name(record.chain().name());
  running.set_added_at(record.chain().added_at());
  running.set_version(new_version(record));
  running.set_key(record.chain().key());
  running.clear_original_hops();
  for (auto* former : {record.mutable_leaving(), record.mutable_departed()}) {
    for (const pb::Tap* tap : taps_of(running))
      former->erase(std::remove(former->begin(), former->end(), tap->node()), former->end());
  }
  *record.mutable_chain() = std::move(running);
  record.clear_next();
  record.clear_later();
  if (wanted.vni() == record.chain().vni()) {
    put_with_history(edit, std::move(record), std::move(why));
    record = *edit.state.chain(wanted.id());
  }
  change_chain(edit, std::move(record), std::move(wanted));
}

void confirm_change(Edit edit, const pb::ControlCommand::Confirmed& confirmed) {
  if (!edit.state.awaiting().contains(confirmed.chain())) return;
  pb::ChainRecord record = *edit.state.chain(confirmed.chain());
  if (record.changed_at() != confirmed.changed_at()) return;
  if (confirmed.exit_is_next()) {
    record.set_exit_may_learn(record.next().version());
    return put_changed(edit, std::move(record));
  }
  if (record.has_next() && !confirmed.old_path_only()) {
    if (is_current(edit) && must_leave_first(record, record.next())) return make_way(edit, std::move(record));
    take_effect(edit, record, record.next());
    if (record.has_later()) change_chain(edit, *edit.state.chain(confirmed.chain()), record.later());
    return;
  }
  if (!record.chain().removed() && !record.leaving().empty()) return let_leave(edit, std::move(record));
  record.chain().removed() ? record.set_tagger_stopped(true) : record.clear_departed();
  edit.state.put(std::move(record));
}

Status remove_chain(Edit edit, const pb::ChainName& name) {
  const auto found = find_chain(edit.state, name);
  if (!found) return found.error();
  begin_closing(edit, **found);
  return {};
}

void evict_chain(Edit edit, pb::ChainRecord record) {
  record.mutable_chain()->set_evicted(true);
  (record.chain().removed() ? put_changed : begin_closing)(edit, std::move(record));
}

Status rotate_key(Edit edit, const pb::ChainName& name) {
  const auto found = find_chain(edit.state, name);
  if (!found) return found.error();
  give_new_key(edit, **found);
  return {};
}

void give_new_key(Edit edit, pb::ChainRecord record, std::string why) {
  pb::Chain& chain = *record.mutable_chain();
  chain.set_version(new_version(record));
  chain.set_key(new_key(edit, chain));
  if (record.has_next()) record.mutable_next()->set_version(new_version(record));
  put_with_history(edit, std::move(record), std::move(why));
}

void replace_new_key(Edit edit, pb::ChainRecord record) {
  record.mutable_chain()->set_key(new_key(edit, record.chain()));
  put_changed(edit, std::move(record));
}

Status insert_function(Edit edit, const pb::ControlCommand::InsertFunction& insertion) {
  const auto found = find_chain(edit.state, insertion.chain());
  if (!found) return found.error();
  pb::ChainSpec spec = spec_of(wanted_settings(**found));
  const Result<int> place = insertion.before().empty() ? Result<int>(spec.functions_size())
                                                       : function_index(spec, insertion.before());
  if (!place) return place.error();
  *spec.add_functions() = insertion.function();
  for (int i = spec.functions_size() - 1; i > *place; --i) spec.mutable_functions()->SwapElements(i, i - 1);
  return respecify(edit, spec);
}

Status remove_function(Edit edit, const pb::ControlCommand::RemoveFunction& removal) {
  const auto found = find_chain(edit.state, removal.chain());
  if (!found) return found.error();
  pb::ChainSpec spec = spec_of(wanted_settings(**found));
  const Result<int> place = function_index(spec, removal.function());
  if (!place) return place.error();
  spec.mutable_functions()->DeleteSubrange(*place, 1);
  return respecify(edit, spec);
}

}  // namespace cw::control
