#include "ledger/chain_list.h"

#include "ledger/coverage.h"
#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

Zone window_of(const pb::ChainHead& head) {
  Reader in(head.window());
  return read_zone(in);
}

}  // namespace

std::vector<Zone> page_zones(Rows& rows, ChainId chain, uint64_t from, uint64_t to) {
  std::vector<Zone> zones;
  if (from >= to) return zones;
  const RowKey table(Table::kPageZones, chain);
  rows.scan(table / (from + 1), table.end(), [&](std::string_view key, std::string_view value) {
    Reader in(value);
    while (!in.done()) {
      const Zone zone = read_zone(in);
      if (zone.end > from && zone.first < to) zones.push_back(zone);
    }
    rows.expect(in.ok(), "row of zones");
    return last_number(key) < to;
  });
  rows.expect(!zones.empty() && zones.front().first <= from && zones.back().end >= to, "row of zones");
  return zones;
}

ChainList::ChainList(ChainId id, pb::ChainHead head, const Layout& layout)
    : id_(id),
      layout_(layout),
      head_(std::move(head)),
      window_(window_of(head_)),
      tail_zone_(Zone::at(window_.end)),
      indexer_(id, window_.first) {
  PageReader reader(head_.tail());
  for (Verdict verdict; reader.next(verdict);) {
    tail_.add(verdict);
    tail_zone_.add(verdict);
  }
}

void ChainList::append(std::string_view page, Transaction& transaction) {
  raft::Batch& changes = transaction.changes;
  if (!has_open_verdicts()) head_.set_window_opened(transaction.meta.clock());
  IncidentWriter incidents(id_, head_, transaction.meta, changes);
  PageReader reader(page);
  for (Verdict verdict; reader.next(verdict);) {
    indexer_.add(verdict, next_sequence(), transaction.rows, changes);
    count_coverage(verdict, head_);
    incidents.add(verdict, next_sequence());
    tail_.add(verdict);
    tail_zone_.add(verdict);
    if (tail_.count() >= layout_.full_page || tail().size() >= layout_.full_page_bytes) seal_tail(changes);
  }
  incidents.finish();
  indexer_.flush(changes);
  if (tail_.count() >= layout_.least_page || tail().size() >= layout_.least_page_bytes) seal_tail(changes);
  put_zones(changes);
  if (head_.window_appends() >= layout_.window_appends || window_.size() >= layout_.window_verdicts) {
    close_window(transaction);
  }
}

void ChainList::seal_tail(raft::Batch& changes) {
  if (tail_.count() == 0) return;
  changes.put(page_key(id_, tail_zone_.first), tail_.bytes());
  new_zones_ += pack(tail_zone_);
  window_.add(tail_zone_);
  tail_ = {};
  tail_zone_ = Zone::at(window_.end);
}

void ChainList::put_zones(raft::Batch& changes) {
  if (new_zones_.empty()) return;
  changes.put(RowKey(Table::kPageZones, id_) / window_.end, std::exchange(new_zones_, {}));
  head_.set_window_appends(head_.window_appends() + 1);
}

void ChainList::close_window(Transaction& transaction) {
  raft::Batch& changes = transaction.changes;
  seal_tail(changes);
  put_zones(changes);
  changes.put(RowKey(Table::kWindow, id_) / window_.end, pack(window_));

  // The clock is as old as its last tick, so the window's age counts from the latest that the next may show.
  const Nanos closed_by = transaction.meta.clock() + kLongestTick;
  changes.put(RowKey(Table::kWindowAge) / closed_by / window_.end / id_, pack(window_));

  window_ = Zone::at(window_.end);
  head_.set_window_appends(0);
  indexer_ = FlowIndexer(id_, window_.first);
}

void ChainList::save(raft::Batch& changes) {
  head_.set_window(pack(window_));
  head_.set_tail(tail_.bytes());
  changes.put(RowKey(Table::kHead) / id_, head_.SerializeAsString());
}

}  // namespace cw::ledger
