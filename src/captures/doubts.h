#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "captures/aligner.h"
#include "captures/block_map.h"
#include "verify/spells.h"

namespace cw::verify {

// Keeps a block from being clean or intact if some capture could not show all of one of its packets.
class Doubts {
 public:
  struct Cause {
    Reason reason = Reason::kNotCaptured;
    std::string where;
    bool of_policy_drops = false;  // It concerns only blocks that have some.

    auto operator<=>(const Cause&) const = default;
  };

  // Call these for each run of the manifest, and between them for each of the entry's packets.
  void begin_run(const tap::Manifest& manifest);
  void sent(const CapturedPacket& packet);
  void end_run(const tap::Manifest& manifest) { blocks_.end_run(manifest); }

  // A doubtful packet at a later point, with its time on the timeline.
  void add(const CapturedPacket& packet, Nanos time);

  // About the blocks of this stretch of the timeline.
  void add(const Cause& cause, Nanos from, Nanos to) { spells_[cause].add(from, to); }

  // Call it once for each verdict.
  void apply(Verdict& verdict);

 private:
  void add(Digest doubtful);
  bool overlap(const Spells& spells, const Verdict& verdict) const;

  BlockMap blocks_;
  boost::unordered_flat_map<BlockMap::Block, std::vector<Digest>>
      sent_;                                   // Of the blocks that await verdicts.
  boost::unordered_flat_set<Digest> digests_;  // The doubtful ones.
  size_t kept_digests_ = 0;
  Spells strangers_;  // When doubtful packets passed that the entry does not have.
  std::map<Cause, Spells> spells_;
  std::set<Nanos> wall_offsets_{0};
};

}  // namespace cw::verify
