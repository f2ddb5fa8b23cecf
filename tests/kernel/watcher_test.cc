#include "kernel/watcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/text.h"
#include "packet/checksum.h"
#include "tests/kernel/privilege.h"
#include "tests/kernel/recording_sink.h"
#include "tests/packet/frames.h"

namespace cw::kernel {
namespace {

using io::OwnNetwork;
using tap::Lapse;
using tap::Side;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kUdpAt = packet::kEthernetSize + packet::kIpv4Size;
constexpr size_t kTunnelHeaders = kUdpAt + packet::kUdpSize;

// virtio_net_hdr, whose header is not valid C++.
struct Offload {
  uint8_t unfinished = 0;
  uint8_t merged = 0;
  uint16_t headers = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

constexpr Offload kUnfinishedUdp{1, 0, 0, 0, kUdpAt, 6};
constexpr Offload merged_tcp(uint16_t size) { return {1, 1, kUdpAt + packet::kTcpSize, size, kUdpAt, 16}; }

std::vector<std::string> in_hex(const std::vector<Packet>& packets) {
  std::vector<std::string> texts;
  texts.reserve(packets.size());
  for (const Packet& one : packets) texts.push_back(format_hex(std::string(one.begin(), one.end())));
  return texts;
}

Packet unfinished(Packet frame) {
  lab::leave_checksum_to_offload(frame);
  return frame;
}

Packet udp_frame(const Packet& payload, uint16_t port = 4789) {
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
    OwnNetwork::run(
        fmt::format("ip link add name {0} type veth peer name {1} && ip link set dev {1} up && "
                    "ip link set dev {0} up",
                    a, b));
  }

  void start(size_t ring_bytes = 1 << 22, Nanos retry_after = 3600 * kSecond) {
    watcher.reset();
    watcher = std::move(*Watcher::open({tap::Role::kWitness, "w", ring_bytes, retry_after}));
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

  void send(const Packet& frame, Offload offload = {}, const char* from = "a") const {
    Packet message(sizeof offload);
    std::memcpy(message.data(), &offload, sizeof offload);
    message.insert(message.end(), frame.begin(), frame.end());
    const sockaddr_ll to{.sll_family = AF_PACKET,
                         .sll_protocol = packet::load<uint16_t>(&frame[12]),
                         .sll_ifindex = static_cast<int>(if_nametoindex(from))};
    const int on = 1;
    setsockopt(raw.get(), SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on);
    ASSERT_EQ(sendto(raw.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&to),
                     sizeof to),
              message.size())
        << errno;
  }

  // Linux 6.1 takes a train only from a UDP socket.
  void send_train(const Packet& datagrams, int each) {
    if (udp.get() < 0) {
      OwnNetwork::run(
          "ip address add 192.0.2.8/24 dev a && ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev a");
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

  void expect_on_both_sides(const std::vector<Packet>& datagrams) {
    drain_until([&] { return sink.got[1].size() >= datagrams.size(); });
    for (const std::vector<Packet>& side : sink.got) EXPECT_EQ(in_hex(side), in_hex(datagrams));
  }

  bool unwatched(ChainId chain, Side side, Nanos from, Nanos to) const {
    for (const Lapse& lapse : sink.lapses) {
      if (lapse.kind == Lapse::Kind::kUnwatched && lapse.chain == chain && lapse.side == side &&
          lapse.from <= from) {
        from = std::max(from, lapse.to);
      }
    }
    return from >= to;
  }

  bool awake(int wait_ms = 0) const {
    pollfd events{watcher->fd(), POLLIN};
    return poll(&events, 1, wait_ms) > 0;
  }

  static void expect_filters(int count) {
    OwnNetwork::run(fmt::format("test $(tc filter show dev a egress | grep -c on_tx) = {}", count));
  }

  io::Descriptor raw{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
  io::Descriptor udp{-1};
  std::unique_ptr<Watcher> watcher;
  RecordingSink sink;
};

TEST_F(WatcherTest, CopiesFramesOfEverySizeAndSaysWhen) {
  watcher->set_chain(chain(1));
  const Nanos start = io::monotonic_now();
  std::vector<Packet> sent;
  for (uint16_t size = 0; size <= 1472; ++size) {
    send(numbered_frame(size, size));
    sent.push_back(in_vxlan(numbered_frame(size, size), 1));
    if (size % 64 == 0) drain_until([&] { return sink.got[1].size() == sent.size(); });
  }
  expect_on_both_sides(sent);
  EXPECT_THAT(sink.lapses, IsEmpty());
  EXPECT_GE(sink.times.front(), start - kMicrosecond);
  EXPECT_LE(sink.times.back(), io::monotonic_now());
}

TEST_F(WatcherTest, WakesItsReaderOnlyWhenTheRingIsFilling) {
  watcher->set_chain(chain(1));
  drain();
  for (int i = 0; i < 50; ++i) send(numbered_frame(i, 1400));
  EXPECT_FALSE(awake(20));
  for (int i = 0; i < 400; ++i) send(numbered_frame(i, 1400));
  EXPECT_TRUE(awake(60'000));
}

TEST_F(WatcherTest, ThePortAndTheVniPickTheChain) {
  watch_tunnel(1);
  watch_tunnel(2);
  const Packet one = in_vxlan(numbered_frame(1), 1);
  const Packet two = in_vxlan(numbered_frame(2), 2);
  send(udp_frame(one, 4790));
  send(udp_frame(in_vxlan(numbered_frame(3), 3)));
  send(numbered_frame(4));
  send(udp_frame(one));
  send(lab::build_frame(
      {.connection = lab::make_connection(packet::kUdp, "2001:db8::1", 9, "2001:db8::2", 4789),
       .payload = two}));
  expect_on_both_sides({one, two});
}

TEST_F(WatcherTest, PutsAVlanTagBack) {
  watcher->set_chain(chain(1));
  const Packet tagged = lab::build_frame(
      {.connection = lab::make_connection(packet::kUdp, "192.0.2.1", 9, "192.0.2.2", 53), .vlan = 12});
  send(tagged);
  expect_on_both_sides({in_vxlan(tagged, 1)});
}

// Otherwise a link could make a receiver discard a packet, and the chain call it whole.
TEST_F(WatcherTest, FinishesAChecksumOnlyIfTheKernelWill) {
  watcher->set_chain(chain(1));
  const Packet frame = numbered_frame(1);
  send(unfinished(frame), kUnfinishedUdp);
  send(unfinished(frame));
  expect_on_both_sides({in_vxlan(frame, 1), in_vxlan(unfinished(frame), 1)});
}

TEST_F(WatcherTest, InATunnelItFinishesTheChecksumThatTheKernelWill) {
  watch_tunnel(1);
  const Packet whole = in_vxlan(numbered_frame(1), 1);
  const Packet spoilt = in_vxlan(unfinished(numbered_frame(1)), 1);
  send(udp_frame(spoilt), {1, 0, 0, 0, kTunnelHeaders + packet::kVxlanSize + kUdpAt, 6});
  send(unfinished(udp_frame(spoilt)), kUnfinishedUdp);
  expect_on_both_sides({whole, spoilt});
}

// With its offloads off, `a` has the kernel cut the frame between the two points.
TEST_F(WatcherTest, CutsAMergedFrameAsTheKernelDoes) {
  OwnNetwork::run("ethtool -K a tx off >/dev/null");
  watcher->set_chain(chain(1));
  std::vector<Packet> wire{in_vxlan(stream_frame(0, 0, 6), 1)};
  send(stream_frame(0, 0, 6));
  for (size_t at = 0; at < 60'500; at += 1000)
    wire.push_back(in_vxlan(stream_frame(at, std::min<size_t>(1000, 60'500 - at), 7 + at / 1000), 1));
  send(unfinished(stream_frame(0, 60'500, 7)), merged_tcp(1000));
  expect_on_both_sides(wire);
}

TEST_F(WatcherTest, CutsWhatTheReceiverMerged) {
  OwnNetwork::run("ethtool -K a tso off >/dev/null && ethtool -K b gro on");
  watcher->set_chain(chain(1));
  std::vector<Packet> wire{in_vxlan(stream_frame(0, 0, 65535), 1)};
  send(stream_frame(0, 0, 65535));
  for (size_t at = 0; at < 20; ++at) wire.push_back(in_vxlan(stream_frame(at * 1000, 1000, at), 1));
  send(unfinished(stream_frame(0, 20'000, 0)), merged_tcp(1000));
  expect_on_both_sides(wire);
}

// The receiver merges what comes within a tenth of a second.
TEST_F(WatcherTest, CutsMergedSegmentsThatAllHadOneId) {
  OwnNetwork::run("ethtool -K a tso off >/dev/null && ethtool -K b gro on");
  OwnNetwork::run(
      "unshare --mount sh -c 'mount -t sysfs none /sys && cd /sys/class/net/b && "
      "echo 100000000 >gro_flush_timeout'");
  watcher->set_chain(chain(1));
  std::vector<Packet> wire;
  for (size_t at = 0; at < 20; ++at) {
    const Packet frame = unfragmentable(stream_frame(at == 0 ? 0 : (at - 1) * 1000, at == 0 ? 0 : 1000, 7));
    send(frame);
    wire.push_back(in_vxlan(frame, 1));
    if (at == 0) expect_on_both_sides(wire);
  }
  expect_on_both_sides(wire);
}

TEST_F(WatcherTest, FindsEachChainsDatagramsInATrain) {
  watch_tunnel(1);
  watch_tunnel(2);
  Packet train;
  std::vector<Packet> wanted;
  for (const uint32_t vni : {9, 1, 1, 2, 9, 9, 1, 2, 2}) {
    const Packet datagram = in_vxlan(numbered_frame(train.size(), wanted.size() == 5 ? 10 : 50), vni);
    train.insert(train.end(), datagram.begin(), datagram.end());
    if (vni != 9) wanted.push_back(datagram);
  }
  send_train(train, wanted[0].size());
  expect_on_both_sides(wanted);
}

TEST_F(WatcherTest, EachPointKnowsHowItsDatagramsMustBeAddressed) {
  const Packet datagram = in_vxlan(numbered_frame(1), 1);
  Packet train = datagram;
  train.insert(train.end(), datagram.begin(), datagram.end());
  const auto story_at = [&](const char* point, const char* mac) {
    OwnNetwork::run(fmt::format("ip link set dev b address {}", mac));
    watcher->set_chain(chain(1, {"a:rx:4789 from 192.0.2.1 to 192.0.2.2", point}, {"b:tx:4789"}));
    sink = {};
    send_train(datagram, 0);
    send_train(train, datagram.size());
    drain_until([&] { return sink.times.size() >= 3; });
    return sink.story;
  };
  EXPECT_EQ(story_at("b:rx:4789 from 192.0.2.8 to 192.0.2.9", "02:00:00:00:00:09"), "iii");
  EXPECT_EQ(story_at("b:rx:4789 from 192.0.2.8 to 192.0.2.7", "02:00:00:00:00:09"), "III");
  EXPECT_EQ(story_at("b:rx:4789 from 192.0.2.8 to 192.0.2.9", "02:00:00:00:00:07"), "III");
  EXPECT_EQ(story_at("a:tx:4789 from 192.0.2.8 to 192.0.2.9 mac 02:00:00:00:00:09", "02:00:00:00:00:07"),
            "iii");
}

// A receiver takes all of these, so they would be injections that nobody logs.
TEST_F(WatcherTest, FindsADatagramBehindAnyNumberOfTagsOrExtensions) {
  watcher->set_chain(
      chain(1, {"a:tx:4789 from 2001:db8::8 to 2001:db8::9 mac 02:00:00:00:00:09"}, {"b:rx:4789"}));
  const Packet datagram = in_vxlan(numbered_frame(1), 1);
  Packet plain = lab::build_frame(
      {.connection = lab::make_connection(packet::kUdp, "2001:db8::8", 9, "2001:db8::9", 4789),
       .payload = datagram});
  std::ranges::copy(MacAddress{2, 0, 0, 0, 0, 9}, plain.begin());
  Packet tagged = plain;
  Packet extended = plain;
  for (int i = 0; i < 12; ++i) {
    tagged.insert(tagged.begin() + 12, {0x81, 0, 0, 0});
    extended = test::with_extension(extended, i == 0 ? 44 : 60, Packet(8));
  }
  for (const Packet& frame : {plain, tagged, extended}) send(frame);
  expect_on_both_sides({datagram, datagram, datagram});
  std::erase(sink.story, 'o');
  EXPECT_EQ(sink.story, "iII");
}

TEST_F(WatcherTest, AMissedPacketExcusesAsManyAsTheFunctionMayMakeOfIt) {
  const std::vector<Packet> pieces = lab::build_fragments(
      {.connection = lab::make_connection(packet::kUdp, "192.0.2.8", 9, "192.0.2.9", 4789),
       .payload = in_vxlan(numbered_frame(1, 1400), 1)},
      600);
  const auto lapses_with = [&](std::initializer_list<const char*> allowed) {
    pb::Chain settings = chain(1, {"a:tx:4789"}, {"b:rx:4789"});
    for (const char* name : allowed) settings.mutable_functions(0)->add_allow(name);
    watcher->set_chain(settings);
    sink = {};
    send(pieces[0]);
    drain_until([&] { return sink.lapses.size() >= 2; });
    std::vector<std::optional<uint64_t>> bounds(2);
    for (const Lapse& lapse : sink.lapses) {
      if (lapse.kind == Lapse::Kind::kUnlogged) bounds[static_cast<size_t>(lapse.side)] = lapse.packets;
    }
    return bounds;
  };
  EXPECT_THAT(lapses_with({}), testing::ElementsAre(1, 1));
  EXPECT_THAT(lapses_with({"reject"}), testing::ElementsAre(2, 1));
  EXPECT_THAT(lapses_with({"nat"}), testing::ElementsAre(std::nullopt, std::nullopt));
  EXPECT_THAT(lapses_with({"normalize"}), testing::ElementsAre(std::nullopt, std::nullopt));
}

TEST_F(WatcherTest, CountsADatagramThatCameInFragments) {
  watch_tunnel(1);
  const Packet datagram = in_vxlan(numbered_frame(1, 1400), 1);
  for (const Packet& piece : lab::build_fragments(
           {.connection = lab::make_connection(packet::kUdp, "192.0.2.8", 9, "192.0.2.9", 4789),
            .payload = datagram},
           600)) {
    send(piece);
  }
  drain_until([&] { return sink.unlogged(1) >= 2; });
  EXPECT_EQ(sink.unlogged(1), 2);
  EXPECT_THAT(sink.times, IsEmpty());
}

TEST_F(WatcherTest, AFloodIsCountedExactlyAndCostsAnotherChainNothing) {
  start(1 << 18);
  for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"a:tx:4789"}, {"a:rx:4789"}));
  const Packet datagram = in_vxlan(numbered_frame(1, 500), 1);
  Packet train;
  for (int i = 0; i < 10; ++i) train.insert(train.end(), datagram.begin(), datagram.end());
  for (int i = 0; i < 50; ++i) {
    for (int j = 0; j < 10; ++j) send(udp_frame(datagram));
    send_train(train, datagram.size());
    send(udp_frame(in_vxlan(numbered_frame(i), 2)));
  }
  drain();
  const size_t logged = std::ranges::count(sink.got[0], datagram);
  EXPECT_LT(logged, 500);
  EXPECT_EQ(logged + sink.unlogged(1), 1000);
  EXPECT_EQ(sink.got[0].size() - logged, 50);
  EXPECT_EQ(sink.unlogged(2), 0);
}

TEST_F(WatcherTest, SeesTwoInstancesAsOneFunction) {
  add_pair("c", "d");
  watcher->set_chain(chain(1, {"a:tx", "c:tx"}, {"b:rx", "d:rx"}));
  send(numbered_frame(1));
  drain_until([&] { return sink.story == "io"; });
  send(numbered_frame(2), {}, "c");
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1), in_vxlan(numbered_frame(2), 1)});
}

TEST_F(WatcherTest, NewSettingsLeaveNoGap) {
  watcher->set_chain(chain(1));
  send(numbered_frame(1));
  watcher->set_chain(chain(1, {"a:tx", "b:tx"}));
  send(numbered_frame(2));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1), in_vxlan(numbered_frame(2), 1)});
  EXPECT_THAT(sink.lapses, IsEmpty());
}

TEST_F(WatcherTest, IsBlindWhileAnInterfaceIsMissing) {
  watcher->set_chain(chain(1, {"c:tx"}, {"b:rx"}));
  const Nanos start = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, start, watcher->through()));
  EXPECT_EQ(watcher->stats().trouble, "a chain is not watched: there is no interface c");

  add_pair("c", "d");
  EXPECT_TRUE(awake(60'000));
  const Nanos made = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, start, made));
  EXPECT_EQ(watcher->stats().unwatched, 0);
  EXPECT_EQ(std::ranges::count(sink.lapses, Side::kOut, &Lapse::side), 0);

  sink = {};
  send(numbered_frame(1), {}, "c");
  drain();
  EXPECT_EQ(sink.story, "i");
}

TEST_F(WatcherTest, IsBlindForAsLongAsItsProgramWasOff) {
  watcher->set_chain(chain(1));
  for (const char* change :
       {"tc qdisc delete dev a clsact", "tc filter delete dev a egress",
        "tc chain delete dev a egress chain 0",
        "ip link delete dev a && ip link add name a type veth peer name b && ip link set dev a up",
        "ip link set dev a down && ip link set dev a name c && ip link add name a type veth"}) {
    drain();
    const Nanos before = io::monotonic_now();
    OwnNetwork::run(change);
    const Nanos after = io::monotonic_now();
    drain();
    EXPECT_TRUE(unwatched(1, Side::kIn, before, after)) << change;
    expect_filters(1);
    sink = {};
    drain();
    EXPECT_EQ(sink.story, "") << change;
  }
}

TEST_F(WatcherTest, AnIngressQdiscCannotShowWhatIsSent) {
  OwnNetwork::run("tc qdisc add dev a ingress");
  watcher->set_chain(chain(1, {"a:tx"}, {"a:rx"}));
  drain();
  EXPECT_THAT(watcher->stats().trouble, HasSubstr("replace it with clsact"));
  send(numbered_frame(1), {}, "b");
  drain_until([&] { return !sink.times.empty(); });
  EXPECT_THAT(sink.got, testing::ElementsAre(IsEmpty(), testing::SizeIs(1)));

  OwnNetwork::run("tc qdisc delete dev a ingress");
  drain();
  EXPECT_EQ(watcher->stats().unwatched, 0);
  expect_filters(1);
}

TEST_F(WatcherTest, SeesAFrameOnceThoughAShaperGivesItBack) {
  watcher->set_chain(chain(1));
  OwnNetwork::run(
      "ip link add name shaper up type ifb && "
      "tc filter add dev a egress priority 10 u32 match u32 0 0 action mirred egress redirect dev shaper");
  drain();
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
}

TEST_F(WatcherTest, SeesWhatComesFromADeviceThatItRedirectsToButIsNoShaper) {
  add_pair("c", "d");
  watcher->set_chain(chain(1));
  OwnNetwork::run(
      "tc filter add dev a egress priority 10 protocol arp u32 match u32 0 0 action mirred egress redirect "
      "dev c && "
      "tc qdisc add dev c clsact && "
      "tc filter add dev c ingress u32 match u32 0 0 action mirred egress redirect dev a");
  drain();
  send(numbered_frame(1), {}, "d");
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
}

// Linux stops an interface for a moment to give it the clsact qdisc.
TEST_F(WatcherTest, Open_F80_TheFirstAttachmentLosesNoPacket) {
  bool lost = false;
  for (ChainId id = 1; id < 1000 && !lost; ++id) {
    const std::string name = fmt::format("c{}", id);
    add_pair(name, fmt::format("d{}", id));
    const auto count_sent = [&] {
      std::ifstream devices("/proc/thread-self/net/dev");
      for (std::string word; devices >> word && word != name + ":";) {
      }
      std::array<uint64_t, 10> columns{};
      for (uint64_t& column : columns) devices >> column;
      return columns.back();
    };
    while (count_sent() == 0) send(numbered_frame(1), {}, name.c_str());
    uint64_t offered = count_sent();
    {
      const std::jthread sender([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); ++offered) send(numbered_frame(1), {}, name.c_str());
      });
      watcher->set_chain(chain(id, {name + ":tx:4789"}, {name + ":rx:4789"}));
    }
    lost = count_sent() < offered;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "");
}

TEST_F(WatcherTest, TwoChainsAtOnePointAreBlindUntilOneIsRemoved) {
  for (const char* second : {"a:tx", "a:tx:4789"}) {
    pb::Chain rival = chain(2, {second}, {"a:rx"});
    watcher->set_chain(chain(1));
    watcher->set_chain(rival);
    const Nanos start = io::monotonic_now();
    drain();
    EXPECT_TRUE(unwatched(1, Side::kIn, start, watcher->through()));
    EXPECT_TRUE(unwatched(2, Side::kIn, start, watcher->through()));
    EXPECT_THAT(watcher->stats().trouble, HasSubstr("another chain has a:tx too"));

    rival.set_removed(true);
    watcher->set_chain(rival);
    sink = {};
    send(numbered_frame(1));
    expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
    EXPECT_EQ(watcher->stats().unwatched, 0);
    watcher->remove_chain(2);
  }
}

TEST_F(WatcherTest, IsBlindWithoutThePrivilege) {
  without_privilege([&] { watcher->set_chain(chain(1)); });
  const Nanos start = io::monotonic_now();
  drain();
  EXPECT_GE(watcher->through(), start);
  EXPECT_TRUE(unwatched(1, Side::kOut, start, watcher->through()));
  EXPECT_THAT(watcher->stats().trouble, HasSubstr("needs CAP_BPF"));
}

TEST_F(WatcherTest, AProgramThatWasRefusedIsNotTriedAgainAtOnce) {
  without_privilege([&] { watcher->set_chain(chain(1)); });
  watcher->set_chain(chain(2, {"b:tx"}, {"a:rx"}));
  drain();
  EXPECT_EQ(watcher->stats().unwatched, 4);
}

TEST_F(WatcherTest, AProgramThatWasRefusedIsTriedAgainLater) {
  start(1 << 22, 10 * kMillisecond);
  without_privilege([&] { watcher->set_chain(chain(1)); });
  drain_until([&] { return watcher->stats().unwatched == 0; });
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
}

TEST_F(WatcherTest, RemovesWhatADeadProcessLeftAndItsOwnAtTheEnd) {
  const pid_t child = fork();
  if (child == 0) {
    start();
    watcher->set_chain(chain(1));
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  expect_filters(1);
  start();
  expect_filters(0);
  watcher->set_chain(chain(1));
  expect_filters(1);
  watcher.reset();
  expect_filters(0);
}

}  // namespace
}  // namespace cw::kernel
