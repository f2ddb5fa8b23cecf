#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/sighting.h"
#include "verify/prefetch.h"

namespace cw::verify {

// A map from tags to large values that come and go quickly. The values lie apart from the index, which keeps
// it small, and a value can be fetched into the cache ahead of its use. Adding invalidates references.
template <typename T>
class TagMap {
 public:
  size_t size() const { return index_.size(); }
  bool empty() const { return index_.empty(); }

  T* find(Tag tag) {
    const auto found = index_.find(tag);
    return found == index_.end() ? nullptr : &values_[found->second];
  }

  void prefetch(Tag tag) { prefetch_object(find(tag)); }

  // Replaces any value that the tag has.
  T& put(Tag tag, T value) {
    const auto [entry, is_new] = index_.try_emplace(tag, values_.size());
    if (is_new && free_.empty()) return values_.emplace_back(std::move(value));
    if (is_new) {
      entry->second = free_.back();
      free_.pop_back();
      if (free_.size() >= kAhead) prefetch_object(&values_[free_[free_.size() - kAhead]]);
    }
    return values_[entry->second] = std::move(value);
  }

  std::optional<T> take(Tag tag) {
    const auto found = index_.find(tag);
    if (found == index_.end()) return std::nullopt;
    free_.push_back(found->second);
    index_.erase(found);
    return std::move(values_[free_.back()]);
  }

  void clear() { *this = {}; }

  template <typename Visit>
  void for_each(Visit visit) {
    for (const auto& [tag, place] : index_) visit(values_[place]);
  }

  // How many steps ahead of its use a value is best asked for.
  static constexpr size_t kAhead = 8;

 private:
  boost::unordered_flat_map<Tag, uint32_t> index_;
  std::vector<T> values_;
  std::vector<uint32_t> free_;  // Places in `values_`.
};

}  // namespace cw::verify
