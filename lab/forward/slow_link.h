#pragma once

#include <cmath>
#include <deque>

#include "os/udp_sender.h"

namespace cw::lab {

// An Ethernet link of a fixed bit rate with a queue in front, in real time. A datagram occupies it for
// its own bytes and for all that the wire adds.
class SlowLink {
 public:
  // UDP, IPv4 and Ethernet headers, the frame check, the preamble and the gap between frames.
  static constexpr size_t kWireOverhead = 8 + 20 + 14 + 4 + 8 + 12;

  SlowLink(io::UdpSocket socket, double bits_per_second)
      : socket_(std::move(socket)), sender_(socket_), nanos_per_byte_(8 * kSecond / bits_per_second) {}

  // Returns where to send to reach `far_end` over the link.
  io::Endpoint lead_to(const io::Endpoint& far_end) {
    far_end_ = far_end;
    return socket_.local();
  }

  // Spends the link's time on bytes that the caller carries itself.
  void occupy(size_t wire_bytes, Nanos now) {
    free_at_ = std::max(free_at_, now) + std::llround(wire_bytes * nanos_per_byte_);
  }

  void turn() {
    for (const io::Datagram& datagram : socket_.receive()) {
      occupy(datagram.bytes.size() + kWireOverhead, datagram.time);
      queue_.push_back({free_at_, {datagram.bytes.begin(), datagram.bytes.end()}});
    }
    for (const Nanos now = io::monotonic_now(); !queue_.empty() && queue_.front().due <= now;
         queue_.pop_front()) {
      sender_.add(far_end_, queue_.front().datagram);
    }
    sender_.flush();
  }

 private:
  struct Queued {
    Nanos due;
    std::vector<uint8_t> datagram;
  };

  io::UdpSocket socket_;
  io::UdpSender sender_;
  io::Endpoint far_end_;
  double nanos_per_byte_;
  Nanos free_at_ = 0;
  std::deque<Queued> queue_;  // Bounded by what the sender keeps in flight.
};

}  // namespace cw::lab
