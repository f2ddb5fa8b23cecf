#pragma once

#include <functional>

#include "os/size_grouper.h"
#include "os/udp.h"

namespace cw::io {

// Gathers datagrams and sends them in as few messages and system calls as their order allows.
class UdpSender {
 public:
  struct Totals {
    uint64_t sent = 0;  // Datagrams.
    uint64_t failed =
        0;  // Datagrams that this host could not send, as for want of a route or of room in a queue.
    uint64_t messages = 0;  // What the sent ones were grouped into.
  };

  // Sends from `socket`, which must stay open. It may be moved. `on_failed` hears of each datagram that
  // fails.
  explicit UdpSender(
      const UdpSocket& socket, std::function<void(Bytes)> on_failed = [](Bytes) {})
      : fd_(socket.sending_fd()), local_(socket.local()), on_failed_(std::move(on_failed)) {}

  // Copies the datagram. Those with the same `order` leave in the order given; others may be regrouped.
  // Flushes when it holds a great many.
  void add(const Endpoint& to, Bytes datagram, uint64_t order = 0) {
    if (empty()) return place(to, datagram, order);
    Message& message = messages_[grouper_.groups() - 1];
    if (message.segment_size != datagram.size() || message.to != to || !grouper_.extend_newest(order))
      return place(to, datagram, order);
    ++message.datagrams;
    message.body.append(datagram, is_lent(datagram));
  }

  // Promises that these bytes stay as they are from each add() to the next flush(). Datagrams that lie end to
  // end in them, as a received message's do, are then sent from there without a copy.
  void lend(Bytes memory) { lent_ = {reinterpret_cast<uintptr_t>(memory.data()), memory.size()}; }
  void lend_all() { lent_ = {0, SIZE_MAX}; }

  // Never blocks. Ends the loan.
  void flush();

  bool empty() const { return grouper_.groups() == 0; }
  const Totals& totals() const { return totals_; }

 private:
  // Bytes that are borrowed for as long as they lie together, and else copied.
  class Piece {
   public:
    void append(Bytes datagram, bool lent) {
      if (!lent || !copied_.empty() || std::to_address(borrowed_.end()) != datagram.data())
        return append_apart(datagram, lent);
      borrowed_ = {borrowed_.data(), borrowed_.size() + datagram.size()};
    }
    Bytes bytes() const { return copied_.empty() ? borrowed_ : copied_; }
    void clear();

   private:
    void append_apart(Bytes datagram, bool lent);

    Bytes borrowed_;
    std::vector<uint8_t> copied_;
  };

  struct Loan {
    uintptr_t start = 0;
    size_t size = 0;
  };

  struct Message {
    Endpoint to;
    uint32_t segment_size = 0;
    uint32_t datagrams = 0;
    Piece body;
    Piece tail;
    iovec vectors[2]{};
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(uint16_t))]{};

    msghdr header();
  };

  uint64_t number_of(const Endpoint& to);
  void place(const Endpoint& to, Bytes datagram, uint64_t order);
  bool is_lent(Bytes datagram) const {
    return reinterpret_cast<uintptr_t>(datagram.data()) - lent_.start < lent_.size;
  }
  bool may_try_again() const;
  void send_singly(const Message& message, bool hopeless);
  int send_one(const Endpoint& to, Bytes datagram) const;

  int fd_;
  Endpoint local_;
  std::function<void(Bytes)> on_failed_;
  Loan lent_;
  SizeGrouper grouper_;
  std::vector<Message> messages_;  // One for each group, and spare ones that keep their buffers.
  std::vector<mmsghdr> headers_;
  std::vector<Endpoint> wide_destinations_;

  Totals totals_;
  bool warned_ = false;  // Of a datagram that was too long.
};

}  // namespace cw::io
