#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/connection.h"
#include "base/time.h"

namespace cw {

using ChainId = uint32_t;

// Names one life of one tap's log for one chain. Random, and never 0.
using LogId = uint64_t;

// Flows are numbered within a tagger's log. The first two numbers are fixed.
inline constexpr uint64_t kPoolFlow = 0;
inline constexpr uint64_t kStrayFlow = 1;
inline constexpr uint64_t kFirstOwnFlow = 2;

enum class Outcome : uint8_t { kClean, kTampered, kUnverifiable };

enum class Kind : uint8_t { kDrop, kModify, kInject, kReroute };

enum class Reason : uint8_t {
  kNone,
  kTooFewCarriers,  // Too few packets followed the block in time to carry its MAC.
  kTimingNoise,     // Enough followed, but their timing did not confirm the MAC.
  kNoEvidence,      // The MAC was not confirmed, and the tagger's evidence could not be had.
  kTapOverflow,     // The tap named in `where` lost packets itself.
  kTapBlind,        // The tap named in `where` restarted, or its log overran.
  kTaggerRestarted,
  kSettingsChanged,
  kLateOrInjected,   // A stray that may be one of many packets already reported as dropped.
  kChainRemoved,     // The chain was removed, and its taps never gave their last logs.
  kIdenticalCopies,  // A harmed copy may be one of this block's, or the copies could not be counted in time.
  kFunctionSilent,   // The function in `where` let nothing out: it dropped everything, or was stalled.
  kNotCaptured,      // Capture files only: they could not show that all of some packet was unchanged.
  kVerdictsLost,     // The ledger was restored, and has lost whatever verdicts it had for this time.
  kUncheckedChange,  // The witness in `where` cannot tell whether what its function did is allowed.
  kMisaddressed,     // A sender addressed frames to nobody of the chain, or to more than its next stage.
};

// Another kind and hop that the evidence for a finding allows.
struct Alternative {
  Kind kind = Kind::kDrop;
  std::string where;

  bool operator==(const Alternative&) const = default;
};

struct Finding {
  Kind kind = Kind::kDrop;
  uint32_t packets = 0;
  std::string where;                     // A link ("tagger>firewall", "ids>exit") or a function ("ids").
  std::optional<Connection> connection;  // Absent in the finding that sums those past kMaxFindings.
  std::vector<Alternative> others;
  uint8_t explained_by = 0;  // The Permissions that would have allowed it, if the function lacks them.

  // More packets that are proven harmed in this way. Each may be the other half of a deed that some finding's
  // `packets` has counted, as when a packet that was told as dropped turns up past a function.
  uint32_t sequels = 0;

  bool congestion = false;  // Drops that a declared queue on that link has counted.
  bool switched = false;    // Drops or copies that the switch on that link makes in its own job.

  bool operator==(const Finding&) const = default;
};

// Such a finding is still told, but is minor.
inline bool is_labelled(const Finding& finding) { return finding.congestion || finding.switched; }

inline constexpr size_t kMaxFindings = 256;

// The packets at one end of a block that functions kept, while none of its others passed.
struct DarkEnd {
  uint32_t packets = 0;
  uint32_t microseconds = 0;

  bool operator==(const DarkEnd&) const = default;
};

// For how many microseconds a block's first and last packets had waited when a stalled tagger logged them.
struct Waits {
  uint64_t first = 0;
  uint64_t last = 0;

  bool operator==(const Waits&) const = default;
};

struct Verdict {
  LogId log = 0;  // The tagger's log. With `flow` it makes the flow's public name.
  uint64_t flow = 0;
  uint64_t block = 0;  // Counts from 0 within the flow.
  uint32_t packets = 0;
  Nanos first_time = 0;  // The tagger's wall clock, in whole microseconds since 1970.
  Nanos last_time = 0;
  Waits waits;  // Users are shown those times less these.

  // Neither is shown. The ledger keeps one clock for a chain, and each tagger's outages apart.
  int64_t skew_ms = 0;  // How far the clock of those times is ahead of the chain's.
  uint8_t tagger = 0;   // The instance number of the tagger that `where` names, or else of the log's.

  uint32_t settings_version = 0;
  uint32_t policy_drops = 0;
  uint32_t policy_sends = 0;
  uint32_t policy_changes = 0;  // Packets that a function changed as it is allowed to.
  uint32_t trailers = 0;        // Packets to which a function gave a trailer, as it is allowed to.
  uint32_t link_talk = 0;       // The links' own frames that passed unchecked, counted at each point.
  bool mixed = false;  // Its flow is a connection's, but it has another's packets too, and so shows neither.
  uint16_t service = 0;   // Of its first packet, or 0 if untold. Not shown; it tells a blackout from a scan.
  uint32_t silenced = 0;  // Packets that a silent function kept. Not shown; the ledger finds blackouts by it.
  DarkEnd dark_head;      // These serve the same end, if some packet passed.
  DarkEnd dark_tail;
  Outcome outcome = Outcome::kUnverifiable;
  Reason reason = Reason::kNone;
  bool intact = false;  // Unverifiable only: the evidence showed no difference.

  // Unverifiable only: its reason excuses a missing or extra packet that the tap's own gap does not explain.
  bool suspect = false;

  // Unverifiable only: this record also stands for every later block of its flow. On the pool it
  // stands for every block of the log, in any flow, that has no verdict of its own.
  bool open_ended = false;
  bool dates_unknown =
      false;  // Open-ended only: a clock went back, so those blocks may lie outside its times.

  // Clean, or intact for want of timing: its MAC was in the timing of another chain's packets.
  bool carried_by_neighbour = false;

  // Tampered only: a finding may instead lie in one of so many blocks of the flow before or after this one.
  uint32_t blocks_before = 0;
  uint32_t blocks_after = 0;

  std::string dropped_by;                // The function that made most of `policy_drops`.
  std::string where;                     // The tap that `reason` names, if any.
  std::optional<Connection> connection;  // Of a connection's own flow. Pages seldom repeat it.
  std::vector<Finding> findings;

  bool operator==(const Verdict&) const = default;
};

// No less than the verdict takes in the ledger's pages, and about what it takes in memory.
inline size_t bytes_at_most(const Verdict& verdict) {
  size_t bytes = 200 + verdict.where.size() + verdict.dropped_by.size();
  for (const Finding& finding : verdict.findings) {
    bytes += 100 + finding.where.size();
    for (const Alternative& other : finding.others) bytes += 40 + other.where.size();
  }
  return bytes;
}

inline size_t bytes_at_most(const std::vector<Verdict>& verdicts) {
  size_t bytes = 0;
  for (const Verdict& verdict : verdicts) bytes += bytes_at_most(verdict);
  return bytes;
}

}  // namespace cw
