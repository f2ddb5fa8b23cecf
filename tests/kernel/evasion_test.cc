#include <linux/pkt_cls.h>

#include "tests/kernel/gates_fixture.h"

// No hold takes a frame past a rule of its host's.
namespace cw::kernel::evasion_test {

class EvasionTest : public GatesTest {
 protected:
  // The first frames come before the rule, and the others after it but within their spell.
  void expect_it_to_drop_all_later_frames(const std::function<void()>& add_rule) {
    start({{1, kLong}});
    is_harmed = true;
    send_until_one_waits();
    const uint32_t earlier = sent;
    add_rule();
    send_slowly(20);
    watcher.reset();
    receive();
    EXPECT_EQ(read_at.lower_bound(earlier), read_at.end());
  }
};

class ReceivedEvasionTest : public EvasionTest {};
INSTANTIATE_TEST_SUITE_P(Points, ReceivedEvasionTest, testing::Values("b:rx"));

TEST_P(ReceivedEvasionTest, P11_NoFramePassesTheNextInterfacesEgressChain) {
  add_bridge_and_cable();
  OwnNetwork::run("nft 'table netdev t { chain c { type filter hook egress device c priority 0; drop; }; }'");
  start({{1, kShut}});
  send_slowly(100);
  watcher.reset();
  receive();
  EXPECT_THAT(read_at, IsEmpty());
}

TEST_P(ReceivedEvasionTest, K83_NorOneThatIsAddedDuringItsSpell) {
  add_bridge_and_cable();
  expect_it_to_drop_all_later_frames([] {
    OwnNetwork::run(
        "nft 'table netdev t { chain c { type filter hook egress device c priority 0; drop; }; }'");
    std::this_thread::sleep_for(std::chrono::milliseconds(10));  // For the next look at the interfaces.
  });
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

class UpperEvasionTest : public GatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, UpperEvasionTest, testing::Values("upper:tx"));

// Any namespace may have a sibling of it, with a generic XDP program.
TEST_P(UpperEvasionTest, K83_NothingSentIsHeldAtAMacvlanThatBridges) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  OwnNetwork::run(
      "ip link add name upper link a up type macvlan mode bridge && ip address add 192.0.2.7/24 dev upper && "
      "ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev upper");
  send_to("192.0.2.9:4789", "upper");
  start({{1, kShut}});
  expect_unheld("another network namespace");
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
