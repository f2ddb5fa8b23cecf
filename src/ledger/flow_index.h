#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <map>
#include <set>
#include <vector>

#include "ledger/rows.h"

// Finds flows and connections without a row for each verdict. A presence row has a bit for each of 64
// neighbouring flows, set if the flow has a verdict in one window.
namespace cw::ledger {

struct FlowId {
  LogId log = 0;
  uint64_t flow = 0;

  auto operator<=>(const FlowId&) const = default;
  friend size_t hash_value(const FlowId& id) { return id.log + id.flow; }  // The table mixes it.
};

// The record that closes a log is also indexed as this flow, so that a read of any flow can find it.
inline constexpr uint64_t kClosingFlow = std::numeric_limits<uint64_t>::max();

inline constexpr uint64_t kBucketFlows = 64;
inline FlowId bucket_of(FlowId id) { return {id.log, id.flow - id.flow % kBucketFlows}; }
inline FlowId last_in_bucket(FlowId id) { return {id.log, bucket_of(id).flow + (kBucketFlows - 1)}; }
inline uint64_t presence_bit(FlowId id) { return uint64_t{1} << (id.flow % kBucketFlows); }
uint64_t read_presence(std::string_view value);

// A window's first sequence number completes the key.
inline RowKey presence_prefix(ChainId chain, FlowId id) {
  return RowKey(Table::kPresence, chain) / id.log / bucket_of(id).flow;
}

inline RowKey flow_key(ChainId chain, FlowId id) { return RowKey(Table::kFlow, chain) / id.log / id.flow; }

struct FlowEntry {
  FlowId id;
  uint64_t first_sequence = 0;
  Nanos first_time = 0;
  std::optional<Connection> connection;
};

// Visits a chain's flows from `first` to `last` in order, until `visit` returns false. A row holds the
// entries of consecutive flows of one bucket, and has the key of the first.
void scan_flows(Rows& rows, ChainId chain, FlowId first, FlowId last,
                const std::function<bool(const FlowEntry&)>& visit);

// The value of a kConnectionFlow row.
FlowId read_flow_id(std::string_view value);

// Writes the index rows of one chain's open window.
class FlowIndexer {
 public:
  FlowIndexer(ChainId chain, uint64_t window) : chain_(chain), window_(window) {}

  void add(const Verdict& verdict, uint64_t sequence, Rows& rows, raft::Batch& changes);

  // Writes the flows that add() has found, and the presence rows that it has changed.
  void flush(raft::Batch& changes);

 private:
  struct Presence {
    uint64_t flows = 0;
    bool changed = false;
  };

  // Returns whether the flow is new to the window.
  bool mark(FlowId id, Rows& rows);
  // Whether the flow had a row before this append.
  bool had_row(FlowId id, Rows& rows);
  void put_flows(raft::Batch& changes);

  ChainId chain_;
  uint64_t window_;
  boost::unordered_flat_map<FlowId, Presence> buckets_;  // A cache of the rows.
  std::vector<FlowId> changed_;
  std::vector<FlowEntry> new_flows_;
  // By bucket, as far as had_row() has looked. No row expires while its bucket is in the open window.
  boost::unordered_flat_map<FlowId, uint64_t> with_rows_;
};

// Erases what FlowIndexer wrote for a window that expires, or for some of its pages. Windows expire oldest
// first.
class FlowUnindexer {
 public:
  FlowUnindexer(ChainId chain, uint64_t window) : chain_(chain), window_(window) {}

  // Returns how many more rows finish() may change for it.
  size_t add(const Verdict& verdict, uint64_t sequence, raft::Batch& changes);
  void keep(const Verdict& verdict);  // A later one of the window, which stays.
  void finish(Rows& rows, raft::Batch& changes);

 private:
  void erase_flows(FlowId bucket, Rows& rows, raft::Batch& changes) const;

  ChainId chain_;
  uint64_t window_;
  std::set<FlowId> buckets_;
};

}  // namespace cw::ledger
