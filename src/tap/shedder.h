#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/time.h"
#include "base/verdict.h"

namespace cw::tap {

// Chooses the chains that go unwatched while a tap has more packets than time. One missing packet spoils a
// block, so it sheds whole chains for seconds, and those of the busiest tenant first. A tenant that is under
// half as busy is spared. So is one that sends no more than usual, if the busiest does, and one that there
// seemed to be time for.
//
// Only a backlog that keeps growing is overload. One that a pause or a failover left is worked off whole.
// It reads no clock. journal/shedding.md has the reasons for its figures.
class Shedder {
 public:
  static constexpr Nanos kLookEvery = 200 * kMillisecond;
  static constexpr Nanos kShortestSpan = 2 * kSecond;
  // Packets a second. A node that cannot watch so few is short of something else than time for packets.
  static constexpr double kLeastRate = 20'000;

  // The counts only rise.
  struct Load {
    ChainId chain = 0;
    std::string_view tenant;
    uint64_t packets = 0;  // That have passed, watched or not,
    uint64_t missed = 0;   // and of those, the ones that this node had no room for.
    Nanos counted_through = 0;
    Nanos lag = 0;                // How long its packets wait for this node.
    bool shed_elsewhere = false;  // At another node's wish.
  };

  // A cut leaves so much of what the node seemed able to watch. A node whose queue is short must look and
  // judge `haste` times as soon.
  explicit Shedder(double kept, int haste = 1) : kept_(kept), haste_(haste) {}

  bool is_due(Nanos now) const { return now >= looked_at_ + kLookEvery / haste_; }

  // Call it when it is due. A chain that is left out is forgotten.
  void look(Nanos now, std::span<const Load> loads);

  const std::set<ChainId>& shed() const { return shed_; }

 private:
  struct Chain {
    Load load;  // Its tenant is valid only during a look.
    double rate = 0;
    double usual = 0;  // Its mean before the node's present trouble.
    Nanos seen_at = 0;
    Nanos shed_at = kLongAgo;
    Nanos admitted_at = kLongAgo;
    Nanos unwatched_at = kLongAgo;  // The last look that found it so.
    Nanos watched_at = kLongAgo;
  };

  // Of the watched chains, weighted by their rates.
  struct Strain {
    double rate = 0;
    Nanos lag = 0;
    Nanos lost = 0;  // The ground since the last look. Missed packets count as their share of that time.
    bool overflows = false;
  };

  bool is_watched(const Chain& chain) const;
  void forget_unseen(Nanos now);
  Strain measure(Nanos now, std::span<const Load> loads);
  void cut(double watched, double able, Nanos now);
  void admit(double watched, Nanos now);

  double kept_;
  int haste_;
  std::map<ChainId, Chain> chains_;
  std::set<ChainId> shed_;
  double room_ = 0;    // Packets a second, while any chain is shed.
  double cut_to_ = 0;  // The room at the last cut.
  Nanos looked_at_ = kLongAgo;
  Nanos settled_at_ = kLongAgo;  // Until then the backlog of the last cut hides what that has gained.
  Nanos losing_since_ = 0;       // Since then it has been behind, and has lost `lost_`.
  Nanos lost_ = 0;
  Nanos calm_since_ = 0;
  Nanos behind_since_ = 0;
  Nanos troubled_at_ = kLongAgo;  // When it was last behind, or any chain was shed.
  bool behind_ = false;
};

}  // namespace cw::tap
