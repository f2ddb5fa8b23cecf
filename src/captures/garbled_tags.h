#pragma once

#include "packet/parser.h"

namespace cw::verify {

// Whether a cooked frame's packet lies a VLAN tag or two away from where its header says. libpcap puts the
// tag that Linux took off back in the wrong place, or leaves a part of an inner one.
bool has_garbled_tags(Bytes frame, packet::Link link);

}  // namespace cw::verify
