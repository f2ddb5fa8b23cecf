#pragma once

#include <cstdint>
#include <map>
#include <set>

namespace cw::kernel {

bool is_ifb(int interface);

// The indexes of the ifb devices to which an interface's filters redirect what it sends. Such a device gives
// each frame back to the interface, whose filters then all run again.
std::set<int> shapers_of(int interface);

// The frames that wait in the interface's queueing disciplines.
uint64_t queue_length(int interface);
inline bool has_queue(int interface) { return queue_length(interface) != 0; }

// The frames that each interface's queueing disciplines have dropped, by its index. A merged frame is one.
std::map<int, uint32_t> queue_drops();

}  // namespace cw::kernel
