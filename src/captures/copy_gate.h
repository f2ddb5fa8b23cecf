#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <list>
#include <map>

#include "base/verdict.h"
#include "captures/block_map.h"
#include "captures/census.h"

namespace cw::verify {

// The verifier takes the aligner's choices among identical packets for facts. This holds each verdict until
// a Census has counted its packets, and then takes back what rests on such a choice alone:
//
//  - If a copy was harmed, no block that may hold it is clean or intact, and the finding's range has them.
//  - Where a choice was a guess, a hop whose counts agree has no finding.
class CopyGate {
 public:
  using Emit = std::function<void(const Verdict&)>;

  CopyGate(const pb::Chain& chain, bool has_entry);
  CopyGate(const CopyGate&) = delete;
  CopyGate& operator=(const CopyGate&) = delete;

  Census& census() { return census_; }

  // Call these for each run of the manifest, and between them for each of the entry's packets.
  void begin_run(const tap::Run& run);
  void sent(const packet::Digested& packet, Nanos time);
  void end_run(const tap::Run& run);

  // Verdicts come out in the order in which they went in.
  void hold(Verdict verdict) { held_.push_back(std::move(verdict)); }
  void release(const Emit& emit);

  // After an error. It stops at the first verdict that the counts might have changed.
  void release_those_without_copies(const Emit& emit);

 private:
  static constexpr uint64_t kPoolLane = UINT64_MAX;

  struct Block {
    BlockMap::Block name;
    uint64_t lane = kPoolLane;  // Or its tag.
    Nanos from = kForever;
    Nanos to = kLongAgo;
    boost::unordered_flat_set<Digest> repeated;             // Known only with an entry.
    std::optional<std::pair<uint64_t, uint64_t>> suspects;  // It is one of these, in its flow.
  };
  using Lane = std::list<Block>;

  Block& open(BlockMap::Block name, uint64_t lane);
  void suspect(const Census::Harm& harm);
  Spells::Spell span_of(const Verdict& verdict) const;
  bool is_borne_out(const Finding& finding, Spells::Spell when) const;
  bool amend(Verdict& verdict, Nanos final_until);
  void release(Nanos final_until, const Emit& emit);

  Layout layout_;
  bool has_entry_;
  Census census_;
  BlockMap map_;
  std::map<uint64_t, Lane> lanes_;
  boost::unordered_flat_map<BlockMap::Block, Lane::iterator> blocks_;  // Until their verdicts are released.
  std::map<Nanos, Nanos> wall_offsets_{{kLongAgo, 0}};                 // By the wall time of their first use.
  std::deque<Verdict> held_;
};

}  // namespace cw::verify
