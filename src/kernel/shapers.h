#pragma once

#include <cstdint>
#include <set>

namespace cw::kernel {

bool is_ifb(int interface);

// The indexes of the ifb devices to which an interface's filters redirect what it sends. Such a device gives
// each frame back to the interface, whose filters then all run again.
std::set<int> shapers_of(int interface);

// The frames that wait in the interface's queueing disciplines.
uint64_t queue_length(int interface);
inline bool has_queue(int interface) { return queue_length(interface) != 0; }

}  // namespace cw::kernel
