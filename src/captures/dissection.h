#pragma once

#include <vector>

#include "captures/habit.h"
#include "captures/identifier.h"
#include "captures/vitals.h"

namespace cw::verify {

inline uint64_t wrap_between(const Connection& ends, packet::Wrap wrap) {
  return hash_of(ends.src, ends.dest, wrap);
}

// A tunnel that a frame is in.
struct Tunnel {
  uint64_t ends = 0;    // A hash of its addresses.
  uint64_t header = 0;  // Of its headers less lengths and IP id, which change when a segment is cut.
  uint64_t whole = 0;   // Of all its bytes around the packet inside.
  Vitals vitals;
};

struct Mirror : Tunnel {
  packet::Parsed packet;
};

// A frame, taken apart for comparing with frames that were captured in other ways. It owns its bytes.
struct Dissected {
  using Wraps = boost::container::small_vector<uint64_t, 1>;

  Dissected(const packet::CapturedFrame& frame, const packet::Digester& digester);
  Dissected(Dissected&&) = default;
  Dissected& operator=(Dissected&&) = default;

  // The digest of the innermost packet's first `size` bytes.
  Digest digest_of_first(size_t size, const packet::Digester& digester) const;

  // The bytes from the start of that layer's frame on: the one inside a tunnel or mirror, or else the
  // captured.
  Bytes frame_of(const packet::Parsed& layer) const;

  // So many bytes of a merged frame's TCP or UDP payload, as the packet that an offload would cut from it.
  // That is likeliest to have the frame's IPv4 id plus `id_steps`.
  Dissected cut_out(uint32_t from, uint32_t size, uint16_t id_steps, const packet::Digester& digester) const;

  std::vector<uint8_t> bytes;
  packet::Parsed outer;  // The outermost tunnel, or else the same as `inner`.
  packet::Parsed inner;
  boost::container::small_vector<Tunnel, 1> tunnels;  // Outermost first.
  std::vector<Mirror> mirrors;
  Wraps wraps;            // Hashes of the addresses of each tunnel and mirror, outermost first.
  uint64_t wrapping = 0;  // Of all those; 0 with none.

  packet::Digested identity;  // As an Identifier gives it; left for the caller to set.
  Digest digest = 0;          // These are of `inner`.
  Tag tag = 0;
  packet::Chatter chatter = packet::Chatter::kNone;
  Vitals vitals;

  bool snapped = false;  // The capture holds less of the packet than there was.
  bool opaque = false;   // It is snapped before the end of its innermost IP header.

  // A hash of what follows the packet, if that is too long for padding or a switch's trailer; else 0.
  uint64_t tail = 0;
  bool partial = false;  // The tail was more segments, left for an offload, and `inner` now includes it.

  uint32_t labels = 0;  // See hash_labels().

  // Of all that follows the outermost packet, and the one in its mirror, but for zero padding and a check
  // sequence.
  uint32_t trailer_size = 0;
  uint64_t trailer = 0;  // A hash.

  uint64_t sender = 0;   // A hash of the link's source address, if it has one.
  uint64_t vantage = 0;  // Differs for each interface, direction and netfilter hook.
  Nanos clock = 0;
  uint64_t lost_before = 0;

  // Set by cut_out(): no capture holds this very packet.
  struct Origin {
    uint32_t from = 0;
    uint16_t id_steps = 0;
  };
  std::optional<Origin> origin;

 private:
  Dissected(const Dissected&) = default;

  void mend_length(packet::Layers& layers, packet::Link link);
  Tunnel tunnel_of(std::span<const packet::Parsed> layers, const packet::Digester& digester) const;
};

// Whether the frame shows an offload's traces, and so may stand for several packets on the wire.
bool looks_merged(const Dissected& frame);

}  // namespace cw::verify
