#pragma once

#include <array>
#include <string>
#include <vector>

#include "lab/check/histogram.h"
#include "lab/rig/memory_ledger.h"
#include "packet/sighting.h"

namespace cw::lab {

// Exactly what happened in a simulated chain. Times are on the tagger's wall clock.
struct History {
  struct Packet {
    Connection connection;
    Tag tag = 0;          // Connections whose tags collide share a flow.
    uint32_t serial = 0;  // A connection's packets with one serial are identical.
    Nanos departed = kForever;
    Nanos last_seen = 0;  // When it last reached a tap.
    bool blocked = false;
    bool lost_by_tap = false;
  };

  struct Act {
    Kind kind = Kind::kDrop;
    std::string where;
    Connection connection;
    Nanos time = 0;
    size_t packet = 0;        // Unused for an injection.
    Nanos tagger_asleep = 0;  // For how long. Its blocks stay open meanwhile.
    // For an injection: a bit for each tap that passed it on and never restarted after, and whether the
    // exit passed it on.
    uint32_t logged_by = 0;
    bool delivered = false;
    Nanos last_passed = 0;  // When a tap last passed it on.
  };

  std::vector<Packet> packets;
  std::vector<Act> acts;
  uint64_t policy_sends = 0;
};

struct Audit {
  struct Acts {
    uint64_t done = 0;
    uint64_t tampered = 0;  // Its block's verdict says so.
    uint64_t exact = 0;     // And a finding has its kind, hop and connection.
    uint64_t unknown = 0;   // Its block's contents are unknown.
    uint64_t on_twin = 0;   // The finding went to an identical packet's block. It is in none of those three.

    void operator+=(const Acts& more) {
      *this = {done + more.done, tampered + more.tampered, exact + more.exact, unknown + more.unknown,
               on_twin + more.on_twin};
    }
  };

  uint64_t packets = 0;
  uint64_t timely = 0;  // In a clean or tampered block whose verdict was saved within 2 s.
  uint64_t blocks = 0;
  uint64_t clean_blocks = 0;
  int64_t policy_sends_not_shown = 0;

  Histogram delay;
  std::array<Acts, 4> acts;          // By Kind.
  std::vector<std::string> unknown;  // The blocks whose contents are.
  std::vector<std::string> wrong;
  std::vector<Nanos> left_chain;  // For each verdict: when the last packet of its block did.

  Acts all_acts() const;
};

// Unlike the live checker, it knows each packet's exact departure time, and so its block.
Audit audit(const History& history, const MemoryLedger::Chain& chain);

}  // namespace cw::lab
