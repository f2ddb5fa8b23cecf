#pragma once

#include "permit/change.h"

namespace cw::packet {

enum class Echo : uint8_t { kOther, kFilledIn, kSame };

// Whether the IP options, extension headers and TCP options of a reset or an ICMP error, and of its quote,
// are those of the packet that it answers. It may lack any, and fill in those that are there to be filled in.
Echo echo_of_options(const Shape& dropped, const Shape& answer, Permissions allowed);

}  // namespace cw::packet
