#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

// A small history of a chain: a few packets, and up to three things that befall them.
//
// Point 0 is the tagger, 2i+1 and 2i+2 are the sides of function i, and the last is the exit. Hop h lies
// between points h and h+1, so even hops are links and odd ones functions.
namespace cw::verify::histories {

inline constexpr Nanos kStart = 100 * kSecond;
inline constexpr Nanos kPoll = 250 * kMillisecond;
inline constexpr Nanos kHopTime = kMillisecond;

inline constexpr char kOwnConnection = 'a';  // Every other one is pooled.

struct Sent {
  Nanos time = 0;
  char connection = 0;
  int contents = 0;  // Packets with the same number are identical.
};

struct Script {
  std::string name;
  std::vector<Sent> packets;
  std::vector<Nanos> round_ends;
  size_t own_from = 0;  // The first round in which kOwnConnection has a flow.
};

enum class Policy : uint8_t { kNone, kMayDrop, kMaySend };

// Where runs end, besides at each poll and round.
enum class Cut : uint8_t { kNowhere, kEveryPacket, kStaggered };

enum class Deed : uint8_t {
  // A hop does these. A function may have the right to.
  kDrop,
  kModify,
  kKill,  // Spoils its checksum.
  kChangeHeader,
  kLowerTtl,
  kInject,  // A new packet of its connection.
  kForge,   // A packet of a new connection.
  kReplay,
  kLateReplay,
  kToReturnPort,  // A link delivers it to the far side of the next function.
  kSkipOne,       // A link takes it around the next function.
  kSkipTwo,
  kBypass,  // A function drops it, and a copy appears on the next link.
  kPause,   // For less than any limit.
  kHold,    // For longer than a function that may drop is awaited.
  kStrand,  // For longer than any may.

  // A point logs it and the next packet the other way round.
  kSwap,

  // A tap's own trouble, as the packet arrives. A history has at most one.
  kOverflow,
  kSendFailure,
  kUnlogged,
  kStall,
  kIdleOverflow,  // These three allow for one packet, though none was lost.
  kIdleSendFailure,
  kIdleUnlogged,
  kNeighboursLapses,  // Large ones of every kind, of another chain.
  kOldLapses,         // The same of this chain, long before.
  kBlink,             // A passive tap restarts at once.
  kOutage,            // It is away for over a second.
  kCrash,             // So is an inline tap, which loses what comes meanwhile.
};

constexpr bool is_of_hop(Deed deed) { return deed < Deed::kSwap; }
constexpr bool is_trouble(Deed deed) { return deed > Deed::kSwap; }
constexpr bool is_restart(Deed deed) { return deed >= Deed::kBlink; }

struct Event {
  Deed deed = Deed::kDrop;
  size_t packet = 0;  // In the script.
  size_t place = 0;   // A hop or a point.
};

struct Layout {
  std::vector<Policy> functions;

  size_t points() const { return 2 * functions.size() + 2; }
  size_t hops() const { return points() - 1; }
  static size_t tap_of(size_t point) { return (point + 1) / 2; }
  bool is_witness(size_t point) const { return point > 0 && point < hops(); }
  Policy policy(size_t hop) const { return hop % 2 == 1 ? functions[hop / 2] : Policy::kNone; }

  std::string tap_name(size_t point) const;
  std::string hop_name(size_t hop) const;
  std::string skipped_names(size_t from_hop, size_t to_hop) const;  // The functions from one to the other.
};

struct History {
  const Script* script = nullptr;
  Layout layout;
  Cut cut = Cut::kNowhere;
  std::vector<Event> events;
};

const std::vector<Script>& all_scripts();
const std::vector<Layout>& all_layouts();  // Each of one or two functions.
std::vector<Event> all_events(const Script& script, const Layout& layout);

std::string describe(const History& history);

}  // namespace cw::verify::histories
