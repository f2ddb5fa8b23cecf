#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

namespace cw {

// An ordered map that finds a key by its hash. A search of a tree misses the cache at each level.
template <typename Key, typename Value>
class IndexedMap {
 public:
  using Tree = std::map<Key, Value>;

  IndexedMap() = default;
  IndexedMap(const IndexedMap&) = delete;
  IndexedMap& operator=(const IndexedMap&) = delete;

  auto begin() { return tree_.begin(); }
  auto end() { return tree_.end(); }
  auto begin() const { return tree_.begin(); }
  auto end() const { return tree_.end(); }
  auto rbegin() const { return tree_.rbegin(); }
  auto upper_bound(const Key& key) const { return tree_.upper_bound(key); }
  bool empty() const { return tree_.empty(); }
  size_t size() const { return tree_.size(); }

  bool contains(const Key& key) const { return index_.contains(key); }
  Value& at(const Key& key) { return index_.at(key)->second; }
  const Value& at(const Key& key) const { return index_.at(key)->second; }
  Tree::iterator find(const Key& key) {
    const auto found = index_.find(key);
    return found == index_.end() ? tree_.end() : found->second;
  }
  Tree::const_iterator find(const Key& key) const {
    const auto found = index_.find(key);
    return found == index_.end() ? tree_.end() : typename Tree::const_iterator(found->second);
  }

  template <typename... Arguments>
  auto try_emplace(const Key& key, Arguments&&... arguments) {
    const auto added = tree_.try_emplace(key, std::forward<Arguments>(arguments)...);
    if (added.second) index_.emplace(key, added.first);
    return added;
  }
  void erase(Tree::iterator entry) {
    index_.erase(entry->first);
    tree_.erase(entry);
  }
  void clear() {
    index_.clear();
    tree_.clear();
  }

 private:
  Tree tree_;
  boost::unordered_flat_map<Key, typename Tree::iterator> index_;
};

}  // namespace cw
