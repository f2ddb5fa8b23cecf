#include "lab/forward/probe.h"

#include "lab/forward/forward_chain.h"
#include "lab/traffic/packet_builder.h"

namespace cw::lab {
namespace {

constexpr uint32_t kConnections = 4096;
constexpr size_t kRemembered = 1 << 16;

// Fills a 64-byte frame after its Ethernet, IPv4 and UDP headers. The packet's number comes last.
using Payload = std::array<uint8_t, Probe::kFrameBytes - 42>;

Connection connection_of(uint32_t index) {
  // 198.18.0.0/15 is set aside for benchmarks.
  return {.src = {198, 18, static_cast<uint8_t>(index >> 8), static_cast<uint8_t>(index)},
          .dest = {198, 19, 0, 1},
          .src_port = static_cast<uint16_t>(20'000 + index),
          .dest_port = 53,
          .proto = packet::kUdp,
          .family = 4};
}

}  // namespace

Probe::Probe(io::UdpSocket socket, uint64_t seed)
    : socket_(std::move(socket)),
      sender_(socket_),
      random_(seed),
      recent_(kRemembered),
      least_expected_(kConnections) {}

void Probe::send(const io::Endpoint& to, size_t count, size_t in_flight) {
  for (; count > 0 && sent_ - received_ < in_flight; --count, ++sent_) {
    Sent& packet = recent_[sent_ % kRemembered];
    if (packet.on_the_way) break;
    const uint64_t noise = random_();
    Payload payload{};
    packet::store(payload.data(), noise);
    packet::store(payload.end() - sizeof sent_, sent_);
    packet.connection = noise % kConnections;
    packet.on_the_way = true;
    packet::write_vxlan(packet.datagram.data(), kForwardVni);
    build_frame({.connection = connection_of(packet.connection), .payload = payload},
                std::span(packet.datagram).subspan(packet::kVxlanSize));
    sender_.add(to, packet.datagram);
  }
  sender_.flush();
}

Status Probe::receive() {
  for (const io::Datagram& datagram : socket_.receive()) {
    if (Status right = check(datagram.bytes); !right) return right;
    ++received_;
  }
  return {};
}

Status Probe::check(Bytes datagram) {
  if (datagram.size() != sizeof(Sent::datagram)) {
    return fail(Code::kInvalid, "a datagram of {} bytes came out of the chain", datagram.size());
  }
  const auto number = packet::load<uint64_t>(datagram.last(sizeof(uint64_t)).data());
  Sent& packet = recent_[number % kRemembered];
  if (!std::ranges::equal(datagram, packet.datagram))
    return fail(Code::kInvalid, "packet {} was altered", number);
  if (!std::exchange(packet.on_the_way, false)) return fail(Code::kInvalid, "packet {} came twice", number);
  if (number < std::exchange(least_expected_[packet.connection], number + 1)) {
    return fail(Code::kInvalid, "packet {} was overtaken within its connection", number);
  }
  return {};
}

}  // namespace cw::lab
