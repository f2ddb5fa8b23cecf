#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/wire.h"

namespace cw::kernel {

// A frame as a hold device gives and takes it: the work that is left to a network card, and then its bytes.
class HeldFrame {
 public:
  // Linux's virtio_net_hdr_v1_hash_tunnel, whose own header is not valid C++.
  struct Offloads {
    static constexpr uint8_t kUdpTrain = 5;

    uint8_t flags = 0;
    uint8_t merged = 0;
    uint16_t header_size = 0;
    uint16_t segment_size = 0;
    uint16_t checksum_from = 0;
    uint16_t checksum_at = 0;
    std::array<uint8_t, 14> tunnel{};
  };

  // `message` has the Offloads and an Ethernet header at least.
  explicit HeldFrame(Bytes message) : message_(message.begin(), message.end()) {}

  // An empty frame that follows what has been written so far through the CPU's backlog.
  static HeldFrame fence();

  Bytes message() const { return message_; }

  // The place of the ticket that it bears. Nothing if it has none, as for what the host itself sends.
  static std::optional<uint16_t> place_in(Bytes message);
  void set_place(uint16_t place);

  size_t datagrams() const;  // 1 unless it is a train.

  // A train of just these of its datagrams, in this order. There must be one at least, and the last of all
  // may only come last.
  HeldFrame part(std::span<const uint32_t> indexes) const;

 private:
  Offloads offloads() const;
  size_t datagrams_at() const;

  std::vector<uint8_t> message_;
};

}  // namespace cw::kernel
