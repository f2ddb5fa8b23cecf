#include <linux/pkt_cls.h>

#include <future>

#include "kernel/kernel_fields.h"
#include "tests/kernel/gates_fixture.h"

// No hold takes a frame past a rule of its host's.
namespace cw::kernel::evasion_test {

class EvasionTest : public GatesTest {
 protected:
  // The first frames come before the rule, and the others after it but within their spell. They keep coming
  // while it is added, so that whatever the tagger remembers is fresh. Adding it may return well after it is
  // in force, which `has_hit_probe` then shows.
  void expect_it_to_drop_all_later_frames(
      const std::function<void()>& add_rule,
      const std::function<bool()>& has_hit_probe = [] { return false; }) {
    start({{1, kLong}});
    is_harmed = true;
    wait_until([&] {
      send();
      watcher->gates()->take_news();
      return stats().held > 0;
    });
    expect_all_in_order();
    send_until_one_waits();
    const std::future<void> adding = std::async(std::launch::async, add_rule);
    while (adding.wait_for(std::chrono::milliseconds(2)) != std::future_status::ready && !has_hit_probe())
      send();
    const uint32_t earlier = sent;
    send_slowly(20);
    watcher.reset();
    receive();
    EXPECT_EQ(read_at.lower_bound(earlier), read_at.end());
  }

  // More interfaces than a frame asks.
  static void add_crowd(const std::string& settings = "") {
    OwnNetwork::run(fmt::format(
        "i=0; while [ $((i += 1)) -le {} ]; do echo link add name x$i {} type veth; done | ip -batch -",
        kMostAsked, settings));
  }

  // It is of no chain, and so is not held. False if the interface refuses it.
  bool send_probe(const char* interface) const {
    const sockaddr_ll to{AF_PACKET, htons(ETH_P_802_EX1), index_of(interface), 0, 0, ETH_ALEN, {2}};
    const Packet probe(kDatagramSize);
    return sendto(raw.get(), probe.data(), probe.size(), 0, reinterpret_cast<const sockaddr*>(&to),
                  sizeof to) > 0;
  }

  static void add_egress_chain() {
    OwnNetwork::run(
        "nft 'table netdev t { chain c { type filter hook egress device c priority 0; drop; }; }'");
  }

  io::Descriptor raw{::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
};

class ReceivedEvasionTest : public EvasionTest {};
INSTANTIATE_TEST_SUITE_P(Points, ReceivedEvasionTest, testing::Values("b:rx"));

TEST_P(ReceivedEvasionTest, P11_NoFramePassesTheNextInterfacesEgressChain) {
  add_bridge_and_cable();
  add_egress_chain();
  start({{1, kShut}});
  send_slowly(100);
  watcher.reset();
  receive();
  EXPECT_THAT(read_at, IsEmpty());
}

TEST_P(ReceivedEvasionTest, K83_NorOneThatIsAddedDuringItsSpell) {
  add_bridge_and_cable();
  expect_it_to_drop_all_later_frames(add_egress_chain, [&] { return !send_probe("c"); });
}

TEST_P(ReceivedEvasionTest, K83_NorAmongManyInterfacesWhichStopNoHold) {
  const Result<KernelFields> fields = find_kernel_fields();
  ASSERT_TRUE(fields);
  if (fields->network_hooks == 0 && fields->network_ruleset == 0)
    GTEST_SKIP() << "this kernel counts no hooks";
  add_crowd();
  add_bridge_and_cable();
  OwnNetwork::run("nft 'table netdev t { chain other { type filter hook ingress device c priority 0; }; }'");
  expect_it_to_drop_all_later_frames(add_egress_chain, [&] { return !send_probe("c"); });
}

// The process has listed the chains by then.
TEST_P(ReceivedEvasionTest, K83_HoldsStopOnlyWhileThereIsAnEgressChain) {
  add_bridge_and_cable();
  add_egress_chain();
  OwnNetwork::run("nft flush chain netdev t c");
  start({{1, kShut}});
  expect_unheld("egress");
  OwnNetwork::run("nft flush ruleset");
  wait_until([&] {
    send();
    return stats().held > 0;
  });
  expect_all_in_order();
}

TEST_P(ReceivedEvasionTest, K83_NorAnIngressChainThatIsAddedDuringItsSpell) {
  expect_it_to_drop_all_later_frames([] {
    OwnNetwork::run(
        "nft 'table netdev t { chain c { type filter hook ingress device b priority 0; drop; }; }'");
  });
}

TEST_P(ReceivedEvasionTest, K83_NorATcxProgramThatIsAddedDuringItsSpell) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  expect_it_to_drop_all_later_frames([] { add_tcx("b", Point::Direction::kRx, TC_ACT_SHOT, true); });
}

class FirewalledTest : public GatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, FirewalledTest, testing::Values("b:rx", "a:tx"));

TEST_P(FirewalledTest, AnOrdinaryFirewallStopsNoHoldAndMissesNoFrame) {
  OwnNetwork::run(
      "nft 'table inet filter { chain input { type filter hook input priority 0; policy drop; "
      "ct state established accept; udp dport 4789 accept; }; "
      "chain forward { type filter hook forward priority 0; policy drop; }; "
      "chain output { type filter hook output priority 0; }; }'");
  start({{1, kShut}});
  send_slowly(100);
  expect_all_in_order();
  const uint64_t held = stats().held;
  EXPECT_GT(held, 0);

  OwnNetwork::run("nft flush chain inet filter input");
  read_at.clear();
  wait_until([&] {
    send();
    return stats().held > held;
  });
  watcher.reset();
  receive();
  EXPECT_THAT(read_at, IsEmpty());
}

class UpperEvasionTest : public EvasionTest {
 protected:
  void SetUp() override {
    EvasionTest::SetUp();
    if (!IsSkipped() && !has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  }

  void add_upper(const std::string& settings) {
    OwnNetwork::run("ip link add name upper up " + settings +
                    " && ip address add 192.0.2.7/24 dev upper && "
                    "ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev upper");
    send_to("192.0.2.9:4789", "upper");
  }

  io::Descriptor xdp{-1};
};
INSTANTIATE_TEST_SUITE_P(Points, UpperEvasionTest, testing::Values("upper:tx"));

TEST_P(UpperEvasionTest, K83_NoFramePassesAnXdpProgramThatIsAddedDuringItsSpell) {
  add_crowd();
  OwnNetwork::run("ip link add name bridge up type bridge && ip link set dev a master bridge");
  add_upper("link bridge type macvlan");
  const io::Descriptor has_run(bpf_map_create(BPF_MAP_TYPE_ARRAY, "has_run", 4, 4, 1, nullptr));
  const std::vector<bpf_insn> note{{BPF_LD | BPF_DW, 1, BPF_PSEUDO_MAP_VALUE, 0, has_run.get()},
                                   {},
                                   {BPF_ST | BPF_MEM | BPF_W, 1, 0, 0, 1}};
  expect_it_to_drop_all_later_frames(
      [&] { xdp = add_xdp("b", XDP_DROP, note); },
      [&] {
        const int key = 0;
        int value = 0;
        return send_probe("a") && bpf_map_lookup_elem(has_run.get(), &key, &value) == 0 && value != 0;
      });
}

// The process is told nothing.
TEST_P(UpperEvasionTest, K83_NothingIsHeldOnceAMacvlansSiblingInAnotherNamespaceHasOne) {
  add_upper("link a type macvlan mode bridge");
  start({{1, kShut}});
  wait_until([&] {
    send();
    return stats().held > 0;
  });
  expect_all_in_order();

  io::Descriptor abroad(-1);
  std::thread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    abroad = io::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  }).join();
  OwnNetwork::run(fmt::format("ip link add name sibling link a netns /proc/{}/fd/{} type macvlan mode bridge",
                              getpid(), abroad.get()));
  std::thread([&] {
    ASSERT_EQ(setns(abroad.get(), CLONE_NEWNET), 0);
    xdp = add_xdp("sibling", XDP_DROP);
  }).join();
  ASSERT_GE(xdp.get(), 0);
  const uint64_t held = stats().held;
  send_slowly(100);
  EXPECT_EQ(stats().held, held);
  wait_until([&] {
    send();
    watcher->gates()->take_news();
    return stats().obstacle.find("XDP") != std::string::npos;
  });
  expect_all_in_order();
}

class LoopbackEvasionTest : public GatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, LoopbackEvasionTest, testing::Values("lo:tx"));

TEST_P(LoopbackEvasionTest, N5402_NoFramePassesItsOwnXdpProgram) {
  OwnNetwork::run("ip link set dev lo up");
  send_to("192.0.2.9:4789", "");
  const io::Descriptor link = add_xdp("lo", XDP_DROP);
  ASSERT_GE(link.get(), 0);
  start({{1, kShut}});
  send_slowly(100);
  watcher.reset();
  receive();
  EXPECT_THAT(read_at, IsEmpty());
}

TEST_P(UpperEvasionTest, K83_NothingIsHeldAboveATunnel) {
  add_upper("type vxlan id 9 remote 192.0.2.9 dstport 4790 dev a");
  start({{1, kShut}});
  expect_unheld("tunnel");
}

TEST_P(UpperEvasionTest, K83_NorAboveTooManyInterfacesToAsk) {
  add_upper("type bridge");
  OwnNetwork::run("ip link set dev a master upper");
  add_crowd("master upper");
  start({{1, kShut}});
  expect_unheld("too many interfaces");
  expect_all_in_order();
}

class AssignedSocketTest : public GatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, AssignedSocketTest, testing::Values("upper:rx"));

// The frames are for a port that nobody has.
TEST_P(AssignedSocketTest, K83_AFrameKeepsTheSocketThatALowerInterfacesProgramGaveIt) {
  OwnNetwork::run(
      "ip link set dev b address 02:00:00:00:00:0b && "
      "ip link add name upper link b address 02:00:00:00:00:09 up type macvlan && "
      "ip address add 192.0.2.9/24 dev upper && "
      "sysctl -qw net.ipv4.conf.upper.accept_local=1 net.ipv4.conf.upper.rp_filter=0");
  const io::Descriptor proxy(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(5000)};
  ASSERT_EQ(bind(proxy.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const io::Descriptor map(bpf_map_create(BPF_MAP_TYPE_SOCKMAP, "proxy", 4, 4, 1, nullptr));
  const int key = 0;
  const int value = proxy.get();
  ASSERT_EQ(bpf_map_update_elem(map.get(), &key, &value, BPF_ANY), 0);
  constexpr uint8_t kMove = BPF_ALU64 | BPF_MOV | BPF_X;
  constexpr uint8_t kSet = BPF_ALU64 | BPF_MOV | BPF_K;
  constexpr uint8_t kCall = BPF_JMP | BPF_CALL;
  add_first_filter("b", Point::Direction::kRx,
                   {{kMove, 6, 1, 0, 0},
                    {BPF_ST | BPF_MEM | BPF_W, 10, 0, -4, 0},
                    {kMove, 2, 10, 0, 0},
                    {BPF_ALU64 | BPF_ADD, 2, 0, 0, -4},
                    {BPF_LD | BPF_DW, 1, BPF_PSEUDO_MAP_FD, 0, map.get()},
                    {},
                    {kCall, 0, 0, 0, BPF_FUNC_map_lookup_elem},
                    {BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 7, 0},
                    {kMove, 7, 0, 0, 0},
                    {kMove, 1, 6, 0, 0},
                    {kMove, 2, 7, 0, 0},
                    {kSet, 3, 0, 0, 0},
                    {kCall, 0, 0, 0, BPF_FUNC_sk_assign},
                    {kMove, 1, 7, 0, 0},
                    {kCall, 0, 0, 0, BPF_FUNC_sk_release},
                    {kSet, 0, 0, 0, TC_ACT_UNSPEC},
                    {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  send_to("192.0.2.9:9");
  start({{1, kShut}});
  uint32_t taken = 0;
  const auto take = [&] {
    Packet got(kDatagramSize);
    while (recv(proxy.get(), got.data(), got.size(), 0) == kDatagramSize) ++taken;
    return taken == sent;
  };
  expect_unheld("assigned", [&] {
    send();
    take();
  });
  wait_until(take);
}

}  // namespace cw::kernel::evasion_test
