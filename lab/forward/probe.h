#pragma once

#include <array>
#include <random>

#include "os/udp_sender.h"
#include "packet/vxlan.h"

namespace cw::lab {

// Sends 64-byte frames of many connections into a chain, and checks each that comes out: the same bytes,
// exactly once, and in its connection's order.
class Probe {
 public:
  static constexpr size_t kFrameBytes = 64;

  Probe(io::UdpSocket socket, uint64_t seed);

  const io::Endpoint& local() const { return socket_.local(); }

  // Sends `count` more, or as many as keep `in_flight` at most on the way.
  void send(const io::Endpoint& to, size_t count, size_t in_flight);
  Status receive();

  uint64_t sent() const { return sent_; }
  uint64_t received() const { return received_; }

 private:
  struct Sent {
    std::array<uint8_t, packet::kVxlanSize + kFrameBytes> datagram{};
    uint32_t connection = 0;
    bool on_the_way = false;
  };

  Status check(Bytes datagram);

  io::UdpSocket socket_;
  io::UdpSender sender_;
  std::mt19937_64 random_;
  std::vector<Sent> recent_;              // By number, modulo its size.
  std::vector<uint64_t> least_expected_;  // By connection.
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
};

}  // namespace cw::lab
