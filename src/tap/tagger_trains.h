#pragma once

#include <vector>

#include "packet/digester.h"

namespace cw::tap {

// Keeps one chain's connections in order. A train is a connection's held packets: a carrier and those behind.
//
// A fragment has no ports, so it may belong to any connection between its two addresses. It waits for all
// of those, and they wait for it.
class Trains {
 public:
  bool empty() const { return trains_.empty(); }

  // So many that another would slow every look-up.
  bool crowded() const { return trains_.size() >= kCrowd; }

  // When the last packet that this one must follow leaves, or kLongAgo if none is held.
  Nanos ahead_of(const packet::Digested& packet) const {
    if (portless_ > 0 || is_portless(packet.connection)) return ahead_between_hosts(packet);
    if ((tag_bits_ & bit_of(packet.tag)) == 0) return kLongAgo;
    for (const Train& train : trains_) {
      if (train.tag == packet.tag) return train.until;
    }
    return kLongAgo;
  }

  // `until` is no earlier than ahead_of(packet).
  void hold(const packet::Digested& packet, Nanos until);
  void released(Tag tag);

 private:
  static constexpr size_t kCrowd = 128;

  struct Train {
    Tag tag;
    uint32_t packets;
    Nanos until;
    uint32_t hosts;  // A hash of both addresses. A collision only makes a packet wait.
    bool portless;
  };

  static uint32_t bit_of(Tag tag) { return 1U << tag % 32; }
  static bool is_portless(const Connection& connection) {
    return (connection.src_port | connection.dest_port) == 0;
  }
  Nanos ahead_between_hosts(const packet::Digested& packet) const;

  std::vector<Train> trains_;
  uint32_t portless_ = 0;
  uint32_t tag_bits_ = 0;  // Of all the trains, so that most packets need not look through them.
};

}  // namespace cw::tap
