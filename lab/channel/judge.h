#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "lab/channel/figures.h"
#include "verify/mac_reader.h"

namespace cw::lab::channel {

// What became of one packet on the path.
struct Fate {
  Digest sent = 0;
  Digest received = 0;  // What the witnesses and the exit say that it was; 0 if a link lost it.
  Tag tag = 0;
  std::optional<Nanos> exit_time;  // On the exit's clock.
};

// Follows one tagger's manifest and reads every MAC, as a verifier does once it has put the exit's packets
// back in the tagger's order. It is told that order, so it measures the timing code and nothing else.
class Judge {
 public:
  // With `evidence`, a touched block's true sum is known, so it does not spoil its round's MAC. Blocks whose
  // last packet is after `count_until` are left out of the figures.
  Judge(const pb::Chain& chain, LogId log, bool evidence, Nanos count_until, Figures& figures);

  void add(const tap::Run& run, std::span<const Fate> packets);

  // Counts the blocks that can be decided at `now`, when all the runs up to `read` have been added.
  void decide(Nanos read, Nanos now);
  void finish(Nanos now) { decide(kForever, now); }

  verify::Feedback take_feedback() { return macs_.take_feedback(); }

 private:
  struct Block {
    uint64_t flow = kPoolFlow;
    uint64_t number = 0;
    uint32_t sent = 0;
    uint32_t received = 0;
    uint64_t sent_sum = 0;
    uint64_t received_sum = 0;
    bool touched = false;
    tap::Closed closed;
    std::shared_ptr<verify::Carry> carry;
  };

  void close_part(const tap::Round& round);
  void count(const Block& block, bool confirmed, Nanos now);

  verify::MacReader macs_;
  bool evidence_;
  Nanos count_until_;
  Figures& figures_;
  Block pool_;
  boost::unordered_flat_map<Tag, Block> open_;
  std::vector<Block> closing_;  // The parts so far of a round.
  std::deque<Block> undecided_;
  std::vector<recover::Trace> traces_;
};

}  // namespace cw::lab::channel
