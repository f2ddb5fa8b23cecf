#pragma once

#include <cstddef>

#include "base/time.h"

namespace cw::raft {

// Replicas count ticks and read no clock, so a process that wakes from a pause hears its leader before it
// times out. Safety depends on none of these.
inline constexpr Nanos kTick = 25 * kMillisecond;
inline constexpr int kHeartbeatTicks = 3;
inline constexpr int kQuietTicks = 8;      // A member that owes nothing is asked to answer only after this.
inline constexpr int kLoyaltyTicks = 10;   // A replica that heard a leader this recently backs no rival.
inline constexpr int kElectionTicks = 14;  // A follower waits this long, and up to kSpreadTicks more.
inline constexpr int kSpreadTicks = 8;
inline constexpr int kRetryTicks = 3;     // Between polls that fail, with the same spread.
inline constexpr int kSilenceTicks = 40;  // A leader gives up on a member, or on its majority, after this.
inline constexpr int kStallTicks = 120;   // A member that owes a sync for this long is not healthy.

// A command is applied in one turn, in which its process sends no heartbeat. So before it applies many bytes,
// a process asks its followers for a tick of patience for each so many. The costliest verdicts take half of
// that time.
inline constexpr size_t kBytesPerBusyTick = 8 << 10;
inline constexpr int kLeastBusyTicks = 8;

// A machine that defers its writes has them saved this often, or once it has applied nothing for a while. A
// start applies the rest again.
inline constexpr int kSaveTicks = 200;
inline constexpr int kIdleSaveTicks = 20;

// Sizes, for each replica. Tests shrink them, to reach snapshots and full windows with little data.
struct Limits {
  size_t message_bytes = 1 << 20;   // Of entries in one append, or of state in one chunk of a snapshot.
  size_t window_bytes = 4 << 20;    // Sent to a follower and not yet on its disk.
  size_t gather_bytes = 32 << 10;   // Less than this waits for the follower to sync what it has been sent.
  size_t backlog_bytes = 32 << 20;  // Proposed and not yet applied. Beyond it, proposals are refused.
  size_t cache_bytes = 4 << 20;     // Of applied entries kept in memory for followers that lag.
  size_t trim_bytes = 1 << 20;      // The log is trimmed in steps of this much.
  size_t log_bytes = 1 << 30;       // Kept for a member that lags. Beyond it, the member gets a snapshot.
  size_t turn_rows = 4'000;         // Changed by the commands that are applied before other work gets a turn.
  size_t unsaved_rows = 16'000;     // Deferred writes are saved sooner if they come to this many rows,
  size_t unsaved_bytes = 8 << 20;   // or are those of this much of the log.
};

}  // namespace cw::raft
