#pragma once

#include "kernel/programs/layout.h"
#include "packet/layers.h"

// What a frame leaves to a network card. A tap does that work on its copy, and must mend nothing else by it.
namespace cw::kernel {

// Whether a receiver takes a merged TCP frame whose IP length is 0. Linux does so from 6.3 in IPv4, and from
// 7.0 in IPv6.
struct ZeroLengths {
  bool ipv4 = false;
  bool ipv6 = false;

  static ZeroLengths of_this_kernel();
};

// Whether each IP packet of these layers says that it ends where `frame` does.
bool states_its_length(const packet::Layers& layers, Bytes frame, ZeroLengths taken);

// Whether the checksums and the UDP length in one layer of a merged frame let it arrive, both whole and in
// pieces. `flags` are its Record's.
bool has_sound_checksums(const packet::Parsed& layer, bool is_tunnel, uint8_t flags);

// Fills in the one checksum that the kernel has left unfinished, from what the field holds, as a card would.
// The layers lie in `frame`.
void finish_checksum(packet::Layers layers, std::span<uint8_t> frame);

// The same where it is known what the checksum covers, and at which offset in that it lies.
void finish_checksum(std::span<uint8_t> covered, size_t at);

}  // namespace cw::kernel
