#include "control/keys.h"

#include "base/key.h"
#include "control/spec_rules.h"
#include "control/token.h"

namespace cw::control {
namespace {

// `owner` is a tenant's record, or the cluster's settings.
Status change_key_of(auto owner, ClusterState& state, const pb::KeyChange& change) {
  auto& keys = *owner.mutable_keys();
  const std::string& name = change.has_add() ? change.add().name() : change.withdraw();
  if (Status named = check_name("key", name); !named) return named;
  const auto found = std::ranges::find(keys, name, &pb::AccessKey::name);
  if (change.has_add()) {
    if (found != keys.end()) return fail(Code::kConflict, "there is a key '{}' already", name);
    if (keys.size() >= kMaxKeys)
      return fail(Code::kLimit, "there may be {} keys; withdraw one first", kMaxKeys);
    if (Status hashed = check_token_hash(change.add().token_hash()); !hashed) return hashed;
    *keys.Add() = change.add();
  } else {
    if (found == keys.end()) return fail(Code::kNotFound, "there is no key '{}'", name);
    keys.erase(found);
    owner.set_withdrawn_at(state.revision() + 1);
  }
  state.put(std::move(owner));
  return {};
}

}  // namespace

bool is_valid(const ClusterState& state, const pb::Credential& credential, Nanos wall) {
  const std::string& hash = credential.hash();
  if (hash.empty() || wall >= credential.expires()) return false;
  const auto is_among = [&](const auto& keys) {
    return std::ranges::count(keys, hash, &pb::AccessKey::token_hash) > 0;
  };
  if (credential.tenant().empty())
    return hash == state.settings().operator_token_hash() || is_among(state.settings().keys());
  const pb::TenantRecord* tenant = state.tenant(credential.tenant());
  return tenant != nullptr &&
         (hash == tenant->token_hash() || is_among(tenant->keys()) ||
          (tenant->has_sign_in() && hash == hash_token(tenant->sign_in().session_key())));
}

void end_sessions(Edit edit) {
  const Key entropy = *Key::from_bytes(edit.command.entropy());
  for (const auto& [name, old] : edit.state.tenants()) {
    if (!old.has_sign_in()) continue;
    pb::TenantRecord tenant = old;
    tenant.mutable_sign_in()->set_session_key(entropy.derive("sessions of " + name).to_bytes());
    tenant.set_withdrawn_at(edit.state.revision() + 1);
    edit.state.put(std::move(tenant));
  }
}

Status change_key(Edit edit, const pb::KeyChange& change) {
  if (change.tenant().empty()) return change_key_of(edit.state.settings(), edit.state, change);
  const auto tenant = find_tenant(edit.state, change.tenant());
  return tenant ? change_key_of(*tenant, edit.state, change) : tenant.error();
}

Status change_sign_in(Edit edit, const pb::SignInChange& change) {
  auto tenant = find_tenant(edit.state, change.tenant());
  if (!tenant) return tenant.error();
  if (tenant->has_sign_in()) tenant->set_withdrawn_at(edit.state.revision() + 1);
  tenant->clear_sign_in();
  if (change.has_provider()) *tenant->mutable_sign_in() = change.provider();
  edit.state.put(std::move(*tenant));
  return {};
}

}  // namespace cw::control
