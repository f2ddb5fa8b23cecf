#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/wire.h"

namespace cw::kernel {

std::string kind_of(int interface);  // Such as "veth". Empty for a card.
inline bool is_ifb(int interface) { return kind_of(interface) == "ifb"; }

// Whether a filter with these attributes only mirrors frames, and passes them on to the next.
bool only_mirrors(Bytes filter);

// The indexes of the ifb devices to which an interface's filters redirect what it sends. Such a device gives
// each frame back to the interface, whose filters then all run again.
std::set<int> shapers_of(int interface);

// The frames that wait in the interface's queueing disciplines.
uint64_t queue_length(int interface);
inline bool has_queue(int interface) { return queue_length(interface) != 0; }

// All packets that have come to the qdisc which Linux gave the interface. Nothing if it has another, or none.
std::optional<uint64_t> packets_ever_queued(int interface);

// The frames that each interface's queueing disciplines have dropped, by its index. A merged frame is one.
std::map<int, uint32_t> queue_drops();

}  // namespace cw::kernel
