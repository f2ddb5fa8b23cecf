#include "control/directory.h"

#include <algorithm>

#include "base/restore_stamp.h"
#include "control/session.h"
#include "control/token.h"

namespace cw::control {

std::vector<pb::Chain> Directory::apply(const pb::SyncUpdate& update) {
  revision_ = update.revision();
  servers_ = update.servers();
  if (!update.more()) whole_at_ = revision_;
  draining_.assign(update.draining().begin(), update.draining().end());
  short_of_room_ = {update.short_of_room().begin(), update.short_of_room().end()};
  went_back_ = update.went_back();
  if (update.has_settings()) settings_ = update.settings();
  for (const pb::Group& group : update.groups()) groups_[group.id()] = group;
  for (const pb::TenantRecord& tenant : update.tenants()) put_tenant(tenant);
  for (const pb::ChainRecord& record : update.chains()) {
    const pb::Chain& chain = record.chain();
    if (record.lost() || record.freed()) {
      absent_.insert(chain.id());
      if (record.freed()) erase_chain(chain.id());
      if (record.has_was() && !record.was().has_heir()) last_untold_ = std::max(last_untold_, chain.id());
      continue;
    }
    chains_[chain.id()] = record;
    ids_by_tenant_[chain.tenant()].insert(chain.id());
    ids_by_name_[{chain.name(), chain.tenant()}].insert(chain.id());
  }
  list_restores();
  advance_known_through();
  absent_.erase(absent_.begin(), absent_.upper_bound(known_through_));

  std::vector<pb::Chain> gone;
  if (update.has_keep() || !update.left().empty()) left_ = {update.left().begin(), update.left().end()};
  if (!update.has_keep()) return gone;
  const std::set<ChainId> keep(update.keep().ids().begin(), update.keep().ids().end());
  for (const auto& [id, record] : chains_) {
    if (!keep.contains(id)) gone.push_back(record.chain());
  }
  for (const pb::Chain& chain : gone) {
    erase_chain(chain.id());
    known_through_ = std::min(known_through_, chain.id() - 1);
  }
  return gone;
}

const std::string* Directory::reader_of(ChainId id) const {
  if (const pb::ChainRecord* record = find_chain(id)) return &record->verifier();
  const auto found = left_.find(id);
  return found != left_.end() ? &found->second : nullptr;
}

void Directory::erase_chain(ChainId id) {
  const auto erased = chains_.extract(id);
  if (!erased) return;
  const pb::Chain& chain = erased.mapped().chain();
  ids_by_tenant_[chain.tenant()].erase(id);
  const auto named = ids_by_name_.find({chain.name(), chain.tenant()});
  named->second.erase(id);
  if (named->second.empty()) ids_by_name_.erase(named);
}

// A restore of release 0.4.0 left no record but those of the chains that it lost.
void Directory::list_restores() {
  restores_.assign(settings_.restores().begin(), settings_.restores().end());
  if (last_untold_ == 0) return;
  pb::Restore& earlier = *restores_.emplace(restores_.begin());
  earlier.set_stamp(stamp_at(settings_.restored_at()));
  earlier.set_lost_until(settings_.restored_at());
  earlier.set_last_chain(last_untold_);
  earlier.set_first_chain(last_untold_ + 1);
}

void Directory::advance_known_through() {
  for (;; ++known_through_) {
    for (const pb::Restore& restore : settings_.restores()) {
      if (known_through_ >= restore.last_chain())
        known_through_ = std::max(known_through_, restore.first_chain() - 1);
    }
    if (!chains_.contains(known_through_ + 1) && !absent_.contains(known_through_ + 1)) return;
  }
}

void Directory::put_tenant(const pb::TenantRecord& tenant) {
  pb::TenantRecord& held = tenants_[tenant.name()];
  tenant_by_hash_.erase(held.token_hash());
  for (const pb::AccessKey& key : held.keys()) tenant_by_hash_.erase(key.token_hash());
  held = tenant;
  for (const pb::AccessKey& key : held.keys()) tenant_by_hash_[key.token_hash()] = tenant.name();
  last_withdrawal_ = std::max(last_withdrawal_, tenant.withdrawn_at());
  if (!tenant.removed()) tenant_by_hash_[tenant.token_hash()] = tenant.name();
}

std::map<std::string, uint64_t> Directory::withdrawn_since(uint64_t revision) const {
  std::map<std::string, uint64_t> found;
  const auto add = [&](const std::string& name, uint64_t at) {
    if (revision < at && at <= whole_revision()) found[name] = at;
  };
  add("", settings_.withdrawn_at());
  if (last_withdrawal_ <= revision) return found;
  for (const auto& [name, tenant] : tenants_) add(name, tenant.withdrawn_at());
  return found;
}

// Comparing hashes need not take constant time: what leaks is part of a hash, not of a token.
std::optional<Principal> Directory::authenticate(std::string_view token, Nanos wall) const {
  const auto session = open_session(token, [&](const std::string& name) {
    return tenants_.contains(name) ? &tenants_.at(name).sign_in() : nullptr;
  });
  if (session && wall < session->expires()) {
    return Principal{.tenant = session->tenant(),
                     .key = session->user(),
                     .scope = session->scope(),
                     .expires = std::min(session->expires(), wall + kSessionLife),
                     .is_user = true,
                     .hash = hash_token(tenants_.at(session->tenant()).sign_in().session_key())};
  }
  const std::string hash = hash_token(token);
  const auto found = tenant_by_hash_.find(hash);
  const std::string tenant = found == tenant_by_hash_.end() ? "" : found->second;
  if (hash == settings_.operator_token_hash()) return Principal{.is_operator = true, .hash = hash};
  if (!tenant.empty() && hash == tenants_.at(tenant).token_hash())
    return Principal{.tenant = tenant, .hash = hash};
  for (const pb::AccessKey& key : keys_of(tenant)) {
    const Nanos expires = key.expires() == 0 ? kForever : key.expires();
    if (hash == key.token_hash() && wall < expires)
      return Principal{tenant.empty(), tenant, key.name(), key.scope(), expires, false, hash};
  }
  return std::nullopt;
}

const pb::ChainRecord* Directory::find_chain(ChainId id) const {
  const auto found = chains_.find(id);
  return found == chains_.end() ? nullptr : &found->second;
}

const pb::ChainRecord* Directory::find_chain(const std::string& tenant, const std::string& name) const {
  const auto found = ids_by_name_.find({name, tenant});
  return found == ids_by_name_.end() ? nullptr : find_chain(*found->second.rbegin());
}

std::vector<const pb::ChainRecord*> Directory::chains_named(const std::string& name) const {
  std::vector<const pb::ChainRecord*> records;
  for (auto at = ids_by_name_.lower_bound({name, ""}); at != ids_by_name_.end() && at->first.first == name;
       ++at)
    records.push_back(find_chain(*at->second.rbegin()));
  return records;
}

std::vector<const pb::ChainRecord*> Directory::chains_of(const std::string& tenant) const {
  std::vector<const pb::ChainRecord*> records;
  const auto found = ids_by_tenant_.find(tenant);
  if (found == ids_by_tenant_.end()) return records;
  for (const ChainId id : found->second) records.push_back(find_chain(id));
  return records;
}

bool Directory::is_draining(const std::string& ledger) const {
  return std::ranges::count(draining_, ledger) > 0;
}

std::vector<std::string> Directory::group_addresses(uint32_t group) const {
  std::vector<std::string> addresses;
  const auto found = groups_.find(group);
  if (found == groups_.end()) return addresses;
  for (const pb::GroupMember& member : found->second.members()) addresses.push_back(member.address());
  return addresses;
}

}  // namespace cw::control
