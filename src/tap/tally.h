#pragma once

#include <vector>

#include "base/legs.h"
#include "base/wire.h"
#include "tap/records.h"

// What a tap gives in place of runs to a verifier that has no time for each packet. Its size does not grow
// with the rate. See docs/internals/counting.md.
namespace cw::tap {

// What a reader wants tallied.
struct Tallying {
  Marks marks = 0;  // Packets that differ in these (tap/steering.h) are in different lanes.
  bool finds_repeats = false;

  bool operator==(const Tallying&) const = default;
};

// A count of packets, and the sum of their digests under kSumMask.
struct Total {
  int64_t count = 0;
  Sum sum = 0;

  Total operator+(const Total& other) const { return {count + other.count, (sum + other.sum) & kSumMask}; }
  Total operator-(const Total& other) const { return {count - other.count, (sum - other.sum) & kSumMask}; }
  bool operator==(const Total&) const = default;
};

// The packets of one tally that have the same marks, and the same last bits of their digests. Digests are
// keyed, so no link or tenant knows a packet's lane.
struct Lane {
  static constexpr int kBits = 6;

  uint16_t number = 0;
  Total total;
  Digest marker = 0;  // The least digest. Two taps often agree on it, wherever their tallies end.
  Total to_marker;    // Up to and with that packet.

  // Unless set, none of its packets is a copy of one that an earlier tally had since `compared_since`.
  bool repeats = false;

  Marks marks() const { return number >> kBits; }
  bool operator==(const Lane&) const = default;
};

// Consecutive runs of one log.
struct Tally {
  enum class Quality : uint8_t {
    kWhole,
    kEvicted,  // The tap no longer has the packets, so it has no lanes.
    kAliased,  // A tap above may have logged some with other digests.
  };

  uint32_t runs = 0;
  Nanos first = 0;
  Nanos last = 0;
  Nanos compared_since = 0;
  Quality quality = Quality::kWhole;
  std::vector<Lane> lanes;  // Those that have a packet, by rising number.

  bool operator==(const Tally&) const = default;
};

// Times are written as their distance from `now`. Reading fails `in` at anything that no tap could have made.
void write_tally(Writer& out, const Tally& tally, Nanos now);
Tally read_tally(Reader& in, Nanos now);

}  // namespace cw::tap
