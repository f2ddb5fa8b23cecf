#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/wire.h"

namespace cw::kernel {

// A frame as a hold device gives and takes it: the work that is left to a network card, and then its bytes.
class HeldFrame {
 public:
  // Linux's virtio_net_hdr_v1_hash_tunnel, whose own header is not valid C++.
  struct Offloads {
    static constexpr uint8_t kUdpTrain = 5;
    static constexpr uint8_t kInTunnel = 0x60;  // Over IPv4, or over IPv6.

    uint8_t flags = 0;
    uint8_t merged = 0;
    uint16_t header_size = 0;
    uint16_t segment_size = 0;
    uint16_t checksum_from = 0;
    uint16_t checksum_at = 0;
    std::array<uint8_t, 10> unused{};
    uint16_t tunnel_udp_at = 0;
    uint16_t inner_ip_at = 0;
  };

  // `message` has the Offloads and an Ethernet header at least.
  explicit HeldFrame(Bytes message);

  // An empty frame that follows what has been written so far through the CPU's backlog.
  static HeldFrame fence(uint64_t number);

  Bytes message() const { return message_; }

  // The place of the ticket that it bears. Nothing if it has none, as for what the host itself sends.
  static std::optional<uint32_t> place_in(Bytes message);
  void set_place(uint32_t place);

  size_t datagrams() const;  // 1 unless it is a train.

  // A train that a card would cut into just these of its datagrams, byte for byte. There must be one at
  // least.
  HeldFrame part(size_t from, size_t to) const;

 private:
  Offloads offloads() const;
  size_t datagrams_at() const;

  std::vector<uint8_t> message_;
};

}  // namespace cw::kernel
