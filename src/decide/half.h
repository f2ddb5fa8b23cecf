#pragma once

#include "decide/fates.h"

namespace cw::decide {

// Half of what a deed can leave in the logs: a packet that is proven missing, or one that is proven extra.
// A gap's count is a half too, which stands for so many that cost nothing.
struct Half {
  // What else is known of an extra packet. It changes the name of its finding, and never the number of
  // findings.
  enum Clue : uint8_t {
    kNoClue,
    kOwed,     // A link above has not let its bytes out.
    kBlocked,  // A function above has kept its bytes.
    kAltered,  // Its own hop has kept a packet of its connection.
  };

  int hop = 0;
  bool extra = false;
  uint32_t budget = 0;  // Not 0 if it is a gap's count.

  Names names;      // The envelope has only the bits that its hop must keep.
  uint8_t ttl = 0;  // If its hop must keep it.
  Seen seen;
  Nanos from = 0;
  Nanos to = 0;

  bool lone = false;      // It has no copies.
  bool named = true;      // Its copies are all of one connection.
  bool harmed = false;    // It would have been an entry's exit, but for its TTL or health.
  bool near_gap = false;  // A gap's count may pay for it.
  bool shown = false;  // A finding has named both halves of its reroute, before the missing one was proven.
  bool is_arrival = false;   // An extra one whose bytes are missing at its own hop.
  bool paired = false;       // It has been told together with another half, or with a clue.
  bool may_be_late = false;  // It is extra, and may be a lost packet that a gap has made its hop forget.
  Cause cause = 0;

  Clue clue = kNoClue;
  int clue_hop = 0;
  Id entry = Id::kNone;  // The missing packet, or the clue's. The half holds it until it is told.
};

// An exit that took no entry. It becomes a half unless it is excused.
struct Stranger : Half {
  bool excused = false;
  bool forgot = false;
  bool at_mirror = false;
};

}  // namespace cw::decide
