#pragma once

#include <jemalloc/jemalloc.h>

#include <cstdint>

namespace cw::lab {

// What this process has allocated and not freed, with the allocator's rounding. 0 under a sanitizer,
// which has its own allocator.
inline size_t heap_bytes() {
#ifdef __SANITIZE_ADDRESS__
  return 0;
#endif
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  uint64_t refresh = 1;
  mallctl("epoch", nullptr, nullptr, &refresh, sizeof refresh);
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("stats.allocated", &bytes, &size, nullptr, 0);
  return bytes;
}

}  // namespace cw::lab
