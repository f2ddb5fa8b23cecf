#pragma once

#include <cstdint>

#include "base/time.h"

namespace cw {

// A keyed hash of all that honest hops leave unchanged in a packet. Only the low 56 bits are used.
using Digest = uint64_t;
inline constexpr int kDigestBytes = 7;
inline constexpr Digest kDigestMask = (Digest{1} << (8 * kDigestBytes)) - 1;

// A keyed hash of a packet's connection.
using Tag = uint32_t;

// The state of the fields that the digest leaves out. Healthy at one tap and dead at a later one is a
// modification; honest routers can take a weak packet to dead.
enum class Health : uint8_t {
  kHealthy,
  kWeak,  // A TTL of 2 to 8, or a checksum that a cut-off capture does not let us check.
  kDead,  // A TTL of 0 or 1, or a wrong checksum.
};

// What a function may change in a packet and a live link may not. From the top it has 40 keyed bits of the
// headers around the IP packet (packet/enveloper.h), 8 of DSCP and ECN, and 8 of TTL. It is 0 in capture
// files, whose links may change these too.
using Envelope = uint64_t;
inline constexpr int kEnvelopeBytes = 7;
inline constexpr Envelope kHeaderMask = 0xff'ffff'ffff'0000;
inline constexpr Envelope kTtlMask = 0xff;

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
