#pragma once

#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "kernel/watcher.h"
#include "packet/checksum.h"
#include "tests/kernel/privilege.h"
#include "tests/kernel/recording_sink.h"

namespace cw::kernel {

using io::OwnNetwork;
using testing::ElementsAreArray;
using testing::IsEmpty;
using Numbers = std::vector<uint32_t>;

inline constexpr uint16_t kOuterUdpAt = packet::kEthernetSize + packet::kIpv4Size;
inline constexpr size_t kDatagramSize = 100;

// No machine is so slow that a gate gives up on its process in this time.
inline constexpr uint32_t kPatient = 100'000'000;

// A spell of 3 ms begins in about one millisecond in ten.
inline constexpr timing::Schedule kSpells{
    1, 2, 0, INT64_MAX, {.cell_shift = 10, .hold_cells = 3, .levels = 1, .marks = 100}};

// Nearly every cell begins a spell, so nearly every packet waits.
inline constexpr timing::Schedule kShut{
    3, 4, 0, INT64_MAX, {.cell_shift = 8, .hold_cells = 63, .levels = 63, .marks = 60000}};

// 0 unless this process has such a thread, and it sleeps.
inline pid_t sleeping_thread(const std::string& name) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    pid_t id = 0;
    std::string its_name;
    char state = 0;
    std::ifstream(task.path() / "stat") >> id >> its_name >> state;
    if (its_name == "(" + name + ")" && state == 'S') return id;
  }
  return 0;
}

// Keeps some of this process's threads from running, as a busy machine might.
class Stall {
 public:
  explicit Stall(const std::vector<std::string>& names = {"cw-hold-0", "cw-hold-1"}) {
    over = false;
    stuck = 0;
    for (const std::string& name : names) {
      pid_t thread = 0;
      while ((thread = sleeping_thread(name)) == 0) usleep(200);
      const int before = stuck;
      tgkill(getpid(), thread, SIGUSR1);
      while (stuck == before) usleep(200);
    }
  }

  ~Stall() {
    for (over = true; stuck > 0;) usleep(200);
    std::ignore = std::signal(SIGUSR1, old_);
  }

 private:
  static inline std::atomic<bool> over;
  static inline std::atomic<int> stuck;

  sighandler_t old_ = std::signal(SIGUSR1, [](int /*signal*/) {
    for (++stuck; !over;) usleep(200);
    --stuck;
  });
};

// The frames that an interface receives.
class Wire {
 public:
  explicit Wire(const char* interface) {
    const sockaddr_ll all{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex(interface))};
    const int room = 1 << 24;
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    const int on = 1;
    setsockopt(socket_.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, &on, sizeof on);
    EXPECT_EQ(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), 0);
  }

  std::optional<Packet> next() {
    Packet frame(1 << 16);
    const ssize_t size = recv(socket_.get(), frame.data(), frame.size(), 0);
    return size > 0 ? std::optional(Packet(frame.begin(), frame.begin() + size)) : std::nullopt;
  }

 private:
  io::Descriptor socket_{::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
};

struct SettledSink : RecordingSink {
  bool may_take(uint32_t note) override { return gates->is_settled(note); }

  Gates* gates = nullptr;
};

// A veth pair from `a` to `b`, a tagger's Watcher on it, and a socket behind it. Datagrams are numbered.
class GatesTest : public InOwnNetwork, public testing::WithParamInterface<const char*> {
 protected:
  enum Order : char { kNothing, kStall, kRun };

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
    if (CPU_COUNT(&all_cpus) > 0) sched_setaffinity(0, sizeof all_cpus, &all_cpus);
  }

  static std::unique_ptr<Watcher> tagger(const std::string& node, uint32_t max_delay_us,
                                         const std::map<ChainId, timing::Schedule>& chains) {
    std::unique_ptr<Watcher> made = std::move(*Watcher::open({tap::Role::kTagger, node, 1 << 24}));
    for (const auto& [id, schedule] : chains) {
      pb::Chain settings;
      settings.set_id(id);
      settings.set_vni(id);
      settings.set_max_delay_us(max_delay_us);
      settings.mutable_tagger()->set_node(node);
      settings.mutable_tagger()->add_points(GetParam());
      made->set_chain(settings);
      if (made->gates() != nullptr) made->gates()->set_schedule(id, schedule);
    }
    return made;
  }

  void start(uint32_t max_delay_us, const std::map<ChainId, timing::Schedule>& chains) {
    watcher = tagger("t", max_delay_us, chains);
    ASSERT_EQ(watcher->stats().trouble, "");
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
      std::optional<Stall> stall;
      for (char order = 0; !HasFailure() && ::read(far.get(), &order, 1) > 0;) {
        if (order == kStall) stall.emplace();
        if (order == kRun) stall.reset();
        watcher->gates()->hold_until(kForever);
        uint64_t lost = 0;
        for (const Holder::Mishap& mishap : watcher->gates()->take_news().mishaps)
          lost += mishap.lapse.kind == tap::Lapse::Kind::kSendFailed ? mishap.lapse.packets : 0;
        if (::write(far.get(), &lost, sizeof lost) < 0) break;
      }
      _exit(1);
    }
  }

  uint64_t ask_child(char order = kNothing) const {
    uint64_t lost = 0;
    EXPECT_EQ(::write(line.get(), &order, 1), 1);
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
    Packet made = in_vxlan(
        numbered_frame(0, kDatagramSize - packet::kVxlanSize - kOuterUdpAt - packet::kUdpSize), chain);
    packet::store(&made[kDatagramSize - sizeof number], number);
    return made;
  }

  void send_to(const std::string& address, const std::string& interface = "a") {
    const io::Endpoint to = *io::Endpoint::resolve(address);
    sender = io::Descriptor(::socket(to.address.sin6_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const int each = kDatagramSize;
    const int room = 1 << 24;
    setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &each, sizeof each);
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
    setsockopt(sender.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.c_str(), interface.size());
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
    if (!socket) return;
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

  // Of one that is stalled. It goes on until a packet has been taken.
  void send_until_one_waits(const std::vector<ChainId>& chains = {1}) {
    wait_until([&] {
      send(chains);
      return read_at.size() < sent;
    });
  }

  Point point() const { return *parse_point(GetParam()); }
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

}  // namespace cw::kernel
