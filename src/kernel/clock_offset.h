#pragma once

#include "base/time.h"

namespace cw::kernel {

// How far this process's monotonic clock is ahead of the one that programs read. It is 0 outside a time
// namespace.
Nanos clock_offset();

}  // namespace cw::kernel
