#pragma once

#include "io/size_grouper.h"
#include "io/udp.h"

namespace cw::io {

// Gathers datagrams and sends them in as few messages and system calls as their order allows.
class UdpSender {
 public:
  struct Totals {
    uint64_t sent = 0;      // Datagrams.
    uint64_t failed = 0;    // Datagrams that the kernel refused. They are not tried again.
    uint64_t messages = 0;  // What the sent ones were grouped into.
  };

  // Sends from `socket`, which must stay open. It may be moved.
  explicit UdpSender(const UdpSocket& socket) : fd_(socket.fd()) {}

  // Copies the datagram. Those with the same `order` leave in the order given; others may be regrouped.
  // Returns its rank: lower ones leave first, equal ones as given. Flushes when it holds a great many.
  uint64_t add(const Endpoint& to, Bytes datagram, uint64_t order = 0);

  // Never blocks.
  void flush();

  bool empty() const { return grouper_.groups() == 0; }
  const Totals& totals() const { return totals_; }

 private:
  struct Message {
    Endpoint to;
    uint32_t segment_size = 0;
    uint32_t datagrams = 0;
    std::vector<uint8_t> bytes;
    std::vector<uint8_t> tail;
    iovec vector{};
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(uint16_t))]{};

    msghdr header();  // Joins the tail to the rest.
  };

  uint64_t number_of(const Endpoint& to);
  void send_singly(const Message& message);

  int fd_;
  SizeGrouper grouper_;
  std::vector<Message> messages_;  // One for each group, and spare ones that keep their buffers.
  std::vector<mmsghdr> headers_;
  std::vector<Endpoint> wide_destinations_;
  uint64_t first_rank_ = 0;
  Totals totals_;
};

}  // namespace cw::io
