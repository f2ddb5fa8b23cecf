#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "verify/fifo.h"
#include "verify/ruling.h"

namespace cw::verify {

// Identical packets that cannot be told apart: each entered the chain while one before it was still inside,
// or was missing and still awaited. What befalls one of them may have befallen any.
struct CopyGroup {
  struct Block {
    Home home;
    Nanos first_sent;
  };

  Tag tag = 0;
  Nanos first_sent = 0;
  Nanos second_sent = kForever;
  Nanos last_sent = 0;
  Nanos until = kLongAgo;                          // Its packets had all been seen for the last time by then.
  Nanos unbroken_since = 0;                        // Since then each has come soon after the last one left.
  boost::container::small_vector<Ref, 1> awaited;  // See Copies::keep_open_for().
  Nanos found_until = kLongAgo;                    // As `until`, for those that were missing and have come.
  Nanos missed_at = kLongAgo;
  Nanos longest = 0;  // That any one was inside.
  RunId last_run;
  uint64_t packets = 0;
  boost::container::small_vector<Block, 1> blocks;

  // When a copy was first extra or met a tap's trouble. A replay from later than that may be out of step.
  Nanos troubled_at = kForever;

  // A copy that a tap missed may leave a later one missing at any hop, or extra, long after the trouble. This
  // says how many more of each may still come of that.
  struct Exposure {
    uint64_t unbounded = 0;  // The copies that passed while a tap was blind, or as a replay began.
    uint64_t crowd = 0;      // The most that were inside at once meanwhile.
    uint64_t lapsed = 0;     // What the lapses that its copies met may have lost.
    Nanos last_trouble = kLongAgo;

    uint64_t most() const { return unbounded + lapsed; }

    struct Spent {
      uint64_t all = 0;
      uint64_t late = 0;
    };
    boost::container::flat_map<std::pair<uint8_t, bool>, Spent> spent;  // By hop, and whether missing.
  } exposure;

  // When its copies left the chain, for those that were inside when the last was sent.
  Fifo<Nanos> inside;

  // The most copies that were inside at once, in this stretch of time and the last. A hop could have been out
  // of step by so many, unseen.
  struct Crowd {
    Nanos since = kLongAgo;
    uint64_t most = 0;
    uint64_t most_before = 0;
  } crowd;

  uint64_t at_once() const { return std::max({crowd.most, crowd.most_before, uint64_t{1}}); }

  Nanos chosen_at = kLongAgo;  // See Pairing::choose_anew().
  uint8_t first_point = 0;     // That saw it. The tagger, unless the group is of extra packets.
  bool resumed = false;        // It began before the replay, and is taken to be harmed.
  bool in_step = false;        // Though nothing had befallen it, so it brings no excuses.
  bool first_awaited = false;  // A packet of its first block was missing.
  bool harmed = false;
  bool endless = false;  // It went on for too long to be counted.

  bool has_copies(Nanos known_by = kForever - 1) const { return second_sent <= known_by || resumed; }

  bool ends_at(Nanos time) const { return time > last_sent - tap::kMaxRunTime; }

  // At its mean rate.
  uint64_t copies_in(Nanos time) const { return 1 + packets * time / std::max(last_sent - first_sent, time); }

  // Whether the blocks that it spans are of unknown contents.
  bool spoils() const { return harmed || endless; }

  // Lets a finding lie in any of its blocks of that one's flow, as far as the copies sent by that time.
  void widen(Ruling& ruling, const Home& home, Nanos sent_by) const {
    for (const Block& block : blocks) {
      if (block.home.whole_flow() == home.whole_flow() && block.first_sent <= sent_by)
        ruling.widen(block.home.number);
    }
  }
};

}  // namespace cw::verify
