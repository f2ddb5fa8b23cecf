#include "base/free_memory.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

namespace cw {

void give_back_free_memory() {
#ifndef __SANITIZE_ADDRESS__
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
#endif
}

}  // namespace cw
