#pragma once

#include <cstdint>

#include "os/files.h"

namespace cw::io {

// The same for all processes that share a running kernel, and so its clock. It is 0 if Linux does not say.
inline uint64_t name_of_machine() {
  static const uint64_t name = [] {
    const auto id = read_file("/proc/sys/kernel/random/boot_id");
    return id ? std::hash<std::string>()(*id) : 0;
  }();
  return name;
}

}  // namespace cw::io
