#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "verify/carry.h"
#include "verify/dark_ends.h"
#include "verify/differences.h"

namespace cw::verify {

// When a block was leaving the chain, on the exit's clock.
struct ExitSpan {
  Nanos from = kForever;
  Nanos until = kForever;
  Nanos began = kForever;  // On the timeline.

  // After a stall many blocks leave at once. Those that began after the packet was seen do not count, since
  // whether they are known yet depends on how the logs were read.
  bool has(Passing packet) const {
    return from <= packet.exit_time && packet.exit_time <= until && began <= packet.seen;
  }
};

// A block whose packets have all been dealt.
struct ClosedBlock {
  // It began before the log was read from. An open-ended record stands for it, even if it is the pool's.
  static constexpr uint64_t kUnknownFlow = UINT64_MAX;

  Home home{.flow = kUnknownFlow};
  tap::Closed closed;
  ExitSpan leaving;
  std::unique_ptr<Connection> connection;
  bool guessed = false;     // Some of its packets were matched to the tagger's runs without evidence.
  bool miscounted = false;  // The packets that were found for it are not as many as the tagger says.
  DarkEnds dark;
};

// Blocks that are judged together, in the order of the tagger's log.
struct Round {
  // If set, this is no round. The tagger's log before it is lost, with these blocks open, and `log` follows.
  bool new_log = false;

  LogId log = 0;
  Nanos start = kForever;  // On the timeline: before its first packet.
  Nanos reach = kLongAgo;  // On the timeline: no later difference can be about it, unless its notes say so.
  uint64_t first_number = 0;  // For a new log, how many of its blocks closed before it was read from.
  Nanos offset = 0;           // From the times of its blocks to the timeline.
  Nanos wall_offset = 0;      // From the same to the wall clock.
  Nanos last = 0;             // Of its last packet; for a new log, when it began.
  // On the tagger's clock: no block with no verdict begins before this while some of this round's have none,
  // and then.
  Nanos open_from = kForever;
  Nanos left_open_from = kForever;

  bool whole = true;  // False if any of its blocks has an unknown flow, or a new log is read from its middle.
  std::vector<ClosedBlock> blocks;
  std::shared_ptr<Carry> carry;
  size_t decided = 0;
  uint64_t unlisted = Home::kNobody;  // The serial of a pool that a guess gave packets, and the tagger none.

  // The place in `blocks` of that connection's block, or with no tag the pool's, if it was leaving then.
  std::optional<size_t> find(std::optional<Tag> tag, Passing packet) {
    const auto key = [](std::optional<Tag> each) { return each ? uint64_t{*each} : UINT64_MAX; };
    for (; indexed < blocks.size(); ++indexed) {
      const ClosedBlock& block = blocks[indexed];
      index[key(block.home.flow == kPoolFlow ? std::nullopt : std::optional(block.closed.tag))] = indexed;
    }
    const auto found = index.find(key(tag));
    if (found == index.end() || !blocks[found->second].leaving.has(packet)) return std::nullopt;
    return found->second;
  }

  // Made when an extra packet first needs a home. Whoever reorders `blocks` sets `indexed` to 0.
  boost::unordered_flat_map<uint64_t, size_t> index;
  size_t indexed = 0;
};

}  // namespace cw::verify
