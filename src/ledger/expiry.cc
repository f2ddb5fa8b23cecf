#include "ledger/expiry.h"

#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr Nanos kLongestOpenWindow = 3600 * kSecond;

// A tick's work is counted in rows changed, and takes ten or twenty milliseconds.
constexpr size_t kRowsPerTick = 4'000;
constexpr size_t kVerdictsPerRow = 16;

class Budget {
 public:
  explicit Budget(const raft::Batch& changes) : changes_(changes) {}

  void spend(size_t rows) { spent_ += rows; }
  bool left() const { return spent_ + changes_.changes().size() < kRowsPerTick; }

 private:
  const raft::Batch& changes_;
  size_t spent_ = 0;
};

// Erases the window's pages from `next`, which it moves on, with their index rows.
void erase_verdicts(ChainId chain, const Zone& window, uint64_t& next, Budget& budget,
                    Transaction& transaction) {
  raft::Batch& changes = transaction.changes;
  FlowUnindexer unindexer(chain, window.first);
  const RowKey first = page_key(chain, std::exchange(next, window.end));
  transaction.rows.scan(first, page_key(chain, window.end), [&](std::string_view key, std::string_view page) {
    uint64_t sequence = last_number(key);
    if (!budget.left()) next = sequence;
    if (!budget.left()) return false;
    PageReader reader(page);
    for (Verdict verdict; reader.next(verdict);) budget.spend(unindexer.add(verdict, sequence++, changes));
    budget.spend((sequence - last_number(key)) / kVerdictsPerRow);
    changes.erase(key);
    return true;
  });
  unindexer.finish(transaction.rows, changes);
}

void erase_zones(ChainId chain, const Zone& window, Transaction& transaction) {
  const RowKey zones(Table::kPageZones, chain);
  transaction.rows.scan(zones / (window.first + 1), zones / (window.end + 1),
                        [&](std::string_view key, auto) {
                          transaction.changes.erase(key);
                          return true;
                        });
  transaction.changes.erase(RowKey(Table::kWindow, chain) / window.end);
}

void erase_incidents(ChainList& chain, const Budget& budget, Transaction& transaction) {
  pb::ChainHead& head = chain.head();
  const std::string end = RowKey(Table::kIncident, chain.id()).end();
  transaction.rows.scan(incident_key(chain.id(), head.expired_incident() + 1), end,
                        [&](std::string_view key, std::string_view value) {
                          pb::Incident incident;
                          incident.ParseFromArray(value.data(), static_cast<int>(value.size()));
                          if (!budget.left() || incident.last_sequence() >= head.oldest_sequence())
                            return false;
                          head.set_expired_incident(incident.position());
                          transaction.changes.erase(key);
                          return true;
                        });
}

// Readers lose the whole window at once. Its rows may take many ticks, and its row of age says how far they
// are.
void erase_window(ChainList& chain, std::string_view age_key, std::string_view age_row, Budget& budget,
                  Transaction& transaction) {
  Reader in(age_row);
  const Zone window = read_zone(in);
  uint64_t next = in.done() ? window.first : in.varint();
  chain.head().set_oldest_sequence(window.end);
  if (window.holds != 0)
    chain.head().set_expired_until(std::max(chain.head().expired_until(), window.latest));
  expire_time_index(chain.id(), chain.head(), transaction.rows, transaction.changes);
  erase_verdicts(chain.id(), window, next, budget, transaction);
  erase_incidents(chain, budget, transaction);
  if (budget.left() && next == window.end) {
    erase_zones(chain.id(), window, transaction);
    transaction.changes.erase(age_key);
  } else {
    std::string row = pack(window);
    Writer(row).varint(next);
    transaction.changes.put(age_key, std::move(row));
  }
  chain.save_alone(transaction.changes);
}

}  // namespace

bool expire(Chains& chains, Nanos retention, Transaction& transaction) {
  const Nanos clock = transaction.meta.clock();
  Budget budget(transaction.changes);
  const RowKey ages(Table::kWindowAge);
  if (clock >= retention) {
    transaction.rows.scan(ages, ages / (clock - retention + 1),
                          [&](std::string_view key, std::string_view row) {
                            const auto chain = chains.find(last_number(key));
                            if (chain != chains.end())
                              erase_window(chain->second, key, row, budget, transaction);
                            return budget.left();
                          });
  }
  for (auto& [id, chain] : chains) {
    if (!budget.left()) break;
    const Nanos open_for = clock - chain.head().window_opened();
    if (!chain.has_open_verdicts() || open_for < std::min(retention, kLongestOpenWindow)) continue;
    chain.close_window(transaction);
    chain.save(transaction.changes);
  }
  return !budget.left();
}

}  // namespace cw::ledger
