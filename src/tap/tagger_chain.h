#pragma once

#include "base/prefetch.h"
#include "tap/tagger_flows.h"
#include "tap/tagger_meter.h"
#include "tap/tagger_trains.h"

namespace cw::tap {

// One chain inside a Tagger: its runs and rounds. Only the Tagger drives it.
class alignas(kCacheLine) TaggedChain {
 public:
  TaggedChain(TaggerShared& shared, const pb::Chain& settings, LogId log);

  ChainId id() const { return id_; }
  bool holds_packets() const { return !trains_.empty(); }

  // Fetch what a packet will touch: first the one, and a little later the other.
  void prefetch_state() const { prefetch<4 * kCacheLine>(this); }
  void prefetch_end() const { run_.prefetch_end(); }

 private:
  friend class Tagger;

  // When the packet must leave, or kLongAgo if it need not be held.
  Nanos admit(const packet::Digested& packet, Nanos now, bool overloaded) {
    if (lanes_.starving(now)) recall_lanes();
    const Nanos until = lanes_.schedule(
        {packet.digest, packet.tag, now, trains_.ahead_of(packet), !overloaded && !trains_.crowded()});
    if (until != kLongAgo) trains_.hold(packet, until);
    return until;
  }
  void released(Tag tag) { trains_.released(tag); }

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
  void set_noise(uint32_t noise_us) { noise_us_ = noise_us; }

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
  Trains trains_;
  Lanes lanes_;

  TaggerShared& shared_;
  ChainId id_;
  Nanos max_delay_;
  Nanos shortest_round_;
  int bits_;
  uint32_t own_lanes_;
  uint32_t noise_us_;
  Nanos resumed_ = kLongAgo;      // When its last pause ended.
  Nanos round_first_ = kForever;  // The first packet since the last round.
  Nanos round_ready_ = kForever;  // When the round, or its next part, was found ready to close.
  bool idle_ = true;              // It has no flows and holds no memory.
  std::vector<Tag> recalled_;     // For the next run's manifest.
  timing::Rate rate_;             // Of the round that is closing.
  Meter meter_;
  Flows flows_;
};

}  // namespace cw::tap
