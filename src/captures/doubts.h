#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/verdict.h"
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
  void sent(const CapturedPacket& packet, Nanos time);
  void end_run(const tap::Manifest& manifest) { blocks_.end_run(manifest); }

  // A doubtful packet at a later point. So are its copies that were sent before it.
  void add(const Aligner::Placed& placed, Reason reason = Reason::kNotCaptured);

  // A piece is in no block, so a doubt about it is one about the packets that it holds a part of.
  void note_piece(const CapturedPacket& piece);

  // No capture shows what entered this hop. So nothing is missing or altered there for sure, and a packet is
  // extra only if `shows_time`: if it came when nothing was sent.
  void lack_entries(std::string hop, bool shows_time) {
    unentered_ = std::move(hop);
    shows_time_ = shows_time;
  }

  // This stretch has packets too many on that hop, and a neighbouring one is short of them.
  void explain_surplus(Nanos from, Nanos to) { explained_.add(from, to); }

  // About the blocks of this stretch of the timeline.
  void add(const Cause& cause, Nanos from, Nanos to) { spells_[cause].add(from, to); }

  // Call it once for each verdict.
  void apply(Verdict& verdict);

 private:
  struct Sent {
    Nanos first = 0;
    std::vector<Digest> names;  // Of its packets, and of their lookalikes.
  };

  struct Doubt {
    Nanos until = kLongAgo;
    Reason reason = Reason::kNotCaptured;
  };

  void add(Digest doubtful, Doubt doubt);
  void forget_settled();
  std::optional<Cause> take_cause(const Verdict& verdict);
  bool overlap(const Spells& spells, const Verdict& verdict) const;

  BlockMap blocks_;
  boost::unordered_flat_map<BlockMap::Block, Sent> sent_;  // The blocks that await verdicts.
  boost::unordered_flat_map<Digest, Doubt> digests_;
  size_t kept_digests_ = 0;
  std::set<std::pair<Digest, Digest>> pieces_;  // Each with a packet that it is a piece of.
  Spells strangers_;                            // When doubtful packets passed that the entry does not have.
  std::map<Cause, Spells> spells_;
  std::optional<std::string> unentered_;
  bool shows_time_ = false;
  Spells explained_;
  std::set<Nanos> wall_offsets_{0};
};

}  // namespace cw::verify
