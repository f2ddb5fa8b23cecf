#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "tap/tap.h"

namespace cw::node {

// A tap handles packets in the order that they came, so one tenant's backlog delays all. And a tenant's
// chains share a socket, from which the kernel drops alike once it is full. Reading a packet costs far less
// than passing it on. So in a flood a tap reads on and sheds the packets of the tenants that send most, and
// of their busiest chains, which keeps the queue short for the rest.
//
// It is a flood if the socket is about to overflow though the tap works steadily. A backlog that a stall or a
// burst left is worked off whole, and nothing is shed while the tap keeps up. journal/overload.md says why.
class FloodGuard {
 public:
  using OwnerOf = std::function<std::optional<tap::Owner>(Bytes datagram)>;

  // The socket that a batch was read from.
  struct Queue {
    double fill = 0;  // Before the read, from 0 to 1.
    bool drained = true;
    bool overflowing = false;  // Since the read before.
  };

  explicit FloodGuard(OwnerOf owner_of) : owner_of_(std::move(owner_of)) {}

  // Removes from a batch the datagrams to shed, and returns a lapse for each chain that lost any. They last
  // until the next call.
  std::span<const tap::Lapse> shed(std::vector<tap::Arrival>& arrivals, Queue queue, Nanos now);

  bool flooded() const { return kept_ < 1; }

 private:
  struct Demand {
    uint64_t tenant = 0;
    uint32_t packets = 0;
  };

  struct Share {
    double kept = 1;
    double credit = 0;
  };

  void count(const std::vector<tap::Arrival>& arrivals);
  void thin(std::vector<tap::Arrival>& arrivals);
  void note_shed(ChainId chain, Nanos time);
  void end_spell(Nanos wait, double fill, Nanos now);
  void begin_spell(Nanos wait, Nanos now);
  void share_out(Nanos spell);

  OwnerOf owner_of_;
  Nanos last_batch_ = kLongAgo;
  bool watching_ = false;
  double highest_fill_ = 0;  // At the end of any spell since it began to watch.
  double kept_ = 1;          // Of all packets.
  double room_ = 0;          // Packets a nanosecond. It shrinks only while the tap loses ground.
  boost::unordered_flat_map<ChainId, Share> thinned_;
  std::vector<ChainId> chains_;  // Of the batch's datagrams; 0 for those of none.
  std::vector<tap::Lapse> lapses_;

  // Each spell's shares are set by the one before.
  Nanos spell_began_ = 0;
  Nanos first_wait_ = 0;
  size_t read_ = 0;
  size_t passed_ = 0;
  bool caught_up_ = false;
  bool overflowed_ = false;
  boost::unordered_flat_map<ChainId, Demand> demands_;
};

}  // namespace cw::node
