#include "ledger/connection_cache.h"

#include <bit>

#include "base/prefetch.h"

namespace cw::ledger {
namespace {

constexpr size_t kBucketOverhead = 3;  // In flows.

}  // namespace

const Connection* ConnectionCache::find(ChainId chain, FlowId id, Rows& rows, size_t& rows_read) {
  const Key key{id.log, bucket_of(id).flow, chain};
  const uint64_t bit = presence_bit(id);
  Bucket& bucket = use(key);
  if (((bucket.present | bucket.absent) & bit) == 0) {
    rows_read += fill(key, bucket, rows);
    if (rows.status()) bucket.absent |= bit & ~bucket.present;
  }
  return bucket.at(bit);
}

void ConnectionCache::prefetch(ChainId chain, FlowId id) const {
  const auto found = newer_.find({id.log, bucket_of(id).flow, chain});
  const Connection* connection = found != newer_.end() ? found->second.at(presence_bit(id)) : nullptr;
  if (connection == nullptr) return;
  cw::prefetch(connection);
  cw::prefetch(&connection->vlans.back());  // Most lie in two cache lines.
}

const Connection* ConnectionCache::Bucket::at(uint64_t bit) const {
  return (present & bit) == 0 ? nullptr : &connections[std::popcount(present & (bit - 1))];
}

ConnectionCache::Bucket& ConnectionCache::use(const Key& key) {
  if (const auto found = newer_.find(key); found != newer_.end()) return found->second;
  if (newer_flows_ >= limit_) {
    older_ = std::exchange(newer_, {});
    newer_flows_ = 0;
  }
  Bucket& bucket = newer_[key];
  if (const auto found = older_.find(key); found != older_.end()) {
    bucket = std::move(found->second);
    older_.erase(found);
  }
  newer_flows_ += kBucketOverhead + bucket.connections.size();
  return bucket;
}

// Returns the rows that it read, counting the search for the first as one.
size_t ConnectionCache::fill(const Key& key, Bucket& bucket, Rows& rows) {
  newer_flows_ -= bucket.connections.size();
  bucket.present = 0;
  bucket.connections.clear();
  const FlowId first{key.log, key.first_flow};
  scan_flows(rows, key.chain, first, last_in_bucket(first), [&](const FlowEntry& entry) {
    if (entry.connection && (bucket.present & presence_bit(entry.id)) == 0) {
      bucket.present |= presence_bit(entry.id);
      bucket.connections.push_back(*entry.connection);
    }
    return true;
  });
  bucket.connections.shrink_to_fit();
  newer_flows_ += bucket.connections.size();
  return bucket.connections.size() + 1;
}

}  // namespace cw::ledger
