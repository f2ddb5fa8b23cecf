#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"
#include "packet/sighting.h"
#include "tap/records.h"
#include "verify/clock_note.h"

// What a chain's next owner needs, as the ledger stores it. docs/deciding.md has the formats.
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

  // It takes the place of one that was lost. Which numbers the pool has used is then unknown, so it takes
  // spare ones until the log ends.
  bool stands_in() const { return next_pool_block >= kSpareBlocks; }

  bool operator==(const Mark&) const = default;
};

// A missing or extra packet that a finding is about. It may stand for any of its copies in that time.
struct Half {
  static constexpr Digest kAnyDigest = ~kDigestMask;  // To ask for any packet of the hop below the point.

  Digest digest = 0;
  uint8_t point = 0;  // Whose log has it.
  bool missing = false;
  bool paired = false;  // The finding has its other half too.
  Nanos since = 0;
  Nanos until = 0;

  bool operator==(const Half&) const = default;
};

struct BlockName {
  uint64_t flow = 0;
  uint64_t number = 0;

  auto operator<=>(const BlockName&) const = default;
};

// What a tap's lapses of one kind have excused, of packets that a replay does not read.
struct Debt {
  tap::Lapse::Kind kind = tap::Lapse::Kind::kOverflow;
  Nanos first = 0;  // When the first and last of those lapses ended, exactly as the tap said.
  Nanos last = 0;
  uint64_t packets = 0;

  // A later finding may be about one of those packets. See Trouble::Blame.
  std::vector<BlockName> first_blocks;
  std::vector<Tag> tags;
  bool lacks_flows = false;

  size_t hop(size_t point) const { return kind == tap::Lapse::Kind::kSendFailed ? point : point - 1; }
  bool operator==(const Debt&) const = default;
};

// Where to read one point's log from. Times are whole milliseconds on the tap's own clock.
struct Cursor {
  // A packet that the hop below the point had lost before this, and that may yet turn up.
  struct Loss {
    Digest digest = 0;
    Nanos sent_by = 0;
    bool seen_below = false;  // It was altered or rerouted, so only its own hop can still deliver it.
    bool excused = false;
    bool due = false;  // It was only slow, and the replay reads its arrival. A new copy may take that.

    bool operator==(const Loss&) const = default;
  };

  // So many more that were told as dropped, the last of which was sent then.
  struct Drops {
    Nanos sent_by = 0;
    uint64_t packets = 0;

    bool operator==(const Drops&) const = default;
  };

  LogId log = 0;
  uint64_t run = 0;
  uint64_t new_run = 0;  // The runs before it may have packets that the point above logged before its cursor.
  uint64_t untold_run = 0;  // An extra packet in a run before this is no stray: it is old, or told.
  uint64_t old_below = 0;   // So many packets after the next point's cursor are of this one's earlier runs,
  std::vector<uint16_t> but_for;      // but for these, counted back from the end.
  bool but_for_more = false;          // There may be others, further back.
  bool in_step = false;               // Those runs left no stream of copies out of step.
  std::optional<Nanos> unsure_until;  // Set if the tap had lately been blind.
  bool had_gap = false;               // And part of its log was never read.
  std::vector<Loss> losses;
  std::optional<Nanos> forgotten_at;   // Set if there were more: when the last of those was sent.
  std::vector<Drops> forgotten_drops;  // Those of them that have been told.
  std::vector<Half> told;              // Those in its log from here on that have been told.
  std::vector<Debt> debts;
  std::optional<Nanos> recorded_until;  // Exact. What the tap missed up to then has had its records.

  bool operator==(const Cursor&) const = default;
};

// Where a replay begins. Each point is read from earlier than the one above it, so that no packet sent after
// the tagger's cursor can be missed.
struct Checkpoint {
  uint32_t settings_version = 0;
  std::vector<Cursor> cursors;     // By point; empty to read every log from its oldest run.
  std::vector<Digest> copies;      // Those of which copies on both sides of the tagger's cursor form a group.
  size_t copies_in_step = 0;       // Nothing had befallen so many of those, the last ones.
  std::vector<BlockName> doubted;  // Told since the cursors, and sharing a group that may hold a harmed copy.
  std::optional<Nanos> told_more_until;  // On the tagger's clock. Set if the cursors could not list all.
  bool past_old_packets = false;         // No packet of an earlier path can come after the cursors.

  // Read from format 1 or 2, which does not say which packets after the cursors are old.
  bool vague = false;

  ClockNote clocks;  // The ChainList keeps it, since a ChainVerifier knows no clock.

  bool operator==(const Checkpoint&) const = default;
};

std::string encode(const Mark& mark);
std::string encode(const Checkpoint& checkpoint);

// Empty bytes give the state of a new chain. A later release's format fails with kLimit, and damage with
// kInvalid.
Result<Mark> decode_mark(std::string_view bytes);
Result<Checkpoint> decode_checkpoint(std::string_view bytes);

}  // namespace cw::verify
