#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/verdict.h"

namespace cw::tap {

// Chooses how much of each chain goes unwatched while a tap has more packets than time. It takes from the
// busiest tenant first, and from that one's largest chains. A tenant that is under half as busy
// is spared. So is one that sends no more than usual, if the busiest does, and one that there seemed to be
// time for.
//
// Only a backlog that keeps growing is overload. One that a pause or a failover left is worked off whole.
//
// What it watches should get its verdicts in time. So while it has no time for all, it leaves some to a
// verifier that has the same cores. It never begins to shed for a verifier's sake: that one can count a chain
// instead.
//
// It reads no clock. journal/shedding-shares.md has the reasons for its figures.
class Shedder {
 public:
  static constexpr Nanos kLookEvery = 200 * kMillisecond;
  static constexpr Nanos kShortestSpan = 2 * kSecond;  // From any change to the next that takes packets back.
  // Packets a second. A node that cannot watch so few is short of something else than time for packets.
  static constexpr double kLeastRate = 20'000;

  // The counts only rise.
  struct Load {
    ChainId chain = 0;
    std::string_view tenant;
    uint64_t packets = 0;  // That have passed, watched or not,
    uint64_t missed = 0;   // and of those, the ones that this node had no room for.
    Nanos counted_through = 0;
    Nanos lag = 0;    // How long its packets wait for this node.
    double fill = 0;  // Of the queue in which they wait.
    double kept = 1;  // The part of them that it logs at present.
  };

  // The most of a chain's packets that may be logged. If it is 0, there is no time even to pass over them.
  struct Part {
    ChainId chain = 0;
    double kept = 1;
    double rate = 0;  // Of all of them.
  };

  // A cut leaves so much of what the node seemed able to watch. A node whose queue is short must look `haste`
  // times as often.
  explicit Shedder(double kept, int haste = 1) : kept_(kept), haste_(haste) {}

  bool is_due(Nanos now) const { return now >= looked_at_ + kLookEvery / haste(); }

  // How long the watched packets wait for a verifier on this machine.
  void hear_verifier(Nanos wait, Nanos now);

  // Call it when it is due. A chain that is left out is forgotten. Returns the parts that are new.
  std::vector<Part> look(Nanos now, std::span<const Load> loads);

  const std::map<ChainId, double>& shed() const { return shed_; }  // The parts that are under 1.

 private:
  struct Chain {
    Load load;  // Its tenant is valid only during a look.
    double rate = 0;
    double usual = 0;  // Its mean before the node's present trouble.
    Nanos seen_at = 0;
    Nanos whole_at = kLongAgo;   // The last look that found all of it watched,
    Nanos unread_at = kLongAgo;  // and none of it read.

    // Of the last time that none was.
    Nanos unread_since = kLongAgo;
    Nanos unread_for = 0;
    double unread_rate = 0;
  };

  // Of the chains that are read, weighted by their rates.
  struct Strain {
    double rate = 0;  // That is watched.
    Nanos lag = 0;
    Nanos lost = 0;  // The ground since the last look. Missed packets count as their share of that time.
    bool overflows = false;
    double offered = 0;  // The rate of all chains.
  };

  int haste() const;
  double part_of(const Chain& chain) const;
  double watched_of(const Chain& chain) const { return chain.rate * chain.load.kept; }
  void set_part(const Chain& chain, double part);
  void forget_unseen(Nanos now);
  Strain measure(Nanos now, std::span<const Load> loads);
  void settle(Nanos lag, Nanos now);
  bool starves_verifier(Nanos wait, Nanos now);
  void cut(double watched, double able, Nanos now);
  void stop_reading_one(Nanos now);
  void admit(Nanos now);

  double kept_;
  int haste_;
  std::map<ChainId, Chain> chains_;
  std::map<ChainId, double> shed_;
  std::vector<Part> news_;
  double room_ = 0;    // Packets a second, while any chain is shed.
  double cut_to_ = 0;  // The room at the last cut.
  double able_ = 0;    // What the node could watch at its last one.
  double fill_ = 0;
  Nanos looked_at_ = kLongAgo;
  Nanos changed_at_ = kLongAgo;
  Nanos cut_at_ = kLongAgo;
  Nanos settled_at_ = kLongAgo;  // Until then the backlog of the last cut hides what that has gained.
  Nanos losing_since_ = 0;       // Since then it has been behind, and has lost `lost_`.
  Nanos lost_ = 0;
  Nanos behind_since_ = 0;
  Nanos troubled_at_ = kLongAgo;  // When it was last behind, or any chain was shed.
  bool behind_ = false;

  struct Wait {
    Nanos length = 0;
    Nanos at = kLongAgo;
  };
  Wait heard_;       // The longest since the last look, or else before it.
  Wait tried_;       // As the verifier's present trial began.
  double ease_ = 0;  // Seconds since it was last behind, each counted by how idle the verifier was.
};

}  // namespace cw::tap
