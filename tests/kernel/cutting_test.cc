#include <random>

#include "packet/checksum.h"
#include "tests/kernel/watcher_fixture.h"
#include "tests/packet/frames.h"

// The tap's pieces against Linux's own.
namespace cw::kernel {
namespace {

using io::OwnNetwork;
using test::kIp;

// virtio's kinds of merged frame.
constexpr uint8_t kTcp4 = 1;
constexpr uint8_t kFragments = 3;
constexpr uint8_t kTcp6 = 4;
constexpr uint8_t kDatagrams = 5;
constexpr uint8_t kWithCwr = 0x80;

class CuttingTest : public WatcherTest {
 protected:
  // `b` merges what comes within a tenth of a second.
  static void merge_at_receiver() {
    OwnNetwork::run("ethtool -K a tso off >/dev/null && ethtool -K b gro on");
    OwnNetwork::run(
        "unshare --mount sh -c 'mount -t sysfs none /sys && echo 100000000 "
        ">/sys/class/net/b/gro_flush_timeout'");
  }

  void send_one_by_one(const std::vector<Packet>& frames) {
    std::vector<Packet> wire;
    for (const Packet& frame : frames) {
      send(frame);
      wire.push_back(in_vxlan(frame, 1));
    }
    expect_on_both_sides(wire);
  }

  // Sends a frame of any kind that a guest may leave to its host, and returns how many packets it is.
  size_t send_any(std::mt19937& random, const char* from, bool tunnelled) {
    constexpr std::array kKinds{kTcp4, kTcp6, kFragments, kDatagrams, uint8_t{0}};
    const uint8_t kind = kKinds.at(random() % kKinds.size());
    if (kind == kDatagrams && !ZeroLengths::of_this_kernel().ipv4) return 0;  // Linux 6.1 takes none so.
    const bool tcp = kind == kTcp4 || kind == kTcp6 || (kind == 0 && random() % 2 == 0);
    const bool ipv6 = kind == kTcp6 || (kind != kTcp4 && random() % 2 == 0);
    const uint16_t each = kind == kFragments ? 8 * (40 + random() % 120) : 300 + random() % 1000;
    Packet payload(kind == 0 ? 1 + random() % 1000 : each + 1 + random() % (20 * each));
    for (uint8_t& byte : payload) byte = random();
    const uint8_t proto = tcp ? packet::kTcp : packet::kUdp;
    const uint8_t flags = 0x10 | (random() & (packet::kTcpCwr | 0x40 | packet::kTcpPsh | packet::kTcpFin));
    const Packet frame = unfinished(lab::build_frame(
        {.connection = ipv6 ? test::v6(proto) : test::v4(proto),
         .payload = payload,
         .ip_id = static_cast<uint16_t>(random() % 2 == 0 ? 0 : random()),
         .vlan = static_cast<uint16_t>(tunnelled || kind == kFragments ? 0 : random() % 2 * 7),
         .tcp_seq = static_cast<uint32_t>(random()),
         .tcp_flags = flags}));
    const packet::Parsed parsed = packet::parse(frame);
    const auto ip_at = static_cast<uint16_t>(parsed.body.data() - frame.data());
    const bool with_cwr = kind != 0 && tcp && (flags & packet::kTcpCwr) != 0;
    send(frame,
         {1, static_cast<uint8_t>(kind | (with_cwr ? kWithCwr : 0)),
          static_cast<uint16_t>(ip_at + parsed.payload), kind != 0 ? each : uint16_t{0},
          static_cast<uint16_t>(ip_at + parsed.transport),
          static_cast<uint16_t>(parsed.checksum - parsed.transport)},
         from);
    return kind == 0 ? 1 : (payload.size() + (kind == kFragments ? packet::kUdpSize : 0) - 1) / each + 1;
  }

  // With its offloads off, `a` has the kernel cut each frame between the two points.
  void expect_pieces_as_linux(const char* from, bool tunnelled) {
    OwnNetwork::run("ethtool -K a tx off >/dev/null");
    std::mt19937 random(1);
    for (int frame = 0; frame < 300 && !HasFailure(); ++frame) {
      sink = {};
      const size_t packets = send_any(random, from, tunnelled);
      drain_until([&] { return sink.got[1].size() >= packets; });
      ASSERT_EQ(sink.got[0].size(), packets) << frame;
      const auto has_chosen_id = [](const Packet& datagram) {
        return packet::may_have_chosen_id(packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)));
      };
      const bool has_new_id = packets > 0 && has_chosen_id(sink.got[1][0]) && !has_chosen_id(sink.got[0][0]);
      ASSERT_EQ(in_hex(sink.got[0]), in_hex(has_new_id ? sink.aliases[1] : sink.got[1])) << frame;
      ASSERT_EQ(sink.story.find_first_not_of("io"), std::string::npos) << frame;
    }
  }

  static void add_tunnel(std::string_view options) {
    OwnNetwork::run(fmt::format(
        "ip link set dev a mtu 1600 && ip link set dev b mtu 1600 && ip address add 192.0.2.8/24 dev a && "
        "ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev a && "
        "ip link add name vx up type vxlan id 1 remote 192.0.2.9 dev a {}",
        options));
  }
};

TEST_F(CuttingTest, FramesOfEveryKind) {
  watcher->set_chain(chain(1));
  expect_pieces_as_linux("a", false);
}

TEST_F(CuttingTest, FramesOfEveryKindInATenantsTunnelOnAnyPort) {
  add_tunnel("dstport 4790 udpcsum");
  watcher->set_chain(chain(1));
  expect_pieces_as_linux("vx", true);
}

TEST_F(CuttingTest, FramesOfEveryKindInATenantsTunnelWithoutChecksums) {
  add_tunnel("dstport 4789 noudpcsum");
  watcher->set_chain(chain(1));
  expect_pieces_as_linux("vx", true);
}

TEST_F(CuttingTest, FramesOfEveryKindAtAVxlanPoint) {
  add_tunnel("dstport 4789 udpcsum");
  watcher->set_chain(
      chain(1, {"a:tx:4789 from 192.0.2.8 to 192.0.2.9 mac 02:00:00:00:00:09"}, {"b:rx:4789"}));
  expect_pieces_as_linux("vx", true);
}

TEST_F(CuttingTest, SegmentsWithOneIdAsTheFirstThatATapSeesOfTheirConnection) {
  merge_at_receiver();
  watcher->set_chain(chain(1));
  for (const char* trouble : {"true", "ip link set dev cwcut0 down", "ip link delete dev cwcut0"}) {
    OwnNetwork::run(trouble);
    drain();
    sink = {};
    std::vector<Packet> frames(20);
    for (size_t at = 0; at < 20; ++at) frames[at] = unfragmentable(stream_frame(at * 1000, 1000, 7));
    send_one_by_one(frames);
  }
}

// As FreeBSD's do with TSO.
TEST_F(CuttingTest, IdsThatRiseFromZeroInEachFrame) {
  merge_at_receiver();
  watcher->set_chain(chain(1));
  std::vector<Packet> frames(20);
  for (size_t at = 0; at < 20; ++at) frames[at] = unfragmentable(stream_frame(at * 1000, 1000, at % 4));
  send_one_by_one(frames);
}

// As with Accurate ECN. Only Linux from 6.15 merges them.
TEST_F(CuttingTest, SegmentsThatAllHaveCwr) {
  merge_at_receiver();
  watcher->set_chain(chain(1));
  std::vector<Packet> frames;
  for (size_t at = 0; at < 20; ++at) {
    frames.push_back(stream_frame(at * 1000, 1000, at));
    frames.back()[kUdpAt + packet::kTcpFlagsAt] |= packet::kTcpCwr;
    lab::fix_checksums(frames.back());
  }
  send_one_by_one(frames);
}

TEST_F(CuttingTest, AMergedFrameOfOver64KiB) {
  if (!ZeroLengths::of_this_kernel().ipv4) GTEST_SKIP() << "this kernel has no BIG TCP in IPv4";
  OwnNetwork::run("ethtool -K a tx off >/dev/null");
  watcher->set_chain(chain(1));
  constexpr size_t kSize = 70'000;
  Packet frame = stream_frame(0, 0, 7);
  std::vector<Packet> wire;
  for (size_t at = 0; at < kSize; at += 1000) {
    wire.push_back(in_vxlan(stream_frame(at, 1000, 7 + at / 1000), 1));
    frame.insert(frame.end(), wire.back().end() - 1000, wire.back().end());
  }
  packet::store_be16(&frame[kIp + 2], 0);
  lab::fix_checksums(frame);
  send(unfinished(frame), merged_tcp(1000));
  expect_on_both_sides(wire);
}

// Linux merges them, and keeps no note of their ids.
TEST_F(CuttingTest, Fixed_K24_UdpDatagramsWithOneIdThatAreMergedHaveItInTheirAliases) {
  merge_at_receiver();
  OwnNetwork::run("ethtool -K b rx-udp-gro-forwarding on");
  watcher->set_chain(chain(1));
  for (size_t count = 1; count <= 20; ++count) send(unfragmentable(numbered_frame(0, 1000)));
  drain_until([&] { return sink.got[1].size() == 20; });
  EXPECT_NE(sink.got[0], sink.got[1]);
  EXPECT_EQ(in_hex(sink.got[0]), in_hex(sink.aliases[1]));
}

TEST_F(CuttingTest, MergedSctp) {
  const auto open_sctp = [] {
    return io::Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, IPPROTO_SCTP));
  };
  const io::Descriptor client = open_sctp();
  if (client.get() < 0) GTEST_SKIP() << "this kernel has no SCTP";
  const io::Endpoint to = *io::Endpoint::resolve("192.0.2.9:9");
  const auto* address = reinterpret_cast<const sockaddr*>(&to.address);
  io::Descriptor listener(-1);
  std::jthread([&, home = gettid()] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    OwnNetwork::run(fmt::format(
        "ip link add name d up type veth peer name c netns {} && ip address add 192.0.2.9/24 dev d", home));
    listener = open_sctp();
    ASSERT_EQ(bind(listener.get(), address, to.size()) | listen(listener.get(), 1), 0);
  }).join();
  OwnNetwork::run(
      "ip link add name br up type bridge && ip link set dev b master br && ip link set dev c master br up "
      "&& "
      "sysctl -qw net.ipv4.conf.all.arp_ignore=1 && ip address add 192.0.2.8/24 dev a && "
      "ethtool -K a tx-sctp-segmentation off && tc qdisc add dev a clsact && "
      "tc filter add dev a egress priority 9 u32 match u16 0x1000 0x1000 at 2 action mirred egress mirror "
      "dev lo");
  ASSERT_EQ(connect(client.get(), address, to.size()), 0);
  const io::Descriptor server(accept(listener.get(), nullptr, nullptr));
  watcher->set_chain(chain(1));
  Packet message(30'000, 'x');
  for (size_t size = 2000; size < message.size(); size += 1111) {
    ASSERT_EQ(::send(client.get(), message.data(), size, 0), size);
    ASSERT_EQ(recv(server.get(), message.data(), size, MSG_WAITALL), size);
  }
  drain_until([&] { return sink.got[1].size() >= sink.got[0].size(); });
  EXPECT_EQ(in_hex(sink.got[0]), in_hex(sink.got[1]));
  OwnNetwork::run("tc -s filter show dev a egress | grep -q 'Sent [1-9]'");  // Some were merged.
}

// The frame is as a sender leaves it, but the kernel has been told to put its checksum into the payload, or
// to sum from too late a byte.
TEST_F(CuttingTest, AChecksumThatIsFinishedInTheWrongPlaceShows) {
  OwnNetwork::run("ethtool -K a tx off >/dev/null");
  watcher->set_chain(chain(1));
  for (const Offload& wrong : {Offload{1, 0, 0, 0, kUdpAt, 12}, Offload{1, 0, 0, 0, kUdpAt + 2, 4}}) {
    sink = {};
    send(unfinished(numbered_frame(1)), wrong);
    drain_until([&] { return !sink.got[1].empty(); });
    EXPECT_EQ(in_hex(sink.got[0]), in_hex(sink.got[1]));
    EXPECT_NE(sink.got[0].at(0), in_vxlan(numbered_frame(1), 1));
  }
}

TEST_F(CuttingTest, SoDoesOneFarInsideADatagramOfATunnel) {
  watcher->set_chain(
      chain(1, {"a:tx:4789 from 192.0.2.8 to 192.0.2.9 mac 02:00:00:00:00:09"}, {"a:rx:4789"}));
  Packet frame = unfinished(udp_frame(in_vxlan(numbered_frame(1, 1000), 1)));
  std::ranges::copy(MacAddress{2, 0, 0, 0, 0, 9}, frame.begin());
  send(frame, kUnfinishedUdp);
  send(frame, {1, 0, 0, 0, kUdpAt, 900});
  drain();
  EXPECT_EQ(sink.story, "iI");
}

// Linux refuses to cut these, unless it is too old to look. Then it spoils them.
TEST_F(CuttingTest, AMergedFrameWhoseChecksumStartsInTheWrongPlaceIsNotVouchedFor) {
  OwnNetwork::run("ethtool -K a tx off >/dev/null");
  watcher->set_chain(chain(1));
  Offload wrong = merged_tcp(1000);
  wrong.checksum_start += 4;
  try_to_send(unfinished(stream_frame(0, 3000, 7)), wrong);
  drain();
  if (sink.got[0] == sink.got[1]) GTEST_SKIP() << "this kernel cuts it, or refuses it at once";
  ASSERT_EQ(sink.lapses.size(), 1);
  EXPECT_EQ(sink.lapses[0].kind, tap::Lapse::Kind::kDoubt);
}

// Where a train would have its datagrams, the payload looks like those of VNI 2. The tunnel's frames get
// their tags as they would from two VLAN devices.
TEST_F(CuttingTest, BehindTwoVlanTagsAGuestsPayloadIsNoOtherChainsAndATrainHidesNothing) {
  add_tunnel("dstport 4789 udpcsum");
  add_pair("c", "d");
  OwnNetwork::run("ip link set dev c mtu 1600 && ip link set dev d mtu 1600");
  std::vector<bpf_insn> steps{{BPF_ALU64 | BPF_MOV | BPF_X, 6, 1, 0, 0}};
  for (const int tag : {7, 8}) {
    steps.insert(steps.end(), {{BPF_ALU64 | BPF_MOV | BPF_X, 1, 6, 0, 0},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 2, 0, 0, htons(0x8100)},
                               {BPF_ALU64 | BPF_MOV | BPF_K, 3, 0, 0, tag},
                               {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_skb_vlan_push}});
  }
  steps.insert(steps.end(), {{BPF_ALU64 | BPF_MOV | BPF_K, 1, 0, 0, static_cast<int>(if_nametoindex("c"))},
                             {BPF_ALU64 | BPF_MOV | BPF_K, 2, 0, 0, 0},
                             {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect},
                             {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  add_first_filter("a", Point::Direction::kTx, steps);
  for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"c:tx:4789"}, {"c:rx:4789"}));

  Packet frame = stream_frame(0, 3000, 7);
  for (const size_t at : {1000, 2000})
    std::ranges::copy(in_vxlan(numbered_frame(1), 2), &frame[at - packet::kVxlanSize]);
  lab::fix_checksums(frame);
  send(unfinished(frame), merged_tcp(1000), "vx");
  const auto vnis = [&] {
    drain();
    std::vector<uint32_t> all;
    for (const Packet& datagram : sink.got[0]) all.push_back(*packet::read_vxlan(datagram));
    sink = {};
    return all;
  };
  EXPECT_THAT(vnis(), testing::ElementsAre(1, 1, 1));

  Packet train;
  for (const uint32_t vni : {9, 2, 1})
    std::ranges::copy(in_vxlan(numbered_frame(1), vni), std::back_inserter(train));
  send_train(train, train.size() / 3);
  EXPECT_THAT(vnis(), testing::ElementsAre(2, 1));
}

TEST_F(CuttingTest, WithoutItsDevicesATapIsBlindToWhatNeedsThemAndUnhealthy) {
  add_clsact();  // To list tcx programs takes the privilege too.
  watcher->set_chain(chain(1, {"a:tx"}, {"a:rx"}));
  for (const char* device : {"cwcut0", "cwcut1"}) {
    const bool cuts = device == std::string_view("cwcut0");
    const auto send_one = [&] {
      sink = {};
      Offload unusual = merged_tcp(1000);
      unusual.merged |= kWithCwr;
      cuts ? send(unfinished(stream_frame(0, 2000, 7)), unusual)
           : send(unfinished(numbered_frame(1, 1500)), {1, kFragments, kTunnelHeaders, 1000, kUdpAt, 6});
    };
    OwnNetwork::run(fmt::format("ip link delete dev {}", device));
    send_one();
    without_privilege([&] { drain(); });
    ASSERT_EQ(sink.story, "L");
    EXPECT_EQ(sink.lapses[0].kind, tap::Lapse::Kind::kUnwatched);
    EXPECT_THAT(watcher->stats().trouble, testing::HasSubstr("cutting device"));

    drain_until([&] { return watcher->stats().trouble.empty(); });
    send_one();
    drain();
    EXPECT_EQ(sink.story, "ii");
  }
}

TEST_F(CuttingTest, OrdinaryFramesNeedNoCopy) {
  add_clsact();
  watcher->set_chain(chain(1, {"a:tx"}, {"a:rx"}));
  OwnNetwork::run("ip link delete dev cwcut0 && ip link delete dev cwcut1");
  send(unfinished(stream_frame(0, 2000, 7)), merged_tcp(1000));
  send(unfinished(numbered_frame(1)), kUnfinishedUdp);
  send_train(Packet(300, 1), 100);
  without_privilege([&] { drain(); });
  EXPECT_EQ(sink.story, "iiiiii");
}

// A killed process leaves its program behind, and its devices go.
TEST_F(CuttingTest, NoCopyGoesToADeviceThatTakesTheIndexOfTheTaps) {
  watcher->set_chain(chain(1));
  const unsigned index = if_nametoindex("cwcut0");
  OwnNetwork::run(
      fmt::format("ip link delete dev cwcut0 && ip link add name c index {} up type veth peer name d && ip "
                  "link set dev d up",
                  index));
  send(unfinished(stream_frame(0, 2000, 7)), merged_tcp(1000));
  OwnNetwork::run("ip -s -j link show dev c | grep -q '\"tx\":{\"bytes\":0,'");
}

// Otherwise a link could make a receiver discard a packet, and the chain call it whole.
TEST_F(CuttingTest, FinishesAChecksumOnlyIfTheKernelWill) {
  watcher->set_chain(chain(1));
  const Packet frame = numbered_frame(1);
  send(unfinished(frame), kUnfinishedUdp);
  send(unfinished(frame));
  expect_on_both_sides({in_vxlan(frame, 1), in_vxlan(unfinished(frame), 1)});
}

TEST_F(CuttingTest, InATunnelItFinishesTheChecksumThatTheKernelWill) {
  watch_tunnel(1);
  const Packet whole = in_vxlan(numbered_frame(1), 1);
  const Packet spoilt = in_vxlan(unfinished(numbered_frame(1)), 1);
  send(udp_frame(spoilt), {1, 0, 0, 0, kTunnelHeaders + packet::kVxlanSize + kUdpAt, 6});
  send(unfinished(udp_frame(spoilt)), kUnfinishedUdp);
  expect_on_both_sides({whole, spoilt});
}

// With its offloads off, `a` has the kernel cut the frame between the two points.
TEST_F(CuttingTest, CutsAMergedFrameAsTheKernelDoes) {
  OwnNetwork::run("ethtool -K a tx off >/dev/null");
  watcher->set_chain(chain(1));
  std::vector<Packet> wire{in_vxlan(stream_frame(0, 0, 6), 1)};
  send(stream_frame(0, 0, 6));
  for (size_t at = 0; at < 60'500; at += 1000)
    wire.push_back(in_vxlan(stream_frame(at, std::min<size_t>(1000, 60'500 - at), 7 + at / 1000), 1));
  send(unfinished(stream_frame(0, 60'500, 7)), merged_tcp(1000));
  expect_on_both_sides(wire);
}

TEST_F(CuttingTest, CutsWhatTheReceiverMerged) {
  OwnNetwork::run("ethtool -K a tso off >/dev/null && ethtool -K b gro on");
  watcher->set_chain(chain(1));
  std::vector<Packet> wire{in_vxlan(stream_frame(0, 0, 65535), 1)};
  send(stream_frame(0, 0, 65535));
  for (size_t at = 0; at < 20; ++at) wire.push_back(in_vxlan(stream_frame(at * 1000, 1000, at), 1));
  send(unfinished(stream_frame(0, 20'000, 0)), merged_tcp(1000));
  expect_on_both_sides(wire);
}

}  // namespace
}  // namespace cw::kernel
