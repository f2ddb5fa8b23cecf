#include "ledger/time_index.h"

#include <numeric>

namespace cw::ledger {
namespace {

constexpr int kEntriesInRow = 32;

// If a chain was behind for longer than these hold, a period that ends in that time has no end.
constexpr int kMostRowsSearched = 4096;

uint64_t second_of(Nanos clock) { return std::max<Nanos>(clock, 0) / kSecond; }

RowKey row_at(ChainId chain, Nanos clock) { return RowKey(Table::kTimes, chain) / second_of(clock); }

struct Entry {
  Nanos end = kSecond;  // Of its second.
  uint64_t sequence = 0;
  Nanos complete_at = kLongAgo;
};

// The first entry that is wanted, of those whose seconds end after `clock`.
uint64_t find(ChainId chain, const pb::ChainHead& head, Nanos clock, Rows& rows, const auto& is_wanted) {
  uint64_t found = UINT64_MAX;
  const auto search = [&](const pb::TimeIndex& index) {
    Entry entry;
    for (int i = 0; i < index.seconds_size() && found == UINT64_MAX; ++i) {
      entry.end += static_cast<Nanos>(index.seconds(i)) * kSecond;
      entry.sequence += index.sequences(i);
      entry.complete_at = index.lags(i) == 0 ? kLongAgo : entry.end - index.lags(i) * kLagUnit;
      if (entry.end > clock && is_wanted(entry)) found = entry.sequence;
    }
  };
  int searched = 0;
  rows.scan(row_at(chain, clock), RowKey(Table::kTimes, chain).end(), [&](auto, std::string_view row) {
    const auto index = parse_message<pb::TimeIndex>(std::string(row));
    const bool sound = index && index->seconds_size() == index->sequences_size() &&
                       index->seconds_size() == index->lags_size();
    rows.expect(sound, "index of times");
    if (sound) search(*index);
    return found == UINT64_MAX && ++searched < kMostRowsSearched;
  });
  search(head.times());
  return found;
}

}  // namespace

void index_arrival(ChainId chain, const Arrival& arrival, uint64_t sequence, pb::ChainHead& head,
                   raft::Batch& changes) {
  const bool is_first = !head.has_indexed_from();
  if (is_first) head.set_indexed_from(sequence);
  if (is_first || !head.has_times() || second_of(arrival.clock) != second_of(head.grew_at())) {
    if (head.times().seconds_size() == kEntriesInRow) seal_time_index(chain, head, changes);
    pb::TimeIndex& index = *head.mutable_times();
    const auto add = [](uint64_t value, auto& rises) {
      rises.Add(value - std::reduce(rises.begin(), rises.end()));
    };
    add(second_of(arrival.clock), *index.mutable_seconds());
    add(sequence, *index.mutable_sequences());
    const Nanos rest_of_second = kSecond - arrival.clock % kSecond;
    index.add_lags(arrival.age == kUnknownAge ? 0 : lag_of(arrival.age * kMillisecond + rest_of_second));
  }
  head.set_grew_at(arrival.clock);
}

void seal_time_index(ChainId chain, pb::ChainHead& head, raft::Batch& changes) {
  if (!head.has_times()) return;
  changes.put(row_at(chain, head.grew_at()) / head.times().sequences(0), head.times().SerializeAsString());
  head.clear_times();
}

void expire_time_index(ChainId chain, uint64_t end, pb::ChainHead& head, Rows& rows, raft::Batch& changes) {
  const RowKey table(Table::kTimes, chain);
  rows.scan(row_at(chain, head.expired_before() - 1), table.end(), [&](std::string_view key, auto) {
    if (last_number(key) >= end) return false;
    const uint64_t second = last_number(key.substr(0, key.size() - sizeof(uint64_t)));
    head.set_expired_before(static_cast<Nanos>(second + 1) * kSecond);
    changes.erase(key);
    return true;
  });
}

void trim_time_index(ChainId chain, Nanos clock, pb::ChainHead& head, Rows& rows, raft::Batch& changes) {
  if (clock <= head.expired_before()) return;
  rows.scan(row_at(chain, head.expired_before() - 1), row_at(chain, clock), [&](std::string_view key, auto) {
    changes.erase(key);
    return true;
  });
  head.set_expired_before(clock / kSecond * kSecond);
}

uint64_t first_arrived_since(ChainId chain, const pb::ChainHead& head, Nanos clock, Rows& rows) {
  return find(chain, head, clock, rows, [](const Entry&) { return true; });
}

uint64_t first_complete_past(ChainId chain, const pb::ChainHead& head, Nanos clock, Rows& rows) {
  return find(chain, head, clock, rows, [&](const Entry& entry) { return entry.complete_at >= clock; });
}

}  // namespace cw::ledger
