#pragma once

#include "ledger/flow_index.h"

namespace cw::ledger {

// The connections of the flows that were read lately. Only a flow's first verdict holds its connection, and a
// reader gets it with every one. A flow's row never changes, so nothing here goes stale.
class ConnectionCache {
 public:
  // It holds up to twice `flows`, at about 40 bytes each.
  explicit ConnectionCache(size_t flows = 1 << 20) : limit_(flows) {}

  // For a flow whose first verdict is saved. Null if its row has expired. The pointer lasts until the next
  // call. Adds the rows that it had to read to `rows_read`.
  const Connection* find(ChainId chain, FlowId id, Rows& rows, size_t& rows_read);

  void prefetch(ChainId chain, FlowId id) const;

 private:
  struct Key {
    LogId log = 0;
    uint64_t first_flow = 0;
    ChainId chain = 0;

    bool operator==(const Key&) const = default;
    friend size_t hash_value(const Key& key) {
      return key.log + key.first_flow + (uint64_t{key.chain} << 32);
    }
  };

  // Neighbouring flows, with a bit for each as in a presence row.
  struct Bucket {
    uint64_t present = 0;
    uint64_t absent = 0;
    std::vector<Connection> connections;  // Of those present, in order.

    const Connection* at(uint64_t bit) const;
  };

  Bucket& use(const Key& key);
  size_t fill(const Key& key, Bucket& bucket, Rows& rows);

  // When the newer generation is full it replaces the older. A bucket that is used moves to the newer.
  boost::unordered_flat_map<Key, Bucket> newer_;
  boost::unordered_flat_map<Key, Bucket> older_;
  size_t newer_flows_ = 0;
  size_t limit_;
};

}  // namespace cw::ledger
