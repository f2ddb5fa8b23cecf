#pragma once

#include <deque>

#include "os/udp.h"

namespace cw::io {

// A UDP port for VXLAN that has several queues, each a socket with a buffer of its own. The kernel picks one
// by a message's first VNI. So when one queue is flooded, only that one overflows.
//
// It reads like a single UdpSocket: datagrams come in the order of their arrival, whatever their queue. So a
// train that mixes VNIs, or a change of steering, reorders nothing.
class UdpPort {
 public:
  static constexpr size_t kMostQueues = 256;
  static constexpr size_t kMostRanges = 500;  // Their program fits Debian 12's net.core.optmem_max.

  // These VNIs go to that queue. Queue 0 takes all others.
  struct Range {
    uint32_t first = 0;
    uint32_t last = 0;
    size_t queue = 0;
  };

  // `socket` becomes queue 0.
  explicit UdpPort(UdpSocket socket);

  const UdpSocket& socket() const { return queues_.front().socket; }
  int fd() const { return poll_.get(); }  // Can be read while any queue can.

  // Opens the queues that it lacks. After a failure the earlier steering stays.
  Status steer(std::span<const Range> ranges);

  // These are as in UdpSocket. The datagrams last until the next call.
  std::span<const Datagram> receive();
  size_t messages() const { return messages_; }
  Bytes memory() const { return memory_; }  // Where most of them lie.
  bool drained() const { return drained_; }
  Nanos through() const { return through_; }
  std::span<const UdpSocket::Overflow> overflows() const { return overflows_; }
  std::vector<UdpSocket::Overflow> take_starved();

  // Has the next receive() read the empty queues too, and so learn of what they have discarded.
  void sweep();

  // Of the fullest queue that the last receive() read.
  double fill() const { return fill_; }
  bool overflowing() const { return overflowing_; }

  uint64_t dropped_messages() const;
  uint64_t discarded() const;

 private:
  struct Queue {
    UdpSocket socket;
    std::span<Datagram> waiting;  // Read, and not yet returned.
    bool active = false;
  };

  void add_queue(UdpSocket socket);
  void activate(size_t index);
  Nanos read_active(Nanos polled_at);
  void take_until(Nanos time);

  Descriptor poll_;
  std::deque<Queue> queues_;
  std::vector<Queue*> active_;  // Those that may have datagrams, or drops that no read has yet come past.
  std::span<Datagram> datagrams_;
  std::vector<Datagram> merged_;
  std::vector<Datagram> merging_;
  std::vector<UdpSocket::Overflow> overflows_;
  Bytes memory_;
  size_t messages_ = 0;
  bool drained_ = true;
  Nanos through_;
  double fill_ = 0;
  bool overflowing_ = false;
};

}  // namespace cw::io
