#pragma once

#include "base/runtime.h"
#include "control.pb.h"
#include "operator.pb.h"

namespace cw::node {

// Asks the taps of some of a chain's ports what they see of them. A port has the worst state that any of its
// taps gives.
void poll_ports(Runtime& runtime, const pb::Chain& chain, std::vector<pb::Port> ports,
                std::function<void(pb::PortList)> done);

inline constexpr std::string_view kPortIsWatched = "watched";

}  // namespace cw::node
