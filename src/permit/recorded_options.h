#pragma once

#include "base/wire.h"

// The IPv4 options in which each router records its address or its time (RFC 791).
namespace cw::packet {

// Whether both lists have such options, and those differ.
bool records_differ(Bytes a, Bytes b);

// Whether the second list is the first, with at most one more record in each such option.
bool is_recorded_in(Bytes entered, Bytes left);

}  // namespace cw::packet
