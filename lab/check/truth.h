#pragma once

#include <vector>

#include "base/connection.h"
#include "base/time.h"
#include "base/verdict.h"
#include "lab/path/stage.h"
#include "lab/traffic/random.h"

// What really happened to a chain's packets. Times are on the wall clock of the tagger's machine.
namespace cw::lab {

inline uint64_t connection_id(const Connection& connection) {
  std::array<uint64_t, 4> words{};
  std::memcpy(words.data(), connection.src.data(), 16);
  std::memcpy(words.data() + 2, connection.dest.data(), 16);
  const uint64_t rest = uint64_t{connection.family} << 40 | uint64_t{connection.proto} << 32 |
                        uint64_t{connection.src_port} << 16 | connection.dest_port;
  return scramble(scramble(words[0], words[2]) + scramble(words[3], words[1]), rest);
}

// How a packet's way ended.
enum class Fate : uint8_t {
  kDelivered,
  kBlocked,    // By a function's policy.
  kDropped,    // On purpose, by link `hop`.
  kLostByLab,  // Or perhaps by the tap beside it. Its last slip says where.
  kLostByTap,  // A drop would be a false accusation.
};

// What link `hop` did on purpose to a packet that it did not drop. A reroute passes the function behind it.
enum class Change : uint8_t { kNone, kModified, kRerouted };

struct PacketTruth {
  Nanos sent = 0;      // Just before it was sent to the tagger.
  Nanos departed = 0;  // When the first link received it.
  uint64_t connection = 0;
  uint32_t serial = 0;  // Its place in the order of sending.
  Fate fate = Fate::kDelivered;
  Change change : 2;  // GCC 12 fails on a default here. Braces make it kNone.
  uint8_t hop : 5 = 0;
  bool has_copies : 1 = false;  // Its sender sends it more than once.
  uint16_t transit_us = 0;      // From the first link to the sink, cut to fit; 0 if it did not get there.
};

// A drop that the lab did not mean: it lost a packet, or kept it past a hop's limit and then sent it on. One
// finding may tell of each, and none need, since the lab cannot be sure how the taps saw it.
struct Slip {
  uint32_t serial = 0;
  Stages where;    // It was at one of these.
  Nanos time = 0;  // When the lab let the packet go, or last saw it.
};

// A packet or a copy that the lab put on a link, or that a function sent in answer to one that it blocked.
struct Injection {
  Nanos time = 0;
  Connection connection;
  uint8_t hop = 0;
  bool delivered = false;
  bool by_policy = false;  // A function's, which is told only if it has slips.
  bool replay = false;     // A copy of the packet that left the tagger at `departed`.
  Nanos departed = 0;
  std::vector<Slip> slips;
};

// Linux stamps a packet as a device takes it in, before a tagger's program on that device has run. So the
// tagger's time for it may be later than `departed`, though not than the lab's reading it, and is taken to be
// within this.
inline constexpr Nanos kMostUnread = 20 * kMillisecond;

// The news of one chain since the last batch.
struct Truth {
  std::vector<PacketTruth> packets;  // In the order that they left the tagger.
  std::vector<uint16_t>
      unread_us;  // For each, if known: from `departed` until the lab read it, cut to kMostUnread.
  std::vector<PacketTruth> unseen;  // Sent, but never seen to leave it.
  std::vector<Slip> slips;          // Of both. Each packet's are in order, and told no later than it is.
  std::vector<Injection> injections;
  uint64_t policy_sends = 0;
  uint64_t changed = 0;          // Packets whose bytes differed, though the lab had not altered them.
  uint64_t invented = 0;         // Packets that left the tagger without having been sent to it.
  uint64_t turned_up = 0;        // Packets that left it after they were told as unseen.
  uint64_t late_in_transit = 0;  // Those of the slips that were between two of the lab's stages.
  Nanos through = 0;             // All that was sent or injected before this has now been told.
};

}  // namespace cw::lab
