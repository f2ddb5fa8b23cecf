#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/time.h"

namespace cw::packet {

// Values by a keyed hash. It keeps at least the last kGeneration that were put within `memory`.
template <typename T>
class RecentTable {
 public:
  static constexpr size_t kGeneration = 1 << 16;

  explicit RecentTable(Nanos memory) : memory_(memory) {}

  // What either returns lasts until the next put().
  const T* find(uint64_t key) const {
    for (const auto* table : {&recent_, &older_}) {
      if (const auto found = table->find(key); found != table->end()) return &found->second;
    }
    return nullptr;
  }

  T* find(uint64_t key) { return const_cast<T*>(std::as_const(*this).find(key)); }

  T& put(uint64_t key, T value, Nanos time) {
    return put(key, std::move(value), time, [](const T&) {});
  }

  // `push_out` is shown each value that has to make room.
  T& put(uint64_t key, T value, Nanos time, const auto& push_out) {
    if (recent_.size() == kGeneration || time > recent_since_ + memory_) {
      for (const auto& [its_key, old] : older_) {
        if (its_key != key && !recent_.contains(its_key)) push_out(old);
      }
      older_ = std::exchange(recent_, {});
      recent_since_ = time;
    }
    return recent_.insert_or_assign(key, std::move(value)).first->second;
  }

  void erase(uint64_t key) {
    recent_.erase(key);
    older_.erase(key);
  }

  size_t bytes() const {
    return (recent_.bucket_count() + older_.bucket_count()) * (sizeof(uint64_t) + sizeof(T));
  }

  void keep(auto& snapshot) { snapshot(recent_, older_, recent_since_); }

 private:
  Nanos memory_;
  boost::unordered_flat_map<uint64_t, T> recent_;
  boost::unordered_flat_map<uint64_t, T> older_;
  Nanos recent_since_ = kLongAgo;
};

}  // namespace cw::packet
