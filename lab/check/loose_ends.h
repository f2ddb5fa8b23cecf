#pragma once

#include <deque>
#include <functional>

#include "lab/check/departures.h"
#include "lab/path/path.h"

namespace cw::lab {

// Whether a finding states or lists that this was done at that hop. A reroute is placed at the function that
// was passed by, and all else on a link.
bool describes(const Finding& finding, Kind kind, size_t hop, const PathSettings& path);

// The same for what befell a packet. The lab does not know where it lost one.
bool describes(const Finding& finding, const Departure& packet, const PathSettings& path);

// Pairs findings that their own blocks do not explain with harmed packets that their own blocks do not
// report. A pair is right if the packet's block is not vouched for, and is in the finding's range or in
// another flow.
class LooseEnds {
 public:
  struct Claim {
    Verdict verdict;
    Finding finding;          // With the packets that are still unexplained.
    uint64_t connection = 0;  // 0 if it names none.
    bool touched = false;     // Something was done there, if not this.
  };

  LooseEnds(const PathSettings& path, uint64_t flow_mask) : path_(path), flow_mask_(flow_mask) {}

  // Takes every verdict in order, with its flow's connection. Returns false if it is vouched for and in a
  // finding's range, or has such a block in its own.
  bool add(const Verdict& verdict, uint64_t connection);

  void add(Claim claim) { claims_.push_back(std::move(claim)); }
  void add(const Departure& unreported) { packets_.push_back(unreported); }

  // All that concerns packets before this time has been added. Hands over each packet, marked as reported if
  // a claim tells of it, and later each claim that is still unexplained.
  void settle(Nanos before, const std::function<void(const Departure&)>& take_packet,
              const std::function<void(const Claim&)>& take_claim);

 private:
  struct Doubted {
    Verdict verdict;
    uint64_t connection = 0;
  };

  bool may_lie_in(const Departure& packet, const Verdict& told) const;
  void pair(Departure& packet);

  const PathSettings& path_;
  uint64_t flow_mask_;
  std::deque<Doubted> doubted_;  // The blocks that are not vouched for.
  std::deque<Verdict> ranged_;   // Those whose ranges reach past them.
  std::deque<Claim> claims_;
  std::deque<Departure> packets_;
};

}  // namespace cw::lab
