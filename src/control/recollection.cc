#include "control/recollection.h"

#include <set>

#include "base/restore_stamp.h"
#include "control/memory.h"

namespace cw::control {
namespace {

constexpr size_t kMostDisplaced = 4000;

// Only a chain that a restore brought back can be in a backup of another history. Such a chain's version has
// leapt to the restore's second.
bool was_restored(const pb::Tenure& tenure) {
  return tenure.restored_at() != 0 && tenure.version() >= tenure.restored_at() / kSecond;
}

template <typename Map, typename List>
void add_page(const Map& records, size_t first, List& list) {
  auto next = std::next(records.begin(), std::min(first, records.size()));
  for (; next != records.end() && list.size() < kMemoryPage; ++next) *list.Add() = next->second;
}

}  // namespace

void Recollection::load(const pb::SyncUpdate& cache) {
  restored_at_ = cache.restored_at();
  rest_ = cache.memory();
  rest_.clear_tenants();
  rest_.clear_tenures();
  for (const pb::Tenure& tenure : cache.memory().tenures()) {
    if (tenure.displaced()) displace(tenure);
    if (!tenure.displaced()) learn(tenure);
  }
  for (const pb::TenantRecord& tenant : cache.memory().tenants()) learn(tenant);
}

void Recollection::save(pb::SyncUpdate& cache) const {
  cache.set_restored_at(restored_at_);
  *cache.mutable_memory() = rest_;
  for (const auto& [name, tenant] : tenants_) *cache.mutable_memory()->add_tenants() = tenant;
  for (const auto& [key, tenure] : tenures_) *cache.mutable_memory()->add_tenures() = tenure;
  for (const auto& [chain, tenure] : displaced_) *cache.mutable_memory()->add_tenures() = tenure;
}

void Recollection::add_to(pb::SyncRequest& request) const {
  request.set_restored_at(restored_at_);
  *request.mutable_mark() = rest_.mark();
  if (page_) *request.mutable_memory() = page(*page_);
}

bool Recollection::is_news(const pb::SyncUpdate& update) {
  if (!page_ && update.restored_at() == restored_at_) return true;
  const bool same_restore = std::exchange(telling_of_, update.restored_at()) == update.restored_at();
  page_ = page_ && same_restore && update.reminded() ? *page_ + 1 : 0;
  const size_t tenures = tenures_.size() + displaced_.size();
  if (*page_ > 0 &&
      *page_ * kMemoryPage >= std::max({tenants_.size(), tenures, trust_.expulsions().size()})) {
    page_.reset();
    restored_at_ = telling_of_;
  }
  return false;
}

bool Recollection::learn(const pb::SyncUpdate& update) {
  if (update.mark().revision() > rest_.mark().revision()) *rest_.mutable_mark() = update.mark();
  bool changed = false;
  for (const pb::TenantRecord& tenant : update.tenants()) changed |= learn(tenant);
  for (const pb::Tenure& tenure : update.tenures()) changed |= learn(tenure);
  changed |= let_go(update);
  const pb::ClusterSettings& settings = update.settings();
  if (operator_token_as_of(settings) <= rest_.operator_token_as_of()) return changed;
  changed |= rest_.operator_token_hash() != settings.operator_token_hash();
  rest_.set_operator_token_hash(settings.operator_token_hash());
  rest_.set_operator_token_as_of(operator_token_as_of(settings));
  return changed;
}

bool Recollection::learn(const pb::TenantRecord& tenant) {
  pb::TenantRecord& held = tenants_[tenant.name()];
  if (as_of(tenant) <= as_of(held)) return false;
  held = tenant;
  return true;
}

bool Recollection::learn(const pb::Tenure& tenure) {
  const Subject subject{tenure.vni(), tenure.server(), tenure.hook()};
  const bool earlier = tenure.as_of() < tenures_[{subject, false}].as_of();
  if (!earlier) {
    const auto beside = tenures_.extract({subject, true});
    if (beside && beside.mapped().chain() != tenure.chain()) displace(beside.mapped());
  }
  const pb::Tenure held = std::exchange(tenures_[{subject, earlier}], tenure);
  if (held.chain() != tenure.chain()) displace(held);
  return held.tenant() != tenure.tenant() || held.chain() != tenure.chain() ||
         held.forwards() != tenure.forwards();
}

// The oldest chains are the likeliest to be in the backup, and so the first to be forgotten.
void Recollection::displace(pb::Tenure tenure) {
  if (tenure.vni() == 0) return;
  tenure.set_displaced(true);
  pb::Tenure& held = displaced_[tenure.chain()];
  if (tenure.version() > held.version()) held = std::move(tenure);
  if (displaced_.size() <= kMostDisplaced) return;
  const auto oldest =
      std::ranges::find_if(displaced_, [](const auto& each) { return !was_restored(each.second); });
  if (oldest != displaced_.end()) displaced_.erase(oldest);
}

// A tap is told which chains to keep. A gateway sees that one has retired, and that all its taps have heard.
bool Recollection::let_go(const pb::SyncUpdate& update) {
  std::set<ChainId> over;
  for (const pb::ChainRecord& record : update.chains()) {
    if (record.retired() && !record.lost() && record.given_up().empty()) over.insert(record.chain().id());
  }
  if (over.empty() && !update.has_keep()) return false;
  const std::set<ChainId> kept(update.keep().ids().begin(), update.keep().ids().end());
  bool changed = false;
  for (auto& [key, tenure] : tenures_) {
    const bool gone = update.has_keep() ? !kept.contains(tenure.chain()) : over.contains(tenure.chain());
    if (!gone || tenure.let_go()) continue;
    tenure.set_let_go(true);
    changed = true;
  }
  return changed;
}

pb::Memory Recollection::page(size_t number) const {
  pb::Memory memory = rest_;
  memory.set_certificate_time(trust_.time());
  *memory.mutable_lost_clocks() = trust_.lost_clocks();
  // The mark shows that the time is from before this restore. An earlier release's cache has none.
  const uint64_t seen = rest_.mark().revision();
  if (trust_.time() != 0 && seen != 0 && seen < stamp_at(telling_of_)) {
    pb::RestoreTime& lost = *memory.add_lost_clocks();
    lost.set_restored_at(restored_at_);
    lost.set_time(trust_.time());
  }
  const size_t first = number * kMemoryPage;
  add_page(trust_.expulsions(), first, *memory.mutable_expulsions());
  add_page(tenants_, first, *memory.mutable_tenants());
  add_page(tenures_, first, *memory.mutable_tenures());
  add_page(displaced_, first - std::min(first, tenures_.size()), *memory.mutable_tenures());
  return memory;
}

}  // namespace cw::control
