#include "ledger/expiry.h"

#include <set>

#include "base/key.h"
#include "ledger/history.h"

namespace cw::ledger {
namespace {

// A tick's work is counted in rows changed, and takes ten or twenty milliseconds.
constexpr size_t kRowsPerTick = 4'000;
constexpr size_t kVerdictsPerRow = 16;
constexpr size_t kPassedPerRow = 16;  // Rows of age. Far fewer than a tick passes over can close at one time.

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

// Readers lose the whole window at once. Its rows may take many ticks, and its row of age says how far they
// are. Returns whether they are all gone.
bool erase_window(ChainList& chain, std::string_view age_key, std::string_view age_row, Budget& budget,
                  Transaction& transaction) {
  Reader in(age_row);
  const Zone window = read_zone(in);
  uint64_t next = in.done() ? window.first : in.varint();
  chain.head().set_oldest_sequence(window.end);
  if (window.holds != 0)
    chain.head().set_expired_until(std::max(chain.head().expired_until(), window.latest));
  expire_time_index(chain.id(), chain.head(), transaction.rows, transaction.changes);
  erase_verdicts(chain.id(), window, next, budget, transaction);
  const bool is_gone = budget.left() && next == window.end;
  if (is_gone) {
    erase_zones(chain.id(), window, transaction);
    transaction.changes.erase(age_key);
  } else {
    std::string row = pack(window);
    Writer(row).varint(next);
    transaction.changes.put(age_key, std::move(row));
  }
  chain.save_alone(transaction.changes);
  return is_gone;
}

Nanos retention_of(ChainId chain, const pb::LedgerCommand::Tick& tick) {
  const auto own = tick.retentions().find(chain);
  return own == tick.retentions().end() ? tick.retention() : own->second;
}

// The times that erase anything, each of which has a place in the rows of age. Any change starts them anew.
std::set<Nanos> take_retentions(const pb::LedgerCommand::Tick& tick, pb::LedgerMeta& meta) {
  std::set<Nanos> times{tick.retention()};
  std::string settings = std::to_string(tick.retention());
  for (const auto& [chain, time] :
       std::map<ChainId, Nanos>(tick.retentions().begin(), tick.retentions().end())) {
    times.insert(time);
    fmt::format_to(std::back_inserter(settings), " {} {}", chain, time);
  }
  times.erase(times.begin(), times.upper_bound(0));
  const std::string hash = times.empty() ? "" : Key().derive(settings).to_bytes().substr(0, sizeof(uint64_t));
  if (hash != meta.retentions()) meta.clear_expired_to();
  meta.set_retentions(hash);
  meta.mutable_expired_to()->Resize(static_cast<int>(times.size()), 0);
  return times;
}

// For the chains that have that retention time. It moves `from` on past the rows that it has dealt with.
void erase_windows(Chains& chains, const pb::LedgerCommand::Tick& tick, Nanos retention, Nanos& from,
                   Budget& budget, Transaction& transaction) {
  const Nanos end = transaction.meta.clock() - retention + 1;
  if (end <= from) return;
  const RowKey ages(Table::kWindowAge);
  const RowKey first = ages / std::exchange(from, end);
  size_t passed_over = 0;
  transaction.rows.scan(first, ages / end, [&](std::string_view key, std::string_view row) {
    const auto chain = chains.find(last_number(key));
    const bool is_own = chain != chains.end() && retention_of(chain->first, tick) == retention;
    if (!is_own && ++passed_over % kPassedPerRow == 0) budget.spend(1);
    if (budget.left() && (!is_own || erase_window(chain->second, key, row, budget, transaction))) return true;
    from = static_cast<Nanos>(raft::read_ordered(key.substr(1, sizeof(uint64_t))));
    return false;
  });
}

bool has_rows(ChainId chain, Table table, Rows& rows) {
  bool found = false;
  rows.scan(RowKey(table, chain), RowKey(table, chain).end(), [&](auto, auto) {
    found = true;
    return false;
  });
  return found;
}

// A window's row goes last of all that its verdicts had.
bool is_empty(const ChainList& chain, Rows& rows) {
  const pb::ChainHead& head = chain.head();
  return head.oldest_sequence() == chain.next_sequence() && head.hour().verdicts() == 0 &&
         std::ranges::none_of(std::array{Table::kIncident, Table::kHour, Table::kWindow},
                              [&](Table table) { return has_rows(chain.id(), table, rows); });
}

}  // namespace

bool end_lists(Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  const size_t changes_before = transaction.changes.changes().size();
  for (const ChainId id : tick.retired()) {
    const auto chain = chains.find(id);
    if (chain == chains.end() || chain->second.head().has_retired_at()) continue;
    chain->second.head().set_retired_at(transaction.meta.clock());
    chain->second.save(transaction.changes);
  }
  for (const ChainId id : tick.freed()) {
    const auto chain = chains.find(id);
    if (chain == chains.end() || !chain->second.head().erased()) continue;
    chains.erase(chain);
    transaction.changes.erase(RowKey(Table::kHead) / id);
    for (const Table table : {Table::kStep, Table::kCheckpoint, Table::kTimes}) {
      transaction.rows.scan(RowKey(table, id), RowKey(table, id).end(), [&](std::string_view key, auto) {
        transaction.changes.erase(key);
        return true;
      });
    }
  }
  return transaction.changes.changes().size() > changes_before;
}

bool expire(Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  const Nanos clock = transaction.meta.clock();
  Budget budget(transaction.changes);
  int index = 0;
  for (const Nanos retention : take_retentions(tick, transaction.meta))
    erase_windows(chains, tick, retention, transaction.meta.mutable_expired_to()->at(index++), budget,
                  transaction);
  if (index == 0) return false;
  bool overdue = false;
  for (auto& [id, chain] : chains) {
    if (!budget.left()) break;
    const Nanos retention = retention_of(id, tick);
    if (retention <= 0) continue;
    const Nanos history_end = clock - std::max(retention, tick.history());
    const bool erased = chain.head().history_from() <= history_end &&
                        expire_history(chain, history_end, [&] { return budget.left(); }, transaction);
    const Nanos open_for = clock - chain.head().window_opened();
    const bool closes = chain.has_open_verdicts() && open_for >= std::min(retention, kLongestOpenWindow);
    if (closes) chain.close_window(transaction);
    pb::ChainHead& head = chain.head();
    overdue |= closes && head.has_indexed_from() && head.grew_at() + kLongestTick <= clock - retention;
    const bool ends = head.has_retired_at() && !head.erased() && head.retired_at() <= clock - retention &&
                      is_empty(chain, transaction.rows);
    if (ends) head.set_erased(true);
    if (closes || erased || ends) chain.save(transaction.changes);
  }
  return overdue || !budget.left();
}

}  // namespace cw::ledger
