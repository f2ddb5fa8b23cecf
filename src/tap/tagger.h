#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <set>
#include <vector>

#include "chain.pb.h"
#include "packet/digester.h"
#include "tap/tagger_chain.h"

namespace cw::tap {

// Decides when each packet of many chains leaves, cuts the chains into flows, blocks and rounds, and writes
// their runs to a sink. It does no I/O, reads no clock and keeps no packet's bytes. `now` never falls.
//
// A chain's packets leave in the order that they came: a held one holds back all that follow it. So the MACs
// are in the times alone, and packets that get new times no longer carry them. The log has only the times at
// which they came, and has a packet only once it has left.
//
// On every tick, and by next_deadline() at the latest, its driver does this:
//   1. release(), which gives the held packets that are due.
//   2. admit() for each new packet. One that need not wait goes behind those of step 1.
//   3. depart() for each packet of steps 1 and 2, in the order sent. That may differ from the order above,
//      but not among the packets between the same two addresses, and no packet of its chain may cross one
//      that is pinned.
//   4. tick().
//
// Steps 1 and 2 only run a timing::Gate on each chain's schedule(). A driver whose gates are elsewhere, as in
// the kernel, leaves them out, and has each new schedule published to those gates. It may do steps 3 and 4
// well after the packets have left.
class Tagger {
 public:
  // `sink` must outlive the tagger, and must not call back into it.
  Tagger(RunSink& sink, const TaggerOptions& options);

  // Begins a log. The chain's id must not be open. The reference lasts until close().
  TaggedChain& open(const pb::Chain& settings, LogId log);

  // Gives up all the chain's held packets now, in order. They must depart before close().
  void release_chain(TaggedChain& chain, std::vector<Ticket>& due);

  // Closes the chain's open blocks in a last round, and forgets the chain.
  Numbering close(TaggedChain& chain, Nanos now, Neighbour::Handover* handover = nullptr);

  // If close() gave a `handover`, the chain's last MAC is carried once its successor has had that.
  static void take_over(TaggedChain& chain, const Neighbour::Handover& handover) {
    chain.neighbour_.take_over(handover);
  }

  // A packet that is not held may leave now. Otherwise release() gives back `ticket`, within max_delay of the
  // time at which it came.
  Admission admit(TaggedChain& chain, Ticket ticket, Nanos came, Nanos now) {
    const Admission admission = chain.admit(ticket, came, now, held_ < shared_.options.max_held);
    if (admission.held) count_held(chain);
    return admission;
  }

  // Appends the packets that are due to `due`, in the order that they must leave. Each chain's lie together.
  void release(Nanos now, std::vector<Ticket>& due);

  // Logs a packet that has left, at the time that admit() was given.
  void depart(TaggedChain& chain, const packet::Digested& packet, Nanos came, Nanos now) {
    if (chain.depart(packet, came, now)) schedule(chain);
  }

  // Closes rounds that are due, for some tens of microseconds. If more is left, next_deadline() has passed.
  // Every packet that came by `through` has been admitted, or has departed.
  void tick(Nanos through, Nanos now);
  void tick(Nanos now) { tick(now, now); }

  // When release() or tick() next has work; kForever if neither ever will.
  Nanos next_deadline() const {
    return std::min(queues_.empty() ? kForever : queues_.front().until,
                    timers_.empty() ? kForever : timers_.begin()->first);
  }

  // No chain's schedule needs a change before this, unless a report comes, or a silent chain wakes.
  Nanos steady_until(Nanos now) const;

  // Ends the chain's open run, if it has one, as before answering a pull. Not between admit() and depart().
  void close_run(TaggedChain& chain) { chain.close_run(); }

  void hear(TaggedChain& chain, const timing::Report& report, Nanos now) { chain.hear(report, now); }

  // Changes TaggerOptions::tick. MACs that are already being carried keep the holds planned for the old one.
  void set_tick(Nanos tick) { shared_.options.tick = tick; }

  // Added to `now`, gives the wall clock.
  void set_wall_offset(Nanos offset) { shared_.wall_offset = offset; }
  Nanos wall_offset() const { return shared_.wall_offset; }

  bool is_amid_mac(Nanos now) const {
    return std::ranges::any_of(chains_,
                               [now](const auto& each) { return each.second.chain->is_amid_mac(now); });
  }

  const TaggerStats& stats() const { return shared_.stats; }
  size_t held() const { return held_; }

  // The chains whose holds had to be made too short for their MACs, since longer ones lost packets.
  size_t thwarted() const {
    return std::ranges::count_if(chains_, [](const auto& each) { return each.second.chain->is_thwarted(); });
  }

 private:
  // A chain that holds packets, and when the first is due.
  struct Queue {
    Nanos until;
    ChainId id;
    TaggedChain* chain;

    bool operator>(const Queue& other) const { return std::tie(until, id) > std::tie(other.until, other.id); }
  };

  struct Entry {
    std::unique_ptr<TaggedChain> chain;
    Nanos timer = kForever;  // Its place in `timers_`, which may be earlier than its deadline.
  };

  void count_held(TaggedChain& chain);
  void await_queue(TaggedChain& chain);
  void release_queue(TaggedChain& chain, Nanos now, std::vector<Ticket>& due);
  void schedule(TaggedChain& chain);

  TaggerShared shared_;
  boost::unordered_flat_map<ChainId, Entry> chains_;
  std::set<std::pair<Nanos, ChainId>> timers_;
  std::vector<Queue> queues_;  // A heap, earliest first.
  size_t held_ = 0;
};

}  // namespace cw::tap
