#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "lab/check/truth.h"

namespace cw::lab {

// How far the tagger's wall clock may be from the lab's, on one machine.
inline constexpr Nanos kClockSlack = 100 * kMicrosecond;

// A packet that left the tagger, and what verdicts have said of it.
struct Departure {
  // The tagger's own time for it is unknown, but lies between these two: it is neither before the packet
  // was sent, nor after the first link read it. Only `latest` rises along the list, since a kernel tagger
  // dates a packet as it comes, and others may overtake it on another CPU.
  Nanos earliest = 0;
  Nanos latest = 0;
  uint64_t connection = 0;
  uint32_t to_next = 0;  // How many places on its connection's next packet is; 0 if there is none yet.

  bool measured : 1 = false;
  bool has_deeds : 1 = false;
  bool spoiled : 1 = false;   // Its block must not be vouched for.
  bool tampered : 1 = false;  // On purpose.
  bool surely_blocked : 1 = false;
  bool maybe_blocked : 1 = false;
  bool owned : 1 = false;  // Surely in a block of its connection's own flow.
  bool maybe_owned : 1 = false;
  bool counted : 1 = false;   // By such a block whose count leaves out no packet that may be in it.
  bool recorded : 1 = false;  // A record says that packets of its time passed the tagger unlogged.
  bool needed : 1 = false;  // It is spoiled, but a vouched block's count cannot be met without such packets.

  // Each of these is set if any block that may hold the packet has such a verdict.
  struct Marks {
    bool judged : 1 = false;
    bool untimely : 1 = false;  // Late, unverifiable or wrong.
    bool tampered : 1 = false;
  } marks;

  bool may_be_in(Nanos first, Nanos last) const {
    return latest + kClockSlack >= first && earliest - kClockSlack <= last;
  }
  bool surely_in(Nanos first, Nanos last) const {
    return earliest - kClockSlack > first && latest + kClockSlack < last;
  }
};

// A chain's recent packets in the order that they left the tagger, to be found by time and by connection.
class Departures {
 public:
  // Connections whose numbers agree in these bits are found together.
  explicit Departures(uint64_t flow_mask) : flow_mask_(flow_mask) {}

  // Returns false if the packet has overtaken another of its connection.
  bool add(const PacketTruth& packet, Nanos unread, bool measured);

  // These append the packets that may have left between two times. For one connection, `first` must not
  // fall from one call to the next.
  void find(Nanos first, Nanos last, std::vector<Departure*>& found);
  void find(uint64_t connection, Nanos first, Nanos last, std::vector<Departure*>& found);

  bool empty() const { return list_.empty(); }
  const Departure& oldest() const { return list_.front(); }
  Departure& newest() { return list_.back(); }  // It stays in place until it is removed.

  // No packet that lacks a verdict or record was sent before this. It is kForever if all have one.
  Nanos first_unjudged();

  // What became of a connection, once none of its packets is left.
  enum class Ended : uint8_t { kNotYet, kUnmeasured, kTimely, kUntimely };
  Ended remove_oldest(bool timely);

 private:
  struct Thread {
    uint64_t cursor = 0;  // Its first packet that a block may still need.
    uint64_t last = 0;
    uint32_t last_serial = 0;
    Ended so_far = Ended::kUnmeasured;
  };

  Departure& at(uint64_t place) { return list_[place - first_place_]; }

  // Whether this packet and all behind it were surely sent after `last`.
  bool ends_search(const Departure& packet, Nanos last) const {
    return packet.earliest - most_overtaken_ - kClockSlack > last;
  }

  uint64_t flow_mask_;
  std::deque<Departure> list_;
  uint64_t first_place_ = 0;
  uint64_t first_unjudged_ = 0;
  Nanos last_sent_ = kLongAgo;
  Nanos most_overtaken_ = 0;  // No packet was sent longer than this before one that is ahead of it.
  Nanos latest_ = kLongAgo;
  boost::unordered_flat_map<uint64_t, Thread> threads_;
};

}  // namespace cw::lab
