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
#include "verify/recover/answers.h"
#include "verify/recover/place.h"
#include "verify/recover/span.h"
#include "verify/told_drops.h"

// What a chain's next owner needs, as the ledger stores it.
//
// Numbers are little-endian base-128 varints unless a size is given. Times are zigzag-coded. A text is its
// length and its bytes.
//
// Mark:
// - format | 1 byte: 2
// - tagger's log id | 8 bytes
// - settings version, next block of the log, next pool block, next stray block
// - a time before which no block without a verdict began | milliseconds since 1970
// - how long owners have worked on a backlog without deciding a block | seconds
// - while there is no log id, and only if not 0: how long the chain has had owners, up to a minute |
//   milliseconds
// - with a log id, and only if there are any: the shortest holds that have lost packets, and the `max_delay`
//   of that time | microseconds
//
// Mark 1 has one more number before its time, which is that of the last packet decided, and none after it.
//
// Checkpoint:
// - format | 1 byte: 7, or from edition 6 on 8 if it has any part of that format
// - the oldest settings version that a replay needs, and how many taps' clocks are noted
// - if any: a moment on the mark's wall clock, the error, how long before that a standstill was found, or -1,
//   and how far behind it the verifier's wall clock was; for each tap, the low 4 bytes of its boot id, and
//   how far behind that its clock was; if the taps share a machine, the same for the ledger's replicas
//   elsewhere | milliseconds
// - the number of sources, times 4, plus 2 if the chain has had instances, plus 1 if there are only cursors |
//   A source is one instance's log at one point.
// - with instances: their version; each source, and whether it is written off; a count, and each source that
//   has just left, with how much longer the core allows for it | 2 bytes a source (instance, point), 1 a
//   flag; milliseconds
// - for each point: its log id, and the run to read from | 8 bytes, and a number
// - and unless only cursors: how many runs on, and at which sighting, the core goes on; its present on the
//   tap's clock, less that of the point before; the error | milliseconds
// - unless only cursors: the core's place for the tagger's first packet, and from format 7 how many runs
// (doubled; or else twice a run plus 1, and its earlier log)
//   earlier a count begins | Format 5 has one time in place of the next two rows. Unless that is 0, its core
//   is not used.
// - likewise, for each point that has either: its number from 1; the later log that the core is in, or 0; a
//   count, and the end of each queue's count that has explained drops, with how many. Then 0. | In a later
//   log, the run at which the core goes on counts from 0.
// - likewise: the version whose key names the core's packets, and that of the next key, or 0. With one: its
//   age, how long ago the last packet had no name by it, and three lists of former and new names |
//   milliseconds; digests, envelopes and tags
// - the core | a text, as `Core::save` writes it
// - which lists follow | 1 byte: 1 notes, 2 findings, 4 strays, 8 recorded times, 16 leftovers, 32 counted
//   cursors, 64 told drops
// - with notes or findings: the core's present on the wall clock, and how long before that the oldest open
//   block began | milliseconds
// - the place before which blocks are `no_evidence`, since their notes were too many or a run of the tagger's
//   was lost; or 0
// - from format 7: its `sends` plus 1, or 0
// - notes: a count, and for each its block's first place times 2, plus 1 if a tag follows; the tag; the notes
//   | 4 bytes a tag
// - findings that await their name or block: a count, and for each the finding, flags, the tagger's place and
//   tag if flag 1, the point and instance, its tag there, and four times from the core's present | flags: 1
//   has a packet, 2 it can be no other, 4 needs a name; nanoseconds
// - strays: a count, and for each two times and its notes | nanoseconds since 1970
// - recorded times: a count, and for each point until when its lapses have their strays | nanoseconds on its
//   clock
// - leftovers of earlier paths: a print of the key; a count, and for each the function that blocked them and
//   its witness, or two empty texts for missing packets, how long they may come out, how long any other may,
//   up to 1,024 names, and from format 7 the selectors that a function's others fit | milliseconds
// - how far the logs have been counted: a count, and for each source its point, instance, log, run and time |
//   nanoseconds on its tap's clock
// - told drops: a time before which any may have been told; a count, and for each a time by which they
//   entered, the hop (plus 128 for injections) and the packets; then such a list of what a count has told
//   ahead | milliseconds from the count's present, or else the core's. Without the list, none was told in 4
//   s.
// - from format 7, what earlier MACs taught of the path | a text, as `MacReader::lesson_before` writes it
// - in format 8, the answers that wait for a loss | as `recover::Answers::Saved` writes them
//
// Notes:
// - which parts follow | 1 byte: 1 findings, 2 policy drops, 4 a doubt, 16 counts; 8 says that a packet was
//   harmed
// - findings: how many blocks before and after; a count, and for each its kind, packets, place, whether it
//   has a connection (1) and is congestion (2), that connection, `explained_by`, sequels, and a count of
//   other kinds and places | 1 byte for each kind, flag and `explained_by`
// - policy drops: a count, and for each a function and a number
// - a doubt: its reason and place | 1 byte and a text
// - counts: stray packets, policy sends, packets that a silent function kept
//
// With several taggers, bit 7 of the byte that says which lists follow is set, and the checkpoint ends with a
// count and one more checkpoint for each further tagger, which has only notes, findings and strays. The place
// then has the core's place for each tagger's first packet. The mark has format 4: a count, each further
// tagger's mark up to its time, and then what format 2 has. Each begins with a byte for its tagger's number.
// Format 3 lacks that, and has them in order from 1. Format 5 is 4 with `sends` after each tagger's time.
//
// Checkpoints 1 to 4 are read for their settings version, log ids and runs, and 4 for its clocks too.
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
  uint64_t sends = 0;   // Of functions' own packets, in the verdicts of its blocks. See ReplayedSends.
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
  // These three are in no checkpoint.
  bool is_marked = false;       // Its label needs no other proof.
  bool may_be_flooded = false;  // As recover::Addressing says.
  bool is_stray = false;        // It waits only for its name, and holds no block.

  // A drop whose link had not lately passed its service. That earns `switched` if its block cannot be
  // checked.
  bool is_unserved = false;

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
  std::string lesson;             // As in MacReader.
  std::optional<uint64_t> sends;  // Those of the mark's that a replay does not meet again. Format 7 has it.

  // As in `place`, if any is set, and on its tap's clock. What the tap missed up to then has its strays.
  std::vector<Nanos> recorded_until;

  recover::Answers::Saved answers;  // Only format 8 has any.

  Leftovers leftovers;  // Once a path is finished with.

  ClockNote clocks;  // The ChainList keeps it, since a ChainVerifier knows no clock.

  std::vector<Checkpoint> others;  // For each further tagger, only its members from `now` to `sends`.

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
