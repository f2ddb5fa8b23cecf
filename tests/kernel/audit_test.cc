#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_link.h>
#include <linux/if_tun.h>
#include <linux/pkt_cls.h>
#include <sys/ioctl.h>

#include "kernel/intrusions.h"
#include "tests/kernel/watcher_fixture.h"

// Frames that get past an attached program make their time unwatched, and no others do.
namespace cw::kernel {
namespace {

using tap::Side;

class AuditTest : public WatcherTest {
 protected:
  void watch() {
    watcher->set_chain(chain(1, {enters}));
    for (int sample = 0; sample <= Balance::kSamples; ++sample) await_audit();
    sink.lapses.clear();
  }

  void await_audit() {
    const Nanos now = io::monotonic_now();
    drain_until([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      return watcher->audited_through() > now;
    });
  }

  // The deed ends with the frame that gets past.
  void expect_blind(Side side, const std::function<void()>& deed) {
    watch();
    deed();
    const Nanos done = io::monotonic_now();
    await_audit();
    EXPECT_TRUE(unwatched(1, side, done, done + 1));
    EXPECT_THAT(watcher->stats().trouble, testing::HasSubstr("get past"));
    EXPECT_EQ(watcher->stats().unwatched, 1);
  }

  // A shaper may refuse some.
  void send_all_kinds() {
    io::OwnNetwork::run("ip link add name tunnel up type vxlan id 1 remote 192.0.2.9 dstport 4789 dev a");
    for (int i = 0; i < 20; ++i) {
      try_to_send(numbered_frame(i), {});
      Packet merged = stream_frame(0, 5000, 0);
      lab::leave_checksum_to_offload(merged);
      try_to_send(merged, merged_tcp(1000));
      send_train(Packet(1000, 1), 100);
      try_to_send(merged, merged_tcp(1000), "tunnel");
      Offload tagged = merged_tcp(1000);
      for (int tags = 0; tags < 2; ++tags) {
        merged.insert(merged.begin() + 12, {0x81, 0, 0, 7});
        tagged.headers += 4;
        tagged.checksum_start += 4;
        try_to_send(merged, tagged);
      }
    }
  }

  std::string enters = "a:tx";
  io::Descriptor own_space{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

TEST_F(AuditTest, H404_AFrameThatSkipsTheQdiscIsNoticedAmongMergedOnes) {
  expect_blind(Side::kIn, [&] {
    send_all_kinds();
    const int on = 1;
    ASSERT_EQ(setsockopt(raw.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on), 0);
    send(numbered_frame(1));
  });
}

TEST_F(AuditTest, AFrameThatAnEarlierFilterAcceptsIsNoticed) {
  add_clsact();
  expect_blind(Side::kOut, [&] {
    add_first_filter("b", Point::Direction::kRx,
                     {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_OK}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
    send(numbered_frame(1));
  });
}

// A bridge device's counter is treated as a card's.
class CardAuditTest : public AuditTest {
 protected:
  void watch_card(const std::string& point) {
    watcher->remove_chain(1);
    io::OwnNetwork::run(
        "ip link delete dev card 2>/dev/null; ip link add name card up type bridge && tc qdisc add dev card "
        "clsact");
    enters = point;
    watch();
  }

  // A sample may happen to meet the program, so it is tried several times.
  void expect_doubt(const std::string& point, const std::function<void()>& come,
                    const std::function<void()>& go) {
    for (int tries = 0; tries < 3; ++tries) {
      watch_card(point);
      come();
      const Nanos meanwhile = io::monotonic_now();
      go();
      await_audit();
      EXPECT_TRUE(unwatched(1, Side::kIn, meanwhile, meanwhile + 1));

      for (const Nanos end = io::monotonic_now() + Balance::kSettling; io::monotonic_now() < end;)
        await_audit();
      await_audit();
      sink.lapses.clear();
      await_audit();
      EXPECT_THAT(sink.lapses, testing::IsEmpty());
    }
  }

  static std::vector<bpf_insn> returning(int verdict) {
    return {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, verdict}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}};
  }
};

TEST_F(CardAuditTest, N4607_AFilterThatComesAndGoesBetweenTwoSamplesIsNoticed) {
  expect_doubt(
      "card:tx",
      [&] {
        add_first_filter("card", Point::Direction::kTx, returning(TC_ACT_OK));
        send(numbered_frame(1), {}, "card");
      },
      [] { TcFilter{index_of("card"), Point::Direction::kTx, 4, 1}.detach(); });
}

TEST_F(CardAuditTest, N4607_SoIsATcxProgram) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  const io::Descriptor program = load_other(returning(TC_ACT_OK));
  io::Descriptor link(-1);
  expect_doubt(
      "card:tx",
      [&] {
        link =
            Tcx{index_of("card"), Point::Direction::kTx}.link(program.get(), [](uint32_t) { return false; });
      },
      [&] { link = io::Descriptor(-1); });
}

TEST_F(CardAuditTest, N4607_SoIsAnXdpProgram) {
  const std::vector<bpf_insn> steps = returning(XDP_DROP);
  const io::Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "other", "", steps.data(), steps.size(), nullptr));
  expect_doubt(
      "card:rx",
      [&] { ASSERT_EQ(bpf_xdp_attach(index_of("card"), program.get(), XDP_FLAGS_SKB_MODE, nullptr), 0); },
      [] { ASSERT_EQ(bpf_xdp_detach(index_of("card"), XDP_FLAGS_SKB_MODE, nullptr), 0); });
}

// No news tells of one that a link attaches.
TEST_F(CardAuditTest, N4607_AnXdpLinkIsNoticedByTheNextSample) {
  const std::vector<bpf_insn> steps = returning(XDP_DROP);
  const io::Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "other", "", steps.data(), steps.size(), nullptr));
  static const bpf_link_create_opts kLinking{.sz = sizeof kLinking, .flags = XDP_FLAGS_SKB_MODE};
  watch_card("card:rx");
  const io::Descriptor link(bpf_link_create(program.get(), index_of("card"), BPF_XDP, &kLinking));
  ASSERT_GE(link.get(), 0);
  const Nanos attached = io::monotonic_now();
  await_audit();
  EXPECT_TRUE(unwatched(1, Side::kIn, attached, attached + 1));
}

TEST_F(CardAuditTest, N4607_OtherTapsLaterFiltersAndMirrorsCostNoSight) {
  for (const bool by_tcx : {false, true}) {
    if (by_tcx && !has_tcx()) continue;
    watch_card("card:tx");
    if (by_tcx) {
      ASSERT_TRUE(add_tcx("card", Point::Direction::kTx, TC_ACT_UNSPEC, /*last=*/true));
      watcher->remove_chain(1);
      watch();
    }
    const auto other =
        std::move(*Watcher::open({tap::Role::kWitness, "v", 1 << 22, kSecond, false, 1 << 22}));
    pb::Chain settings = chain(2, {"card:tx"}, {"a:rx"});
    settings.mutable_functions(0)->mutable_witness()->set_node("v");
    other->set_chain(settings);
    io::OwnNetwork::run(
        "tc filter add dev card egress priority 9 u32 match u32 0 0 flowid 1:1 && "
        "tc filter add dev card ingress priority 2 u32 match u32 0 0 flowid 1:1 && "
        "tc filter add dev card egress priority 1 protocol arp u32 match u32 0 0 action mirred egress mirror "
        "dev a "
        "continue");
    await_audit();
    other->remove_chain(2);
    await_audit();
    EXPECT_THAT(sink.lapses, testing::IsEmpty()) << by_tcx;
  }
}

TEST_F(AuditTest, N4607_LostNewsMayHaveToldOfAnything) {
  const io::Descriptor news = std::move(*Intrusions::listen());
  const TcFilter own{index_of("b"), Point::Direction::kRx, 1, 2};
  const auto change_another_link = [] {
    for (int mtu = 1400; mtu <= 1420; ++mtu)
      io::OwnNetwork::run("ip link set dev a mtu " + std::to_string(mtu));
  };
  change_another_link();
  EXPECT_FALSE(Intrusions::read(news.get()).may_precede(own, true));
  const int least = 0;
  ASSERT_EQ(setsockopt(news.get(), SOL_SOCKET, SO_RCVBUF, &least, sizeof least), 0);
  change_another_link();
  EXPECT_TRUE(Intrusions::read(news.get()).may_precede(own, true));
  EXPECT_TRUE(Intrusions::read(news.get()).empty());
}

TEST_F(AuditTest, N4607_AFilterMayComeUnderAnotherNameOrByAChangeOfItsAction) {
  io::OwnNetwork::run("tc qdisc add dev b ingress && tc qdisc add dev a clsact");
  const io::Descriptor program = load_other({{BPF_ALU64 | BPF_MOV | BPF_K}, {BPF_JMP | BPF_EXIT}});
  for (const std::string device : {"a", "b"}) {
    const TcFilter own{index_of(device.c_str()), Point::Direction::kRx, 2, 2};
    ASSERT_TRUE(own.attach(program.get()));
    const io::Descriptor news = std::move(*Intrusions::listen());
    io::OwnNetwork::run("tc filter add dev " + device + " egress priority 1 u32 match u32 0 0 flowid 1:1");
    EXPECT_EQ(Intrusions::read(news.get()).may_precede(own, false), device == "b");
    io::OwnNetwork::run("tc actions replace action mirred egress redirect dev a index 7");
    EXPECT_TRUE(Intrusions::read(news.get()).may_precede(own, false));
  }
}

TEST_F(AuditTest, U6_AFrameIsNoticedThatGetsPastAsSoonAsTheProgramIsThere) {
  watcher->set_chain(chain(1));
  const int on = 1;
  ASSERT_EQ(setsockopt(raw.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on), 0);
  send(numbered_frame(1));
  const Nanos done = io::monotonic_now();
  await_audit();
  EXPECT_TRUE(unwatched(1, Side::kIn, done, done + 1));
}

TEST_F(AuditTest, U6_ATapGoesAheadOfAFilterWhereItCan) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  add_first_filter("b", Point::Direction::kRx,
                   {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_OK}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  watcher->set_chain(chain(1));
  send(numbered_frame(1));
  await_audit();
  EXPECT_EQ(sink.story, "io");
}

TEST_F(AuditTest, LinuxSaysWhatStandsBeforeAFilter) {
  add_clsact();
  watch();
  const TcFilter own = Hooks::Owner{"w", 2}.filter(index_of("b"), Point::Direction::kRx);
  EXPECT_FALSE(may_have_xdp(own.interface));
  EXPECT_THAT(own.programs_before(), testing::IsEmpty());
  add_first_filter("b", Point::Direction::kRx,
                   {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_OK}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  const std::vector<uint32_t> earlier = own.programs_before();
  ASSERT_THAT(earlier, testing::ElementsAre(testing::Ne(0)));
  EXPECT_FALSE(is_of_a_tap(earlier[0]));
}

TEST_F(AuditTest, AFrameThatAnEarlierTcxProgramAcceptsIsNoticedAndTheTapMovesAhead) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  io::OwnNetwork::run("tc qdisc add dev a clsact");
  for (const Side side : {Side::kIn, Side::kOut}) {
    start();
    expect_blind(side, [&] {
      ASSERT_TRUE(side == Side::kIn ? add_tcx("a", Point::Direction::kTx, TC_ACT_OK)
                                    : add_tcx("b", Point::Direction::kRx, TC_ACT_OK));
      send(numbered_frame(1));
    });
    sink = {};
    send(numbered_frame(2));
    expect_on_both_sides({in_vxlan(numbered_frame(2), 1)});
  }
}

// As Cilium's do.
TEST_F(AuditTest, TcxProgramsThatEndTheHookHideNothing) {
  if (!add_tcx("a", Point::Direction::kTx, TC_ACT_OK)) GTEST_SKIP() << "it needs Linux 6.6";
  add_clsact();
  io::OwnNetwork::run("tc qdisc delete dev b clsact");
  watch();
  ASSERT_TRUE(add_tcx("b", Point::Direction::kRx, TC_ACT_OK, /*last=*/true));
  send(numbered_frame(1));
  expect_on_both_sides({in_vxlan(numbered_frame(1), 1)});
  await_audit();
  EXPECT_THAT(sink.lapses, testing::IsEmpty());
}

// The peer must be in another namespace.
TEST_F(AuditTest, AFrameThatIsPutStraightIntoThePeerIsNoticed) {
  io::Descriptor other(-1);
  std::thread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    other = io::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    io::OwnNetwork::run(
        fmt::format("sysctl -qwe net.ipv6.conf.default.disable_ipv6=1 && "
                    "ip link add name far up type veth peer name near netns /proc/{}/fd/{}",
                    getpid(), own_space.get()));
  }).join();
  io::OwnNetwork::run("ip link set dev near up");
  add_pair("c", "d");
  add_first_filter("d", Point::Direction::kRx,
                   {{BPF_ALU64 | BPF_MOV | BPF_K, 1, 0, 0, static_cast<int>(if_nametoindex("near"))},
                    {BPF_ALU64 | BPF_MOV | BPF_K, 2, 0, 0, 0},
                    {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_peer},
                    {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  enters = "near:tx";
  expect_blind(Side::kIn, [&] { send(numbered_frame(1), {}, "c"); });
}

// On some kernels the device's flag makes it skip the peer's hooks.
TEST_F(AuditTest, AFrameThatLeftAnIfbDeviceIsLoggedOrNoticed) {
  io::OwnNetwork::run(
      "ip link add name slow up type ifb && "
      "nft 'table netdev t { chain c { type filter hook egress device a priority 0; fwd to slow; }; }'");
  watch();
  send(numbered_frame(1));
  const Nanos done = io::monotonic_now();
  drain_until([&] { return !sink.got[1].empty() || unwatched(1, Side::kOut, done, done + 1); });
}

TEST_F(AuditTest, H402_N2321_RuntsExcuseNothing) {
  watch();
  Packet runt(16, 2);
  packet::store_be16(&runt[12], 0x8100);
  Packet tagged = numbered_frame(1);
  tagged.insert(tagged.begin() + 12, {0x81, 0, 0, 7});
  for (int i = 0; i < 1000; ++i) send(i % 10 == 0 ? runt : tagged);
  await_audit();
  ASSERT_THAT(sink.lapses, testing::Not(testing::IsEmpty()));
  for (const tap::Lapse& lapse : sink.lapses) {
    EXPECT_EQ(lapse.kind, tap::Lapse::Kind::kDoubt);
    EXPECT_EQ(lapse.packets, 0);
  }
}

// The function is behind a tap device.
class GuestAuditTest : public AuditTest {
 protected:
  void SetUp() override {
    AuditTest::SetUp();
    if (IsSkipped() || HasFailure()) return;
    guest = io::Descriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    if (guest.get() < 0) GTEST_SKIP() << "it needs /dev/net/tun";
    ifreq request{{"guest"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    ASSERT_EQ(ioctl(guest.get(), TUNSETIFF, &request), 0);
    io::OwnNetwork::run("tc qdisc add dev guest clsact && ip link set dev guest up");
    enters = "guest:tx";
  }

  void read_one() const {
    Packet frame(2000);
    ASSERT_GT(read(guest.get(), frame.data(), frame.size()), 0);
  }

  void expect_a_pause_to_be_watched() {
    watch();
    for (int i = 0; i < 20; ++i) send(numbered_frame(i), {}, "guest");
    const Nanos end = io::monotonic_now() + 3 * Balance::kSettling;
    while (io::monotonic_now() < end) await_audit();
    for (int i = 0; i < 20; ++i) {
      read_one();
      await_audit();
    }
    EXPECT_THAT(sink.lapses, testing::IsEmpty());
    EXPECT_EQ(watcher->stats().trouble, "");
  }

  io::Descriptor guest{-1};
};

TEST_F(GuestAuditTest, H401_AGuestMayPauseAndThenReadSlowly) { expect_a_pause_to_be_watched(); }

TEST_F(GuestAuditTest, N2322_SoItMayBehindAFilterThatTakesNothing) {
  io::OwnNetwork::run("tc filter add dev guest egress priority 1 protocol arp u32 match u32 0 0 flowid 1:1");
  expect_a_pause_to_be_watched();
}

TEST_F(GuestAuditTest, H407_OneFrameThatAFilterHidesIsNoticed) {
  expect_blind(Side::kIn, [&] {
    io::OwnNetwork::run("tc filter add dev guest egress priority 1 u32 match u32 0 0 flowid 1:1");
    send(numbered_frame(1), {}, "guest");
    read_one();
  });
}

class HonestAuditTest : public AuditTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Links, HonestAuditTest,
    testing::Values(
        "true", "ethtool -K a tso off", "ethtool -K a tx-udp-segmentation off", "ethtool -K a sg off",
        "ethtool -K a tso off && ethtool -K b gro on", "ip link set dev a gso_max_segs 2",
        "tc qdisc add dev a root tbf rate 500kbit burst 2k limit 60k",
        "ip link add name slow up type ifb && tc qdisc add dev slow root tbf rate 500kbit burst 2k limit 60k "
        "&& "
        "tc qdisc replace dev a clsact && tc filter add dev a egress priority 10 u32 match u32 0 0 action "
        "mirred egress redirect dev slow"));

// The link changes while it is watched.
TEST_P(HonestAuditTest, NoTimeIsUnwatched) {
  watch();
  io::OwnNetwork::run(fmt::format("{{ {}; }} >/dev/null", GetParam()));
  await_audit();
  sink.lapses.clear();
  send_all_kinds();
  const Nanos end = io::monotonic_now() + 3 * Balance::kSettling;
  while (io::monotonic_now() < end) await_audit();
  EXPECT_EQ(std::ranges::count_if(sink.lapses, tap::spoils_its_time), 0);
  EXPECT_EQ(watcher->stats().trouble, "");
}

}  // namespace
}  // namespace cw::kernel
