#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "tap/records.h"

namespace cw::tap {

// A tap that sends a packet on later than this has stalled.
inline constexpr Nanos kLeastStall = 100 * kMillisecond;

// A tap's lapses. Each reader gets each once: those that name no chain, and those of the chains that it
// reads.
//
// A lapse is an excuse, so two become one only if they have the same chain, kind, side and port, and lie
// close together. None is forgotten while its chain lives: past a bound, the closest of the older half are
// joined, whatever their ports.
class LapseLog {
 public:
  static constexpr size_t kMaxLapses = 2048;  // Of each chain, and of none.

  // What one reader has had.
  class Position {
   public:
    void follow(ChainId chain);    // From the chain's first lapse, or from where unfollow() left it.
    void unfollow(ChainId chain);  // As often as follow().

   private:
    friend class LapseLog;

    struct Chain {
      uint32_t followers = 0;
      uint64_t read = 0;  // The last number that it has had.
    };

    std::map<ChainId, Chain> chains_{{0, {.followers = 1}}};
    uint64_t changes_ = 0;  // The log's count at the last read, if no chain has been followed since.
  };

  // May widen a recent lapse that no reader has seen. A lapse ends after all that have been read of its
  // cause, since readers know by its end whether they have had it.
  void add(Lapse lapse);
  void forget(ChainId chain);

  // Such a chain's packets pass no socket, so the lapses that name no chain are not about them.
  void set_in_kernel(ChainId chain, bool in_kernel);

  // Returns what is new to this reader.
  std::vector<Lapse> read(Position& position);

  Nanos last_stall_end() const { return last_stall_end_; }
  Nanos stalled() const { return stalled_; }  // In all.

  // The end of the last lapse in which packets of the chain may have reached that side and not been logged.
  Nanos last_missed(ChainId chain, Side side) const;

  // The chain's packets that have passed either side unlogged, in all. A lapse without
  // a bound counts as very many.
  struct Unlogged {
    uint64_t packets = 0;
    Nanos until = kLongAgo;

    void add(Unlogged more) { *this = {packets + more.packets, std::max(until, more.until)}; }
  };
  Unlogged unlogged(ChainId chain) const;
  // Only those on the way in, with those that may be any chain's.
  Unlogged unlogged_entries(ChainId chain) const;

 private:
  struct Numbered {
    Lapse lapse;
    uint64_t number = 0;
  };

  struct List {
    std::vector<Numbered> lapses;                          // By rising number.
    uint64_t read = 0;                                     // The last number that any reader has had.
    std::array<Nanos, 2> last_missed{kLongAgo, kLongAgo};  // By side, as is the next.
    std::array<Nanos, 2> last_shed{kLongAgo, kLongAgo};
    Unlogged unlogged;
    Unlogged unlogged_entries;
    std::map<std::pair<Lapse::Kind, Side>, Nanos> read_until;  // The last end that any reader has had.

    bool join_to_recent(const Lapse& lapse);
    void join_older_half(Nanos reach);
  };

  std::map<ChainId, List> lists_;
  std::set<ChainId> in_kernel_;
  uint64_t changes_ = 0;
  Nanos last_stall_end_ = kLongAgo;
  Nanos stalled_ = 0;
};

}  // namespace cw::tap
