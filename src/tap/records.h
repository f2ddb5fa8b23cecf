#pragma once

#include <optional>
#include <vector>

#include "base/connection.h"
#include "base/edition.h"
#include "base/shed_share.h"
#include "base/verdict.h"
#include "packet/sighting.h"
#include "tap/marked.h"
#include "tap/port_addresses.h"
#include "tap/ties.h"
#include "timing/legacy/plan.h"
#include "timing/spells.h"

// What the taps' logs hold. All times are on the tap's monotonic clock, in whole microseconds. A
// tagger's are from before it held the packets, which leave up to `max_delay` later.
namespace cw::tap {

inline constexpr uint32_t kMaxRunPackets = 512;
inline constexpr Nanos kMaxRunTime = 250 * kMillisecond;  // A pull closes a run sooner.
inline constexpr size_t kMaxListed = 1 << 17;             // In any one list of a run.
inline constexpr Nanos kMaxBlockTime = 1500 * kMillisecond;

// A sum of digests, cut to the 48 bits that travel.
using Sum = uint64_t;
inline constexpr Sum kSumMask = (Sum{1} << 48) - 1;

// 48 bits that change with either argument, so that no sum of them survives giving one packet's `state` to
// another. They are 0 for a `state` of 0.
constexpr Sum bound(uint64_t state, uint64_t packet) {
  uint64_t mixed = packet + state * 0x9e3779b97f4a7c15;
  mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
  return state == 0 ? 0 : (mixed ^ mixed >> 27) * 0x94d049bb133111eb >> 16;
}

// A packet's part in a witness's sum of envelopes.
constexpr Sum witness_term(const auto& packet) {
  return bound(Envelope{packet.envelope} << 2 | static_cast<uint8_t>(packet.health),
               packet.digest + (uint64_t{packet.tag} << 32));
}

// And in a tagger's, which says nothing of the contents. It is the MAC that binds an envelope to its packet.
constexpr Sum tagger_term(const auto& packet) { return bound(packet.envelope, packet.tag); }

// A packet's part in its block's MAC, and in the sums that a tagger gives on request.
constexpr uint64_t mac_term(const auto& packet) {
  return packet.digest + bound(packet.envelope, packet.digest);
}

// The few bits of a run's last digest by which a verifier finds where the run ends.
constexpr uint32_t marker_of(Digest digest) { return digest >> 32; }

constexpr Digest as_harmed(Digest digest) { return ~digest & kDigestMask; }  // See Run::unentered.

// A log's id is random but for its last bit, by which a tagger or exit says that the chain had an earlier
// log.
constexpr bool follows_another(LogId log) { return (log & 1) != 0; }

// A tagger and an exit have one log for a chain, on kIn. A witness has one on each side.
enum class Side : uint8_t { kIn, kOut };

// A connection's block that has its first packet in this run. From this run to the one that closes
// the block, every packet with this tag belongs to it. All other packets belong to the pool's block.
struct Opened {
  Tag tag = 0;
  uint64_t flow = 0;
  uint64_t block = 0;
  std::optional<Connection> connection;  // Older manifests have it on block 0 only.

  // Only in manifests 1 to 3: this block's packets carry the MAC of the flow's last block, not the round's.
  std::optional<timing::legacy::Plan> own_lane;

  bool operator==(const Opened&) const = default;
};

// A block whose last packet is in this run or an earlier one.
struct Closed {
  Tag tag = 0;  // Unused for the pool.
  uint32_t packets = 0;
  Nanos first = 0;
  Nanos last = 0;
  bool mixed = false;  // Some are not of the connection that it was opened for, but have the same tag.
  Waits waits;

  bool operator==(const Closed&) const = default;
};

// Names a round that waits to be folded into another chain's, and says nothing of whose it is.
using Seat = uint32_t;

// The blocks that close together at the end of a run. One MAC covers them all, the pool's first, and
// the chain's packets carry it from the next run until the next round ends.
//
// A round of many blocks closes in parts, at the ends of several runs. All but the last are `unfinished`, and
// have only `first_number` and `blocks`. No flow is in two parts.
struct Round {
  uint64_t first_number = 0;   // The log numbers its blocks from 0, in the order that they close.
  uint64_t pool_block = 0;     // The number of `pool` in its flow; of the next one if there is none.
  std::optional<Closed> pool;  // Set whenever the pool has had a packet since the last round.
  uint16_t pool_service = 0;   // The service_print() of the first packet of `pool`. Older manifests have 0.
  std::vector<Closed> blocks;
  Nanos wall_offset = 0;  // Added to a time, gives the wall clock.
  bool unfinished = false;
  std::optional<timing::legacy::Plan> legacy_plan;  // In manifests 1 to 3, and only there.

  // If set, the chain is a guest: a host's packets carry this MAC, and its own go on with the one before.
  std::optional<Seat> seat;

  // If there are any, the chain is a host: its packets carry the fold of this MAC and these guests'.
  std::vector<Seat> guests;
  std::vector<Sum> shares;  // Its own and each guest's. A log keeps them back for a question.

  bool operator==(const Round&) const = default;
};

// The tagger's part of a run. It holds nothing from which the packets' contents could be checked.
struct Manifest {
  uint32_t marker = 0;
  std::vector<Opened> opened;
  std::optional<timing::Arrivals> arrivals;  // Set while the last round's MAC is being sent.
  std::optional<Round> round;
  std::vector<Tag> recalled;  // Only in manifests 1 to 3: own lanes that end before this run.

  bool operator==(const Manifest&) const = default;
};

// A packet that entered a function which may drop, and had not left it a moment later. See AbsenceLister.
struct Absent {
  uint32_t index = 0;  // Its place in the run.
  Digest digest = 0;
  Tag tag = 0;
  Health health = Health::kHealthy;
  Envelope envelope = 0;

  bool operator==(const Absent&) const = default;
};

// What a tap above may have logged for a packet, before Linux gave that its IP id (packet/chosen_id.h).
struct Alias {
  Digest packet = 0;
  Digest digest = 0;
  Digest former = 0;  // The same by the key before, if the packet is named by that too.

  bool operator==(const Alias&) const = default;
};

// A tap that cannot tell whether a packet came by a routed link logs it as if not. This is what a tap above
// logged otherwise. Each has only the bits under kHeaderMask.
struct RoutedHeader {
  Envelope plain = 0;
  Envelope routed = 0;
  Envelope former = 0;  // The routed one by the key before, as in Alias.

  bool operator==(const RoutedHeader&) const = default;
};

// Consecutive packets of one chain at one point, in the order that they left a tagger or reached any
// other tap. Runs are numbered from 0 in their log. A run is empty only to close a tagger's blocks, or to
// mark frames that were left out.
struct Run {
  uint32_t count = 0;
  Nanos first = 0;  // The times of the first and last packets, or when an empty run was made.
  Nanos last = 0;
  uint32_t unhealthy = 0;      // How many were not healthy. A witness's is 0.
  uint32_t unhealthy_sum = 0;  // Their digests' sum; 0 if they are none or all.

  // A witness's is of the digests. A tagger's is of the tags, which says only which connections the packets
  // are of; it is 0 if the pool is the only flow.
  Sum sum = 0;

  Sum envelopes = 0;  // Of witness_term() or tagger_term(), under kSumMask. An exit's is 0.

  // A live tagger's, of mac_term(). It proves all that `sum`, `envelopes` and the marker suggest, and is sent
  // in their place. No manifest file has it.
  std::optional<Sum> contents;

  std::optional<Envelope> header;  // Witness, kIn only: the envelopes under kHeaderMask, if they agree.

  uint32_t link_talk = 0;  // Frames that passed unlogged since the run before, as the chain allows.

  std::vector<Absent> absent;        // Witness, kIn only; by rising index.
  Ties ties;                         // Witness only.
  std::vector<Alias> aliases;        // Not a tagger's. By rising `packet`.
  std::vector<RoutedHeader> routed;  // Likewise, by rising `plain`.
  std::vector<Marked> marked;        // Its own frames, and any that were left out in its time.
  std::vector<Header> headers;       // Some of its own packets' and of the next run's: tap/header_book.h.
  Manifest manifest;                 // Tagger only.
  std::vector<Sighting> sightings;   // Exit only.

  // Witness, kOut only, rising. These left a function that may drop, and are surely none that it had held.
  // It also has as_harmed() of those that left spoilt or low in TTL, and surely entered in far better state.
  std::vector<Digest> unentered;

  bool operator==(const Run&) const = default;
};

// What a run takes in memory, and at most on the wire, in units of about one sighting.
inline size_t weight_of(const Run& run) {
  const Manifest& manifest = run.manifest;
  return 8 + run.sightings.size() + run.unentered.size() + run.absent.size() + 2 * run.ties.size() +
         2 * run.aliases.size() + 2 * run.routed.size() + 2 * run.marked.size() + 2 * run.headers.size() +
         2 * manifest.opened.size() + (manifest.arrivals ? manifest.arrivals->cells.size() / 4 : 0) +
         (manifest.round ? manifest.round->blocks.size() + manifest.round->guests.size() : 0);
}

// For so long after a new key, a tap also names each packet by the key before.
inline constexpr Nanos kKeyOverlap = 40 * kSecond;

using packet::KeyedName;

// One packet of a run in full, as a tap gives it on request.
struct Detail {
  Sighting sighting;
  Connection connection;
  std::optional<KeyedName> former;  // By the key before. A run has it for all its packets or for none.

  bool operator==(const Detail&) const = default;
};

// The taps of an older chain shed it whole, and its tags are not by a packet::TagHash.
inline constexpr Edition kSheddingEdition = 6;

// A time in which a tap itself lost, missed or held packets. `packets` is a proven upper bound.
struct Lapse {
  enum class Kind : uint8_t {
    kOverflow,      // `packets` reached the socket of `side` in this time, and were never received.
    kSendFailed,    // `packets` logged on `side` in this time could not be sent on. 0: a port was unread.
    kStall,         // Packets that were logged or waiting in this time were sent on as late as `to`.
    kUnlogged,      // `packets` passed `side` in this time, and are in no run.
    kDoubt,         // Others may have done so, and the tap does not know whose. It excuses `packets`.
    kCongested,     // The declared queues behind `side` dropped `packets` frames, of anyone's. It excuses
                    // nothing.
    kUnwatched,     // Any number may have done so, whatever `packets` says.
    kRemoved,       // The same, because the chain has been removed.
    kOverloaded,    // The tap has no time for the chain. It excuses nothing.
    kUnchecked,     // A witness cannot judge what left its function, so `packets` that entered may seem lost.
    kElsewhere,     // Edition 5: a frame was sent to another than its next stage, or to many.
    kMisaddressed,  // A tagger left out `packets` that were for nobody (tap/receivers.h). It excuses nothing.
    kShed,  // As kUnlogged, and all of those were of the connections in `shed`. From kSheddingEdition.
  };

  Kind kind = Kind::kOverflow;
  Side side = Side::kIn;
  Nanos from = 0;
  Nanos to = 0;
  uint64_t packets = 0;
  ChainId chain = 0;  // 0 if the tap cannot know whose packets they were.

  // A port's, from kEditionOfPortLapses. At a tagger the lapse is then only about that guest's packets, and
  // at an exit about those for it. kMisaddressed says that it uses these addresses, for which no exit takes a
  // frame.
  PortAddresses port;

  // Only with kShed. The tags are by the key that has this print.
  ShedShare shed;
  uint32_t key_print = 0;
  uint16_t own_level = 0;  // What the tap would shed with no ShedOrder. It is no evidence.

  // Takes in what the other is about, which is of the same kind.
  void add_shed(const Lapse& other) {
    shed.add(other.key_print == key_print ? other.shed : ShedShare::all());
    own_level = std::max(own_level, other.own_level);
  }

  bool operator==(const Lapse&) const = default;
};

constexpr bool passed_unlogged(const Lapse& lapse) {
  return lapse.kind == Lapse::Kind::kUnlogged || lapse.kind == Lapse::Kind::kShed;
}

// No block of its time can be vouched for, even one whose packets are all in the logs.
constexpr bool spoils_its_time(const Lapse& lapse) {
  return lapse.kind == Lapse::Kind::kDoubt || lapse.kind == Lapse::Kind::kUnwatched;
}

constexpr bool is_boundless(const Lapse& lapse) {
  return lapse.kind == Lapse::Kind::kUnwatched || lapse.kind == Lapse::Kind::kRemoved;
}

}  // namespace cw::tap
