#pragma once

#include <optional>
#include <span>

#include "lab/traffic/mix.h"

// The bytes of made-up packets. Each frame ends in a serial number, by which the lab knows it again.
// Checksums are right, and cost the same at any size because the rest of the payload is zeros.
namespace cw::lab {

// Writes an Ethernet frame of `offer.size` bytes.
void write_frame(const Offer& offer, uint32_t serial, uint8_t* out);

// Makes such a frame an identical copy with a serial of its own. That is kept in the Ethernet source address,
// so copies are identical to a function, and differ in their envelopes on a link.
void number_copy(std::span<uint8_t> frame, uint32_t serial);

// For frames that write_frame() made, also after the changes here.
uint32_t serial_of(Bytes frame);
uint32_t own_serial_of(Bytes frame);  // A copy's is not its original's.
Offer offer_of(Bytes frame);

// Changes the payload of such a frame, and keeps its checksums right.
void alter_frame(std::span<uint8_t> frame);

// Changes what is around the contents of such a frame in VXLAN: by `choice`, a reserved VXLAN bit, the
// destination's Ethernet address or the TTL.
void alter_envelope(std::span<uint8_t> datagram, uint64_t choice);

// Tells any two frames apart, short of a one in 2^32 accident.
uint32_t fingerprint(Bytes frame);

}  // namespace cw::lab
