#include "kernel/held_frame.h"

#include <cassert>
#include <span>

#include "kernel/programs/gate_layout.h"
#include "packet/checksum.h"

namespace cw::kernel {
namespace {

constexpr size_t kFrameAt = sizeof(HeldFrame::Offloads);
constexpr size_t kLabelAt = kFrameAt + TicketLabel::kAt;

// Makes the headers right for a train that has lost some bytes, among them its first `skipped` datagrams. Its
// checksum stays a card's to finish.
void shorten(std::span<uint8_t> frame, const packet::Parsed& whole, size_t ip_at, size_t lost,
             size_t skipped) {
  const auto reduce = [lost](uint8_t* field) { packet::store_be16(field, packet::load_be16(field) - lost); };
  uint8_t* ip = &frame[ip_at];
  reduce(ip + (whole.connection.family == 4 ? 2 : 4));
  reduce(ip + whole.transport + 4);
  const packet::Parsed part = packet::parse(frame);
  packet::store<uint16_t>(ip + whole.transport + 6, packet::fold(packet::sum_pseudo_header(part)));
  if (whole.connection.family != 4) return;
  packet::store_be16(ip + 4, packet::load_be16(ip + 4) + skipped);
  packet::store<uint16_t>(ip + 10, 0);
  packet::store<uint16_t>(ip + 10, ~packet::fold(packet::sum_words(part.body.first(part.transport))));
}

}  // namespace

// After GRO, the kernel gives the place of the inner transport header for that of the tunnel's, and would not
// take the frame back so.
HeldFrame::HeldFrame(Bytes message) : message_(message.begin(), message.end()) {
  Offloads left = offloads();
  if ((left.merged & Offloads::kInTunnel) == 0 || left.tunnel_udp_at < left.inner_ip_at) return;
  const packet::Parsed outer = packet::parse(message.subspan(kFrameAt));
  left.tunnel_udp_at = outer.body.data() + outer.transport - &message[kFrameAt];
  packet::store(message_.data(), left);
}

HeldFrame HeldFrame::fence(uint64_t number) {
  std::array<uint8_t, kFrameAt + packet::kEthernetSize + sizeof number> message{};
  packet::store(&message[kLabelAt], TicketLabel{.kind = TicketLabel::kFence});
  packet::store(&message[kFrameAt + packet::kEthernetSize], number);
  return HeldFrame(message);
}

std::optional<uint32_t> HeldFrame::place_in(Bytes message) {
  if (message.size() < kFrameAt + packet::kEthernetSize) return std::nullopt;
  const auto label = packet::load<TicketLabel>(&message[kLabelAt]);
  if (label.kind != TicketLabel::kHeld || label.place >= kMaxHeld) return std::nullopt;
  return uint32_t{label.place};
}

void HeldFrame::set_place(uint32_t place) { packet::store(&message_[kLabelAt], TicketLabel{.place = place}); }

HeldFrame::Offloads HeldFrame::offloads() const { return packet::load<Offloads>(message_.data()); }

size_t HeldFrame::datagrams_at() const { return kFrameAt + offloads().checksum_from + packet::kUdpSize; }

size_t HeldFrame::datagrams() const {
  const Offloads left = offloads();
  if (left.merged != Offloads::kUdpTrain || left.segment_size == 0) return 1;

  // A virtual machine may have described it wrongly.
  const packet::Parsed outer = packet::parse(message().subspan(kFrameAt));
  const Bytes payload = outer.body.subspan(outer.payload);
  if (outer.connection.proto != packet::kUdp || outer.cut ||
      outer.payload != outer.transport + packet::kUdpSize || message_.size() <= datagrams_at() ||
      payload.data() != &message_[datagrams_at()] || datagrams_at() + payload.size() != message_.size()) {
    return 1;
  }
  return (message_.size() - datagrams_at() - 1) / left.segment_size + 1;
}

HeldFrame HeldFrame::part(size_t from, size_t to) const {
  assert(from < to && to <= datagrams());
  if (to - from == datagrams()) return *this;
  Offloads left = offloads();
  HeldFrame part(message().first(datagrams_at()));
  const Bytes rest = message().subspan(datagrams_at() + from * left.segment_size);
  const Bytes kept = rest.first(std::min(rest.size(), (to - from) * left.segment_size));
  part.message_.insert(part.message_.end(), kept.begin(), kept.end());

  const packet::Parsed whole = packet::parse(message().subspan(kFrameAt));
  shorten(std::span(part.message_).subspan(kFrameAt), whole, whole.body.data() - &message_[kFrameAt],
          message_.size() - part.message_.size(), from);
  left.header_size = datagrams_at() - kFrameAt;
  if (to - from == 1) left.merged = left.segment_size = 0;
  packet::store(part.message_.data(), left);
  return part;
}

}  // namespace cw::kernel
