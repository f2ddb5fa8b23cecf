#pragma once

#include <cstddef>
#include <vector>

// A verifier visits thousands of chains in turn, several times a second, so each one's state has left the
// cache by its next visit. These ask for it a little ahead of its use. They change nothing but the speed.
namespace cw::verify {

inline constexpr size_t kCacheLine = 64;

// GCC deletes a call of a function that does nothing but prefetch, unless that has some other effect.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

inline void prefetch_bytes(const void* start, size_t size) {
  if (size == 0) return;
  const char* bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLine) prefetch_line(bytes + offset);
  prefetch_line(bytes + size - 1);
}

template <typename T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

template <typename T>
void prefetch_items(const std::vector<T>& items) {
  prefetch_bytes(items.data(), items.size() * sizeof(T));
}

}  // namespace cw::verify
