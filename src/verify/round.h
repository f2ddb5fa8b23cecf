#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "decide/input.h"
#include "verify/carry.h"
#include "verify/dark_ends.h"
#include "verify/notes.h"

namespace cw::verify {

// Where a replay must begin to read the tagger's log, if it is to meet all of some packets.
struct Origin {
  uint64_t run = UINT64_MAX;
  Nanos start = kForever;  // On the timeline. None of them was sent earlier.
  decide::Place place = INT64_MAX;

  bool empty() const { return start == kForever; }
  void cover(Origin other) {
    *this = {std::min(run, other.run), std::min(start, other.start), std::min(place, other.place)};
  }
};

// The end of some of a tagger's packets.
struct Cut {
  decide::Place place = 0;
  Nanos time = 0;  // On the timeline, at the latest.
};

// A block, from its first packet to its verdict. What nearly every packet touches comes first.
struct Block {
  // It began before the log was read from. An open-ended record stands for it, even if it is the pool's.
  static constexpr uint64_t kUnknownFlow = UINT64_MAX;

  uint64_t sum = 0;
  Nanos last_seen = 0;           // On the tagger's clock. Its last packet so far was no earlier.
  decide::Place seen_until = 0;  // And before this place.
  uint32_t packets = 0;          // Those that were found for it.
  uint32_t policy_changes = 0;
  uint32_t trailers = 0;
  bool guessed = false;    // No evidence shows that those are its own.
  bool unchecked = false;  // Only its MAC can.
  bool told = false;
  bool was_saved = false;  // An earlier owner gave its verdict, whatever its notes say now.
  bool is_pool = false;
  DarkEnds dark;

  uint64_t flow = kUnknownFlow;
  uint64_t number = 0;
  tap::Closed closed;  // Only its tag, until it closes.
  Origin origin;
  Nanos began = kForever;  // On the tagger's clock.
  Nanos ended = kForever;  // On the timeline.

  // It has all the tagger's packets with its tag at these places in the core. The pool has the others.
  // One of an unknown flow has none, since they were dealt to the pool.
  decide::Place begin = INT64_MAX;
  decide::Place end = INT64_MAX;

  std::unique_ptr<Connection> connection;
  std::unique_ptr<Notes> notes;  // Most blocks have none.
  // The pool's, if the chain has a switched link: how many packets each connection has in it.
  std::unique_ptr<boost::unordered_flat_map<Tag, uint32_t>> by_connection;

  Notes& noted() { return *(notes ? notes : notes = std::make_unique<Notes>()); }
  uint32_t packets_of(Tag tag) const {
    if (!is_pool) return packets;
    return by_connection && by_connection->contains(tag) ? by_connection->at(tag) : 0;
  }
  bool miscounted() const { return packets != closed.packets; }
};

// Blocks that are judged together, in the order of the tagger's log.
struct Round {
  // If set, this is no round. The tagger's log before it is lost, with these blocks open, and `log` follows.
  bool new_log = false;
  bool continues = false;  // With `new_log`: the one before has ended, and nothing is lost.
  bool is_first = false;   // Likewise: the tagger has just joined.
  uint32_t settings_version = 0;

  LogId log = 0;
  uint32_t life = 0;          // As in recover::SentRun.
  uint64_t first_number = 0;  // For a new log, how many of its blocks closed before it was read from.
  uint64_t first_run = 0;     // That closes some of its blocks.
  Origin origin;              // Of all its blocks.
  Nanos ended = kLongAgo;     // On the timeline.
  decide::Place end = 0;      // Its packets are before this place.

  uint16_t pool_service = 0;    // As in tap::Round.
  Nanos offset = 0;             // From the times of its blocks to the timeline.
  Nanos wall_offset = 0;        // From the same to the wall clock.
  Nanos last = kLongAgo;        // Of its last packet; for a new log, when it began.
  Nanos first_last = kForever;  // When the first of its blocks ended.
  // On the tagger's clock: no block with no verdict begins before this while some of this round's have none,
  // and then.
  Nanos open_from = kForever;
  Nanos left_open_from = kForever;

  bool whole = true;  // False if any of its blocks has an unknown flow, or a new log is read from its middle.
  std::vector<std::unique_ptr<Block>> blocks;
  Block* pool = nullptr;
  std::unique_ptr<Block> unlisted;  // The pool, if it is not among `blocks`.

  bool timed = false;  // All its packets have their exit times, and its MAC is known.
  std::shared_ptr<Carry> carry;
  bool in_order = false;  // Its blocks are in that of their verdicts.
  size_t decided = 0;
  uint64_t verdicts = 0;  // That this verifier has given for it.

  // A connection's own block.
  Block* find(Tag tag) {
    for (; indexed < blocks.size(); ++indexed) {
      Block* block = blocks[indexed].get();
      if (block != pool) index[block->closed.tag] = block;
    }
    const auto found = index.find(tag);
    return found == index.end() ? nullptr : found->second;
  }

  // Made when it is first needed. Whoever reorders `blocks` sets `indexed` to 0.
  boost::unordered_flat_map<Tag, Block*> index;
  size_t indexed = 0;
};

}  // namespace cw::verify
