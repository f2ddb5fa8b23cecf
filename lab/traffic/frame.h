#pragma once

#include <optional>
#include <span>

#include "lab/traffic/mix.h"

// The bytes of made-up packets. Each frame ends in a serial number, by which the lab knows it again.
// Checksums are right, and cost the same at any size because the rest of the payload is zeros.
namespace cw::lab {

// Writes an Ethernet frame of `offer.size` bytes.
void write_frame(const Offer& offer, uint32_t serial, uint8_t* out);

// For frames that write_frame() made, also after alter_frame().
uint32_t serial_of(Bytes frame);
Offer offer_of(Bytes frame);

// Changes the payload of such a frame, and keeps its checksums right.
void alter_frame(std::span<uint8_t> frame);

// Tells any two frames apart, short of a one in 2^32 accident.
uint32_t fingerprint(Bytes frame);

}  // namespace cw::lab
