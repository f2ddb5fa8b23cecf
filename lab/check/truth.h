#pragma once

#include <optional>
#include <vector>

#include "base/connection.h"
#include "base/time.h"
#include "base/verdict.h"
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

enum class Fate : uint8_t {
  kDelivered,
  kBlocked,  // By a function's policy.

  // The lab did these, at `hop`. Each must be reported.
  kDropped,
  kModified,
  kModifiedThenUnsure,  // As kUnsure afterwards, so it may also count as blocked.
  kRerouted,

  // The lab lost sight of the packet.
  kLost,       // Perhaps in the lab's own socket: a drop may be reported, and the block is not clean.
  kLostByTap,  // In ChainWitness: the block is not clean, and a drop would be a false accusation.
  kUnsure,     // Perhaps past the exit, inside a function that may drop, or only late: anything may be right.
};

constexpr bool must_be_reported(Fate fate) { return fate >= Fate::kDropped && fate <= Fate::kRerouted; }
constexpr bool may_be_reported(Fate fate) {
  return must_be_reported(fate) || fate == Fate::kLost || fate == Fate::kUnsure;
}

// The kind of finding that would describe it.
constexpr Kind kind_of(Fate fate) {
  if (fate == Fate::kModified || fate == Fate::kModifiedThenUnsure) return Kind::kModify;
  return fate == Fate::kRerouted ? Kind::kReroute : Kind::kDrop;
}

struct PacketTruth {
  Nanos sent = 0;      // Just before it was sent to the tagger.
  Nanos departed = 0;  // When the first link received it.
  uint64_t connection = 0;
  uint32_t serial = 0;  // Its place in the order of sending.
  Fate fate = Fate::kDelivered;
  uint8_t hop : 6 = 0;
  bool vanished : 1 = false;    // The lab lost it after `hop`, or may have. A tap's loss is not this.
  bool has_copies : 1 = false;  // Its sender sends it more than once.
  uint16_t transit_us = 0;      // From the first link to the sink, cut to fit; 0 if it did not get there.
};

// A packet or a copy that the lab put on a link.
struct Injection {
  struct Sighting {
    Nanos time = 0;
    uint8_t hop = 0;
  };

  Nanos time = 0;
  Connection connection;
  uint8_t hop = 0;
  bool delivered = false;
  uint32_t serial = 0;           // A copy has its original's.
  std::optional<Sighting> lost;  // If the lab may have lost it, where it last sent it on.
};

// A link or function of the lab kept a packet so long that it may rightly count as dropped there.
struct LongHold {
  uint32_t serial = 0;
  uint8_t hop = 0;
  bool in_function = false;
  Nanos until = 0;
};

// The news of one chain since the last batch.
struct Truth {
  std::vector<PacketTruth> packets;  // In the order that they left the tagger.
  std::vector<PacketTruth> unseen;   // Sent, but never seen to leave it; kLost or kLostByTap.
  std::vector<Injection> injections;
  std::vector<LongHold> long_holds;  // Each packet's are in order, and told no later than the packet.
  uint64_t policy_sends = 0;
  uint64_t changed = 0;   // Packets whose bytes differed, though the lab had not altered them.
  uint64_t invented = 0;  // Packets that left the tagger without having been sent to it.
  Nanos through = 0;      // All that was sent or injected before this has now been told.
};

}  // namespace cw::lab
