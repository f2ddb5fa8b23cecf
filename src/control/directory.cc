#include "control/directory.h"

#include <algorithm>

#include "base/restore_stamp.h"
#include "control/token.h"

namespace cw::control {

std::vector<pb::Chain> Directory::apply(const pb::SyncUpdate& update) {
  revision_ = update.revision();
  servers_ = update.servers();
  if (!update.more()) whole_at_ = revision_;
  draining_.assign(update.draining().begin(), update.draining().end());
  if (update.has_settings() && update.settings().restored_at() != settings_.restored_at()) {
    tenants_.clear();  // Those that the restore kept are in this update.
    tenant_by_hash_.clear();
  }
  if (update.has_settings()) settings_ = update.settings();
  for (const pb::Group& group : update.groups()) groups_[group.id()] = group;
  for (const pb::TenantRecord& tenant : update.tenants()) put_tenant(tenant);
  for (const pb::ChainRecord& record : update.chains()) {
    const pb::Chain& chain = record.chain();
    if (record.lost()) {
      lose_chain(chain.id());
      *lost_[chain.id()].mutable_was() = record.was();
      continue;
    }
    lost_.erase(chain.id());
    chains_[chain.id()] = record;
    ids_by_tenant_[chain.tenant()].insert(chain.id());
    ChainId& newest = newest_by_name_[{chain.tenant(), chain.name()}];
    newest = std::max(newest, chain.id());
  }
  while (find_chain(known_through_ + 1) != nullptr) ++known_through_;

  std::vector<pb::Chain> gone;
  if (!update.has_keep()) return gone;
  const std::set<ChainId> keep(update.keep().ids().begin(), update.keep().ids().end());
  for (const auto& [id, record] : chains_) {
    if (keep.contains(id)) continue;
    gone.push_back(record.chain());
    ids_by_tenant_[record.chain().tenant()].erase(id);
    const auto newest = newest_by_name_.find({record.chain().tenant(), record.chain().name()});
    if (newest != newest_by_name_.end() && newest->second == id) newest_by_name_.erase(newest);
  }
  for (const pb::Chain& chain : gone) {
    chains_.erase(chain.id());
    known_through_ = std::min(known_through_, chain.id() - 1);
  }
  return gone;
}

void Directory::lose_chain(ChainId id) {
  lost_[id].mutable_chain()->set_id(id);
  const auto held = chains_.extract(id);
  if (!held) return;
  const pb::Chain& chain = held.mapped().chain();
  ids_by_tenant_[chain.tenant()].erase(id);
  newest_by_name_.erase({chain.tenant(), chain.name()});
  for (const pb::ChainRecord* other : chains_of(chain.tenant())) {
    if (other->chain().name() == chain.name())
      newest_by_name_[{chain.tenant(), chain.name()}] = other->chain().id();
  }
}

void Directory::put_tenant(const pb::TenantRecord& tenant) {
  pb::TenantRecord& held = tenants_[tenant.name()];
  tenant_by_hash_.erase(held.token_hash());
  held = tenant;
  if (!tenant.removed()) tenant_by_hash_[tenant.token_hash()] = tenant.name();
}

// Comparing hashes need not take constant time: what leaks is part of a hash, not of a token.
std::optional<Principal> Directory::authenticate(std::string_view token) const {
  const std::string hash = hash_token(token);
  if (hash == settings_.operator_token_hash()) return Principal{.is_operator = true};
  const auto found = tenant_by_hash_.find(hash);
  if (found == tenant_by_hash_.end()) return std::nullopt;
  return Principal{.tenant = found->second};
}

const pb::ChainRecord* Directory::find_chain(ChainId id) const {
  if (const auto found = chains_.find(id); found != chains_.end()) return &found->second;
  const auto lost = lost_.find(id);
  return lost == lost_.end() ? nullptr : &lost->second;
}

const pb::ChainRecord* Directory::find_chain(const std::string& tenant, const std::string& name) const {
  const auto found = newest_by_name_.find({tenant, name});
  return found == newest_by_name_.end() ? nullptr : find_chain(found->second);
}

std::vector<const pb::ChainRecord*> Directory::chains_of(const std::string& tenant) const {
  std::vector<const pb::ChainRecord*> records;
  const auto found = ids_by_tenant_.find(tenant);
  if (found == ids_by_tenant_.end()) return records;
  for (const ChainId id : found->second) records.push_back(find_chain(id));
  return records;
}

std::vector<ChainId> Directory::lost_chains_of(const std::string& tenant) const {
  std::vector<ChainId> ids;
  for (const auto& [id, record] : lost_) {
    const pb::ChainRecord::Was& was = record.was();
    if (!was.tenant().empty() && !was.has_heir() && (tenant.empty() || was.tenant() == tenant))
      ids.push_back(id);
  }
  return ids;
}

bool Directory::took_name_of(ChainId lost, ChainId earlier) const {
  if (lost < earlier || !is_lost(lost) || !chains_.contains(earlier)) return false;
  const pb::ChainRecord::Was& was = lost_.at(lost).was();
  const pb::Chain& chain = chains_.at(earlier).chain();
  return was.tenant() == chain.tenant() && was.name() == chain.name();
}

bool Directory::hides_loss(const pb::ChainRecord& record) const {
  return record.retired() && record.assignment() < stamp_at(restored_at()) &&
         std::ranges::any_of(
             lost_chains_of(record.chain().tenant()),
             [&](ChainId lost) { return took_name_of(lost, record.chain().id()); });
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
