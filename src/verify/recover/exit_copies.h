#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "base/recent_names.h"
#include "chain.pb.h"
#include "decide/limits.h"
#include "verify/recover/point_log.h"

namespace cw::recover {

// While a guest migrates, a switch delivers its packets to both hosts. This says which extra packets at the
// exit are such copies, to a core and to a count alike. It excuses nothing, and only earns them a label.
//
// Behind a switched link each packet may reach each instance of the exit once, within kWindow. Identical
// packets share their copies. Arrivals are only queued until some packet is extra.
class ExitCopies {
 public:
  static constexpr Nanos kWindow = 400 * kMillisecond;

  // A packet by one key. Around a new key, add it by each that its tap has.
  struct Name {
    Digest digest = 0;
    Envelope envelope = 0;
    Health health = Health::kHealthy;
  };

  // Past about `most_bytes` it keeps packets in a filter, and then takes any repeated one for a copy.
  explicit ExitCopies(const pb::Chain& chain, size_t most_bytes = SIZE_MAX);

  bool is_wanted() const { return is_switched_[0] || is_switched_[1]; }

  // Each instance's packets come in their order. One log may be any time ahead of another.
  void add(uint8_t instance, Name packet, Bounds time);

  // The caller has counted the packets up to `now`.
  void advance(Nanos now);

  // Whether a packet that has turned out to be extra by `now` is a copy. take() also uses that copy up.
  bool has(Digest digest, Nanos now);
  bool take(Digest digest, Nanos now);

  size_t bytes() const { return queued_ * sizeof(Arrival) + table_bytes() + once_.bytes() + twice_.bytes(); }

 private:
  // A core may have matched an entry with an arrival that is so far ahead of its present.
  static constexpr Nanos kAhead = decide::kLookAhead;
  static constexpr Nanos kMemory = kWindow + kAhead;
  static constexpr size_t kBytesAPacket = 160;
  static constexpr size_t kBytesACopy = 56;

  struct Arrival {
    Nanos lo = 0;
    Digest digest = 0;
    uint32_t kept = 0;  // A hash of all else that the link must keep.
    uint16_t width_ms = 0;
    uint8_t instance = 0;

    Nanos hi() const { return lo + width_ms * kMillisecond; }
  };

  // Identical packets, numbered as they first arrive anywhere. An arrival is a copy of the oldest that its
  // instance has not had, or else a new one.
  struct Packets {
    Nanos last = kLongAgo;
    uint64_t count = 0;
    uint64_t aging = 0;    // The count at the last sweep.
    uint64_t too_old = 0;  // Those before this can have no more copies.
    boost::container::small_vector<std::pair<uint8_t, uint64_t>, 2> next;  // By instance.
  };

  // In a stream of identical packets a copy takes a later one's entry, so the extra one comes only as the
  // stream ends. Copies are kept until then.
  struct Copies {
    Nanos last = kLongAgo;
    uint64_t left = 0;
  };

  size_t table_bytes() const { return packets_.size() * kBytesAPacket + copies_.size() * kBytesACopy; }
  void pair_until(Nanos time);
  void pair(const Arrival& arrival);

  std::array<bool, 2> is_switched_{};  // By direction.
  bool has_way_back_;
  Envelope kept_ = 0;
  size_t most_bytes_;

  std::map<uint8_t, std::deque<Arrival>> queues_;  // By instance.
  size_t queued_ = 0;
  Nanos now_ = kLongAgo;
  Nanos swept_at_ = kLongAgo;
  Nanos due_at_ = kForever;  // No queue begins before this.
  boost::unordered_flat_map<uint64_t, Packets> packets_;
  boost::unordered_flat_map<Digest, Copies> copies_;
  RecentNames once_;  // The digests for which there was no room, and those of them that came again.
  RecentNames twice_;
};

}  // namespace cw::recover
