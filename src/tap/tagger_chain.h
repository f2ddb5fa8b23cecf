#pragma once

#include "base/prefetch.h"
#include "packet/digester.h"
#include "tap/tagger_flows.h"
#include "tap/tagger_meter.h"

namespace cw::tap {

// The driver's name for a packet that it holds.
using Ticket = uint64_t;

// What becomes of a packet that has just arrived.
struct Admission {
  bool held = false;
  bool pinned = false;  // As in timing::Modulator::Slot.
};

// One chain inside a Tagger: its queue, runs and rounds. Only the Tagger drives it.
class alignas(kCacheLine) TaggedChain {
 public:
  TaggedChain(TaggerShared& shared, const pb::Chain& settings, LogId log);

  ChainId id() const { return id_; }
  bool holds_packets() const { return !queue_.empty(); }

  // Fetch what a packet will touch: first the one, and a little later the other.
  void prefetch_state() const { prefetch<4 * kCacheLine>(this); }
  void prefetch_end() const { run_.prefetch_end(); }

 private:
  friend class Tagger;

  struct Waiting {
    Nanos until;
    Ticket ticket;
  };

  Admission admit(const packet::Digested& packet, Ticket ticket, Nanos now, bool may_hold) {
    meter_.add(now);
    if (lanes_.starving(now)) recall_lanes();
    const Nanos ahead = queue_.empty() ? kLongAgo : queue_.back().until;
    const auto [until, pinned] = lanes_.schedule(packet.tag, {packet.digest, now, ahead, may_hold});
    if (until != kLongAgo) queue_.push_back({until, ticket});
    return {until != kLongAgo, pinned};
  }

  // Takes the packets that are due by `now` off the queue.
  void release(Nanos now, std::vector<Ticket>& due);

  // Returns true if deadline() may have come nearer.
  bool depart(const packet::Digested& packet, Nanos now) {
    now -= now % kMicrosecond;
    const bool nearer = (now >= quick_until_ || now > last_ + kPause) && prepare(now);
    run_.add(packet.at(now), packet.connection);
    last_ = now;
    if (run_.size() == kMaxRunPackets) close_run();
    return nearer;
  }

  Nanos deadline() const;
  size_t tick(Nanos now);  // Does one step. Returns about how many flows it visited.
  void close_run();
  void finish(Nanos now);
  void set_noise(uint32_t noise_us) {
    noise_us_ = noise_us;
    noise_is_guess_ = false;
  }

  bool prepare(Nanos now);
  bool steady(Nanos now) const;
  Nanos block_limit() const;
  Nanos closing_time() const;
  timing::Planner planner() const;
  void begin_round(Nanos now, bool all_blocks);
  void close_part(Nanos now, bool all_blocks);
  void carry(Flows::Closing& closing, Nanos now);
  void close_round(Nanos now, bool all_blocks);
  Run take_run(Nanos now);
  void write(Run run);
  void recall_lanes();

  // Until then a packet may join the open run with no further thought.
  Nanos quick_until_ = kLongAgo;
  Nanos last_ = kLongAgo;
  PackedPackets run_;
  Meter meter_;
  std::vector<Waiting> queue_;  // As they arrived, which is also by `until`.
  Lanes lanes_;

  TaggerShared& shared_;
  ChainId id_;
  Nanos max_delay_;
  Nanos shortest_round_;
  int bits_;
  uint32_t own_lanes_;
  uint32_t noise_us_;
  bool noise_is_guess_;
  Nanos resumed_ = kLongAgo;      // When its last pause ended.
  Nanos round_first_ = kForever;  // The first packet since the last round.
  Nanos round_ready_ = kForever;  // When the round, or its next part, was found ready to close.
  bool idle_ = true;              // It has no flows and holds no memory.
  std::vector<Tag> recalled_;     // For the next run's manifest.
  timing::Rate rate_;             // Of the round that is closing.
  Flows flows_;
};

}  // namespace cw::tap
