#include "control/changeover.h"

#include <set>

#include "base/wire.h"
#include "control/chain_settings.h"
#include "control/limits.h"
#include "control/places.h"
#include "control/ports.h"
#include "control/token.h"

namespace cw::control {
namespace {

pb::Leftover leftover_of(const pb::ChainRecord& record, pb::Leftover::State state) {
  const pb::Chain& chain = record.chain();
  pb::Leftover leftover;
  leftover.set_seal(record.vni_seal());
  leftover.set_state(state);
  leftover.set_vni(chain.vni());
  leftover.set_tenant(chain.tenant());
  if (state == pb::Leftover::SERVED) return leftover;
  leftover.set_name(chain.name());
  leftover.set_chain(chain.id());
  leftover.set_incarnation(chain.incarnation());
  return leftover;
}

bool share_packets(const pb::ChainRecord& one, const pb::ChainRecord& other, const std::string& tap) {
  if (one.chain().vni() == other.chain().vni()) return true;
  for (const Place& place : plain_places_of(one)) {
    if (place.tap != tap) continue;
    for (const Place& rival : plain_places_of(other)) {
      if (rival.tap == tap && rival.hook == place.hook && clash(rival.slice, place.slice)) return true;
    }
  }
  return false;
}

template <typename List, typename Test>
void erase_from(List& list, const Test& test) {
  list.erase(std::remove_if(list.begin(), list.end(), test), list.end());
}

}  // namespace

void Changeover::load(pb::SyncUpdate& cache) {
  // A later incarnation, such as a drill's, is no part of this one's past.
  if (cache.incarnation() > incarnation_) {
    cache.Clear();
    return cache.set_more(true);
  }
  for (const pb::Leftover& leftover : cache.leftovers()) {
    const bool declined = leftover.state() == pb::Leftover::DECLINED;
    (declined ? declined_[leftover.chain()] : vnis_[leftover.vni()]) = leftover;
  }
  for (const pb::ChainRecord& record : cache.chains())
    vnis_.try_emplace(record.chain().vni(), leftover_of(record, pb::Leftover::SERVED));
  changed_over_ = cache.changed_over();

  if (cache.incarnation() != incarnation_) {
    changed_over_ = true;
    declined_.clear();
    for (auto& [vni, owner] : vnis_) owner.set_state(pb::Leftover::FORMER);
    pb::SyncUpdate bare;
    bare.set_more(true);
    for (const pb::ChainRecord& record : cache.chains()) {
      if (record.chain().removed()) continue;
      pb::ChainRecord& kept = *bare.add_chains();
      *kept.mutable_chain() = record.chain();
      kept.set_inherited(true);
      kept.set_vni_seal(record.vni_seal());
    }
    cache = std::move(bare);
  }
  for (const pb::ChainRecord& record : cache.chains()) {
    if (record.inherited()) running_[record.chain().id()] = leftover_of(record, pb::Leftover::RUNNING);
  }
  list_leftovers();
}

void Changeover::save(pb::SyncUpdate& cache) const {
  cache.set_incarnation(incarnation_);
  cache.set_changed_over(changed_over_);
  for (const auto& [vni, owner] : vnis_) *cache.add_leftovers() = owner;
  for (const auto& [id, chain] : declined_) *cache.add_leftovers() = chain;
}

// Taps' addresses are not compared. They are those of the operator's settings file.
bool Changeover::declines(const pb::ChainRecord& record, const Directory& directory) const {
  const pb::Chain& chain = record.chain();
  const auto owner = vnis_.find(chain.vni());
  if (owner != vnis_.end() && owner->second.state() == pb::Leftover::FORMER &&
      owner->second.tenant() != chain.tenant())
    return true;
  const auto namesake = running_.find(chain.id());
  if (namesake != running_.end() && namesake->second.incarnation() != chain.incarnation()) return true;
  if (!changed_over_ || !record.from_backup() || chain.removed()) return false;
  const pb::ChainRecord* held = directory.find_chain(chain.id());
  return held == nullptr ||
         spec_of(held->chain()).SerializeAsString() != spec_of(chain).SerializeAsString() ||
         (held->inherited() && !have_same_ports(held->chain(), chain));
}

bool Changeover::may_lack_ports(const pb::ChainRecord& record) const {
  return !changed_over_ && record.from_backup() && has_sets(record.chain());
}

void Changeover::sift(pb::SyncUpdate& update, const Directory& directory) {
  if (!update.more()) clusters_sum_ = update.leftovers_sum();
  if (!update.has_keep()) return;
  const std::set<ChainId> given(update.keep().ids().begin(), update.keep().ids().end());
  std::erase_if(declined_, [&](const auto& chain) { return !given.contains(chain.first); });
  erase_from(*update.mutable_chains(), [&](const pb::ChainRecord& record) {
    const pb::Chain& chain = record.chain();
    bool displaces = false;
    bool displaces_another_tenant = false;
    for (const auto& [id, running] : running_) {
      if (id == chain.id() || !share_packets(record, *directory.find_chain(id), tap_)) continue;
      displaces = true;
      displaces_another_tenant |= running.tenant() != chain.tenant();
    }
    if (displaces && chain.removed() && directory.find_chain(chain.id()) == nullptr) {
      declined_.erase(chain.id());
      return true;
    }
    if (displaces_another_tenant || declines(record, directory)) {
      declined_[chain.id()] = leftover_of(record, pb::Leftover::DECLINED);
      return true;
    }
    declined_.erase(chain.id());
    running_.erase(chain.id());
    vnis_[chain.vni()] = leftover_of(record, pb::Leftover::SERVED);
    return false;
  });
  for (pb::ChainRecord& record : *update.mutable_chains())
    record.mutable_chain()->set_ports_unconfirmed(may_lack_ports(record));
  keep_inherited(update, directory);
  list_leftovers();
}

void Changeover::keep_inherited(pb::SyncUpdate& update, const Directory& directory) {
  if (running_.empty()) return;
  const std::set<ChainId> superseded(update.superseded().begin(), update.superseded().end());
  std::set<ChainId> keep(update.keep().ids().begin(), update.keep().ids().end());
  std::erase_if(running_, [&](const auto& entry) {
    const pb::ChainRecord& record = *directory.find_chain(entry.first);
    const bool replaced = superseded.contains(entry.first) ||
                          std::ranges::any_of(update.chains(), [&](const pb::ChainRecord& taken) {
                            return share_packets(taken, record, tap_);
                          });
    if (replaced) keep.erase(entry.first);
    if (!replaced) keep.insert(entry.first);
    return replaced;
  });
  update.mutable_keep()->mutable_ids()->Assign(keep.begin(), keep.end());
}

// A chain that is both running and declined is listed as declined, which says what to do.
void Changeover::list_leftovers() {
  leftovers_.Clear();
  const auto add = [&](const pb::Leftover& leftover) {
    if (leftovers_.list_size() < kMaxLeftovers) *leftovers_.add_list() = leftover;
  };
  for (const auto& [id, chain] : declined_) add(chain);
  for (const auto& [id, chain] : running_) {
    if (!declined_.contains(id)) add(chain);
  }
  for (const auto& [vni, owner] : vnis_) {
    if (owner.state() == pb::Leftover::FORMER) add(owner);
  }
  leftovers_.set_sum(Reader(hash_token(leftovers_.SerializeAsString())).fixed(sizeof(uint64_t)) | 1);
}

void Changeover::add_to(pb::SyncRequest& request) const {
  if (incarnation_ != 0 && clusters_sum_ && *clusters_sum_ != leftovers_.sum())
    *request.mutable_leftovers() = leftovers_;
}

}  // namespace cw::control
