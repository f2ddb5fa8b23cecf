#include "os/udp_sender.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace cw::io {
namespace {

constexpr size_t kMaxMessages = 1024;  // The most that sendmmsg takes.

// No ICMP error reads as one of these.
bool is_lack_of_room(int error) { return error == ENOBUFS || error == EAGAIN || error == ENOMEM; }

iovec vector_of(Bytes bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

}  // namespace

void UdpSender::place(const Endpoint& to, Bytes datagram, uint64_t order) {
  if (grouper_.groups() == kMaxMessages) flush();
  const SizeGrouper::Place place = grouper_.place(number_of(to), datagram.size(), order);
  if (place.group == messages_.size()) messages_.emplace_back();
  Message& message = messages_[place.group];
  if (message.datagrams++ == 0) {
    message.to = to;
    message.segment_size = datagram.size();
  }
  (place.tail ? message.tail : message.body).append(datagram, is_lent(datagram));
}

void UdpSender::Piece::append_apart(Bytes datagram, bool lent) {
  if (lent && bytes().empty()) {
    borrowed_ = datagram;
    return;
  }
  if (copied_.empty()) copied_.assign(borrowed_.begin(), borrowed_.end());
  copied_.insert(copied_.end(), datagram.begin(), datagram.end());
}

void UdpSender::Piece::clear() {
  borrowed_ = {};
  copied_.clear();
}

// A number that no other destination of this batch has.
uint64_t UdpSender::number_of(const Endpoint& to) {
  uint64_t number = 0;
  if (to.address.sin6_family == AF_INET) {
    std::memcpy(&number, &to.address, sizeof number);  // The family, the port and the address.
    return number;
  }
  number = std::ranges::find(wide_destinations_, to) - wide_destinations_.begin();
  if (number == wide_destinations_.size()) wide_destinations_.push_back(to);
  return number << 16;
}

msghdr UdpSender::Message::header() {
  vectors[0] = vector_of(body.bytes());
  vectors[1] = vector_of(tail.bytes());
  msghdr header{.msg_name = &to.address,
                .msg_namelen = to.size(),
                .msg_iov = vectors,
                .msg_iovlen = tail.bytes().empty() ? 1U : 2U};
  if (datagrams == 1) return header;
  header.msg_control = control;
  header.msg_controllen = sizeof control;
  cmsghdr* item = CMSG_FIRSTHDR(&header);
  const uint16_t size = segment_size;
  item->cmsg_len = CMSG_LEN(sizeof size);
  item->cmsg_level = SOL_UDP;
  item->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(item), &size, sizeof size);
  return header;
}

void UdpSender::flush() {
  const size_t count = grouper_.groups();
  headers_.clear();
  for (size_t i = 0; i < count; ++i) headers_.push_back({.msg_hdr = messages_[i].header()});
  for (size_t next = 0; next < count;) {
    const auto send_rest = [&] { return sendmmsg(fd_, &headers_[next], count - next, MSG_DONTWAIT); };
    int sent = send_rest();
    if (sent <= 0 && may_try_again()) sent = send_rest();
    if (sent <= 0) send_singly(messages_[next++], is_lack_of_room(errno));
    for (int i = 0; i < sent; ++i) totals_.sent += messages_[next++].datagrams;
    totals_.messages += std::max(sent, 0);
  }
  for (size_t i = 0; i < count; ++i) {
    messages_[i].datagrams = 0;
    messages_[i].body.clear();
    messages_[i].tail.clear();
  }
  lent_ = {};
  grouper_.clear();
  wide_destinations_.clear();
}

// After a send has failed. A socket is charged for all that waits in any link's queue, so one slow link would
// stop what goes to the others. A new socket leaves the limit to each link's own queue.
bool UdpSender::may_try_again() const {
  return errno == EAGAIN ? renew_sending_socket(fd_, local_) : !is_lack_of_room(errno);
}

// What stops one of them would stop the rest, but for a tail that is short enough for the interface.
void UdpSender::send_singly(const Message& message, bool hopeless) {
  Bytes rest = message.body.bytes();
  bool too_long = false;
  for (uint32_t i = 0; i < message.datagrams; ++i) {
    if (rest.empty()) {
      rest = message.tail.bytes();
      hopeless &= !too_long;
    }
    const Bytes datagram = rest.first(std::min<size_t>(message.segment_size, rest.size()));
    rest = rest.subspan(datagram.size());
    if (!hopeless) {
      const int error = send_one(message.to, datagram);
      hopeless = error != 0;
      too_long = error == EMSGSIZE;
      if (too_long && !std::exchange(warned_, true)) {
        spdlog::warn(
            "a datagram of {} bytes to {} is lost, since it exceeds the MTU; raise that, or lower the "
            "sender's",
            datagram.size(), message.to.text());
      }
    }
    if (hopeless) on_failed_(datagram);
    ++(hopeless ? totals_.failed : totals_.sent);
    totals_.messages += hopeless ? 0 : 1;
  }
}

// An ICMP error about an earlier datagram fails the next send, and a link can forge any number of those. So
// the last try is deaf to them, and only what this host itself refuses has failed. Returns an errno, or 0.
int UdpSender::send_one(const Endpoint& to, Bytes datagram) const {
  const auto send = [&] {
    const auto* address = reinterpret_cast<const sockaddr*>(&to.address);
    return sendto(fd_, datagram.data(), datagram.size(), MSG_DONTWAIT, address, to.size()) >= 0 ? 0 : errno;
  };
  for (int tries = 0; tries < 2; ++tries) {
    if (const int error = send(); error == 0 || !may_try_again()) return error;
  }
  const bool ipv6 = local_.address.sin6_family == AF_INET6;
  hear_send_errors(fd_, ipv6, false);
  int pending = 0;
  socklen_t size = sizeof pending;
  getsockopt(fd_, SOL_SOCKET, SO_ERROR, &pending, &size);  // Which clears it.
  const int error = send();
  hear_send_errors(fd_, ipv6, true);
  return error;
}

}  // namespace cw::io
