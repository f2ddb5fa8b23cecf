#pragma once

#include "decide/excuse.h"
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
  uint32_t shared = 0;  // If several hops draw on that count, a bit for each.

  Names names;      // The envelope has only the bits that its hop must keep.
  uint8_t ttl = 0;  // If its hop must keep it.
  Seen seen;
  Nanos from = 0;
  Nanos to = 0;

  bool lone = false;            // It has no copies.
  bool named = true;            // Its copies are all of one connection.
  bool harmed = false;          // It would have been an entry's exit, but for its TTL or health.
  bool near_gap = false;        // A gap's count may pay for it.
  bool is_one_of_many = false;  // And that is great, so it need not wait to be told with another half.
  bool is_arrival = false;      // An extra one whose bytes are missing, here or above.
  bool paired = false;          // It has been told together with another half, or with a clue.
  bool may_be_late = false;     // It is extra, and may be a lost packet that a gap has made its hop forget.
  bool is_replay = false;       // It is extra, and came out just after an identical packet that is not.
  bool was_lost = false;  // It is extra, and its hop may have lost it, or a copy that hid in a stream since.
  bool is_foreign = false;  // It is extra beside a gap, and the function above never had it.
  bool is_echo = false;     // A link and its mirrors all have it, and another's is the one that counts.
  uint32_t mirrored = 0;    // A bit for each of those hops.
  Cause cause = 0;

  Clue clue = kNoClue;
  int clue_hop = 0;
  Id entry = Id::kNone;  // The missing packet, or the clue's. The half holds it until it is told.
  // The packet that came out just before an extra one, as far up the chain as it has been followed.
  Id beside = Id::kNone;

  uint32_t hops() const { return shared | 1U << hop; }

  // A label is kept in `cause`, with its kind in the top byte.
  static constexpr int kExcuseAt = 24;
  void set_label(Excuse excuse) { cause = excuse.kind << kExcuseAt | excuse.cause; }
  std::optional<Cause> label() const {
    const auto kind = static_cast<Excuse::Kind>(cause >> kExcuseAt);
    if (kind != Excuse::kLabelled && (kind != Excuse::kLabelledCopy || clue == kOwed)) return std::nullopt;
    return cause & ((1U << kExcuseAt) - 1);
  }
};

// What one more half says about the number of deeds.
enum class News : uint8_t {
  kNewDeed,   // It is proven that there was one more.
  kMatched,   // It has found its other half.
  kUnproven,  // The search ran out of time, or came near a half that is forgotten.
};

// An exit that took no entry. It becomes a half unless it is excused or counted.
struct Stranger : Half {
  bool excused = false;
  bool forgot = false;
  bool at_mirror = false;
  bool is_owed = false;     // A link above has yet to let its bytes out.
  bool is_counted = false;  // As one of a flood.
};

}  // namespace cw::decide
