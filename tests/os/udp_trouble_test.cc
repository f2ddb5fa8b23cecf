#include <gmock/gmock.h>
#include <netinet/udp.h>

#include "os/route.h"
#include "os/udp_sender.h"
#include "packet/bytes.h"
#include "tests/os/own_network.h"

namespace cw::io {
namespace {

using Payload = std::vector<uint8_t>;

// What is sent to 192.0.2.2 waits in this queue.
void add_slow_link(const std::string& limit) {
  OwnNetwork::run(
      "ip link add name near up type veth peer name far && ip link set dev far up && "
      "ip address add 192.0.2.1/24 dev near && ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:09 dev near "
      "&& "
      "tc qdisc add dev near root tbf rate 8kbit burst 2000 limit " +
      limit);
}

class UdpTrouble : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!network.entered()) GTEST_SKIP() << "making a network namespace needs root";
  }

  static UdpSocket open(const std::string& address = "127.0.0.1:0") {
    return std::move(*UdpSocket::open(address));
  }

  static void send_with_checksum(const Endpoint& to, uint16_t checksum, size_t size) {
    const Descriptor raw(socket(to.address.sin6_family, SOCK_RAW, IPPROTO_UDP));
    Payload datagram(size, 'z');
    packet::store_be16(&datagram[2], to.port());
    packet::store_be16(&datagram[4], size);
    packet::store_be16(&datagram[6], checksum);
    Endpoint host = to;
    host.address.sin6_port = 0;
    ASSERT_GT(
        sendto(raw.get(), datagram.data(), size, 0, reinterpret_cast<sockaddr*>(&host.address), host.size()),
        0);
  }

  // Reads until the socket is empty, and returns how many datagrams it had.
  size_t drain(UdpSocket& socket) {
    size_t count = 0;
    do {
      count += socket.receive().size();
      std::ranges::copy(socket.overflows(), std::back_inserter(overflows));
    } while (!socket.drained());
    return count;
  }

  OwnNetwork network;
  std::vector<UdpSocket::Overflow> overflows;
};

TEST_F(UdpTrouble, AWrongChecksumIsNoOverflow) {
  UdpSocket socket = open();
  UdpSender sender(socket);
  for (int i = 0; i < 1000; ++i) {
    send_with_checksum(socket.local(), 0x1234, 1400);
    sender.add(socket.local(), Payload(100));
    sender.flush();
  }
  EXPECT_EQ(drain(socket), 1000);
  EXPECT_TRUE(overflows.empty());
  EXPECT_EQ(socket.take_starved().messages, 0);
  EXPECT_EQ(socket.drops().discarded(), 1000);
}

TEST_F(UdpTrouble, AnOverflowIsCountedExactlyAndBeginsWhenTheSocketFilled) {
  for (const int room : {100'000, 16 << 20}) {
    UdpSocket socket = open();
    setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    UdpSender sender(socket);
    constexpr size_t kSent = 2000;
    for (size_t i = 0; i < kSent; ++i) sender.add(socket.local(), Payload(40'000));
    const Nanos before = monotonic_now();
    sender.flush();
    sender.add(socket.local(), Payload(40'000));
    sender.flush();
    overflows.clear();
    const size_t received = drain(socket);
    ASSERT_EQ(overflows.size(), 1);
    EXPECT_EQ(received + overflows[0].messages, kSent + 1);
    EXPECT_EQ(socket.dropped_messages(), overflows[0].messages);
    EXPECT_LT(overflows[0].from, overflows[0].to);
    EXPECT_GT(overflows[0].to, before);

    send_with_checksum(socket.local(), 0x1234, 1400);
    drain(socket);
    send_with_checksum(socket.local(), 0x1234, 1400);
    overflows.clear();
    drain(socket);
    EXPECT_TRUE(overflows.empty());
  }
}

TEST_F(UdpTrouble, G37_ADatagramOverTheMtuFailsAndIsNotFragmented) {
  OwnNetwork::run("ip link set dev lo mtu 1500");
  for (const char* address : {"127.0.0.1:0", "[::1]:0"}) {
    UdpSocket socket = open(address);
    UdpSender sender(socket);
    for (const size_t size : {1473, 1473, 1400}) sender.add(socket.local(), Payload(size));
    sender.flush();
    EXPECT_EQ(sender.totals().failed, 2) << address;
    EXPECT_EQ(drain(socket), 1) << address;
  }
}

TEST_F(UdpTrouble, AFullOutgoingQueueFailsTheSend) {
  OwnNetwork::run("tc qdisc add dev lo root pfifo limit 0");
  for (const char* address : {"127.0.0.1:0", "[::1]:0"}) {
    UdpSocket socket = open(address);
    size_t failed_bytes = 0;
    UdpSender sender(socket, [&](Bytes datagram) { failed_bytes += datagram.size(); });
    for (const size_t size : {100, 100, 100, 40, 1400}) sender.add(socket.local(), Payload(size));
    sender.flush();
    EXPECT_EQ(sender.totals().failed, 5);
    EXPECT_EQ(failed_bytes, 1740);
  }
}

TEST_F(UdpTrouble, WhatWaitsForASlowLinkCostsOtherDestinationsNothing) {
  add_slow_link("50mb");
  const Endpoint slow = *Endpoint::resolve("192.0.2.2:9");
  UdpSocket socket = open("0.0.0.0:0");
  UdpSocket neighbour = open();
  UdpSender sender(socket);
  constexpr size_t kTurns = 1200;
  for (size_t turn = 0; turn < kTurns; ++turn) {
    sender.add(slow, Payload(50'000));
    sender.add(neighbour.local(), Payload(100));
    sender.flush();
  }
  EXPECT_EQ(drain(neighbour), kTurns);
  EXPECT_GT(sender.totals().failed, 0);

  UdpSender answerer(neighbour);
  answerer.add(*Endpoint::resolve(fmt::format("127.0.0.1:{}", socket.local().port())), Payload(100));
  answerer.flush();
  EXPECT_EQ(drain(socket), 1);
}

// The queue cuts the train up, and has room for three of its datagrams.
TEST_F(UdpTrouble, ATrainThatTheLinksQueueTakesPartOfIsNoLossOfTheSenders) {
  add_slow_link("4000");
  UdpSocket socket = open("0.0.0.0:0");
  UdpSender sender(socket);
  for (int i = 0; i < 40; ++i) sender.add(*Endpoint::resolve("192.0.2.2:9"), Payload(1200));
  sender.flush();
  OwnNetwork::run("tc -s qdisc show dev near | grep -q 'dropped 3'");
  EXPECT_EQ(sender.totals().failed, 0);
}

TEST_F(UdpTrouble, IcmpErrorsFailNoSendAndInterruptNoRead) {
  UdpSocket socket = open();
  UdpSender sender(socket);
  constexpr size_t kClosedPorts = 500;
  for (size_t i = 1; i <= kClosedPorts; ++i) {
    sender.add(*Endpoint::resolve(fmt::format("127.0.0.1:{}", i)), Payload(100));
    sender.add(socket.local(), Payload(100 + i));
  }
  sender.flush();
  EXPECT_EQ(sender.totals().failed, 0);
  EXPECT_EQ(drain(socket), kClosedPorts);
  const int fd = socket.fd();
  EXPECT_EQ(wait_readable({&fd, 1}, monotonic_now()), 0);
}

TEST_F(UdpTrouble, OverIpv6TheChecksumMayBeLeftOut) {
  UdpSocket socket = open("[::1]:0");
  send_with_checksum(socket.local(), 0, 200);
  EXPECT_EQ(drain(socket), 1);
}

TEST_F(UdpTrouble, ADatagramTellsItsOriginAndARouteItsInterface) {
  OwnNetwork::run(
      "ip link add near index 7 up type veth peer far && ip link set far up && "
      "ip address add 192.0.2.1/24 dev near && ip address add 2001:db8::1/64 dev near nodad");
  for (const char* address : {"192.0.2.2:9", "[2001:db8::2]:9"}) {
    EXPECT_EQ(find_route(*Endpoint::resolve(address))->interface, 7);
    EXPECT_FALSE(find_route(*Endpoint::resolve(address))->local);
  }
  EXPECT_FALSE(find_route(*Endpoint::resolve("198.51.100.1:9")));
  for (const char* address : {"127.0.0.1:0", "[::1]:0"}) {
    UdpSocket socket = open(address);
    ASSERT_TRUE(socket.tell_origins());
    EXPECT_TRUE(find_route(socket.local())->local);
    UdpSender sender(socket);
    sender.add(socket.local(), Payload(10));
    sender.flush();
    const std::span<Datagram> got = socket.receive();
    ASSERT_EQ(got.size(), 1);
    EXPECT_EQ(got[0].origin->source, socket.local());
    EXPECT_EQ(got[0].origin->interface, 1);
  }
}

}  // namespace
}  // namespace cw::io
