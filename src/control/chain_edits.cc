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

// Every change that taps see goes through here, so a chain's last history entry tells them what is new.
void put_with_history(Edit edit, pb::ChainRecord record, std::string what) {
  auto& history = *record.mutable_history();
  if (history.size() >= kMaxHistory) history.erase(history.begin());
  pb::SettingsChange& change = *history.Add();
  change.set_revision(edit.state.revision() + 1);
  change.set_version(record.chain().version());
  change.set_time(edit.command.time());
  change.set_what(std::move(what));
  edit.state.put(std::move(record));
}

Result<const pb::ChainRecord*> find_chain(const ClusterState& state, const pb::ChainName& name) {
  const pb::ChainRecord* match = nullptr;
  for (const auto& [tenant, record] : state.tenants()) {
    if (!name.tenant().empty() && name.tenant() != tenant) continue;
    const pb::ChainRecord* candidate = state.chain(tenant, name.name());
    if (candidate == nullptr || candidate->chain().removed()) continue;
    if (match != nullptr) {
      return fail(Code::kInvalid, "several tenants have a chain '{}'; name the tenant", name.name());
    }
    match = candidate;
  }
  if (match != nullptr) return match;
  if (name.tenant().empty()) return fail(Code::kNotFound, "there is no chain '{}'", name.name());
  return fail(Code::kNotFound, "tenant '{}' has no chain '{}'", name.tenant(), name.name());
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
  pb::ChainRecord record = old == nullptr ? pb::ChainRecord() : *old;
  std::string what = old == nullptr ? "chain added" : describe_change(old->chain(), chain);
  if (what.empty()) return edit.result.set_unchanged(edit.result.unchanged() + 1);

  chain.set_version(record.chain().version() + 1);
  if (old == nullptr) {
    chain.set_id(edit.state.chains().size() + 1);
    chain.set_key(new_key(edit, chain));
    edit.result.set_added(edit.result.added() + 1);
  } else {
    chain.set_id(old->chain().id());
    chain.set_key(old->chain().key());
    edit.result.set_changed(edit.result.changed() + 1);
  }
  *record.mutable_chain() = std::move(chain);
  put_with_history(edit, std::move(record), std::move(what));
}

Status remove_chain(Edit edit, const pb::ChainName& name) {
  const auto found = find_chain(edit.state, name);
  if (!found) return found.error();
  pb::ChainRecord record = **found;
  record.mutable_chain()->set_removed(true);
  put_with_history(edit, std::move(record), "chain removed");
  return {};
}

Status rotate_key(Edit edit, const pb::ChainName& name) {
  const auto found = find_chain(edit.state, name);
  if (!found) return found.error();
  pb::ChainRecord record = **found;
  pb::Chain& chain = *record.mutable_chain();
  chain.set_version(chain.version() + 1);
  chain.set_key(new_key(edit, chain));
  put_with_history(edit, std::move(record), "key rotated");
  return {};
}

Status insert_function(Edit edit, const pb::ControlCommand::InsertFunction& insertion) {
  const auto found = find_chain(edit.state, insertion.chain());
  if (!found) return found.error();
  pb::ChainSpec spec = spec_of((*found)->chain());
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
  pb::ChainSpec spec = spec_of((*found)->chain());
  const Result<int> place = function_index(spec, removal.function());
  if (!place) return place.error();
  spec.mutable_functions()->DeleteSubrange(*place, 1);
  return respecify(edit, spec);
}

}  // namespace cw::control
