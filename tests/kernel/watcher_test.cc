#include <gtest/gtest-spi.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>
#include <ranges>
#include <thread>

#include "lab/traffic/random.h"
#include "tests/kernel/watcher_fixture.h"
#include "tests/packet/frames.h"

namespace cw::kernel {
namespace {

using io::OwnNetwork;
using tap::Lapse;
using tap::Side;
using testing::HasSubstr;
using testing::IsEmpty;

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

TEST_F(WatcherTest, GivesTimesOnItsOwnClockInATimeNamespace) {
  if (getenv("CW_IN_TIME_NAMESPACE") == nullptr) {
    return OwnNetwork::run(fmt::format(
        "CW_IN_TIME_NAMESPACE=1 unshare --time --fork --monotonic 900 --boottime 500 /proc/{}/exe "
        "--gtest_filter='*InATimeNamespace'",
        getpid()));
  }
  watcher->set_chain(chain(1));
  const Nanos start = io::monotonic_now();
  send(numbered_frame(1));
  drain_until([&] { return !sink.times.empty(); });
  EXPECT_THAT(sink.times.front(),
              testing::AllOf(testing::Ge(start - kMicrosecond), testing::Le(io::monotonic_now())));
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
  start(1 << 12);
  const Packet too_long = unfinished(stream_frame(0, 5000, 1));
  const auto lapses_with = [&](std::initializer_list<const char*> allowed) {
    pb::Chain settings = chain(1);
    for (const char* name : allowed) settings.mutable_functions(0)->add_allow(name);
    watcher->set_chain(settings);
    sink = {};
    send(too_long, merged_tcp(1000));
    drain_until([&] { return sink.lapses.size() >= 2; });
    std::vector<std::optional<uint64_t>> bounds(2);
    for (const Lapse& lapse : sink.lapses) {
      if (lapse.kind == Lapse::Kind::kUnlogged) bounds[static_cast<size_t>(lapse.side)] = lapse.packets / 5;
    }
    return bounds;
  };
  EXPECT_THAT(lapses_with({}), testing::ElementsAre(1, 1));
  EXPECT_THAT(lapses_with({"reject"}), testing::ElementsAre(2, 1));
  EXPECT_THAT(lapses_with({"nat"}), testing::ElementsAre(1, 1));
  EXPECT_THAT(lapses_with({"normalize"}), testing::ElementsAre(1, 1));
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

// The flood refills the ring after each batch, so the other chain never finds it under half full.
TEST_F(WatcherTest, ALastingFloodCostsABulkyChainNoRecords) {
  start(1 << 20);
  for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"a:tx:4789"}, {"a:rx:4789"}));
  const Packet small = udp_frame(in_vxlan(numbered_frame(1), 1));
  const Packet bulky = in_vxlan(numbered_frame(2, 1300), 2);
  for (int i = 0; i < 5000; ++i) send(small);
  for (int round = 0; round < 200; ++round) {
    for (size_t i = 0; i < 2 * Reader::kBatch; ++i) send(small);
    for (int i = 0; i < 4; ++i) send(udp_frame(bulky));
    watcher->drain(sink);
  }
  drain();
  EXPECT_GT(sink.unlogged(1), 200 * Reader::kBatch / 2);
  EXPECT_EQ(sink.unlogged(2), 0);
  EXPECT_EQ(std::ranges::count(sink.got[0], bulky), 800);
}

// Each packet that the process takes costs time, in which the bulky chain sends more.
TEST_F(WatcherTest, AFloodsBacklogIsShedOnlyForAChainThatNeedsTheRoom) {
  for (const int bulky_per_batch : {1, 30}) {
    start(1 << 20);
    sink = {};
    for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"a:tx:4789"}, {"a:rx:4789"}));
    const Packet small = in_vxlan(numbered_frame(1), 1);
    const Packet bulky = in_vxlan(numbered_frame(2, 1300), 2);
    for (int i = 0; i < 5000; ++i) send(udp_frame(small));
    for (int round = 0; round < 20; ++round) {
      for (int i = 0; i < bulky_per_batch; ++i) send(udp_frame(bulky));
      const size_t enough = sink.got[0].size() + Reader::kBatch;
      while (!watcher->drain(sink) && sink.got[0].size() < enough) {
      }
    }
    drain();
    EXPECT_EQ(std::ranges::count(sink.got[0], bulky), 20 * bulky_per_batch);
    EXPECT_EQ(sink.unlogged(2), 0);
    const size_t logged = std::ranges::count(sink.got[0], small);
    EXPECT_EQ(logged + sink.unlogged(1), 5000);
    EXPECT_EQ(logged > 3800, bulky_per_batch == 1) << logged;
  }
}

TEST_F(WatcherTest, H904_AShedChainsBacklogIsOnlyCounted) {
  for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"a:tx:4789"}, {"a:rx:4789"}));
  for (int i = 0; i < 1000; ++i) send(udp_frame(in_vxlan(numbered_frame(i), 1)));
  const Packet neighbours = in_vxlan(numbered_frame(1), 2);
  send(udp_frame(neighbours));
  std::this_thread::sleep_for(std::chrono::nanoseconds(2 * Reader::kLongestWait));
  watcher->set_shed(1, true);
  drain();
  EXPECT_THAT(sink.got[0], testing::ElementsAre(neighbours));
  EXPECT_EQ(sink.unlogged(1), 1000);
}

TEST_F(WatcherTest, H908_WhatAFunctionSendsIsItsChainsLoad) {
  watcher->set_chain(chain(1, {"a:rx"}, {"a:tx"}));
  for (const uint64_t so_far : {100, 200}) {
    for (int i = 0; i < 100; ++i) send(numbered_frame(i));
    drain();
    EXPECT_THAT(watcher->take_traffic(),
                testing::ElementsAre(testing::Field(&Reader::Traffic::packets, so_far)));
  }
}

TEST_F(WatcherTest, N2920_AFloodOnManyChainsLeavesAnotherTenantRoom) {
  start(1 << 20);
  constexpr ChainId kNeighbour = 41;
  for (ChainId id = 1; id <= kNeighbour; ++id) {
    pb::Chain settings = chain(id, {"a:tx:4789"}, {"a:rx:4789"});
    settings.set_tenant(id == kNeighbour ? "neighbour" : "flooder");
    watcher->set_chain(settings);
  }
  for (int i = 0; i < 4000; ++i) send(udp_frame(in_vxlan(numbered_frame(i, 500), 1 + i % (kNeighbour - 1))));
  for (int i = 0; i < 50; ++i) send(udp_frame(in_vxlan(numbered_frame(i, 500), kNeighbour)));
  drain();
  EXPECT_GT(sink.unlogged(1), 0);
  EXPECT_EQ(sink.unlogged(kNeighbour), 0);
}

// The process reads nothing meanwhile, as if it were paused.
TEST_F(WatcherTest, Open_N642_AFloodCostsABulkyChainNoRecords) {
  start(1 << 18);
  for (const ChainId id : {1, 2}) watcher->set_chain(chain(id, {"a:tx:4789"}, {"a:rx:4789"}));
  const auto send_many = [&](ChainId id, int packets) {
    for (int i = 0; i < packets; ++i) send(udp_frame(in_vxlan(numbered_frame(i, 500), id)));
  };
  send_many(2, 160);
  drain();
  ASSERT_EQ(sink.unlogged(2), 0);
  send_many(1, 1000);
  send_many(2, 160);
  drain();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sink.unlogged(2), 0), "");
}

// The first burst comes between two drains. The large ring would hold it four times over.
TEST_F(WatcherTest, Open_U36_TheStartOfBulkTrafficCostsNoRecords) {
  constexpr size_t kSmall = 1 << 20;
  watcher.reset();
  watcher = std::move(
      *Watcher::open({.role = tap::Role::kWitness, .node = "w", .ring_bytes = kSmall, .adds_clsact = true}));
  watcher->set_chain(chain(1, {"a:tx"}, {}));
  for (size_t sent = 0; sent < 2 * kSmall; sent += 1000) send(numbered_frame(1, 1000));
  drain();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sink.unlogged(1), 0), "");
}

// Two CPUs race for places in the ring, and interrupts hold one up now and then.
TEST_F(WatcherTest, N1520_AFrameIsDatedWhileItIsBeingSent) {
  constexpr uint16_t kEach = 4000;
  watcher->set_chain(chain(1, {"a:tx"}, {}));
  std::vector<Packet> frames(size_t{2} * kEach);
  for (size_t number = 0; number < frames.size(); ++number) frames[number] = numbered_frame(number);
  std::vector<std::pair<Nanos, Nanos>> sendings(frames.size());
  const auto send_from = [&](size_t first) {
    for (size_t number = first; number < first + kEach; ++number) {
      sendings[number].first = io::monotonic_now();
      send(frames[number]);
      sendings[number].second = io::monotonic_now();
    }
  };
  for (const Nanos end = io::monotonic_now() + 2 * kSecond; io::monotonic_now() < end; sink = {}) {
    std::jthread other(send_from, kEach);
    send_from(0);
    other.join();
    drain();
    ASSERT_EQ(sink.times.size(), frames.size());
    for (size_t i = 0; i < frames.size(); ++i) {
      const uint8_t* id = &sink.got[0][i][packet::kVxlanSize + packet::kEthernetSize + 4];
      const auto [before, after] = sendings[id[0] << 8 | id[1]];
      ASSERT_GE(sink.times[i], before - kMicrosecond);
      ASSERT_LE(sink.times[i], after + kMicrosecond);
    }
  }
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
  add_clsact();
  watcher->set_chain(chain(1, {"a:tx reserved"}));
  for (const char* change :
       {"tc filter delete dev a egress", "tc chain delete dev a egress chain 0",
        "tc qdisc delete dev a clsact",
        "ip link set dev a down && ip link set dev a name c && ip link add name a type veth"}) {
    drain();
    const Nanos before = io::monotonic_now();
    OwnNetwork::run(change);
    const Nanos after = io::monotonic_now();
    drain();
    EXPECT_TRUE(unwatched(1, Side::kIn, before, after)) << change;
    expect_programs(1);
    sink = {};
    drain();
    EXPECT_EQ(sink.story, "") << change;
  }
}

// To ask about a filter takes a new descriptor, and a hook that gets no answer counts as off.
TEST_F(WatcherTest, NewsOfOneInterfaceMakesItAskAboutNoOther) {
  add_clsact();
  add_pair("c", "d");
  watcher->set_chain(chain(1));
  drain();
  OwnNetwork::run("tc qdisc add dev c clsact");
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  drain();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_THAT(sink.lapses, IsEmpty());
}

TEST_F(WatcherTest, V911_TcxShowsWhatIsSentBesideAnIngressQdisc) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  OwnNetwork::run("tc qdisc add dev a ingress");
  watcher->set_chain(chain(1));
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
  EXPECT_EQ(watcher->stats().trouble, "");
  EXPECT_THAT(sink.lapses, IsEmpty());
  OwnNetwork::run("! tc filter show dev a ingress | grep -q on_tx");
}

TEST_F(WatcherTest, AnIngressQdiscCannotShowWhatIsSent) {
  if (has_tcx()) GTEST_SKIP() << "it needs a kernel before 6.6";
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
  expect_programs(1);
}

TEST_F(WatcherTest, SeesAFrameOnceThoughAShaperGivesItBack) {
  watcher->set_chain(chain(1));
  OwnNetwork::run(
      "ip link add name shaper up type ifb && tc qdisc replace dev a clsact && "
      "tc filter add dev a egress priority 10 u32 match u32 0 0 action mirred egress redirect dev shaper");
  drain();
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
}

TEST_F(WatcherTest, SeesAFrameOnceWhereverItsShapersFilterIs) {
  watcher->set_chain(chain(1));
  // Linux lets a returning frame skip only one filter's actions, so it must be led past the inner one.
  const std::string classes =
      "tc class add dev a parent 1: classid 1:1 htb rate 1gbit quantum 1500 && "
      "tc filter add dev a parent 1: prio 1 u32 match u32 0 0 indev shaper flowid 1: && "
      "tc filter add dev a parent 1: prio 2 u32 match u32 0 0 flowid 1:1 && ";
  const std::pair<std::string, std::string> kinds[] = {
      {"", "1:"},
      {classes + "tc class add dev a parent 1:1 classid 1:2 htb rate 1gbit quantum 1500 && ", "1:1"},
      {classes + "tc qdisc add dev a parent 1:1 handle 2: htb && ", "2:"}};
  for (const auto& [setup, parent] : kinds) {
    SCOPED_TRACE(parent);
    OwnNetwork::run(fmt::format(
        "ip link add name shaper up type ifb && tc qdisc add dev a root handle 1: htb && {}"
        "tc filter add dev a parent {} u32 match u32 0 0 action mirred egress redirect dev shaper",
        setup, parent));
    drain();
    sink = {};
    send(numbered_frame(1));
    expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
    OwnNetwork::run("tc qdisc del dev a root && ip link del shaper");
  }
}

TEST_F(WatcherTest, SeesWhatComesFromADeviceThatItRedirectsToButIsNoShaper) {
  add_clsact();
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
TEST_F(WatcherTest, F80_TheFirstAttachmentLosesNoPacket) {
  watcher = std::move(*Watcher::open({tap::Role::kWitness, "w", 1 << 22}));
  bool lost = false;
  for (ChainId id = 1; id < 100 && !lost; ++id) {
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
  EXPECT_FALSE(lost);
}

TEST_F(WatcherTest, F80_WithoutTcxItSaysWhichCommandARunningInterfaceNeeds) {
  if (has_tcx()) GTEST_SKIP() << "it needs a kernel before 6.6";
  watcher = std::move(*Watcher::open({tap::Role::kWitness, "w", 1 << 22}));
  OwnNetwork::run("ip link add name c type veth peer name d");
  watcher->set_chain(chain(1, {"a:tx"}, {"c:rx"}));
  const Nanos start = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, start, watcher->through()));
  EXPECT_THAT(watcher->stats().trouble, HasSubstr("`tc qdisc add dev a clsact`"));
  EXPECT_EQ(watcher->stats().unwatched, 1);  // It has given `c` one, which is down.
  OwnNetwork::run("tc qdisc add dev a clsact");
  drain();
  EXPECT_EQ(watcher->stats().trouble, "");
  expect_programs(1);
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

TEST_F(WatcherTest, ReadsGeneveAndOtherVnisAsTheChainsVxlan) {
  const Packet frame = numbered_frame(1);
  const auto behind = [&](const char* header) { return test::splice(frame, 0, 0, test::hex(header)); };
  for (const auto& [port, words, header, foreign] : {
           std::tuple<uint16_t, const char*, const char*, const char*>{
               6081, "", "02006558000001000102800100010002", "0800000000000100"},
           {6082, "geneve vni 0", "0000655800000000", "0000655800000100"},
           {2001, "vni 801", "0800000000032100", "0000655800032100"},
       }) {
    watcher->set_chain(
        chain(1, {fmt::format("a:tx:{} {}", port, words)}, {fmt::format("b:rx:{} {}", port, words)}));
    sink = {};
    send(udp_frame(behind(foreign), port));
    send(udp_frame(behind(header), port));
    expect_on_both_sides({in_vxlan(frame, 1)});
  }
}

TEST_F(WatcherTest, ChainsShareATrunkByVlanAndPrefix) {
  const auto select = [&](ChainId id, const std::vector<std::string>& selectors) {
    pb::Chain settings = chain(id);
    settings.mutable_select()->Add(selectors.begin(), selectors.end());
    watcher->set_chain(settings);
  };
  select(1, {});
  select(1, {"vlan 7 net 10.1.0.0/16", "vlan 7 net 10.1.2.0/24"});
  select(2, {"net 10.2.0.0/15", "net 2001:db8::/32"});
  select(3, {"vlan 8 net 10.1.0.0/16"});
  std::vector<Packet> expected;
  const auto pass = [&](const char* from, const char* to, const std::vector<uint8_t>& vlans,
                        const std::vector<ChainId>& owners) {
    Packet frame = lab::build_frame({.connection = lab::make_connection(packet::kUdp, from, 9, to, 9)});
    for (const uint8_t vlan : vlans | std::views::reverse)
      frame.insert(frame.begin() + 12, {0x81, 0, 0, vlan});
    send(frame);
    for (const ChainId owner : owners) expected.push_back(in_vxlan(frame, owner));
  };
  pass("10.1.0.1", "192.0.2.1", {}, {});
  pass("10.1.2.1", "10.1.0.2", {7}, {1});
  pass("192.0.2.1", "10.1.0.1", {8, 7}, {3});
  pass("192.0.2.1", "10.1.0.1", {0, 7}, {1});
  pass("10.3.0.1", "10.1.0.1", {7}, {1, 2});
  pass("fd00::1", "2001:db8::1", {}, {2});
  expect_on_both_sides(expected);

  watcher->remove_chain(2);
  select(3, {"vlan 8"});
  pass("10.3.0.1", "192.0.2.1", {7}, {});
  pass("10.3.0.1", "192.0.2.1", {8}, {3});
  expect_on_both_sides(expected);
  EXPECT_THAT(sink.lapses, testing::IsEmpty());
}

// Each frame is sent from an address of 10.1.0.0/16 to another, and then the other way.
class DirectedTrunkTest : public WatcherTest {
 protected:
  enum Ways : uint8_t { kFrom = 1, kTo = 2, kBoth = 3 };

  static pb::Chain selecting(const std::vector<std::string>& selectors, const std::string& words = "") {
    pb::Chain settings = chain(1, {"a:tx" + words}, {"b:rx" + words});
    settings.mutable_select()->Add(selectors.begin(), selectors.end());
    return settings;
  }

  // Which of the two the chain's share of the ring paid for.
  int ways_copied(const pb::Chain& settings, const char* inside = "10.1.0.1") {
    watcher->set_chain(settings);
    sink = {};
    int ways = 0;
    for (const Ways way : {kFrom, kTo}) {
      const size_t before = sink.got[0].size();
      send(lab::build_frame(
          {.connection = lab::make_connection(packet::kUdp, way == kFrom ? inside : "10.9.0.1", 9,
                                              way == kTo ? inside : "10.9.0.1", 9)}));
      drain();
      ways |= sink.got[0].size() > before ? way : 0;
    }
    drain_until([&] { return sink.got[1].size() == sink.got[0].size(); });
    EXPECT_THAT(sink.lapses, testing::IsEmpty());
    return ways;
  }
};

TEST_F(DirectedTrunkTest, N3081_AChainTakesAPrefixOnlyAtTheEndThatItSelects) {
  EXPECT_EQ(ways_copied(selecting({"src net 10.1.0.0/16"})), kFrom);
  EXPECT_EQ(ways_copied(selecting({"net 10.1.0.0/16"})), kBoth);
  EXPECT_EQ(ways_copied(selecting({"dst net 10.1.0.0/16"})), kTo);
  EXPECT_EQ(ways_copied(selecting({"dst net 10.1.0.0/16"}, " back")), kFrom);
  EXPECT_EQ(ways_copied(selecting({"src net 10.1.0.0/16"}, " back")), kTo);
  EXPECT_EQ(ways_copied(selecting({"src net 10.1.0.0/16", "udp net 10.1.0.0/16"})), kBoth);
  EXPECT_EQ(ways_copied(selecting({"udp net 10.1.0.0/16"})), kBoth);

  const pb::Chain nested = selecting({"src net 10.1.0.0/16", "dst net 10.1.2.0/24"});
  EXPECT_EQ(ways_copied(nested), kFrom);
  EXPECT_EQ(ways_copied(nested, "10.1.2.1"), kBoth);
}

// An answer that the chain selects would read as injected without the packet that it answers.
TEST_F(DirectedTrunkTest, AWitnessSeesWhatItsFunctionMayReject) {
  pb::Chain settings = selecting({"src net 10.1.0.0/16"});
  settings.mutable_functions(0)->add_allow("reject");
  EXPECT_EQ(ways_copied(settings), kBoth);
}

TEST_F(DirectedTrunkTest, N3340_AChainPaysForNoFrameThatItLeavesOut) {
  EXPECT_EQ(ways_copied(selecting({"tcp net 10.1.0.0/16"})), 0);
  EXPECT_EQ(ways_copied(selecting({"net 10.1.0.0/16 port 53"})), 0);
  EXPECT_EQ(ways_copied(selecting({"net 10.1.0.0/16", "not udp src net 10.9.0.1"})), kFrom);
  EXPECT_EQ(ways_copied(selecting({"net 10.1.0.0/16", "not udp src net 10.9.0.1"}, " back")), kTo);
  EXPECT_EQ(ways_copied(selecting({"net 10.1.0.0/16"})), kBoth);
}

TEST_F(DirectedTrunkTest, N3340_AWitnessSeesWhatItsFunctionMayMoveIntoTheSelection) {
  pb::Chain settings = selecting({"net 10.1.0.0/16", "not udp port 9"});
  settings.mutable_functions(0)->add_allow("normalize");
  EXPECT_EQ(ways_copied(settings), kBoth);
}

TEST_F(DirectedTrunkTest, N3340_WhatAFunctionMayRejectTakesNoRoomFromWhatIsSelected) {
  start(1 << 18);
  pb::Chain settings = selecting({"src net 10.1.0.0/16"});
  settings.mutable_functions(0)->add_allow("reject");
  watcher->set_chain(settings);
  const auto send_many = [&](const char* from, const char* to, int packets) {
    for (int i = 0; i < packets; ++i)
      send(lab::build_frame(
          {.connection = lab::make_connection(packet::kUdp, from, 9, to, 9), .payload = Packet(500)}));
  };
  send_many("10.9.0.1", "10.1.0.1", 1000);
  send_many("10.1.0.1", "10.9.0.1", 40);
  drain();
  EXPECT_THAT(sink.lapses, testing::IsEmpty());
  EXPECT_THAT(sink.story, testing::StartsWith("Ui"));
  EXPECT_EQ(sink.got[0].size() + sink.unselected, 1040);
}

// The program may copy too much, but only of frames that are odd.
TEST_F(DirectedTrunkTest, N3340_TheProgramSelectsAsTheProcessDoes) {
  lab::Random random(3340);
  const auto any = [&](std::initializer_list<const char*> words) {
    return words.begin()[random.bits() % words.size()];
  };
  const auto any_end = [&] { return std::string(any({" ", " ", " src ", " dst "})); };
  for (int round = 0; round < 60; ++round) {
    std::vector<std::string> selectors;
    for (size_t count = 1 + random.bits() % 3; selectors.size() < count;) {
      std::string& text = selectors.emplace_back(selectors.empty() ? "" : any({"", "not "}));
      text += std::string("vlan ") + any({"0", "7", "7"}) + any({"", "", " tcp", " udp", " sctp"});
      if (random.chance(0.5)) text += any_end() + any({"port 9", "port 9-53", "port 256-65535"});
      if (random.chance(0.5))
        text += any_end() + any({"net 10.1.0.0/17", "net 0.0.0.0/0", "net fd00::/63", "net fd00::2/127"});
    }
    const bool back = random.chance(0.5);
    watcher->set_chain(selecting(selectors, back ? " back" : ""));
    const Selection selection(selectors);
    for (int each = 0; each < 60; ++each) {
      const auto address = [&, ipv4 = random.chance(0.6)] {
        return ipv4 ? any({"10.1.127.255", "10.1.128.0", "10.1.0.0"})
                    : any({"fd00::1", "fd00::3", "fd00:0:0:1::3", "fd00:0:0:2::3"});
      };
      const auto port = [&] { return std::array<uint16_t, 4>{9, 53, 54, 256}[random.bits() % 4]; };
      Packet frame = lab::build_frame(
          {.connection = lab::make_connection(random.chance(0.5) ? packet::kTcp : packet::kUdp, address(),
                                              port(), address(), port()),
           .payload = Packet(12)});
      const bool is_odd = random.chance(0.5);
      if (is_odd)
        frame[14 + random.bits() % 10] =
            std::array<uint8_t, 8>{0, 1, 22, 0x20, 44, 0x44, 0x46, 132}[random.bits() % 8];
      if (is_odd && random.chance(0.3)) frame.resize(30 + random.bits() % (frame.size() - 30));
      for (const uint8_t vlan : {7, 0}) {
        if (random.chance(0.5)) frame.insert(frame.begin() + 12, {0x81, 0, 0, vlan});
      }
      sink = {};
      send(frame);
      drain();
      const bool is_selected = selection.has(packet::parse(frame).connection, {.back = back});
      if (is_odd && !is_selected) continue;
      ASSERT_EQ(sink.got[0].size(), is_selected ? 1 : 0)
          << testing::PrintToString(selectors) << back << in_hex({frame})[0];
    }
  }
}

TEST_F(WatcherTest, AnAlternativeNameTakesNoPoint) {
  OwnNetwork::run("ip link property add dev a altname other");
  watcher->set_chain(chain(1));
  watcher->set_chain(chain(2, {"other:tx"}, {"a:rx"}));
  const Nanos start = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(2, Side::kIn, start, watcher->through()));
  EXPECT_THAT(watcher->stats().trouble, HasSubstr("other is an alternative name; call the interface a"));
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});

  watcher->remove_chain(2);
  sink = {};
  send(numbered_frame(2));
  expect_on_both_sides({in_vxlan(numbered_frame(2), 1)});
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
  for (const bool by_tcx : {true, false}) {
    if (by_tcx && !has_tcx()) continue;
    if (!by_tcx) add_clsact();
    const pid_t child = fork();
    if (child == 0) {
      start();
      watcher->set_chain(chain(1));
      _exit(0);
    }
    waitpid(child, nullptr, 0);
    expect_programs(by_tcx ? 0 : 1);  // A link goes with its process.
    start();
    expect_programs(0);
    watcher->set_chain(chain(1));
    expect_programs(1);
    watcher.reset();
    expect_programs(0);
  }
}

// Linux gives an entry's memory to the next one at once, though a program may still be reading it.
TEST_F(WatcherTest, N5302_NoFrameIsLoggedForAnotherChainWhileTheMapChanges) {
  add_pair("c", "d");
  for (const bool moves : {false, true}) {
    sink = {};
    watcher->set_chain(chain(1));
    std::atomic<size_t> sent = 0;
    std::jthread traffic([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++sent) send(numbered_frame(1));
    });
    for (uint32_t round = 0; round < (moves ? 40 : 20000) || sent < 1000; ++round) {
      pb::Chain first = chain(1);
      if (moves) first.set_vni(1 + 2 * (round % 2));
      watcher->set_chain(first);
      watcher->set_chain(chain(2, {"c:tx"}, {"d:rx"}));
      watcher->drain(sink);
    }
    traffic = {};
    drain();
    for (const std::vector<Packet>& side : sink.got) {
      EXPECT_THAT(side, testing::Not(testing::IsEmpty()));
      EXPECT_EQ(std::ranges::count(side, in_vxlan(numbered_frame(1), 2)), 0);
    }
  }
}

}  // namespace
}  // namespace cw::kernel
