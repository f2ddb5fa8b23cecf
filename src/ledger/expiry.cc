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
constexpr Nanos kTrimEvery = 600 * kSecond;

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
  const uint64_t trimmed = transaction.rules >= 2 ? chain.head().oldest_sequence() : 0;
  chain.head().set_oldest_sequence(std::max(window.end, trimmed));
  if (window.holds != 0)
    chain.head().set_expired_until(std::max(chain.head().expired_until(), window.latest));
  expire_time_index(chain.id(), window.end, chain.head(), transaction.rows, transaction.changes);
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

// Erases the window's pages that lie wholly before `end`, while the budget lasts. The rest go with the
// window. Returns the latest date of its verdicts before `end`.
Nanos trim_window(ChainId chain, const Zone& window, uint64_t end, Budget& budget, Transaction& transaction) {
  FlowUnindexer unindexer(chain, window.first);
  Zone expired;
  const auto trim = [&](std::string_view key, std::string_view page) {
    std::vector<Verdict> verdicts;
    PageReader reader(page);
    for (Verdict verdict; reader.next(verdict);) verdicts.push_back(verdict);
    uint64_t sequence = last_number(key);
    const bool goes = sequence + verdicts.size() <= end && budget.left();
    for (const Verdict& verdict : verdicts) {
      if (sequence < end) expired.add(verdict);
      goes ? budget.spend(unindexer.add(verdict, sequence, transaction.changes)) : unindexer.keep(verdict);
      ++sequence;
    }
    if (goes) transaction.changes.erase(key);
    if (goes) budget.spend(verdicts.size() / kVerdictsPerRow);
    return true;
  };
  transaction.rows.scan(page_key(chain, window.first), page_key(chain, window.end), trim);
  unindexer.finish(transaction.rows, transaction.changes);
  return expired.latest;
}

// A window goes with its last verdict, but an earlier release's may span months. So once a verdict is overdue
// by more than a window of this release explains, all expire that the time index shows to have arrived before
// `cutoff`. Returns whether the head has changed.
bool trim_overdue(ChainList& chain, Nanos cutoff, Budget& budget, Transaction& transaction) {
  pb::ChainHead& head = chain.head();
  const uint64_t closed_end = chain.open_window().first;
  if (!head.has_indexed_from() || head.oldest_sequence() >= closed_end || cutoff <= kLongestOpenWindow ||
      cutoff < head.trimmed_to() + kTrimEvery || !budget.left())
    return false;
  const auto arrived_since = [&](Nanos clock) {
    return std::min(first_arrived_since(chain.id(), head, clock, transaction.rows), closed_end);
  };
  const uint64_t overdue = arrived_since(cutoff - kLongestOpenWindow);
  const uint64_t end = arrived_since(cutoff);
  std::vector<Zone> windows;
  const RowKey table(Table::kWindow, chain.id());
  transaction.rows.scan(table, table.end(), [&](auto, std::string_view row) {
    Reader in(row);
    const Zone window = read_zone(in);
    if (window.first < end && window.end > head.oldest_sequence()) windows.push_back(window);
    return window.first < end;
  });
  if (!windows.empty() && overdue > std::max(windows.front().first, head.indexed_from())) {
    for (const Zone& window : windows) {
      const Nanos latest = trim_window(chain.id(), window, end, budget, transaction);
      head.set_expired_until(std::max(head.expired_until(), latest));
    }
    head.set_oldest_sequence(std::max(head.oldest_sequence(), end));
    trim_time_index(chain.id(), cutoff, head, transaction.rows, transaction.changes);
  }
  if (budget.left()) head.set_trimmed_to(cutoff);
  return true;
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

void erase_rows(ChainId chain, Table table, Transaction& transaction) {
  transaction.rows.scan(RowKey(table, chain), RowKey(table, chain).end(), [&](std::string_view key, auto) {
    transaction.changes.erase(key);
    return true;
  });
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
    for (const Table table : {Table::kCheckpoint, Table::kTimes}) erase_rows(id, table, transaction);
  }
  return transaction.changes.changes().size() > changes_before;
}

void erase_freed_steps(const Chains& chains, const pb::LedgerCommand::Tick& tick, Transaction& transaction) {
  for (const ChainId id : tick.freed()) {
    if (!chains.contains(id)) erase_rows(id, Table::kStep, transaction);
  }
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
    // What this tick has closed is not in the store yet, so that waits for the next.
    const bool trims = transaction.rules >= 2;
    const bool trimmed = trims && !closes && trim_overdue(chain, clock - retention, budget, transaction);
    overdue |= trims && closes && open_for >= retention + kLongestOpenWindow;
    pb::ChainHead& head = chain.head();
    overdue |= closes && head.has_indexed_from() && head.grew_at() + kLongestTick <= clock - retention;
    const bool ends = head.has_retired_at() && !head.erased() && head.retired_at() <= clock - retention &&
                      is_empty(chain, transaction.rows);
    if (ends) head.set_erased(true);
    if (closes || trimmed || erased || ends) chain.save(transaction.changes);
  }
  return overdue || !budget.left();
}

}  // namespace cw::ledger
