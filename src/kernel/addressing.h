#pragma once

#include "base/point.h"
#include "kernel/programs/layout.h"
#include "packet/parser.h"

// Whether the headers that a link has put on a frame let it reach whoever is behind a point. Lengths and
// checksums are the caller's.
namespace cw::kernel {

// True if the point names no receiver.
bool reaches_plainly(const Ends& ends, Bytes frame);

// `outer` was parsed from `frame`, which is the record's or the start of its train. It has a UDP header.
bool reaches_by_tunnel(const Ends& ends, const Record& record, Bytes frame, const packet::Parsed& outer);

// The same for a frame that has IPv4 right behind its Ethernet header, with a TTL and a source port, and with
// no options and no reserved bit.
bool reaches_by_usual_tunnel(const Ends& ends, const Record& record, Bytes frame);

uint8_t ecn_of(const packet::Parsed& packet);

// A tunnel's end drops a packet that was marked as congested, if it cannot pass the mark on (RFC 6040).
bool is_dropped_for_congestion(const Ends& ends, const packet::Parsed& outer, Bytes datagram);

}  // namespace cw::kernel
