#pragma once

#include "ledger/flow_index.h"
#include "ledger/page.h"
#include "ledger/protocol.h"
#include "ledger/zone.h"

namespace cw::ledger {

// What one command reads and changes.
struct Transaction {
  Rows rows;
  raft::Batch& changes;
  pb::LedgerMeta& meta;
};

// The most that one tick moves the ledger's clock.
inline constexpr Nanos kLongestTick = 10 * kSecond;

// How a list is cut. Every replica of a group must use the same. Tests shrink them.
struct Layout {
  size_t least_page = 48;  // Verdicts. A shorter tail stays in the head and waits for the next append.
  size_t full_page = 256;
  size_t least_page_bytes = 768;
  size_t full_page_bytes = 16 << 10;
  uint32_t window_appends = 64;        // A window closes after this many appends have sealed a page,
  uint64_t window_verdicts = 1 << 20;  // or at this size.
};

inline RowKey page_key(ChainId chain, uint64_t first) { return RowKey(Table::kPage, chain) / first; }

// The zones of the sealed pages that overlap [from, to), which lies within one window.
std::vector<Zone> page_zones(Rows& rows, ChainId chain, uint64_t from, uint64_t to);

// One chain's numbered list of verdicts: closed windows of pages, then the open window's pages, then the
// tail. Changes to the head reach the store with save().
class ChainList {
 public:
  // An empty head begins an empty list.
  ChainList(ChainId id, pb::ChainHead head, const Layout& layout);

  ChainId id() const { return id_; }
  const pb::ChainHead& head() const { return head_; }
  pb::ChainHead& head() { return head_; }
  uint64_t next_sequence() const { return tail_zone_.end; }

  const Zone& open_window() const { return window_; }  // Without the tail.
  const Zone& tail_zone() const { return tail_zone_; }
  const std::string& tail() const { return tail_.bytes(); }

  // `page` must be well formed.
  void append(std::string_view page, Transaction& transaction);

  bool has_open_verdicts() const { return next_sequence() > window_.first; }
  void close_window(Transaction& transaction);

  void save(raft::Batch& changes);

 private:
  void seal_tail(raft::Batch& changes);
  void put_zones(raft::Batch& changes);

  ChainId id_;
  Layout layout_;
  pb::ChainHead head_;
  Zone window_;
  Zone tail_zone_;
  PageWriter tail_;
  std::string new_zones_;  // Of the pages that this command has sealed.
  FlowIndexer indexer_;
};

}  // namespace cw::ledger
