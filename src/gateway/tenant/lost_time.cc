#include "gateway/tenant/lost_time.h"

namespace cw::node::tenant {
namespace {

// Then the backup shows that its name had gone to another chain. A staged one does not take it from the
// tenant.
bool was_replaced(const control::Directory& directory, const pb::Chain& chain, const pb::Restore& restore) {
  return std::ranges::any_of(directory.chains_of(chain.tenant()), [&](const pb::ChainRecord* other) {
    const ChainId id = other->chain().id();
    return id > chain.id() && id <= restore.last_chain() && other->chain().name() == chain.name() &&
           (chain.staged() || !other->chain().staged());
  });
}

bool borders_on(const control::Directory& directory, const pb::ChainRecord& record,
                const pb::Restore& restore, uint64_t from, uint64_t end) {
  if (record.chain().id() >= restore.first_chain()) return from == 0;
  if (!record.retired()) return end <= restore.stamp() && record.assignment() >= restore.stamp();
  return record.assignment() < restore.stamp() && !was_replaced(directory, record.chain(), restore);
}

}  // namespace

LostTime untold_loss(const control::Directory& directory, ChainId chain, const pb::VerdictFilter& period,
                     uint64_t from, uint64_t end) {
  LostTime lost;
  const pb::ChainRecord* record = directory.find_chain(chain);
  for (const pb::Restore& restore : directory.restores()) {
    if (record == nullptr) continue;
    if (period.since() > std::max(restore.lost_until(), record->has_was() ? record->chain().added_at() : 0))
      continue;
    if (!borders_on(directory, *record, restore, from, end)) continue;
    lost.reached = true;
    lost.overlapped |= !period.has_until() || period.until() >= restore.lost_from();
  }
  return lost;
}

}  // namespace cw::node::tenant
