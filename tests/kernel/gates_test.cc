#include <gtest/gtest-spi.h>
#include <linux/pkt_cls.h>
#include <sys/file.h>

#include "tests/kernel/gates_fixture.h"

// When packets are held, and what becomes of them if the process is late, paused or dead.
namespace cw::kernel {
namespace {

INSTANTIATE_TEST_SUITE_P(Points, GatesTest, testing::Values("b:rx:4789", "a:tx:4789", "b:rx", "a:tx"));

TEST_P(GatesTest, HoldsNothingWithoutASchedule) {
  start(kPatient, {{1, {}}});
  send_slowly(100);
  expect_all_in_order();
  EXPECT_EQ(watcher->stats().holder.held, 0);
  EXPECT_EQ(watcher->stats().holder.wakes, 0);
}

TEST_P(GatesTest, HoldsNothingOnceItsScheduleHasEnded) {
  timing::Schedule ended = kShut;
  ended.until = io::monotonic_now() / kMicrosecond;
  start(kPatient, {{1, ended}});
  send_slowly(100);
  expect_all_in_order();
  EXPECT_EQ(watcher->stats().holder.held, 0);
}

TEST_P(GatesTest, HoldsNothingForAProcessThatHasNotRunLately) {
  start(kPatient, {{1, kShut}});
  watcher->gates()->hold_until(io::monotonic_now());
  send_slowly(100);
  expect_all_in_order();
  EXPECT_EQ(watcher->stats().holder.held, 0);
}

// The verifier works the spells out from the log's times in the same way.
TEST_P(GatesTest, NoPacketLeavesBeforeTheTimeThatItsLogGives) {
  start(kPatient, {{1, kSpells}});
  send_slowly(1000);
  expect_all_in_order();
  wait_until([&] { return watcher->drain(sink) && sink.times.size() == sent; });

  timing::Gate gate;
  uint64_t in_spells = 0;
  for (uint32_t number = 0; number < sent; ++number) {
    const int64_t came = sink.times[number] / kMicrosecond;
    const int64_t leaves = gate.pass(kSpells, came);
    in_spells += leaves > came ? 1 : 0;
    ASSERT_GE(read_at[number], leaves * kMicrosecond) << number;
    ASSERT_LE(leaves - came, kSpells.plan.hold(1));
  }
  EXPECT_GT(in_spells, 0);
  EXPECT_GE(watcher->stats().holder.held, in_spells);
  EXPECT_EQ(watcher->stats().holder.lost, 0);
}

TEST_P(GatesTest, TheLogStopsBeforeAHeldPacket) {
  start(kPatient, {{1, kShut}});
  std::vector<std::pair<Nanos, Nanos>>
      drains;  // When each packet was logged, and how far the log was complete.
  Nanos through = kLongAgo;
  const auto drain = [&] {
    watcher->drain(sink);
    drains.resize(sink.times.size(), {io::monotonic_now(), through});
    through = watcher->through();
    return drains.size() == sent;
  };
  for (int i = 0; i < 100; ++i) {
    send_slowly(1);
    drain();
  }
  wait_until(drain);

  timing::Gate gate;
  for (uint32_t number = 0; number < sent; ++number) {
    EXPECT_GE(drains[number].first / kMicrosecond, gate.pass(kShut, sink.times[number] / kMicrosecond));
    EXPECT_LT(drains[number].second, sink.times[number]);
  }
}

TEST_P(GatesTest, EachChainOfMixedTrainsKeepsItsOrder) {
  if (!watches_tunnel()) GTEST_SKIP() << "a plain point has one chain";
  timing::Schedule other = kSpells;
  other.key0 = 7;
  start(kPatient, {{1, kSpells}, {2, other}, {3, {}}});
  for (int i = 0; i < 100; ++i) {
    send_slowly(2, {1, 2, 2, 3, 1, 1, 3});
    send_slowly(1, {3, 2});
    send_slowly(1, {1, 1, 1});
    send({2});
  }
  expect_all_in_order();
  EXPECT_GT(watcher->stats().holder.held, 0);
  wait_until([&] { return watcher->drain(sink) && sink.times.size() == sent; });
}

TEST_P(GatesTest, OtherChainsInATrainDoNotWaitForASpell) {
  if (!watches_tunnel()) GTEST_SKIP() << "a plain point has one chain";
  start(kPatient, {{1, kShut}, {2, {}}, {3, {}}});
  std::vector<ChainId> long_train(50, 2);
  long_train.front() = 1;
  send_slowly(20, long_train);
  send_slowly(20, {2, 1, 1, 3, 1});
  send_slowly(20, {1, 2});
  expect_all_in_order();
  EXPECT_THAT(watcher->stats().holder.held, testing::AllOf(testing::Gt(0), testing::Le(offered[1].size())));
}

TEST_P(GatesTest, ATrainWithAStrangersDatagramWaitsOnlyToKeepTheOrder) {
  if (!watches_tunnel()) GTEST_SKIP() << "a plain point has one chain";
  start(kPatient, {{1, kShut}});
  {
    const Stall stall;
    send_until_one_waits();
    send({9, 1, 9});
    send({9});
  }
  expect_all_in_order();
  wait_until([&] { return watcher->drain(sink) && sink.times.size() == offered[1].size(); });

  const Stall stall;
  send_slowly(20, {9, 1});
  expect_all_in_order();
}

TEST_P(GatesTest, StoppingLosesNothing) {
  start(kPatient, {{1, kShut}});
  send_slowly(20);
  watcher.reset();
  send_slowly(10);
  expect_all_in_order();
}

TEST_P(GatesTest, NoPacketPassesTheHeldOnesOfAChainThatIsTakenAway) {
  start(kPatient, {{1, kShut}});
  std::jthread late;
  {
    auto stall = std::make_unique<Stall>();
    send_until_one_waits();
    late = std::jthread([stall = std::move(stall)]() mutable {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      stall.reset();
    });
  }
  const Nanos begin = io::monotonic_now();
  watcher->remove_chain(1);
  if (io::monotonic_now() - begin > kLongestStall * kMicrosecond)
    GTEST_SKIP() << "this machine paused the test";
  send();
  expect_all_in_order();
}

// As while a chain moves from one node to another of the same server. A capture begins halfway.
TEST_P(GatesTest, TwoTaggersAtOnePointKeepTheOrderAndLogEachPacketOnce) {
  start(kPatient, {{1, kShut}});
  timing::Schedule other = kShut;
  other.key0 = 7;
  const std::unique_ptr<Watcher> heir = tagger("u", kPatient, {{1, other}});
  SettledSink heirs;
  heirs.gates = heir->gates();
  heirs.gates->hold_until(kForever);
  send_slowly(200);
  const Wire capture("b");
  send_slowly(200);
  wait_until(
      [&] { return read_at.size() == sent || watcher->stats().holder.lost + heir->stats().holder.lost > 0; });
  ASSERT_EQ(delivered, offered);
  wait_until([&] { return watcher->drain(sink) && sink.times.size() >= sent; });
  wait_until([&] { return heir->drain(heirs) && heirs.times.size() >= sent; });
  EXPECT_EQ(sink.times.size(), sent);
  EXPECT_EQ(heirs.times.size(), sent);
}

TEST_P(GatesTest, AKillLosesOnlyWhatWasHeld) {
  start_child(kPatient);
  ask_child(kStall);
  send_slowly(20);
  end_child();
  EXPECT_LT(read_at.size(), sent);

  const uint32_t first_to_pass = sent;
  send_slowly(200);
  expect_all_from(first_to_pass);
  start(kPatient, {{1, kShut}});
  send_slowly(100);
  expect_all_from(first_to_pass);
  EXPECT_GT(watcher->stats().holder.held, 0);
}

TEST_P(GatesTest, APauseTakesNoPacketThatComesAfterIt) {
  start_child(kPatient);
  ask_child();
  pause_child();
  send_slowly(100);
  ASSERT_NO_FATAL_FAILURE(expect_all_in_order());

  kill(child, SIGCONT);
  EXPECT_EQ(ask_child(kStall), 0);
  send_until_one_waits();
  ask_child(kRun);
  expect_all_in_order();
}

TEST_P(GatesTest, InAPauseAllPassesAndWhatWasOvertakenIsToldAsLost) {
  start_child(kPatient);
  ask_child(kStall);
  send_slowly(20);
  pause_child();
  const uint32_t first_to_pass = sent;
  send_slowly(200);
  expect_all_from(first_to_pass);
  const size_t held = sent - read_at.size();

  kill(child, SIGCONT);
  uint64_t lost = 0;
  wait_until([&] { return (lost += ask_child(kRun)) >= held; });
  EXPECT_EQ(lost, held);
  EXPECT_GT(held, 0);
  EXPECT_EQ(read_at.size(), sent - held);
}

// The kernel is made to lose the fences, so to the gate the last frame is still on its way.
TEST_P(GatesTest, InAPauseNoPacketPassesOneThatHasJustLeft) {
  start_child(kPatient);
  ask_child(kStall);
  add_first_filter("cwhold0", Point::Direction::kRx,
                   {{BPF_LDX | BPF_MEM | BPF_W, 2, 1, offsetof(__sk_buff, len), 0},
                    {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_UNSPEC},
                    {BPF_JMP | BPF_JGT | BPF_K, 2, 0, 1, kDatagramSize},
                    {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_SHOT},
                    {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  send_slowly(20);
  std::this_thread::sleep_for(std::chrono::microseconds(kShut.plan.hold(kShut.plan.levels)));
  const Nanos begin = io::monotonic_now();
  ask_child(kRun);
  wait_until([&] { return read_at.size() == sent; });
  pause_child();
  send();
  if (io::monotonic_now() - begin > Holder::kLongestFlight) GTEST_SKIP() << "this machine paused the test";
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_FALSE(read_at.contains(sent - 1));
}

class SlowCpuGatesTest : public GatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, SlowCpuGatesTest, testing::Values("b:rx:4789"));

// Two datagrams come at once. The first passes the gate, and the sender's CPU then takes many milliseconds
// over its next hop. The second is held, and let go on another CPU. Only the chains differ from one
// connection at a spell's start.
TEST_P(SlowCpuGatesTest, AHeldPacketDoesNotPassOneThatIsStillInABacklog) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  OwnNetwork::run(
      "ethtool -K a tx-udp-segmentation off >/dev/null && ip link add name c up type veth peer name d && "
      "ip link set dev d address 02:00:00:00:00:09 up && ip address add 192.0.2.10/24 dev d && "
      "sysctl -qw net.ipv4.conf.d.accept_local=1 net.ipv4.conf.d.rp_filter=0 && tc qdisc add dev b clsact && "
      "tc filter add dev b ingress priority 10 u32 match u32 0 0 action mirred egress redirect dev c");
  const int slow = sched_getcpu();
  std::vector<bpf_insn> steps{{BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_get_smp_processor_id},
                              {BPF_JMP | BPF_JNE | BPF_K, 0, 0, 103, slow},
                              {BPF_ALU64 | BPF_MOV | BPF_K, 6, 0, 0, 4000}};
  steps.insert(steps.end(), 100, {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_ktime_get_ns});
  steps.insert(steps.end(), {{BPF_ALU64 | BPF_SUB | BPF_K, 6, 0, 0, 1},
                             {BPF_JMP | BPF_JNE | BPF_K, 6, 0, -102, 0},
                             {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, TC_ACT_UNSPEC},
                             {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  add_first_filter("d", Point::Direction::kRx, steps);

  cpu_set_t one{};
  CPU_SET(slow, &one);
  cpu_set_t others{};
  CPU_XOR(&others, &all_cpus, &one);
  ASSERT_EQ(sched_setaffinity(0, sizeof others, &others), 0);
  start(kPatient, {{1, kSpells}, {2, {}}});
  ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
  while (watcher->stats().holder.held < 5) {
    const Nanos begin = io::monotonic_now();
    send({2, 1});
    ASSERT_NO_FATAL_FAILURE(expect_all_in_order());
    const bool paused = io::monotonic_now() - begin > Holder::kLongestSweep;
    ASSERT_TRUE(paused || read_at[sent - 2] <= read_at[sent - 1]);
  }
}

TEST_P(GatesTest, ALateProcessLosesNothing) {
  constexpr uint32_t kMaxDelayUs = 17'000;
  start(kMaxDelayUs, {{1, kShut}});
  const Nanos begin = io::monotonic_now();
  {
    const Stall stall;
    send_until_one_waits();
    std::this_thread::sleep_for(std::chrono::microseconds(4 * kMaxDelayUs));
    send_slowly(20);
  }
  if (io::monotonic_now() - begin > kLongestStall * kMicrosecond)
    GTEST_SKIP() << "this machine paused the test";
  expect_all_in_order();
  EXPECT_EQ(watcher->stats().holder.lost, 0);
}

TEST_P(GatesTest, AllPassesIfTheProcessHangs) {
  start(17'000, {{1, kShut}});
  const Stall stall;
  send_until_one_waits();
  std::this_thread::sleep_for(std::chrono::microseconds(kLongestStall + 50'000));
  const uint32_t first_to_pass = sent;
  send_slowly(20);
  expect_all_from(first_to_pass);
}

TEST_P(GatesTest, ABacklogLosesNothing) {
  start(kPatient, {{1, kShut}});
  {
    const Stall stall;
    send_until_one_waits();
    while (sent < 20'000) send(std::vector<ChainId>(50, 1));
  }
  expect_all_in_order();
}

class FloodedGatesTest : public GatesTest {
 protected:
  // Chain 1 brings more than there is room for, while both have packets held.
  void flood() {
    start(kPatient, {{1, kShut}, {2, kShut}});
    {
      const Stall stall;
      send_until_one_waits({2});
      const size_t waiting = sent - read_at.size();
      wait_until([&] {
        send();
        return sent - read_at.size() > waiting;
      });
      while (sent < 2 * kMaxHeld) {
        send(std::vector<ChainId>(50, 1));
      }
      for (int i = 0; i < 50; ++i) send();
      send({2});
    }
    wait_until([&] { return read_at.size() + watcher->stats().holder.lost >= sent; });
  }
};

INSTANTIATE_TEST_SUITE_P(Points, FloodedGatesTest, testing::Values("b:rx:4789"));

TEST_P(FloodedGatesTest, AFloodFlowsInOrderAndCostsAnotherChainNothing) {
  flood();
  EXPECT_EQ(delivered[2], offered[2]);
  EXPECT_TRUE(std::ranges::is_sorted(delivered[1]));
  EXPECT_EQ(delivered[1].back(), offered[1].back());
}

TEST_P(FloodedGatesTest, Open_K77_AFloodBehindHeldPacketsLosesNone) {
  flood();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivered[1].size(), offered[1].size()), "");
}

class SurgingGatesTest : public GatesTest {
 protected:
  // Sends 10,000 packets behind a held one, from a socket with little room. Returns how long that took.
  Nanos surge(bool whole_trains = false) {
    if (!whole_trains) OwnNetwork::run("ethtool -K a tx-udp-segmentation off >/dev/null");
    const int least = 0;
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUF, &least, sizeof least);
    const Stall stall;
    send_until_one_waits();
    const Nanos begin = io::monotonic_now();
    for (int i = 0; i < 200; ++i) send(std::vector<ChainId>(50, 1));
    return io::monotonic_now() - begin;
  }

  static size_t queues() {
    const std::unique_ptr<FILE, int (*)(FILE*)> list(
        popen("tc class show dev cwbrake0 2>/dev/null", "r"),  // NOLINT(cert-env33-c)
        pclose);
    size_t lines = 0;
    for (int letter = 0; (letter = fgetc(list.get())) != EOF;) lines += letter == '\n' ? 1 : 0;
    return lines;
  }

  void start_with_brake() {
    start(kPatient, {{1, kShut}});
    if (GetParam() == std::string("b:rx")) wait_until([] { return queues() == kBrakeWeights; });
  }

  // With the few frames that the host sends on a new interface.
  static uint64_t braked() {
    std::ifstream devices("/proc/thread-self/net/dev");
    for (std::string word; devices >> word && word != "cwbrake0:";) {
    }
    std::array<uint64_t, 12> columns{};
    for (uint64_t& column : columns) devices >> column;
    return columns.back();
  }

  void expect_a_surge_to_be_slowed() {
    EXPECT_GT(surge(), 5000 * Pace::kSlowest);
    expect_all_in_order();
    EXPECT_THAT(braked(), testing::AllOf(testing::Gt(5000), testing::Lt(7000)));
  }
};

INSTANTIATE_TEST_SUITE_P(Points, SurgingGatesTest, testing::Values("b:rx"));

TEST_P(SurgingGatesTest, ALongLinePutsItsSenderToSleep) {
  start_with_brake();
  expect_a_surge_to_be_slowed();
}

TEST_P(SurgingGatesTest, ATrainIsBrakedForEachOfItsPackets) {
  start_with_brake();
  const Nanos took = surge(/*whole_trains=*/true);
  expect_all_in_order();
  EXPECT_GT(took, 5000 * Pace::kSlowest);
}

// Linux sends all namespaces' ICMP from sockets of this kind.
TEST_P(SurgingGatesTest, ARawSocketIsNotBraked) {
  start_with_brake();
  const io::Descriptor raw(::socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMP));
  ASSERT_EQ(setsockopt(raw.get(), SOL_SOCKET, SO_BINDTODEVICE, "a", 1), 0);
  const io::Endpoint to = *io::Endpoint::resolve("192.0.2.9:1");
  ASSERT_EQ(connect(raw.get(), reinterpret_cast<const sockaddr*>(&to.address), to.size()), 0);
  {
    const Stall stall;
    send_until_one_waits();
    const std::array<uint8_t, 8> echo_reply{0, 0, 0xff, 0xff};
    for (int i = 0; i < 6000; ++i) ASSERT_GT(::send(raw.get(), echo_reply.data(), echo_reply.size(), 0), 0);
    send();
  }
  expect_all_in_order();
  EXPECT_GT(watcher->stats().holder.held, 5000);
  EXPECT_LT(braked(), 100);
}

TEST_P(SurgingGatesTest, ASurgeThatIsSteeredToAnotherCpuIsBrakedAtItsSender) {
  start_with_brake();
  send();  // It chooses the sender's CPU.
  expect_all_in_order();
  int other = sched_getcpu();
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &all_cpus) && cpu != sched_getcpu()) other = cpu;
  }
  std::string mask = fmt::format("{:x}", 1U << other % 32);
  for (int word = 0; word < other / 32; ++word) mask += ",00000000";
  OwnNetwork::run(fmt::format(
      "unshare --mount sh -c 'mount -t sysfs none /sys && echo {} > /sys/class/net/b/queues/rx-0/rps_cpus'",
      mask));
  expect_a_surge_to_be_slowed();
}

TEST_P(SurgingGatesTest, ABrakeThatIsDeletedCostsNoPacketAndIsReplaced) {
  start_with_brake();
  OwnNetwork::run("ip link delete dev cwbrake0");
  surge();
  expect_all_in_order();
  wait_until([&] { return watcher->drain(sink) && queues() == kBrakeWeights; });
  expect_a_surge_to_be_slowed();
}

TEST_P(SurgingGatesTest, ANewChainDoesNotWaitForItsBrake) {
  start_with_brake();
  OwnNetwork::run("ip link add name c up type veth peer name d");
  ASSERT_NO_FATAL_FAILURE(wait_until([] { return sleeping_thread("cw-brake") != 0; }));
  {
    const Stall stall({"cw-brake"});
    pb::Chain settings;
    settings.set_id(2);
    settings.set_vni(2);
    settings.mutable_tagger()->set_node("t");
    settings.mutable_tagger()->add_points("c:rx");
    watcher->set_chain(settings);
    watcher->drain(sink);
    EXPECT_EQ(watcher->stats().chains, 2);
    EXPECT_EQ(watcher->stats().trouble, "");
    EXPECT_EQ(queues(), kBrakeWeights);
  }
  wait_until([] { return queues() == 2 * kBrakeWeights; });
}

class SharedSenderGatesTest : public SurgingGatesTest {};
INSTANTIATE_TEST_SUITE_P(Points, SharedSenderGatesTest, testing::Values("b:rx:4789", "a:tx"));

TEST_P(SharedSenderGatesTest, ASocketThatMayServeOtherTenantsIsNotBraked) {
  start_with_brake();
  surge();
  expect_all_in_order();
  EXPECT_LT(braked(), 100);
}

TEST_P(GatesTest, TheStandbyTakesOverFromAThreadThatDoesNotWake) {
  start(kPatient, {{1, kShut}});
  wait_until([] { return sleeping_thread("cw-hold-1") != 0; });
  {
    const Stall stall({"cw-hold-0"});
    wait_until([&] {
      send();
      return watcher->stats().holder.held > 0;
    });
    expect_all_in_order();
  }
  send_slowly(50);
  expect_all_in_order();
}

TEST_P(GatesTest, AHoldDeviceThatIsDeletedOrChangedIsReplaced) {
  start(kPatient, {{1, kShut}});
  const std::map<std::string, std::string> harms = {{"b:rx", "ip link delete dev cwhold0"},
                                                    {"a:tx", "tc qdisc delete dev cwhold0 clsact"}};
  OwnNetwork::run(watches_tunnel() ? "ip link set dev cwhold0 down" : harms.at(GetParam()));
  watcher->drain(sink);
  EXPECT_EQ(watcher->stats().trouble, "");
  send_slowly(100);
  expect_all_in_order();
  EXPECT_GT(watcher->stats().holder.held, 0);
}

TEST_P(GatesTest, AHoldDeviceThatCannotBeReplacedIsTrouble) {
  start(kPatient, {{1, kShut}});
  OwnNetwork::run("ip link delete dev cwhold0");
  without_privilege([&] { watcher->drain(sink); });
  EXPECT_THAT(watcher->stats().trouble, testing::HasSubstr("hold device"));
  wait_until([&] { return watcher->drain(sink) && watcher->stats().trouble.empty(); });
}

// All of a host's devices that are down share one queue, and Linux may tell a CPU that meets another there
// that its frame was sent. So only one of these runs at a time.
TEST_P(GatesTest, AllPassesIfTheHoldDeviceIsTakenDown) {
  const io::Descriptor program(open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(program.get(), LOCK_EX), 0);
  start(kPatient, {{1, kShut}});
  OwnNetwork::run("ip link set dev cwhold0 down");
  send_slowly(100);
  expect_all_in_order();
  EXPECT_EQ(watcher->stats().holder.held, 0);
  wait_until([&] { return watcher->drain(sink) && sink.times.size() == sent; });
  EXPECT_THAT(watcher->gates()->take_news().mishaps, IsEmpty());
}

}  // namespace
}  // namespace cw::kernel
