#pragma once

#include <set>

namespace cw::kernel {

// The indexes of the ifb devices to which an interface's filters redirect what it sends. Such a device gives
// each frame back to the interface, whose filters then all run again.
std::set<int> shapers_of(int interface);

}  // namespace cw::kernel
