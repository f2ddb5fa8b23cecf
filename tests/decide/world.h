#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "decide/chain.h"
#include "decide/output.h"
#include "tests/decide/random.h"

// Plays packets through a chain, and knows what was done to each. It shares only plain types with the core.
namespace cw::decide::test {

inline constexpr Nanos ms = kMillisecond;
inline constexpr Nanos sec = kSecond;

// A packet at a point.
struct Frame {
  Nanos at = 0;
  uint64_t digest = 0;
  uint64_t family = 0;
  uint32_t connection = 0;
  uint64_t flow = 0;  // What switches and selectors go by. No function changes it.
  uint64_t envelope = 0;
  uint8_t ttl = 64;
  Health health = Health::kHealthy;
  uint8_t unpadded = 0;

  int sent = -1;  // Which of the taggers' packets this really is, while it is still its block's.
  Source source;
  uint32_t route = 1;
  bool logged = true;
  Nanos stalled_until = 0;  // Its tap stalled, and says so.

  Sighting::Role role = Sighting::kWhole;
  bool again = false;
  uint64_t was = 0;
};

inline Frame fresh_frame(Nanos at, Random& random) {
  const uint64_t connection = random.bits();
  return {at, random.bits(), random.bits(), static_cast<uint32_t>(connection), connection};
}

// What a hop does with one packet.
struct Act {
  enum What {
    kPass,
    kBlock,
    kReturn,  // It is blocked, and let go after all.
    kDrop,
    kModify,
    kTweak,  // It keeps its digest, and gets an envelope, TTL or checksum that the hop may not give it.
    kHold,
    kReroute,
    kLeadRound,  // It is blocked, and the link below gets a copy all the same.
  };
  What what = kPass;
  Nanos delay = 0;
  int last_hop = 0;  // Which it comes out of, if it is led elsewhere.
};

struct Trouble {
  enum What { kBlind, kDead, kShed, kOverflow, kUnsent, kStall, kNewKey, kStandstill };
  What what = kBlind;
  Source source;
  Nanos from = 0;
  Nanos to = 0;
  double share = 1;  // Of the packets of that time.
};

// An injection, or a packet of a function's own.
struct Addition {
  int hop = 0;
  Nanos at = 0;
  int copy_of = -1;  // A place among the hop's entries, modulo their number, or none.
  Nanos after = 0;   // A copy leaves this long after that entry came.
};

struct Story {
  std::vector<Rules> rules;  // Of a link, and then of a function and a link for each function.
  std::set<int> selective;   // The functions, by hop, that only some flows cross.
  int mirrored = -1;         // The point whose packets a last hop gets copies of.
  bool merges = false;       // A function that rewrites makes a connection's lookalikes identical.
  Nanos watched_from = 0;    // Traffic flows before the chain begins.

  std::vector<Frame> sent;
  std::vector<Trouble> troubles;
  std::vector<Addition> additions;

  // The instance of a point that a packet is sent to. A function's second point has the same as its first.
  std::function<uint8_t(int point, const Frame&)> steer = [](int, const Frame&) { return 0; };
  std::function<Act(int hop, uint8_t to, const Frame&)> act;
};

struct Deed {
  Kind kind = Kind::kDrop;
  int hop = 0;
  int last_hop = 0;
  Frame frame;  // As it entered, or for an injection as it left.
  Act act;
};

struct History {
  // A copy that is no timely packet of a tagger's: it is forged, led round or overdue.
  struct Spare {
    uint64_t family = 0;
    int hop = 0;  // Which it left.
    int of = -1;
  };

  Chain chain;
  std::vector<std::vector<Frame>> at;  // By point, in the order of time.
  std::map<Source, Nanos> first_sent_to;
  std::vector<Gap> gaps;
  std::map<Source, Nanos> rekeyed;  // When each took a new key, with no overlap.

  std::vector<Deed> deeds;
  std::map<int, int>
      harmed_at;  // By `sent`: the first hop that tampered with it, or whose tap lost or missed it.
  std::vector<Spare> spares;
  std::set<uint64_t> added;   // The families with a spare, or a copy that passed unlogged.
  std::set<uint64_t> copied;  // Those of which a hop made a copy.
  std::set<int> overdue;      // By `sent`: held past the limit where that counts as blocked.
  size_t overtaken = 0;       // Packets that only spares put past the limit.
};

History play(const Story& story, Random& random);

// Whether true times let every vouched packet of a family have a way of its own through every point, within
// the limits. If so, the same events fit a history in which none of them was touched. This is a maximum flow.
bool can_all_pass(const History& history, uint64_t family, const std::vector<bool>& vouched, Nanos slack);

}  // namespace cw::decide::test
