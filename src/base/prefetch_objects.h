#pragma once

#include <algorithm>

#include "base/prefetch.h"

// A verifier visits hundreds of chains in turn, so each one's state has left the cache by its next visit.
// These ask for it all at once, a little ahead of its use. They change nothing but the speed.
namespace cw {

inline void prefetch_bytes(const void* start, size_t size) {
  constexpr size_t kMostBytes = 16 << 10;  // The processor follows longer stretches by itself.
  const char* const bytes = static_cast<const char*>(start);
  size = std::min(size, kMostBytes);
  for (size_t offset = 0; offset < size; offset += kCacheLine) prefetch(bytes + offset);
  if (size > 0) prefetch(bytes + size - 1);
}

template <typename T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

// Of a contiguous container.
void prefetch_items(const auto& items) { prefetch_bytes(items.data(), items.size() * sizeof *items.data()); }

// Where a queue is next popped and pushed.
void prefetch_ends(const auto& items) {
  if (items.data() == nullptr) return;
  prefetch(items.data());
  prefetch(items.data() + items.size());
}

}  // namespace cw
