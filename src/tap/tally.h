#pragma once

#include <vector>

#include "base/legs.h"
#include "base/wire.h"
#include "tap/packed_packets.h"

// What a tap gives in place of a run to a verifier that has no time to judge each packet. See
// src/verify/counting.md.
namespace cw::tap {

// What a reader wants tallied.
struct Tallying {
  Marks marks = 0;             // Those of each packet's (tap/steering.h) that it needs.
  uint32_t most = UINT32_MAX;  // Names in one answer, but for the run that passes it.
  bool formers = false;        // Also by the key before, where the tap has that.
  bool accesses = false;       // These two are from edition 6.
  bool levels = false;

  bool operator==(const Tallying&) const = default;
};

// One run, with only the names and envelopes of its packets, and their rough times.
struct Tally {
  static constexpr Nanos kLongestStretch = 10 * kMillisecond;
  static constexpr int kMarksAt = 8 * kDigestBytes;

  // Consecutive packets.
  struct Stretch {
    uint32_t packets = 0;
    Nanos first = 0;
    Nanos last = 0;

    bool operator==(const Stretch&) const = default;
  };

  // Consecutive packets with one envelope.
  struct Alike {
    void add_to(std::vector<Alike>& list) const {
      if (list.empty() || list.back().envelope != envelope || list.back().health != health ||
          list.back().is_unentered != is_unentered || list.back().is_harmed != is_harmed)
        return list.push_back(*this);
      list.back().packets += packets;
    }

    uint32_t packets = 0;
    Health health = Health::kHealthy;
    bool is_unentered = false;  // As in the run.
    Envelope envelope = 0;
    bool is_harmed = false;  // Likewise.

    bool operator==(const Alike&) const = default;
  };

  // The same packets by the key before.
  struct Former {
    static constexpr uint64_t kIsNotIp = uint64_t{1} << kMarksAt;

    std::vector<uint64_t> names;  // With that flag in place of the marks.
    std::vector<Alike> envelopes;
    std::vector<RoutedHeader> routed;
    std::vector<Digest> alias_names;

    bool operator==(const Former&) const = default;
  };

  // `packets` are the run's, or none if the tap has let them go.
  static Tally of(Run run, const PackedPackets& packets, Tallying wanted);

  bool is_evicted() const { return names.empty() && stretches.front().packets > 0; }
  size_t weight() const {
    return 1 + names.size() + accesses.size() / 2 + stretches.size() + envelopes.size() +
           2 * (ties.size() + routed.size() + marked.size()) + alias_names.size() +
           former.alias_names.size() + former.names.size() + former.envelopes.size() +
           2 * former.routed.size();
  }

  std::vector<Stretch> stretches;    // At least one. An empty or evicted run has just one, of any length.
  std::vector<uint64_t> names;       // Each packet's digest, with its marks above.
  std::vector<Alike> envelopes;      // Of all those.
  std::vector<RoutedHeader> routed;  // As in the run, without the former ones.
  uint32_t aliases = 0;              // A tap above may have logged so many with other digests.
  std::vector<Digest> alias_names;   // Those, for each packet or for none. It is 0 if that has none.
  Ties ties;
  std::vector<Marked> marked;      // As in the run.
  std::vector<uint32_t> accesses;  // If they are wanted: each packet's Access::print().
  std::vector<uint8_t> levels;     // Likewise, the ShedShare::level_of() its tag.
  Former former;                   // Empty unless it is wanted, and the tap has it for every packet.

  bool operator==(const Tally&) const = default;
};

// Times are written as their distance from `now`. Reading fails `in` at anything that no tap could have made.
void write_tally(Writer& out, const Tally& tally, Nanos now);
Tally read_tally(Reader& in, Nanos now);

}  // namespace cw::tap
