#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "lab/channel/figures.h"
#include "tap/records.h"
#include "timing/decoder.h"
#include "timing/path_meter.h"

namespace cw::lab::channel {

// What became of one packet on the path.
struct Fate {
  Digest sent = 0;
  Digest received = 0;  // What the witnesses and the exit say that it was; 0 if a link lost it.
  Tag tag = 0;
  std::optional<Nanos> exit_time;  // On the exit's clock.
  Nanos departure = 0;
};

// Follows one tagger's manifest and decodes every MAC, as a verifier does once it has put the exit's packets
// back in the tagger's order. It is told that order, so it measures the timing code and nothing else.
class Judge {
 public:
  // With `evidence`, a touched block's true sum is known, so it does not spoil its round's MAC. Blocks whose
  // last packet is after `count_until` are left out of the figures.
  Judge(const pb::Chain& chain, LogId log, bool evidence, Nanos count_until, Figures& figures);

  void add(const tap::Manifest& manifest, std::span<const Fate> packets);
  void finish();

  std::optional<uint32_t> take_noise_report() { return path_.take_report(); }

 private:
  struct Block {
    uint64_t flow = 0;
    uint64_t number = 0;
    uint32_t sent = 0;
    uint32_t received = 0;
    uint64_t sent_sum = 0;
    uint64_t received_sum = 0;
    bool touched = false;
    Nanos first = 0;
    Nanos last = 0;
    timing::Mac mac;
    Nanos confirmed = kForever;
    int tries_left = 1;
  };

  struct Attempt {
    timing::Decoder decoder;
    std::vector<std::shared_ptr<Block>> blocks;
  };

  struct Open {
    Block block;
    std::unique_ptr<Attempt> own_lane;
  };

  void open(const tap::Opened& opened);
  std::unique_ptr<Attempt> begin(const timing::Mac& mac, const timing::Plan& plan, double bits,
                                 std::vector<std::shared_ptr<Block>> blocks) const;
  void offer(Attempt& attempt, const Fate& packet);
  void end_round(const tap::Round& round);
  std::shared_ptr<Block> close(Block block, const tap::Closed& closed) const;
  void end(std::unique_ptr<Attempt>& attempt);
  void count(const Block& block);

  timing::Keys keys_;
  LogId log_;
  uint32_t mac_bits_;
  bool evidence_;
  Nanos count_until_;
  Figures& figures_;
  timing::PathMeter path_;
  Block pool_;
  boost::unordered_flat_map<Tag, Open> open_;
  boost::unordered_flat_map<Tag, std::shared_ptr<Block>> last_round_;
  std::vector<std::shared_ptr<Block>> closing_;  // The parts so far of a round.
  std::unique_ptr<Attempt> shared_lane_;
};

}  // namespace cw::lab::channel
