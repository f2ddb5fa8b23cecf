#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"
#include "verify/recent_losses.h"

// What a chain's next owner needs, as the ledger stores it. docs/verdicts.md has the formats.
namespace cw::verify {

// What has been decided. A replay reports nothing up to here.
struct Mark {
  static constexpr uint64_t kAllBlocks = UINT64_MAX;  // As `next_block`: the chain's list is closed for good.

  LogId log = 0;  // The tagger's; 0 until one is seen.
  uint32_t settings_version = 0;
  uint64_t next_block = 0;  // In the log's own numbering.
  uint64_t next_pool_block = 0;
  uint64_t next_stray_block = 0;
  uint64_t next_trace = 0;  // Strays before this index of the tagger's stream have been reported.
  Nanos last_time = 0;      // Wall clock, of the last packet decided; in whole milliseconds.

  bool operator==(const Mark&) const = default;
};

// Where to read one point's log from.
struct Cursor {
  LogId log = 0;
  uint64_t run = 0;
  uint64_t skip = 0;  // Traces to rebuild and discard before the hop above takes up the stream.
  // Set if the tap had lately been blind: until when, in whole milliseconds on its own clock.
  std::optional<Nanos> unsure_until;
  RecentLosses::Saved losses;

  bool operator==(const Cursor&) const = default;
};

// A cut across all the logs, before every packet that has no verdict yet.
struct Checkpoint {
  uint32_t settings_version = 0;
  uint64_t trace = 0;              // The index of the tagger's stream at the cut.
  std::vector<Cursor> cursors;     // By point; empty to read every log from its oldest run.
  std::vector<uint32_t> reported;  // See ReportedGhosts.
  bool past_old_packets = false;   // No packet of an earlier path can come after the cut.

  bool operator==(const Checkpoint&) const = default;
};

std::string encode(const Mark& mark);
std::string encode(const Checkpoint& checkpoint);

// Empty bytes give the state of a new chain.
Result<Mark> decode_mark(std::string_view bytes);
Result<Checkpoint> decode_checkpoint(std::string_view bytes);

}  // namespace cw::verify
