#include "lab/check/connection_ids.h"

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>

#include "packet/tag_hash.h"

namespace cw::lab {

class ConnectionIds::Tags {
 public:
  explicit Tags(const Key& key) : first_(key), key_(key) { tables_.emplace_back(key); }

  uint64_t number_of(const Connection& connection) {
    const uint64_t number = connection_id(connection) << 32 | first_(connection);
    if (!following_) return number;
    const std::scoped_lock lock(mutex_);
    if (!seen_.emplace(number, connection).second) return number;
    for (Table& table : tables_) enter(table, number, connection);
    return number;
  }

  void follow(const Key& key) {
    const std::scoped_lock lock(mutex_);
    following_ = true;
    if (std::exchange(key_, key) == key) return;
    Table& table = tables_.emplace_back(key);
    for (const auto& [number, connection] : seen_) enter(table, number, connection);
  }

  std::vector<uint64_t> kin(uint64_t number) {
    if (!following_) return {};
    const std::scoped_lock lock(mutex_);
    const auto entry = kin_.find(number);
    if (tables_.size() == 1 || entry == kin_.end()) return {};
    return {entry->second.begin(), entry->second.end()};
  }

 private:
  // The connections by their tags under one key.
  struct Table {
    explicit Table(const Key& key) : tag_of(key) {}

    packet::TagHash tag_of;
    std::unordered_multimap<Tag, uint64_t> numbers;
  };

  void enter(Table& table, uint64_t number, const Connection& connection) {
    const Tag tag = table.tag_of(connection);
    for (auto [other, end] = table.numbers.equal_range(tag); other != end; ++other) {
      kin_[number].insert(other->second);
      kin_[other->second].insert(number);
    }
    table.numbers.emplace(tag, number);
  }

  const packet::TagHash first_;
  std::atomic<bool> following_ = false;
  std::mutex mutex_;  // Guards the rest.
  Key key_;
  std::deque<Table> tables_;
  boost::unordered_flat_map<uint64_t, Connection> seen_;
  std::map<uint64_t, std::set<uint64_t>> kin_;
};

ConnectionIds::ConnectionIds(const Key& chain_key) : tags_(std::make_shared<Tags>(chain_key)) {}

uint64_t ConnectionIds::of(const Connection& connection) const {
  return tags_ ? tags_->number_of(connection) : connection_id(connection);
}

void ConnectionIds::follow(const Key& chain_key) const {
  if (tags_) tags_->follow(chain_key);
}

std::vector<uint64_t> ConnectionIds::kin(uint64_t number) const {
  return tags_ ? tags_->kin(number) : std::vector<uint64_t>{};
}

}  // namespace cw::lab
