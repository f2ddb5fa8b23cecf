#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "verify/captures/aligner.h"
#include "verify/captures/block_map.h"

namespace cw::verify {

// Keeps a block from being clean or intact if some capture could not show all of one of its packets.
class Doubts {
 public:
  // Call these for each run of the manifest, and between them for each of the entry's packets.
  void begin_run(const tap::Manifest& manifest);
  void sent(const CapturedPacket& packet);
  void end_run(const tap::Manifest& manifest) { blocks_.end_run(manifest); }

  // A doubtful packet at a later point, with its time on the timeline.
  void add(const CapturedPacket& packet, Nanos time);

  // Call it once for each verdict.
  void apply(Verdict& verdict);

 private:
  void add(Digest doubtful);
  bool any_between(Nanos first, Nanos last) const;

  BlockMap blocks_;
  boost::unordered_flat_map<BlockMap::Block, std::vector<Digest>>
      sent_;                                   // Of the blocks that await verdicts.
  boost::unordered_flat_set<Digest> digests_;  // The doubtful ones.
  size_t kept_digests_ = 0;
  std::set<Nanos> ticks_;  // When doubtful packets passed that the entry does not have.
  std::set<Nanos> wall_offsets_{0};
};

}  // namespace cw::verify
