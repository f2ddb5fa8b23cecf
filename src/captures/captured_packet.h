#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/permissions.h"
#include "captures/receivers.h"
#include "packet/digester.h"
#include "permit/tie.h"

namespace cw::verify {

// What a link did to a part of a packet that no digest covers. The keys are those of LinkHabits.
struct LinkChange {
  size_t link = 0;
  std::string_view what;  // In words; empty if another change of the packet says it.
  Tag tag = 0;
  uint64_t resettable = 0;  // The field, if a link may give every packet the same value there.
  uint64_t like = 0;        // The field, and what it held if it is a mark.
  uint64_t how = 0;
  uint64_t exactly = 0;                       // Where `how` leaves a choice, the one that was made.
  uint64_t given = 0;                         // What the field held, on which that choice may depend.
  std::array<uint32_t, 2> hosts{};            // It may depend on one of these too.
  uint64_t pair = 0;                          // Or on both the source and the destination.
  std::optional<Receivers::Choice> receiver;  // If the change is to that.
  std::string_view needs;  // What the user must have declared, unless any router does this.
};

struct Uncovered;

struct CapturedPacket {
  packet::Digested digested;
  Nanos clock = 0;           // The capture's own time.
  uint64_t lost_before = 0;  // The most packets that the capture says it missed since the last.
  bool doubtful = false;     // The captures cannot show that all of it is unchanged.
  bool of_entry = false;     // It stands for a packet of the entry capture.
  bool killed = false;       // Set only in the first capture, without an entry: it could not be delivered.
  uint32_t most_merged = 1;  // The most packets that have depended on one frame so far.

  // See Lookalikes. If there is a NAT, it is set in the first capture, and wherever a doubt is about them
  // all.
  uint64_t fixed_contents = 0;
  bool may_be_lookalike = false;  // If several packets have those contents, they are all in doubt.

  std::vector<LinkChange> changes;            // Only until the Reconciler has judged them.
  std::shared_ptr<const Uncovered> envelope;  // Set only where `killed` may be.

  Digest part_of = 0;       // If it is a part of a packet that never came whole. The doubt is about that one.
  bool only_doubt = false;  // It is not to be logged.

  // What a witness would have said of it, just after a function.
  packet::TieKind tie = packet::TieKind::kSame;
  Permissions lacks = 0;
  std::vector<Digest> unfinished;  // The packets that it holds a part of, and that have yet to leave whole.
  uint32_t untied = 0;             // So many that entered will seem lost in its place, and may not be.
};

// Gives a capture's packets in order, then nothing.
using PacketSource = std::function<std::optional<CapturedPacket>()>;

}  // namespace cw::verify
