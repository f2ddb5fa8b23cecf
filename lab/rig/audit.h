#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "lab/check/histogram.h"
#include "lab/rig/history.h"
#include "lab/rig/memory_ledger.h"

namespace cw::lab {

struct Audit {
  // The grave kinds of wrong verdict.
  static constexpr std::string_view kFalseClean = "false_clean";
  static constexpr std::string_view kSkipped = "block_skipped_or_misnumbered";
  static constexpr std::string_view kUntouchedAccused = "finding_on_untouched_traffic";
  static constexpr std::string_view kMisplaced = "finding_misplaced";  // Its connection met something else.
  static constexpr std::string_view kToldTwice = "told_twice";

  struct Acts {
    uint64_t done = 0;
    uint64_t tampered = 0;   // A finding tells of it.
    uint64_t exact = 0;      // And gives its own kind and hop first.
    uint64_t unknown = 0;    // A tap's trouble excuses it.
    uint64_t cancelled = 0;  // An identical packet was added or lost, and made up for it.

    void operator+=(const Acts& more) {
      *this = {done + more.done, tampered + more.tampered, exact + more.exact, unknown + more.unknown,
               cancelled + more.cancelled};
    }
  };

  uint64_t packets = 0;
  uint64_t timely = 0;  // In a clean or tampered block whose verdict was saved within 2 s.
  uint64_t blocks = 0;
  uint64_t clean_blocks = 0;
  int64_t policy_sends_not_shown = 0;

  Histogram delay;
  std::array<Acts, 4> acts;  // By Kind.

  // The verdicts of unknown contents, but for those that the traffic itself justifies: harmed copies, a fast
  // identical stream, or a row of blocked packets.
  std::vector<std::string> unknown;
  std::vector<bool> justified;  // For each verdict: whether it is one of those others.
  std::vector<std::string> wrong;
  std::set<std::string_view> kinds_of_wrong;
  std::vector<Nanos> left_chain;  // For each verdict: when the last packet of its block did.

  Acts all_acts() const;
};

// A line for each act, which begins with its time.
std::vector<std::string> list_acts(const History& history);

// Prints the verdicts among those lines, in the order of time, if CW_VERBOSE is set. It is for a failing
// test.
void print_if_asked(std::vector<std::string> lines, const std::vector<Verdict>& verdicts);

// Unlike the live checker, it knows each packet's exact departure time, and so its block.
Audit audit(const History& history, const MemoryLedger::Chain& chain);

}  // namespace cw::lab
