#pragma once

#include <cstdint>

#include "base/health.h"
#include "base/time.h"

namespace cw {

// A keyed hash of all that honest hops leave unchanged in a packet. Only the low 56 bits are used.
using Digest = uint64_t;
inline constexpr int kDigestBytes = 7;
inline constexpr Digest kDigestMask = (Digest{1} << (8 * kDigestBytes)) - 1;

// A keyed hash of a packet's connection.
using Tag = uint32_t;

// What a function may change in a packet and a live link may not. From the top it has 38 keyed bits of the
// headers around the IP packet (packet/enveloper.h), two flags, 8 bits of DSCP and ECN, and 8 of TTL. It is 0
// in capture files, whose links may change these too.
using Envelope = uint64_t;
inline constexpr int kEnvelopeBytes = 7;
inline constexpr Envelope kHeaderMask = 0xff'ffff'fffc'0000;
inline constexpr Envelope kUnpadded = 0x2'0000;    // It is not IP, and its length is in the TTL's place.
inline constexpr Envelope kNoChecksum = 0x1'0000;  // It is UDP without one.
inline constexpr Envelope kEcnMask = 0x300;
inline constexpr Envelope kTtlMask = 0xff;

// A cable pads a short frame, which is the one change that a link may make.
constexpr Envelope padded(Envelope envelope) {
  return (envelope & kUnpadded) != 0 ? envelope & kHeaderMask : envelope;
}

// As a tunnel's end passes the packet on. If it can carry a mark, it takes an outer ECT(1) or CE (RFC 6040).
constexpr Envelope decapsulated(Envelope envelope, uint8_t outer_ecn) {
  const Envelope inner = envelope & kEcnMask;
  return inner == 0 || inner == kEcnMask || outer_ecn % 2 == 0 ? envelope
                                                               : (envelope ^ inner) | outer_ecn << 8;
}

// One packet at one point of a chain.
struct Sighting {
  Digest digest = 0;
  Nanos time = 0;  // On the tap's own monotonic clock; never lower than the sighting before it.
  Tag tag = 0;
  Health health = Health::kHealthy;
  Envelope envelope = 0;

  bool operator==(const Sighting&) const = default;
};

}  // namespace cw
