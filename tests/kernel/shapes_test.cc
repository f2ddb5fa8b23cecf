#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include "tests/kernel/stalls_fixture.h"

// Holds keep the order, and lose nothing, whatever the shape of their point and of the traffic.
namespace cw::kernel {
namespace {

class ShapeTest : public SlowCpuGatesTest {
 protected:
  void start_chain(const pb::Chain& settings, const timing::Schedule& schedule) {
    watcher = tagger("t", {});
    watcher->set_chain(settings);
    watcher->gates()->set_schedule(1, schedule);
    watcher->gates()->hold_until(kForever);
  }

  void send_frame(const char* interface, const Packet& frame) const {
    const sockaddr_ll to{AF_PACKET, htons(ETH_P_IP), index_of(interface)};
    ASSERT_EQ(
        sendto(raw.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
        frame.size());
  }

  // Returns how many of them were held.
  uint64_t send_many(const Packet& frame) const {
    const uint64_t before = stats().held;
    for (int i = 0; i < 100; ++i) {
      send_frame("a", frame);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return stats().held - before;
  }

  io::Descriptor raw{::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
};
INSTANTIATE_TEST_SUITE_P(Points, ShapeTest, testing::Values("b:rx", "a:tx"));

TEST_P(ShapeTest, V306_AChainWithOnePointThatCannotBeHeldHoldsNothingAndSaysSo) {
  OwnNetwork::run("ip link add name shaper up type ifb");
  pb::Chain settings = chain_at("t", 1);
  settings.mutable_tagger()->add_points("shaper:tx");
  start_chain(settings, kShut);
  const auto send_at_both = [&] {
    send_frame("shaper", numbered_frame(1));
    send();
  };
  expect_unheld("ifb", send_at_both);
  expect_all_in_order();
  wait_until([&] {
    send();
    return stats().held > 0;
  });
}

TEST_P(ShapeTest, N8067_AQuietPointThatCannotBeHeldLeavesTheOthersHeld) {
  OwnNetwork::run("ip link add name shaper up type ifb");
  pb::Chain settings = chain_at("t", 1);
  settings.mutable_tagger()->add_points("shaper:tx");
  start_chain(settings, kShut);
  wait_until([&] {
    send_frame("shaper", numbered_frame(1));
    return send_many(numbered_frame(1)) > 0;
  });
}

TEST_P(ShapeTest, V310_FramesThatAChainLeavesOutRunNoGate) {
  pb::Chain settings = chain_at("t", 1);
  settings.add_select("udp dst port 4789");
  start_chain(settings, kShut);
  EXPECT_EQ(send_many(numbered_frame(1)), 0);
  watcher->gates()->set_schedule(1, kLong);
  send_until_one_waits();
  EXPECT_EQ(send_many(numbered_frame(1)), 0);
  expect_all_in_order();
}

TEST_P(ShapeTest, V310_NorDoThoseThatOnlyTheWordHandshakeLeavesOut) {
  const Packet bare = stream_frame(0, 0, 1);
  const Packet data = stream_frame(0, 100, 1);
  for (const bool excepted : {false, true}) {
    pb::Chain settings = chain_at("t", 1);
    settings.add_select(excepted ? "not tcp handshake" : "tcp handshake");
    watcher.reset();
    start_chain(settings, kShut);
    EXPECT_EQ(send_many(excepted ? bare : data), 0);
    wait_until([&] { return send_many(excepted ? data : bare) > 0; });
  }
}

// The frame passes 50 veths, and stalls at the last.
TEST_P(ShapeTest, V301_AFenceOutlastsALongRowOfHops) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  add_bridge_and_cable();
  OwnNetwork::run(
      "ip link set dev c nomaster && last=bridge && for n in $(seq 48); do echo \""
      "link add name row$n up type bridge mcast_snooping 0\n"
      "link add name in$n up master $last type veth peer name out$n\n"
      "link set dev out$n master row$n up\"; last=row$n; done | ip -batch - && ip link set dev c master "
      "row48");
  start({{1, {}}});
  leave_a_stalled_cpu(20);
  send();
  expect_all_in_order();
}

// A look at the interfaces that takes long leaves as little room.
TEST_P(ShapeTest, V304_AParkingQueueTakesAsManyFramesWhereSpellsAreShort) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  add_bridge_and_cable();
  OwnNetwork::run("ip link add name idle up type veth && tc qdisc add dev idle root pfifo limit 4");
  start({{1, {}}});
  leave_a_stalled_cpu(40);
  flood(800);
  expect_all_in_order();
}

class SentShapeTest : public ShapeTest {};
INSTANTIATE_TEST_SUITE_P(Points, SentShapeTest, testing::Values("a:tx"));

TEST_P(SentShapeTest, V305_HeldFramesLeaveTheirSocketRoomHoweverSmallItsBuffer) {
  start({{1, {}}});
  for (const int buffer : {104 << 10, 8 << 10}) {
    watcher->gates()->set_schedule(1, kLong);
    send_until_one_waits();
    io::Descriptor numbered = std::move(sender);
    send_to("192.0.2.9:9");
    const io::Descriptor other = std::exchange(sender, std::move(numbered));
    const int whole = 0;
    setsockopt(other.get(), SOL_UDP, UDP_SEGMENT, &whole, sizeof whole);
    setsockopt(other.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer, sizeof buffer);  // Linux doubles it.
    const Packet payload(1400);
    for (int i = 0; i < 120; ++i) {
      const bool is_sent = ::send(other.get(), payload.data(), payload.size(), MSG_DONTWAIT) > 0;
      ASSERT_TRUE(is_sent || errno == ECONNREFUSED) << i << " of " << buffer;
    }
    ASSERT_NO_FATAL_FAILURE(expect_all_in_order());
  }
}

TEST_P(SentShapeTest, R804_NothingIsHeldUnderSixStackedInterfaces) {
  OwnNetwork::run(
      "last=a && for n in 1 2 3; do ip link add name floor$n up type bridge && "
      "ip link set dev $last master floor$n && ip link add link floor$n name stair$n up type macvlan && "
      "last=stair$n; done");
  start({{1, kShut}});
  expect_unheld("stacked", [&] { send_frame("stair3", numbered_frame(1)); });
}

TEST_P(SentShapeTest, N8065_NorIfSomeOfThemAreBeneathThePoint) {
  OwnNetwork::run(
      "ip link delete dev a && ip link add name base up type veth peer name b && ip link set dev b up && "
      "last=base && for n in 1 2 a; do ip link add name floor$n up type bridge && "
      "ip link set dev $last master floor$n && ip link add link floor$n name $n up type macvlan && last=$n; "
      "done");
  start({{1, kShut}});
  expect_unheld("stacked", [&] { send_frame("a", numbered_frame(1)); });
}

class TunnelShapeTest : public ShapeTest {};
INSTANTIATE_TEST_SUITE_P(Points, TunnelShapeTest, testing::Values("b:rx:4789", "a:tx:4789"));

TEST_P(TunnelShapeTest, V309_ADatagramsLaterFragmentsWaitWithItsFirst) {
  add_bridge_and_cable();
  start({{1, kLong}});
  Wire wire("d");
  send_until_one_waits();
  socket.reset();
  const int whole = 0;
  setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &whole, sizeof whole);
  const Packet large = in_vxlan(numbered_frame(1, 4000), 1);
  ASSERT_EQ(::send(sender.get(), large.data(), large.size(), 0), large.size());
  std::vector<int> offsets;
  wait_until([&] {
    while (const std::optional<Packet> frame = wire.next()) {
      const int place = frame->at(20) << 8 | frame->at(21);
      if (frame->size() > 1000) offsets.push_back(8 * (place & 0x1fff));
    }
    return offsets.size() == 3;
  });
  EXPECT_THAT(offsets, testing::ElementsAre(0, 1480, 2960));
}

// A guest's tap device with two queues, on the bridge. Linux 6.1 is as Debian 12 sets it up.
class GuestTest : public ShapeTest {
 protected:
  void SetUp() override {
    ShapeTest::SetUp();
    if (IsSkipped() || HasFailure()) return;
    set_softirqd(false);
    add_bridge_and_cable();
    for (io::Descriptor& queue : queues) {
      queue = io::Descriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
      ifreq request{};
      std::ranges::copy(std::string_view("guest"), request.ifr_name);
      request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_MULTI_QUEUE;
      ASSERT_EQ(ioctl(queue.get(), TUNSETIFF, &request), 0);
    }
    OwnNetwork::run("ip link set dev guest master bridge up");
    move_to(sched_getcpu());
  }

  void write_to(size_t queue) {
    offered[1].push_back(sent);
    Packet frame =
        lab::build_frame({.connection = lab::make_connection(packet::kUdp, "192.0.2.1", 9, "192.0.2.9", 4789),
                          .payload = datagram(1, sent++)});
    std::ranges::copy(Packet{2, 0, 0, 0, 0, 9}, frame.begin());
    ASSERT_EQ(::write(queues.at(queue).get(), frame.data(), frame.size()), frame.size());
    receive();
  }

  void write_until_one_waits() {
    const uint64_t before = stats().held;
    watcher->gates()->set_schedule(1, kLong);
    wait_until([&] {
      write_to(0);
      return stats().held > before;
    });
    watcher->gates()->set_schedule(1, {});
  }

  std::array<io::Descriptor, 2> queues{io::Descriptor(-1), io::Descriptor(-1)};
};
INSTANTIATE_TEST_SUITE_P(Points, GuestTest, testing::Values("guest:rx", "c:tx"));

TEST_P(GuestTest, V307_AConnectionThatChangesItsQueueKeepsItsOrder) {
  start({{1, {}}});
  write_until_one_waits();
  for (size_t i = 1; i < 10; ++i) write_to(i % 2);
  expect_all_in_order();
}

TEST_P(GuestTest, N7700_SoDoesOneThatKeepsChangingItsCpu) {
  start({{1, kShut}});
  for (const Nanos end = io::monotonic_now() + 3 * kSecond; io::monotonic_now() < end;) {
    for (int i = 0; i < 10; ++i) write_to(0);
    if (starves_softirqs()) wait_until([&] { return sent - read_at.size() < 900; });
    move_to(other_cpu());
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  expect_all_in_order();
  EXPECT_GT(stats().held, 0);
}

class SentGuestTest : public GuestTest {};
INSTANTIATE_TEST_SUITE_P(Points, SentGuestTest, testing::Values("c:tx"));

// Linux chooses a forwarded frame's send queue by that. A later filter notes it in the frame's source
// address.
TEST_P(SentGuestTest, R801_AHeldFrameKeepsTheNumberOfItsReceiveQueue) {
  OwnNetwork::run("tc qdisc add dev c clsact");
  const TcFilter noter{index_of("c"), Point::Direction::kTx, 9, 10};
  ASSERT_TRUE(
      noter.attach(load_other({{BPF_LDX | BPF_MEM | BPF_W, 2, 1, offsetof(__sk_buff, queue_mapping), 0},
                               {BPF_STX | BPF_MEM | BPF_B, 10, 2, -1, 0},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 2, 0, 0, 11},
                               {BPF_ALU64 | BPF_MOV | BPF_X, 3, 10, 0, 0},
                               {BPF_ALU64 | BPF_ADD | BPF_K, 3, 0, 0, -1},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 4, 0, 0, 1},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 5, 0, 0, 0},
                               {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_skb_store_bytes},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_UNSPEC},
                               {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}})
                       .get()));
  start({{1, {}}});
  write_until_one_waits();
  Wire wire("d");
  write_to(1);
  move_to(other_cpu());
  write_to(1);
  expect_all_in_order();
  std::vector<int> noted;
  while (const std::optional<Packet> frame = wire.next()) {
    if (frame->size() > kDatagramSize) noted.push_back(frame->at(11));
  }
  ASSERT_GE(noted.size(), 2);
  EXPECT_THAT(std::span(noted).last(2), testing::ElementsAre(2, 2));
}

}  // namespace
}  // namespace cw::kernel
