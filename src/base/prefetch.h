#pragma once

#include <cstddef>
#include <cstdint>

namespace cw {

inline constexpr size_t kCacheLine = 64;

// Starts to load the `Bytes` that begin at `object` into the cache. Any address is safe.
//
// Not __builtin_prefetch: GCC takes a function that does nothing else for a pure one, and drops calls to it.
template <size_t Bytes = 1>
void prefetch(const void* object) {
#pragma GCC unroll 16
  for (size_t at = 0; at < Bytes; at += kCacheLine)
    asm volatile("prefetcht0 (%0)" : : "r"(reinterpret_cast<uintptr_t>(object) + at));
}

// The same for a line that is about to be written, and that another core may have.
inline void prefetch_to_write(const void* object) { asm volatile("prefetchw (%0)" : : "r"(object)); }

}  // namespace cw
