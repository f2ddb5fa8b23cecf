#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "kernel/watcher.h"
#include "packet/checksum.h"
#include "tests/kernel/privilege.h"
#include "tests/kernel/recording_sink.h"

namespace cw::kernel {
namespace {

using io::OwnNetwork;
using testing::ElementsAreArray;
using testing::IsEmpty;
using Numbers = std::vector<uint32_t>;

constexpr uint16_t kUdpAt = packet::kEthernetSize + packet::kIpv4Size;
constexpr size_t kDatagramSize = 100;

// No machine is so slow that a gate gives up on its process in this time.
constexpr uint32_t kPatient = 100'000'000;

// A spell of 3 ms begins in about one millisecond in ten.
constexpr timing::Schedule kSpells{
    1, 2, 0, INT64_MAX, {.cell_shift = 10, .hold_cells = 3, .levels = 1, .marks = 100}};

// Nearly every cell begins a spell, so nearly every packet waits.
constexpr timing::Schedule kShut{
    3, 4, 0, INT64_MAX, {.cell_shift = 8, .hold_cells = 63, .levels = 63, .marks = 60000}};

struct SettledSink : RecordingSink {
  bool may_take(uint32_t note) override { return gates->is_settled(note); }

  Gates* gates = nullptr;
};

// A veth pair from `a` to `b`, a tagger's Watcher on it, and a socket behind it. Datagrams are numbered.
class GatesTest : public InOwnNetwork, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    InOwnNetwork::SetUp();
    if (IsSkipped() || HasFailure()) return;
    if (access("/dev/net/tun", W_OK) != 0) GTEST_SKIP() << "it needs /dev/net/tun";
    OwnNetwork::run(
        "ip link add name a up type veth peer name b && ip link set dev b address 02:00:00:00:00:09 up && "
        "ip address add 192.0.2.8/24 dev a && ip address add 192.0.2.9/24 dev b && "
        "ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev a && "
        "sysctl -qw net.ipv4.conf.b.accept_local=1 net.ipv4.conf.b.rp_filter=0 "
        "net.ipv4.conf.all.rp_filter=0");
    socket.emplace(std::move(*io::UdpSocket::open("192.0.2.9:4789")));
    send_to("192.0.2.9:4789");
    sched_getaffinity(0, sizeof all_cpus, &all_cpus);
  }

  void TearDown() override {
    if (child > 0) end_child();
    if (socket) sched_setaffinity(0, sizeof all_cpus, &all_cpus);
  }

  void start(uint32_t max_delay_us, const std::map<ChainId, timing::Schedule>& chains) {
    watcher = std::move(*Watcher::open({tap::Role::kTagger, "t", 1 << 24}));
    for (const auto& [id, schedule] : chains) {
      pb::Chain settings;
      settings.set_id(id);
      settings.set_vni(id);
      settings.set_max_delay_us(max_delay_us);
      settings.mutable_tagger()->set_node("t");
      settings.mutable_tagger()->add_points(GetParam());
      watcher->set_chain(settings);
      ASSERT_EQ(watcher->stats().trouble, "");
      watcher->gates()->set_schedule(id, schedule);
    }
    sink.gates = watcher->gates();
    sink.gates->hold_until(kForever);
  }

  // A tagger in a process of its own. ask_child() gives the packets that it has lost since it was last asked.
  void start_child(uint32_t max_delay_us) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
    line = io::Descriptor(ends[0]);
    const io::Descriptor far(ends[1]);
    child = fork();
    if (child == 0) {
      line = io::Descriptor(-1);
      start(max_delay_us, {{1, kShut}});
      for (uint64_t lost = 0; !HasFailure() && ::read(far.get(), &lost, 1) > 0;) {
        lost = 0;
        for (const Holder::Mishap& mishap : watcher->gates()->take_news().mishaps)
          lost += mishap.lapse.kind == tap::Lapse::Kind::kSendFailed ? mishap.lapse.packets : 0;
        if (::write(far.get(), &lost, sizeof lost) < 0) break;
      }
      _exit(1);
    }
  }

  uint64_t ask_child() const {
    uint64_t lost = 0;
    EXPECT_EQ(::write(line.get(), "?", 1), 1);
    EXPECT_EQ(::read(line.get(), &lost, sizeof lost), sizeof lost);
    return lost;
  }

  void pause_child() const {
    kill(child, SIGSTOP);
    waitpid(child, nullptr, WUNTRACED);
  }

  void end_child() {
    kill(child, SIGKILL);
    waitpid(std::exchange(child, 0), nullptr, 0);
  }

  static Packet datagram(ChainId chain, uint32_t number) {
    Packet made =
        in_vxlan(numbered_frame(0, kDatagramSize - packet::kVxlanSize - kUdpAt - packet::kUdpSize), chain);
    packet::store(&made[kDatagramSize - sizeof number], number);
    return made;
  }

  void send_to(const std::string& address) {
    const io::Endpoint to = *io::Endpoint::resolve(address);
    sender = io::Descriptor(::socket(to.address.sin6_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const int each = kDatagramSize;
    const int room = 1 << 24;
    setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &each, sizeof each);
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
    setsockopt(sender.get(), SOL_SOCKET, SO_BINDTODEVICE, "a", 2);
    ASSERT_EQ(connect(sender.get(), reinterpret_cast<const sockaddr*>(&to.address), to.size()), 0);
  }

  // Several chains make a train.
  void send(const std::vector<ChainId>& chains = {1}) {
    if (sent == 0) {  // The kernel keeps the order only of what is sent from one CPU.
      cpu_set_t one{};
      CPU_SET(sched_getcpu(), &one);
      sched_setaffinity(0, sizeof one, &one);
    }
    Packet payload;
    for (const ChainId chain : chains) {
      offered[chain].push_back(sent);
      std::ranges::copy(datagram(chain, sent++), std::back_inserter(payload));
    }
    ASSERT_EQ(::send(sender.get(), payload.data(), payload.size(), 0), payload.size());
    receive();
  }

  void note(Bytes got) {
    ASSERT_EQ(got.size(), kDatagramSize);
    const ChainId chain = *packet::read_vxlan(got);
    const auto number = packet::load<uint32_t>(&got[kDatagramSize - sizeof(uint32_t)]);
    ASSERT_THAT(got, ElementsAreArray(datagram(chain, number)));
    delivered[chain].push_back(number);
    read_at[number] = io::monotonic_now();
  }

  void receive() {
    do {
      for (const io::Datagram& got : socket->receive()) note(got.bytes);
    } while (!socket->drained());
  }

  void send_slowly(size_t count, const std::vector<ChainId>& chains = {1}) {
    for (size_t i = 0; i < count; ++i) {
      send(chains);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  void wait_until(const std::function<bool()>& done) {
    const Nanos limit = io::monotonic_now() + 60 * kSecond;
    for (receive(); !done(); receive()) {
      ASSERT_LT(io::monotonic_now(), limit);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  void expect_all_in_order() {
    wait_until([&] { return read_at.size() == sent; });
    EXPECT_EQ(delivered, offered);
  }

  void expect_all_from(uint32_t first) {
    wait_until([&] { return read_at.contains(sent - 1); });
    EXPECT_EQ(std::distance(read_at.lower_bound(first), read_at.end()), sent - first);
    EXPECT_TRUE(std::ranges::is_sorted(delivered[1]));
  }

  bool watches_tunnel() const { return std::string_view(GetParam()).ends_with("4789"); }

  io::Descriptor sender{-1};
  std::optional<io::UdpSocket> socket;
  cpu_set_t all_cpus{};
  std::unique_ptr<Watcher> watcher;
  SettledSink sink;
  pid_t child = 0;
  io::Descriptor line{-1};

  uint32_t sent = 0;
  std::map<ChainId, Numbers> offered;
  std::map<ChainId, Numbers> delivered;
  std::map<uint32_t, Nanos> read_at;
};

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

TEST_P(GatesTest, OtherChainsInATrainDoNotWaitOnTheirWayToThisHost) {
  if (std::string_view(GetParam()) != "b:rx:4789") GTEST_SKIP() << "a train waits whole there";
  start(kPatient, {{1, kShut}, {2, {}}, {3, {}}});
  std::vector<ChainId> long_train(50, 2);
  long_train.front() = 1;
  send_slowly(20, long_train);
  send_slowly(20, {2, 1, 1, 3, 1});
  send_slowly(20, {3, 9, 1, 2});
  expect_all_in_order();
  EXPECT_THAT(watcher->stats().holder.held, testing::AllOf(testing::Gt(0), testing::Le(offered[1].size())));

  // One datagram cannot stay a train.
  send_slowly(20, {1, 2});
  expect_all_in_order();
}

// The host routes them to `c`, which has no offloads.
TEST_P(GatesTest, ThePartsOfATrainReachAWireWithRightHeaders) {
  if (!watches_tunnel()) GTEST_SKIP() << "a plain point has one chain";
  OwnNetwork::run(
      "ip link add name c up type veth peer name d && ip link set dev d up && ethtool -K c tx off >/dev/null "
      "&& "
      "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.a.disable_ipv6=0 "
      "net.ipv6.conf.b.disable_ipv6=0 net.ipv6.conf.c.disable_ipv6=0 && "
      "ip address add 2001:db8::8/64 dev a nodad && "
      "for far in 198.51.100.9 2001:db8:1::9; do ip route add $far dev c metric 1 && "
      "ip route add $far dev a metric 2 && ip neighbour add $far lladdr 02:00:00:00:00:09 dev a && "
      "ip neighbour add $far lladdr 02:00:00:00:00:07 dev c || exit; done");
  const io::Descriptor wire(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_ll all{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex("d"))};
  const int room = 1 << 24;
  setsockopt(wire.get(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  ASSERT_EQ(bind(wire.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), 0);
  const auto read_wire = [&] {
    Packet frame(2000);
    for (ssize_t size = 0; (size = recv(wire.get(), frame.data(), frame.size(), 0)) > 0;) {
      Packet mended = frame;
      const packet::Parsed outer = packet::parse(Bytes(mended).first(size));
      if (outer.connection.proto != packet::kUdp) continue;
      packet::write_checksums(outer, &mended[packet::kEthernetSize]);
      EXPECT_TRUE(mended == frame) << "a checksum is wrong";
      EXPECT_EQ(packet::kEthernetSize + outer.body.size(), size);
      note(outer.body.subspan(outer.payload));
    }
    return read_at.size() == sent;
  };

  start(kPatient, {{1, kShut}, {2, {}}});
  for (const char* far : {"198.51.100.9:4789", "[2001:db8:1::9]:4789"}) {
    send_to(far);
    send_slowly(10, {2, 1, 1, 2, 2, 1});
    send_slowly(10, {2, 1, 2});
    wait_until(read_wire);
  }
  EXPECT_EQ(delivered, offered);
}

TEST_P(GatesTest, StoppingLosesNothing) {
  start(kPatient, {{1, kShut}});
  send_slowly(20);
  watcher.reset();
  send_slowly(10);
  expect_all_in_order();
}

TEST_P(GatesTest, AKillLosesOnlyWhatWasHeld) {
  start_child(kPatient);
  ask_child();
  pause_child();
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

TEST_P(GatesTest, APauseShorterThanMaxDelayLosesNothing) {
  start_child(kPatient);
  ask_child();
  pause_child();
  send_slowly(100);
  kill(child, SIGCONT);
  expect_all_in_order();
  EXPECT_EQ(ask_child(), 0);
}

TEST_P(GatesTest, InALongPauseAllPassesAndWhatWasOvertakenIsToldAsLost) {
  constexpr uint32_t kMaxDelayUs = 17'000;
  start_child(kMaxDelayUs);
  ask_child();
  pause_child();
  send_slowly(20);
  std::this_thread::sleep_for(std::chrono::microseconds(2 * kMaxDelayUs));
  const uint32_t first_to_pass = sent;
  send_slowly(200);
  expect_all_from(first_to_pass);
  const size_t held = sent - read_at.size();

  kill(child, SIGCONT);
  uint64_t lost = 0;
  wait_until([&] { return (lost += ask_child()) >= held; });
  EXPECT_EQ(lost, held);
  EXPECT_GT(held, 0);
  EXPECT_EQ(read_at.size(), sent - held);
}

// 0 unless this process has such a thread, and it sleeps.
pid_t sleeping_thread(const std::string& name) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    pid_t id = 0;
    std::string its_name;
    char state = 0;
    std::ifstream(task.path() / "stat") >> id >> its_name >> state;
    if (its_name == "(" + name + ")" && state == 'S') return id;
  }
  return 0;
}

TEST_P(GatesTest, TheStandbyTakesOverFromAThreadThatDoesNotWake) {
  static std::atomic<bool> stuck;
  start(kPatient, {{1, kShut}});
  pid_t thread = 0;
  wait_until(
      [&] { return sleeping_thread("cw-hold-1") != 0 && (thread = sleeping_thread("cw-hold-0")) != 0; });
  const auto old = std::signal(SIGUSR1, [](int /*signal*/) {
    for (stuck = true; stuck;) usleep(1000);
  });
  tgkill(getpid(), thread, SIGUSR1);
  wait_until([] { return stuck.load(); });
  wait_until([&] {
    send();
    return watcher->stats().holder.held > 0;
  });
  expect_all_in_order();

  stuck = false;
  std::ignore = std::signal(SIGUSR1, old);
  send_slowly(50);
  expect_all_in_order();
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
