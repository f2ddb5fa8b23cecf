#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "base/verdict.h"
#include "control.pb.h"
#include "control/principal.h"
#include "control/trust.h"

namespace cw::control {

// One node's copy of the part of the cluster's state that concerns it. A tap holds its chains and a
// verifier those assigned to it, with their keys. A gateway holds every tenant and every chain, removed
// ones included, without keys. A ledger node holds each chain's assignment. All but taps hold every group,
// and all hold the Trust. Pointers last until the next apply().
class Directory {
 public:
  // Returns the chains that no longer concern this node.
  std::vector<pb::Chain> apply(const pb::SyncUpdate& update);

  uint64_t revision() const { return revision_; }

  // Whether it has been whole at some time. Until then, what is absent may just not have arrived.
  bool loaded() const { return whole_at_.has_value(); }

  // It lacks no change up to this revision. Between pages, that is less than revision().
  uint64_t whole_revision() const { return whole_at_.value_or(0); }

  // It has every chain whose id is this or less, but for those that are freed.
  ChainId chains_known_through() const { return known_through_; }

  // The greatest id of a chain that it holds, or 0.
  ChainId last_chain() const { return chains_.empty() ? 0 : chains_.rbegin()->first; }

  uint32_t servers() const { return servers_; }  // In the whole cluster.
  bool went_back() const { return went_back_; }  // See rollback.h.

  // For gateways and ledger nodes: the restores, oldest first.
  const std::vector<pb::Restore>& restores() const { return restores_; }

  // Empty until the cluster has made it.
  const std::string& export_key() const { return settings_.export_key(); }

  std::optional<Principal> authenticate(std::string_view token, Nanos wall) const;

  // Of a tenant that it has, or with no name of the provider.
  const auto& keys_of(const std::string& tenant) const {
    return tenant.empty() ? settings_.keys() : tenants_.at(tenant).keys();
  }

  const pb::TenantPush& push_of(const std::string& tenant) const {  // Likewise.
    return tenant.empty() ? settings_.push() : tenants_.at(tenant).push();
  }

  const pb::ChainRecord* find_chain(ChainId id) const;

  // For a tap: the verifier that may read its logs of this chain, which it may have left. Null if it knows of
  // none.
  const std::string* reader_of(ChainId id) const;
  const std::map<ChainId, std::string>& left() const { return left_; }

  // The tenant's newest chain of that name, which may have been removed.
  const pb::ChainRecord* find_chain(const std::string& tenant, const std::string& name) const;

  // The same for every tenant that has one.
  std::vector<const pb::ChainRecord*> chains_named(const std::string& name) const;

  // The tenant's chains, removed ones included, oldest first.
  std::vector<const pb::ChainRecord*> chains_of(const std::string& tenant) const;

  // The RPC addresses of a group's replicas. Empty if the group is unknown.
  std::vector<std::string> group_addresses(uint32_t group) const;

  // Only ledger nodes are told, and only of each other.
  bool is_draining(const std::string& ledger) const;
  bool is_short_of_room(const std::string& ledger) const { return short_of_room_.contains(ledger); }

  // How long verdicts are kept. 0 means for good.
  Nanos retention() const { return settings_.retention(); }
  uint64_t retention_set_at() const { return settings_.retention_set_at(); }

  // The same for incidents and hourly counts, unless their verdicts are kept for longer.
  static constexpr Nanos kDefaultHistory = 397 * 86'400 * kSecond;  // Any 13 months.
  Nanos history() const { return settings_.has_history() ? settings_.history() : kDefaultHistory; }

  // For gateways and ledger nodes: the tenants whose last token was withdrawn after that revision, and at
  // which. The operator's name is empty.
  std::map<std::string, uint64_t> withdrawn_since(uint64_t revision) const;

  // Its Trust lacks no expulsion from before this time of the runtime's clock, which may be kLongAgo.
  Nanos trust_as_of() const { return trust_as_of_; }
  void renew_trust(Nanos as_of) { trust_as_of_ = std::max(trust_as_of_, as_of); }

  const Trust& trust() const { return trust_; }
  Trust& trust() { return trust_; }
  const std::map<ChainId, pb::ChainRecord>& chains() const { return chains_; }
  const std::map<uint32_t, pb::Group>& groups() const { return groups_; }
  const std::map<std::string, pb::TenantRecord>& tenants() const { return tenants_; }

 private:
  void put_tenant(const pb::TenantRecord& tenant);
  void erase_chain(ChainId id);
  void list_restores();
  void advance_known_through();

  uint64_t revision_ = 0;
  std::optional<uint64_t> whole_at_;
  ChainId known_through_ = 0;
  uint32_t servers_ = 0;
  bool went_back_ = false;
  pb::ClusterSettings settings_;
  Trust trust_;
  Nanos trust_as_of_ = kLongAgo;
  std::vector<std::string> draining_;
  std::set<std::string> short_of_room_;
  uint64_t last_withdrawal_ = 0;  // Of a tenant's token.
  std::map<ChainId, pb::ChainRecord> chains_;
  std::map<ChainId, std::string> left_;
  std::vector<pb::Restore> restores_;
  // Ids after `known_through_` that are freed, or that restores of release 0.4.0 have lost.
  std::set<ChainId> absent_;
  ChainId last_untold_ = 0;  // The last lost one of whose loss no list tells.
  std::map<uint32_t, pb::Group> groups_;
  std::map<std::string, pb::TenantRecord> tenants_;
  std::map<std::string, std::string> tenant_by_hash_;
  std::map<std::pair<std::string, std::string>, std::set<ChainId>> ids_by_name_;  // By name, then tenant.
  std::map<std::string, std::set<ChainId>> ids_by_tenant_;
};

}  // namespace cw::control
