#pragma once

#include <deque>

#include "lab/failover/tape.h"

namespace cw::lab {

// A verdict, cut down to what comparing runs needs.
struct ListedVerdict {
  enum State : uint8_t { kClean, kIntact, kTampered, kUnknown };  // The second and last are unverifiable.

  uint32_t flow = 0;
  uint32_t block = 0;
  uint64_t block_digest = 0;  // Of its counts and times.
  uint32_t digest = 0;        // Of its outcome, reason, findings and connection.
  State state = kClean;
  bool is_silent = false;  // Its reason is `function_silent`.
  bool has_policy_drops = false;
  uint32_t extent_digest = 0;  // Of its packets and times alone.

  bool operator==(const ListedVerdict&) const = default;
};

struct VerdictList {
  std::deque<ListedVerdict> verdicts;
  ChainTotals totals;
  bool open_ended = false;  // Some record stands for blocks that have no verdict of their own.
  std::map<uint32_t, std::string> findings;  // Or the reason, in words, by their verdict's digest.
  std::map<Reason, uint64_t> unknown_packets;
  PacketsByDeed sequels;
};

// Each total in which a chain's verdicts differ from what was done, or nothing. A chain with an open-ended
// record is held to what a count promises.
std::string untruths(ChainTotals done, const VerdictList& list);

// How a run's verdicts differ from a reference run's. Each counts verdicts, but for the last.
struct Differences {
  uint64_t same = 0;
  // Intact in both, but clean in only one, or unverifiable for another reason. Or a policy drop in one, and a
  // silent function in the other.
  uint64_t marginal = 0;
  uint64_t blinded = 0;  // Of unknown contents in this run only, or left to an open-ended record.
  uint64_t skipped = 0;
  uint64_t repeated = 0;
  uint64_t changed = 0;  // In any other way, or new.
  uint64_t reordered_chains = 0;
  std::vector<std::string> examples;

  bool wrong() const { return skipped + repeated + changed + reordered_chains > 0; }
  bool none() const { return !wrong() && marginal + blinded == 0; }

  void add(const std::string& chain, const VerdictList& reference, const VerdictList& run);
};

}  // namespace cw::lab
