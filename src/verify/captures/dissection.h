#pragma once

#include <boost/container_hash/hash.hpp>
#include <vector>

#include "verify/captures/identifier.h"

namespace cw::verify {

template <typename... Parts>
uint64_t hash_of(const Parts&... parts) {
  size_t hash = 0;
  (boost::hash_combine(hash, parts), ...);
  return hash;
}

// A tunnel that a frame is in.
struct Tunnel {
  uint64_t src = 0;  // Hashes of its addresses.
  uint64_t dest = 0;
  uint64_t header = 0;  // Of its headers less lengths and IP id, which change when a segment is cut.
  uint64_t whole = 0;   // Of all its bytes around the packet inside.
};

// A frame, taken apart for comparing with frames that were captured in other ways. It owns its bytes.
struct Dissected {
  Dissected(const packet::CapturedFrame& frame, const packet::Digester& digester);
  Dissected(Dissected&&) = default;
  Dissected& operator=(Dissected&&) = default;

  // The digest of the innermost packet's first `size` bytes.
  Digest digest_of_first(size_t size, const packet::Digester& digester) const;

  std::vector<uint8_t> bytes;
  packet::Parsed outer;  // The outermost tunnel, or else the same as `inner`.
  packet::Parsed inner;
  boost::container::small_vector<Tunnel, 1> tunnels;  // Outermost first.
  uint64_t wrapping = 0;                              // Of all the tunnels' addresses; 0 with none.

  packet::Digested identity;  // As an Identifier gives it; left for the caller to set.
  Digest digest = 0;          // These are of `inner`.
  Tag tag = 0;
  packet::Chatter chatter = packet::Chatter::kNone;
  Health health = Health::kHealthy;
  Health tunnel_health = Health::kHealthy;
  bool unfinished = false;  // A checksum of `inner` is as it is before an offload fills it in.

  bool snapped = false;  // The capture holds less of the packet than there was.
  bool opaque = false;   // It is snapped before the end of its innermost IP header.

  uint64_t sender = 0;   // A hash of the link's source address, if it has one.
  uint64_t vantage = 0;  // Differs for each interface, direction and netfilter hook.
  Nanos clock = 0;
  uint64_t lost_before = 0;

 private:
  void add_tunnel(const packet::Parsed& tunnel, const packet::Parsed& inside,
                  const packet::Digester& digester);
};

}  // namespace cw::verify
