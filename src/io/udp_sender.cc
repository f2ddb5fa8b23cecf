#include "io/udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>

namespace cw::io {
namespace {

constexpr size_t kMaxMessages = 1024;  // The most that sendmmsg takes.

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
    const int sent = sendmmsg(fd_, &headers_[next], count - next, MSG_DONTWAIT);
    if (sent <= 0) send_singly(messages_[next++]);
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

// The kernel refuses a group whose datagrams exceed the path's MTU, but will fragment each one.
void UdpSender::send_singly(const Message& message) {
  const auto* to = reinterpret_cast<const sockaddr*>(&message.to.address);
  Bytes rest = message.body.bytes();
  for (uint32_t i = 0; i < message.datagrams; ++i) {
    if (rest.empty()) rest = message.tail.bytes();
    const size_t size = std::min<size_t>(message.segment_size, rest.size());
    const bool sent = sendto(fd_, rest.data(), size, MSG_DONTWAIT, to, message.to.size()) >= 0;
    ++(sent ? totals_.sent : totals_.failed);
    totals_.messages += sent ? 1 : 0;
    rest = rest.subspan(size);
  }
}

}  // namespace cw::io
