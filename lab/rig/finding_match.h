#pragma once

#include "lab/rig/block_map.h"
#include "lab/rig/copy_groups.h"

namespace cw::lab {

// Which findings tell of which acts. Each packet of a finding needs an act of its own, whose kind and hop it
// states or lists, whose connection it names if any, and whose block is in its range or is another flow's
// that is not vouched for. Among copies, or beside another act, only the counts of missing and extra packets
// at each hop are facts, so there the two halves of an act count apart. Both ways the matching is the best
// possible.
struct FindingMatch {
  enum class Told : uint8_t {
    kNot,
    kExactly,
    kOtherwise,  // In the list of alternatives, or together with another act, as what the two look like.
  };

  struct Unfounded {
    size_t block = 0;
    Finding finding;     // With the packets that no act explains.
    bool taken = false;  // Some act fits, but other findings have each that does.
  };

  std::vector<Told> acts;
  std::vector<Unfounded> unfounded;
};

// Where the findings are too few, the acts that come first in `order` are the ones told.
FindingMatch match_findings(const History& history, const std::vector<Verdict>& verdicts,
                            const BlockMap& blocks, const CopyGroups& copies, std::span<const size_t> order);

}  // namespace cw::lab
