#include "ledger/withdrawals.h"

namespace cw::ledger {

void Withdrawals::load(Rows& rows) {
  *this = {};
  const RowKey table(Table::kWithdrawal);
  rows.scan(table, table.end(), [&](std::string_view key, std::string_view tenant) {
    tenants_.emplace(last_number(key), tenant);
    revisions_.emplace(tenant, last_number(key));
    return true;
  });
}

void Withdrawals::add(const Map& news, raft::Batch& changes) {
  for (const auto& [tenant, revision] : news) {
    uint64_t& known = revisions_[tenant];
    if (revision <= known) continue;
    if (tenants_.erase(known) > 0) changes.erase(RowKey(Table::kWithdrawal) / known);
    known = revision;
    tenants_[revision] = tenant;
    changes.put(RowKey(Table::kWithdrawal) / revision, tenant);
  }
}

void Withdrawals::list_after(uint64_t revision, Map& found) const {
  for (auto at = tenants_.upper_bound(revision); at != tenants_.end(); ++at) found[at->second] = at->first;
}

}  // namespace cw::ledger
