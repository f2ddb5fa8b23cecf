#include "kernel/clock_offset.h"

#include <filesystem>
#include <fstream>

namespace cw::kernel {

// The file is about the namespace of this process's children, which it may have made and not entered.
Nanos clock_offset() {
  std::error_code ignored;
  if (!std::filesystem::equivalent("/proc/self/ns/time", "/proc/self/ns/time_for_children", ignored))
    return 0;
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (Nanos seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "boottime") return seconds * kSecond + nanoseconds;
  }
  return 0;
}

}  // namespace cw::kernel
