#pragma once

#include <gmock/gmock.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/text.h"
#include "kernel/watcher.h"
#include "tests/kernel/offloads.h"
#include "tests/kernel/privilege.h"

namespace cw::kernel {

inline constexpr size_t kUdpAt = packet::kEthernetSize + packet::kIpv4Size;
inline constexpr size_t kTunnelHeaders = kUdpAt + packet::kUdpSize;

// virtio_net_hdr, whose header is not valid C++.
struct Offload {
  uint8_t unfinished = 0;
  uint8_t merged = 0;
  uint16_t headers = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

inline constexpr Offload kUnfinishedUdp{1, 0, 0, 0, kUdpAt, 6};
constexpr Offload merged_tcp(uint16_t size) { return {1, 1, kUdpAt + packet::kTcpSize, size, kUdpAt, 16}; }

inline std::vector<std::string> in_hex(const std::vector<Packet>& packets) {
  std::vector<std::string> texts;
  texts.reserve(packets.size());
  for (const Packet& one : packets) texts.push_back(format_hex(std::string(one.begin(), one.end())));
  return texts;
}

inline Packet udp_frame(const Packet& payload, uint16_t port = 4789) {
  return lab::build_frame(
      {.connection = lab::make_connection(packet::kUdp, "192.0.2.8", 9, "192.0.2.9", port),
       .payload = payload});
}

// A witness's Watcher, with a veth pair from `a` to `b` in the function's place.
class WatcherTest : public InOwnNetwork {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    InOwnNetwork::SetUp();
    if (IsSkipped() || HasFailure()) return;
    add_pair();
    start();
  }

  static void add_pair(const std::string& a = "a", const std::string& b = "b") {
    io::OwnNetwork::run(
        fmt::format("ip link add name {0} type veth peer name {1} && ip link set dev {1} up && "
                    "ip link set dev {0} up",
                    a, b));
  }

  void start(size_t ring_bytes = 1 << 22, Nanos retry_after = 3600 * kSecond) {
    watcher.reset();
    watcher = std::move(*Watcher::open(
        {tap::Role::kWitness, "w", ring_bytes, retry_after, false, ring_bytes, /*adds_clsact=*/true}));
  }

  // Its VNI is its id.
  static pb::Chain chain(ChainId id, const std::vector<std::string>& enters = {"a:tx"},
                         const std::vector<std::string>& leaves = {"b:rx"}) {
    pb::Chain settings;
    settings.set_id(id);
    settings.set_name(std::to_string(id));
    settings.set_vni(id);
    pb::Tap& witness = *settings.add_functions()->mutable_witness();
    witness.set_node("w");
    witness.mutable_points()->Add(enters.begin(), enters.end());
    witness.mutable_return_points()->Add(leaves.begin(), leaves.end());
    return settings;
  }

  void watch_tunnel(ChainId id) { watcher->set_chain(chain(id, {"a:tx:4789"}, {"b:rx:4789"})); }

  bool try_to_send(const Packet& frame, Offload offload, const char* from = "a") const {
    Packet message(sizeof offload);
    std::memcpy(message.data(), &offload, sizeof offload);
    message.insert(message.end(), frame.begin(), frame.end());
    const sockaddr_ll to{.sll_family = AF_PACKET,
                         .sll_protocol = packet::load<uint16_t>(&frame[12]),
                         .sll_ifindex = static_cast<int>(if_nametoindex(from))};
    const int on = 1;
    setsockopt(raw.get(), SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on);
    return sendto(raw.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&to),
                  sizeof to) == std::ssize(message);
  }

  void send(const Packet& frame, Offload offload = {}, const char* from = "a") const {
    ASSERT_TRUE(try_to_send(frame, offload, from)) << errno;
  }

  // Linux 6.1 takes a train only from a UDP socket.
  void send_train(const Packet& datagrams, int each) {
    if (udp.get() < 0) {
      io::OwnNetwork::run(
          "ip address replace 192.0.2.8/24 dev a && ip neighbour replace 192.0.2.9 lladdr 02:00:00:00:00:09 "
          "dev a");
      udp = io::Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    }
    setsockopt(udp.get(), SOL_UDP, UDP_SEGMENT, &each, sizeof each);
    const io::Endpoint to = *io::Endpoint::resolve("192.0.2.9:4789");
    ASSERT_EQ(sendto(udp.get(), datagrams.data(), datagrams.size(), 0,
                     reinterpret_cast<const sockaddr*>(&to.address), to.size()),
              datagrams.size());
  }

  void drain() {
    while (!watcher->drain(sink)) {
    }
  }

  // The kernel may put off receiving.
  void drain_until(const std::function<bool()>& done) {
    const Nanos limit = io::monotonic_now() + 60 * kSecond;
    for (drain(); !done(); drain()) {
      ASSERT_LT(io::monotonic_now(), limit) << watcher->stats().trouble << sink.story;
      std::this_thread::yield();
    }
  }

  void drain_slowly_until(const std::function<bool()>& done) {
    drain_until([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      return done();
    });
  }

  void expect_on_both_sides(const std::vector<Packet>& datagrams) {
    drain_until([&] { return sink.got[1].size() >= datagrams.size(); });
    for (const std::vector<Packet>& side : sink.got) EXPECT_EQ(in_hex(side), in_hex(datagrams));
  }

  bool unwatched(ChainId chain, tap::Side side, Nanos from, Nanos to) const {
    for (const tap::Lapse& lapse : sink.lapses) {
      const bool excuses = lapse.kind == tap::Lapse::Kind::kUnwatched ||
                           (lapse.kind == tap::Lapse::Kind::kDoubt && lapse.packets > 0);
      if (excuses && lapse.chain == chain && lapse.side == side && lapse.from <= from) {
        from = std::max(from, lapse.to);
      }
    }
    return from >= to;
  }

  bool awake(int wait_ms = 0) const {
    pollfd events{watcher->fd(), POLLIN};
    return poll(&events, 1, wait_ms) > 0;
  }

  static void expect_programs(int count) {
    count -= std::ssize(Tcx{index_of("a"), Point::Direction::kTx}.list().programs);
    io::OwnNetwork::run(fmt::format("test $(tc filter show dev a egress | grep -c on_tx) = {}", count));
  }

  io::Descriptor raw{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
  io::Descriptor udp{-1};
  std::unique_ptr<Watcher> watcher;
  RecordingSink sink;
};

}  // namespace cw::kernel
