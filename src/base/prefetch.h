#pragma once

#include <cstddef>

namespace cw {

inline constexpr size_t kCacheLine = 64;

// Starts to load the `Bytes` that begin at `object` into the cache. Any address is safe.
template <size_t Bytes>
void prefetch(const void* object) {
#pragma GCC unroll 8
  for (size_t at = 0; at < Bytes; at += kCacheLine) __builtin_prefetch(static_cast<const char*>(object) + at);
}

}  // namespace cw
