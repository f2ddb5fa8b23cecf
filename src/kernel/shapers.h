#pragma once

#include <set>

namespace cw::kernel {

bool is_ifb(int interface);

// The indexes of the ifb devices to which an interface's filters redirect what it sends. Such a device gives
// each frame back to the interface, whose filters then all run again.
std::set<int> shapers_of(int interface);

// Whether a frame waits in one of the interface's queueing disciplines.
bool has_queue(int interface);

}  // namespace cw::kernel
