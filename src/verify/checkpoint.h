#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"
#include "decide/output.h"
#include "packet/sighting.h"
#include "timing/spells.h"
#include "verify/clock_note.h"
#include "verify/leftovers.h"
#include "verify/notes.h"
#include "verify/recover/place.h"
#include "verify/recover/span.h"
#include "verify/told_drops.h"

// What a chain's next owner needs, as the ledger stores it. docs/internals/handoff.md has the formats.
namespace cw::verify {

// What has been decided. A replay reports no block up to here.
struct Mark {
  static constexpr uint64_t kAllBlocks = UINT64_MAX;  // As `next_block`: the chain's list is closed for good.
  static constexpr uint64_t kSpareBlocks = uint64_t{1} << 52;  // No tagger numbers a block this high.

  LogId log = 0;  // The tagger's; 0 until one is seen.
  uint32_t settings_version = 0;
  uint64_t next_block = 0;  // In the log's own numbering.
  uint64_t next_pool_block = 0;
  uint64_t next_stray_block = 0;
  Nanos last_time = 0;  // Wall clock, in whole milliseconds. No block that has no verdict began before it.
  uint32_t wasted_seconds = 0;  // See CatchUp.
  uint32_t age_ms = 0;          // While `log` is 0: the chain has had owners for at least this long.
  timing::Harm harm;            // The shortest holds that have lost packets. It is saved only with a `log`.

  // It takes the place of one that was lost. Which numbers the pool has used is then unknown, so it takes
  // spare ones until the log ends.
  bool stands_in() const { return next_pool_block >= kSpareBlocks; }

  uint8_t instance = 0;  // The tagger's number.
  std::vector<Mark>
      others;  // Of the chain's further taggers. These have no `others`, age, harm or wasted time.

  const Mark* of_tagger(uint8_t number) const;  // This or one of the others, or null.

  bool operator==(const Mark&) const = default;
};

// The notes on a block that has no verdict.
struct BlockNotes {
  decide::Place place = 0;  // In the core, where its first run begins.
  std::optional<Tag> tag;   // None for the pool's.
  Notes notes;

  bool operator==(const BlockNotes&) const = default;
};

// A finding of the core's that has yet to get its name and its block. Times are on the timeline, and in a
// checkpoint they count from the core's present.
struct LooseFinding {
  Finding finding;
  std::optional<decide::Packet> packet;  // Of an injection, the one beside it.
  bool lone = false;
  bool needs_name = false;
  decide::Seen seen;
  Nanos from = 0;
  Nanos to = 0;
  bool may_be_flooded = false;  // As recover::Addressing says. It is in no checkpoint.

  bool operator==(const LooseFinding&) const = default;
};

// A stray verdict that has yet to be given. Times are on the wall clock.
struct Stray {
  Nanos first = kForever;
  Nanos last = kLongAgo;
  Notes notes;

  bool operator==(const Stray&) const = default;
};

// How far a CoarseVerifier has reported on one log.
struct Counted {
  decide::Source source;
  LogId log = 0;
  uint64_t run = 0;  // The log is read from here.
  Nanos time = 0;    // On its tap's clock.

  bool operator==(const Counted&) const = default;
};

// All that a verifier knew at one moment, and had not told. One is saved with every verdict that has a
// finding or is a stray. So whatever a replay from it finds is new, however differently it places the clocks.
struct Checkpoint {
  // The oldest that a replay needs. If the place has no points, the logs of these settings are finished with,
  // and so are those of all that one core goes on under.
  uint32_t settings_version = 0;
  recover::Place place;
  std::string core;  // Empty if the place has only cursors, or the core was too large.

  // If there are blocks or findings, in whole milliseconds on the wall clock: the core's present, and a time
  // before which none of them began.
  Nanos now = 0;
  Nanos open_since = 0;

  std::vector<BlockNotes> blocks;
  decide::Place doubted_until = 0;  // The blocks that began before this may lack notes.
  std::vector<LooseFinding> findings;
  std::vector<Stray> strays;

  // As in `place`, if any is set, and on its tap's clock. What the tap missed up to then has its strays.
  std::vector<Nanos> recorded_until;

  Leftovers leftovers;  // Once a path is finished with.

  ClockNote clocks;  // The ChainList keeps it, since a ChainVerifier knows no clock.

  std::vector<Checkpoint> others;  // For each further tagger, only its members from `now` to `strays`.

  // If there are any, the logs have been counted beyond `place`. A replay passes over that as if it were
  // lost.
  std::vector<Counted> counted;

  ToldDrops told_drops;  // Its times count from the count's present, or else from the core's.

  // That present on the clock of the source's tap, at the latest. Nothing if its cursor is in another log.
  std::optional<Nanos> present_in(decide::Source source, LogId log) const;

  const Counted* counted_of(decide::Source source) const {
    const auto found = std::ranges::find(counted, source, &Counted::source);
    return found != counted.end() ? &*found : nullptr;
  }

  bool fits(const recover::Span& span) const {
    return span.has_version(settings_version) && place.has_points(span.points());
  }

  bool operator==(const Checkpoint&) const = default;
};

std::string encode(const Mark& mark);
std::string encode(const Checkpoint& checkpoint);

// Empty bytes give the state of a new chain. A later release's format fails with kLimit, and damage with
// kInvalid.
Result<Mark> decode_mark(std::string_view bytes);
Result<Checkpoint> decode_checkpoint(std::string_view bytes);

}  // namespace cw::verify
