#include "ledger/expiry.h"

#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr Nanos kLongestOpenWindow = 3600 * kSecond;

// Work is counted in verdicts decoded.
constexpr int64_t kWorkPerTick = 500'000;
constexpr int64_t kWorkPerWindow = 1'000;

void erase_verdicts(ChainId chain, const Zone& window, Transaction& transaction) {
  raft::Batch& changes = transaction.changes;
  FlowUnindexer unindexer(chain, window.first);
  transaction.rows.scan(page_key(chain, window.first), page_key(chain, window.end),
                        [&](std::string_view key, std::string_view page) {
                          uint64_t sequence = last_number(key);
                          PageReader reader(page);
                          for (Verdict verdict; reader.next(verdict);)
                            unindexer.add(verdict, sequence++, changes);
                          changes.erase(key);
                          return true;
                        });
  unindexer.finish(transaction.rows, changes);

  const RowKey zones(Table::kPageZones, chain);
  transaction.rows.scan(zones / (window.first + 1), zones / (window.end + 1),
                        [&](std::string_view key, auto) {
                          changes.erase(key);
                          return true;
                        });
  changes.erase(RowKey(Table::kWindow, chain) / window.end);
}

void erase_incidents(ChainList& chain, Transaction& transaction) {
  pb::ChainHead& head = chain.head();
  const std::string end = RowKey(Table::kIncident, chain.id()).end();
  transaction.rows.scan(incident_key(chain.id(), head.expired_incident() + 1), end,
                        [&](std::string_view key, std::string_view value) {
                          pb::Incident incident;
                          incident.ParseFromArray(value.data(), static_cast<int>(value.size()));
                          if (incident.last_sequence() >= head.oldest_sequence()) return false;
                          head.set_expired_incident(incident.position());
                          transaction.changes.erase(key);
                          return true;
                        });
}

std::vector<std::pair<ChainId, Zone>> take_due_windows(Nanos cutoff, int64_t& work,
                                                       Transaction& transaction) {
  std::vector<std::pair<ChainId, Zone>> due;
  if (cutoff < 0) return due;
  const RowKey ages(Table::kWindowAge);
  transaction.rows.scan(ages, ages / (cutoff + 1), [&](std::string_view key, std::string_view value) {
    Reader in(value);
    due.emplace_back(last_number(key), read_zone(in));
    transaction.changes.erase(key);
    work -= kWorkPerWindow + static_cast<int64_t>(due.back().second.size());
    return work > 0;
  });
  return due;
}

}  // namespace

bool expire(Chains& chains, Nanos retention, Transaction& transaction) {
  const Nanos clock = transaction.meta.clock();
  int64_t work = kWorkPerTick;
  for (const auto& [id, window] : take_due_windows(clock - retention, work, transaction)) {
    ChainList& chain = chains.at(id);
    erase_verdicts(id, window, transaction);
    chain.head().set_oldest_sequence(window.end);
    erase_incidents(chain, transaction);
    chain.save_alone(transaction.changes);
  }
  for (auto& [id, chain] : chains) {
    if (work <= 0) break;
    const Nanos open_for = clock - chain.head().window_opened();
    if (!chain.has_open_verdicts() || open_for < std::min(retention, kLongestOpenWindow)) continue;
    chain.close_window(transaction);
    chain.save(transaction.changes);
    work -= kWorkPerWindow;
  }
  return work <= 0;
}

}  // namespace cw::ledger
