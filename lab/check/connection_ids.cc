#include "lab/check/connection_ids.h"

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

namespace cw::lab {

// Under the first key, a flow's number is its tag. Under a later one, each tag takes the number that its
// first connection had, or the next that is free.
class ConnectionIds::Tags {
 public:
  explicit Tags(const Key& key) : first_(key), key_(key) {}

  uint32_t flow_of(const Connection& connection) {
    uint32_t number = first_.tag(connection);
    if (!rotated_) return number;
    const std::scoped_lock lock(mutex_);
    const auto [entry, fresh] = numbers_.try_emplace(newest_->tag(connection));
    if (!fresh) return entry->second;
    while (!taken_.insert(number).second) ++number;
    return entry->second = number;
  }

  void follow(const Key& key) {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(key_, key) == key) return;
    newest_.emplace(key);
    numbers_.clear();
    taken_.clear();
    rotated_ = true;
  }

 private:
  const packet::Digester first_;
  std::atomic<bool> rotated_ = false;
  std::mutex mutex_;  // Guards the rest.
  Key key_;
  std::optional<packet::Digester> newest_;
  boost::unordered_flat_map<Tag, uint32_t> numbers_;
  boost::unordered_flat_set<uint32_t> taken_;
};

ConnectionIds::ConnectionIds(const Key& chain_key) : tags_(std::make_shared<Tags>(chain_key)) {}

uint64_t ConnectionIds::of(const Connection& connection) const {
  const uint64_t id = connection_id(connection);
  return tags_ ? id << 32 | tags_->flow_of(connection) : id;
}

void ConnectionIds::follow(const Key& chain_key) const {
  if (tags_) tags_->follow(chain_key);
}

}  // namespace cw::lab
