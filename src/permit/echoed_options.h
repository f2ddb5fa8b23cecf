#pragma once

#include "permit/change.h"

namespace cw::packet {

// Whether the IP options, extension headers and TCP options of a reset or an ICMP error, and of its quote,
// are those of the packet that it answers. It may lack any, and fill in those that are there to be filled in.
bool echoes_options(const Shape& dropped, const Shape& answer, Permissions allowed);

}  // namespace cw::packet
