#pragma once

#include <bit>
#include <vector>

#include "verify/differences.h"

namespace cw::verify {

// The tagger's latest packets, by which the next one finds its last copy.
class RecentPackets {
 public:
  struct Packet {
    Trace trace;  // Its stamp says when it was seen for the last time.
    Home home;
    Nanos repeated_since = kForever;  // Each copy since then has soon followed the last.
    uint32_t back = 0;                // How far before it the last packet of its bucket is.
    bool grouped = false;
    bool missed = false;  // The hops lack it, and no witness listed it as blocked.
  };

  struct Run {
    RunId id;
    Nanos first;
    Nanos last_seen;  // Of any of its packets.
    uint32_t count;
  };

  // Makes room for so many packets, which add() then takes. Until the next call, pointers stay good.
  void begin_run(RunId id, Nanos first, size_t count) {
    runs_.push({id, first, first, 0});
    packets_.expect(count);
    if (2 * (packets_.size() + count) > heads_.size()) index(4 * (packets_.size() + count));
  }

  Packet& add(const Trace& trace, const Home& home, Nanos last_seen) {
    Run& run = runs_.back();
    run.last_seen = std::max(run.last_seen, last_seen);
    ++run.count;
    const uint32_t back = next_ - std::exchange(head(trace.digest), next_);
    ++next_;
    return packets_.push({.trace = trace, .home = home, .back = back});
  }

  size_t bytes() const { return packets_.size() * sizeof(Packet); }

  // The latest with that digest, and the copy before one.
  Packet* find(Digest digest) { return packets_.empty() ? nullptr : find(digest, next_ - head(digest)); }
  Packet* copy_before(const Packet& packet) {
    return packet.back == 0 ? nullptr
                            : find(packet.trace.digest, size_t{packet.back} + (packets_.end() - &packet));
  }

  const Run& run_of(const Packet& packet) const {
    const Run* run = &runs_.back();
    for (size_t age = packets_.end() - &packet; age > run->count; --run) age -= run->count;
    return *run;
  }

  void renumber(const Home& home) {
    for (Packet& packet : packets_) {
      if (packet.home.serial == home.serial) packet.home = home;
    }
  }

  // Those that were seen for the last time before this.
  void forget_before(Nanos time) {
    for (; !runs_.empty() && runs_.front().last_seen < time; runs_.pop()) packets_.pop(runs_.front().count);
    if (packets_.empty()) heads_ = std::vector<uint32_t>();
  }

 private:
  uint32_t& head(Digest digest) { return heads_[digest & (heads_.size() - 1)]; }

  Packet* find(Digest digest, size_t age) {
    while (age - 1 < packets_.size()) {
      Packet& packet = *(packets_.end() - age);
      if (packet.trace.digest == digest) return &packet;
      if (packet.back == 0) break;
      age += packet.back;
    }
    return nullptr;
  }

  void index(size_t buckets) {
    next_ = 0;
    heads_.assign(std::bit_ceil(buckets), UINT32_MAX / 2);
    for (Packet& packet : packets_) {
      packet.back = next_ - std::exchange(head(packet.trace.digest), next_);
      ++next_;
    }
  }

  Fifo<Packet> packets_;
  Fifo<Run> runs_;

  // Hash chains, newest first. Numbers wrap, so a stale head may lead to a stranger, which does no harm.
  std::vector<uint32_t> heads_;
  uint32_t next_ = 0;
};

}  // namespace cw::verify
