#pragma once

#include <deque>

#include "lab/check/deeds.h"
#include "lab/check/excuses.h"

namespace cw::lab {

// What one finding says of so many packets.
struct Claim {
  uint32_t block = 0;       // Its verdict's place among the blocks that are not vouched for.
  uint64_t connection = 0;  // 0 if it names none.
  Readings stated;
  Readings allowed;  // With its `or` list.
  uint32_t packets = 0;
  bool sequel = false;
};

// One largest matching between all of a chain's deeds and all of its claims, so the order in which verdicts
// came plays no part.
//
// A claim may tell of a deed if it allows one of the deed's readings, names its connection or none, and is
// in the right place. That is a verdict whose range holds a home of the deed's. Within the deed's time it is
// also another flow's verdict, if the deed has a home; a stray, if its packet had returned; and any, if it is
// homeless. So is the block of a copy for which its packet can have passed.
//
// Two things are matched more than once. A modification or a reroute leaves a packet missing and another
// extra, so a sequel may tell of it besides. So does a hold, but only if the verifier can have forgotten the
// packet. And an injection beside a drop, on one link and in one connection, looks like a modification, so
// one such claim may tell of both.
struct DeedMatch {
  static constexpr size_t kUntold = SIZE_MAX;
  static constexpr size_t kOnBudget = SIZE_MAX - 1;

  struct Unfounded {
    size_t claim = 0;
    uint32_t packets = 0;
    bool taken = false;  // Some deed fits, but each that does is another claim's.
  };

  std::vector<size_t> told_by;  // For each deed: a claim, or one of the two above.
  std::vector<Unfounded> unfounded;
};

// No deed goes untold, and no claim unfounded, if any matching avoids that. A budgeted deed that is untold
// may spend one packet of a budget of its time.
DeedMatch match_deeds(const std::deque<Deed>& deeds, const std::vector<Claim>& claims,
                      const std::deque<Verdict>& blocks, const std::vector<Excuses::Excuse>& budgets);

}  // namespace cw::lab
