#pragma once

#include <deque>
#include <functional>
#include <set>

#include "lab/check/connection_ids.h"
#include "lab/check/departures.h"
#include "lab/path/path.h"

namespace cw::lab {

// Whether a finding states or lists that this was done at that hop. A reroute is placed at the function that
// was passed by, and all else on a link.
bool describes(const Finding& finding, Kind kind, size_t hop, const PathSettings& path);

// The same for what befell a packet. The lab does not know where it lost one.
bool describes(const Finding& finding, const Departure& packet, const PathSettings& path);

// How far an injection may be from the times of the block that reports it.
bool within_reach(const Injection& injection, const Verdict& verdict);

inline bool names(const Finding& finding, const Connection& connection) {
  return !finding.connection || *finding.connection == connection;
}

// Pairs findings that their own blocks do not explain with harmed packets that their own blocks do not
// report. A pair is right if the packet's block is not vouched for, and is in the finding's range or in
// another flow. A finding that allows several readings may fit several events, so pairs are rearranged until
// no more can be made.
class LooseEnds {
 public:
  struct Claim {
    Verdict verdict;
    Finding finding;          // With the packets that are still unexplained.
    uint64_t connection = 0;  // 0 if it names none.
    bool touched = false;     // Something was done there, if not this.
    uint32_t lost_unseen =
        0;  // So many may be packets that the lab lost before it saw them, if no deed fits.
  };

  LooseEnds(const PathSettings& path, ConnectionIds ids) : path_(path), ids_(std::move(ids)) {}

  // Takes every verdict in order, with its flow's connection. Returns false if it is vouched for and ends a
  // finding's range, or such a block begins its own. A block in between need not be a candidate.
  bool add(const Verdict& verdict, uint64_t connection);

  void add(Claim claim) { claims_.push_back({std::move(claim)}); }
  void add(const Departure& unreported) { packets_.push_back(unreported); }

  // Returns whether a claim tells of it. Call it once every verdict within its reach has been judged.
  bool pair(const Injection& unreported);

  // All that concerns packets before this time has been added. Hands over each packet, marked as reported if
  // a claim tells of it, and later each claim that is still unexplained.
  void settle(Nanos before, const std::function<void(const Departure&)>& take_packet,
              const std::function<void(const Claim&)>& take_claim);

 private:
  struct Doubted {
    Verdict verdict;
    uint64_t connection = 0;
  };

  using Choices = std::vector<uint64_t>;  // The numbers of the claims that one event fits.

  struct Paired : Claim {
    std::multiset<Choices> movable;  // Its events that fit other claims too.
    bool hopeless = false;           // It is full, and so is every claim that its events could move on to.
  };

  std::vector<const Verdict*> homes_of(const Departure& packet) const;
  bool pair(const Departure& packet);
  bool place(const Choices& choices, const std::vector<Paired*>& near);
  bool find_room(const Choices& choices, std::vector<Paired*>& searched);

  const PathSettings& path_;
  ConnectionIds ids_;
  std::deque<Doubted> doubted_;  // The blocks that are not vouched for.
  std::deque<Verdict> ranged_;   // Those whose ranges reach past them.
  std::deque<Paired> claims_;
  std::deque<Departure> packets_;
  uint64_t first_claim_ = 0;  // The number of the oldest.
};

}  // namespace cw::lab
