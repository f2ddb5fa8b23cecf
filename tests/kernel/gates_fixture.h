#pragma once

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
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

// A spell of 3 ms begins in about one millisecond in ten.
inline constexpr timing::Schedule kSpells{
    1, 2, 0, INT64_MAX, {.cell_shift = 10, .hold_cells = 3, .levels = 1, .marks = 100}};

// Nearly every cell begins a spell, so nearly every packet waits.
inline constexpr timing::Schedule kShut{
    3, 4, 0, INT64_MAX, {.cell_shift = 8, .hold_cells = 63, .levels = 63, .marks = 60000}};

// A spell lasts a quarter of a second.
inline constexpr timing::Schedule kLong{
    5, 6, 0, INT64_MAX, {.cell_shift = 12, .hold_cells = 63, .levels = 1, .marks = 60000}};

// Whether this kernel lets a task keep ksoftirqd, and so its CPU, from receiving.
inline bool starves_softirqs() {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, "6.5") < 0;
}

// on_debian_kernel.sh makes that cgroup.
inline bool is_emulated() { return access("/cgroups/heavy/cgroup.procs", W_OK) == 0; }

// Before Linux 6.5, nothing is held at a veth's rx unless ksoftirqd is real-time. Returns false if that
// matters, and this machine is not the tests' own to change.
inline constexpr const char* kNeedsSoftirqd = "it needs Linux 6.5";
inline bool set_softirqd(bool real_time) {
  if (!starves_softirqs() || !is_emulated()) return !starves_softirqs() || !real_time;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    std::ifstream(process.path() / "comm") >> name;
    const sched_param priority{real_time ? 1 : 0};
    if (name.starts_with("ksoftirqd/"))
      sched_setscheduler(std::stoi(process.path().filename()), real_time ? SCHED_FIFO : SCHED_OTHER,
                         &priority);
  }
  return true;
}

// In generic mode, for as long as the result is kept.
inline io::Descriptor add_xdp(const char* interface, int verdict, std::vector<bpf_insn> steps = {}) {
  steps.insert(steps.end(),
               {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, verdict}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  static bpf_prog_load_opts loading{.sz = sizeof loading, .prog_flags = BPF_F_XDP_HAS_FRAGS};
  static const bpf_link_create_opts kLinking{.sz = sizeof kLinking, .flags = XDP_FLAGS_SKB_MODE};
  const io::Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "other", "", steps.data(), steps.size(), &loading));
  return io::Descriptor(bpf_link_create(program.get(), if_nametoindex(interface), BPF_XDP, &kLinking));
}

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

  // Only those that come by this CPU.
  Wire(const char* interface, uint32_t cpu) : Wire(interface) {
    std::array<sock_filter, 4> steps{
        {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_CPU)},
         {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, cpu},
         {BPF_RET | BPF_K, 0, 0, UINT16_MAX},
         {BPF_RET | BPF_K, 0, 0, 0}}};
    const sock_fprog filter{steps.size(), steps.data()};
    EXPECT_EQ(setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }

  std::optional<Packet> next() {
    Packet frame(1 << 16);
    const ssize_t size = recv(socket_.get(), frame.data(), frame.size(), 0);
    return size > 0 ? std::optional(Packet(frame.begin(), frame.begin() + size)) : std::nullopt;
  }

 private:
  io::Descriptor socket_{::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
};

// A veth pair from `a` to `b`, a tagger's Watcher on it, and a socket behind it. Datagrams are numbered.
class GatesTest : public InOwnNetwork, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    InOwnNetwork::SetUp();
    if (IsSkipped() || HasFailure()) return;
    if (access("/dev/net/tun", W_OK) != 0) GTEST_SKIP() << "it needs /dev/net/tun";
    if (!set_softirqd(std::string_view(GetParam()).find(":rx") != std::string_view::npos))
      GTEST_SKIP() << kNeedsSoftirqd;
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
    if (watcher && !is_harmed) {
      EXPECT_EQ(stats().harms, 0) << testing::PrintToString(stats().overtakings);
    }
    if (child > 0) end_child();
    if (CPU_COUNT(&all_cpus) > 0) sched_setaffinity(0, sizeof all_cpus, &all_cpus);
  }

  // The socket's frames then go on from `b` to `c`, and from there to `d`.
  static void add_bridge_and_cable() {
    OwnNetwork::run(
        "ip link set dev b address 02:00:00:00:00:0b && ip link add name bridge up type bridge && "
        "ip link add name c up master bridge type veth peer name d address 02:00:00:00:00:09 && "
        "ip link set dev b master bridge && ip link set dev d up && ip address add 192.0.2.9/24 dev d && "
        "sysctl -qw net.ipv4.conf.d.accept_local=1 net.ipv4.conf.d.rp_filter=0");
  }

  static pb::Chain chain_at(const std::string& node, ChainId id) {
    pb::Chain settings;
    settings.set_id(id);
    settings.set_vni(id);
    settings.set_max_delay_us(1'000'000);
    settings.mutable_tagger()->set_node(node);
    settings.mutable_tagger()->add_points(GetParam());
    return settings;
  }

  static std::unique_ptr<Watcher> tagger(const std::string& node,
                                         const std::map<ChainId, timing::Schedule>& chains) {
    std::unique_ptr<Watcher> made = std::move(*Watcher::open(
        {.role = tap::Role::kTagger, .node = node, .ring_bytes = 1 << 24, .adds_clsact = true}));
    for (const auto& [id, schedule] : chains) {
      made->set_chain(chain_at(node, id));
      if (made->gates() != nullptr) made->gates()->set_schedule(id, schedule);
    }
    return made;
  }

  void start(const std::map<ChainId, timing::Schedule>& chains) {
    watcher = tagger("t", chains);
    ASSERT_EQ(watcher->stats().trouble, "");
    watcher->gates()->hold_until(kForever);
  }

  // A tagger in a process of its own.
  void start_child(const timing::Schedule& schedule) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const io::Descriptor ready(ends[0]);
    child = fork();
    if (child == 0) {
      start({{1, schedule}});
      if (::write(ends[1], "!", 1) < 0 || HasFailure()) _exit(1);
      for (;; usleep(10'000)) watcher->gates()->hold_until(io::monotonic_now() + Gates::kLease);
    }
    close(ends[1]);
    char sign = 0;
    ASSERT_EQ(::read(ready.get(), &sign, 1), 1);
  }

  Gates::Stats stats() const { return watcher->stats().gates; }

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

  static void move_to(int cpu) {
    cpu_set_t one{};
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, &one);
  }

  // This one, if there is no other.
  int other_cpu() const {
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (CPU_ISSET(cpu, &all_cpus) && cpu != sched_getcpu()) return cpu;
    }
    return sched_getcpu();
  }

  // Several chains make a train.
  void send(const std::vector<ChainId>& chains = {1}) {
    if (sent == 0) move_to(sched_getcpu());  // The kernel keeps the order only of what is sent from one CPU.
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
    const ChainId chain = packet::read_vxlan(got).value_or(0);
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

  // Linux 6.1 lets a sender overflow its own CPU's backlog while ksoftirqd is kept waiting, before any tap
  // has the packets. So before 6.5 this keeps fewer on their way than a backlog takes (N1391).
  void flood(size_t count) {
    const bool paced = starves_softirqs();
    for (size_t i = 0; i < count && !HasFatalFailure(); ++i) {
      send();
      if (paced) wait_until([&] { return sent - read_at.size() < 900; });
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

  // Sends a packet, and returns the longest time for which this thread could not run until that came.
  Nanos longest_stop_until_last_arrives() {
    Nanos longest = 0;
    Nanos last = io::monotonic_now();
    send();
    wait_until([&] {
      const Nanos now = io::monotonic_now();
      longest = std::max(longest, now - std::exchange(last, now));
      return read_at.contains(sent - 1);
    });
    return longest;
  }

  // Under kLong. The chain has no later spell.
  void send_until_one_waits(const std::vector<ChainId>& chains = {1}) {
    const uint64_t before = stats().held;
    wait_until([&] {
      send(chains);
      return stats().held > before;
    });
    watcher->gates()->set_schedule(chains.front(), {});
  }

  // The same for a child's.
  void send_until_one_is_missed() {
    wait_until([&] {
      send();
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      receive();
      return read_at.size() < sent;
    });
  }

  // The chain's packets must all pass at once, and the tagger must say why.
  void expect_unheld(const std::string& why, const std::function<void()>& send_one) {
    wait_until([&] {
      send_one();
      watcher->drain(sink);
      watcher->gates()->take_news();
      return stats().unheld == 1;
    });
    EXPECT_THAT(stats().obstacle, testing::HasSubstr(why));
    EXPECT_EQ(stats().held, 0);
    EXPECT_EQ(watcher->stats().trouble, "");
  }

  void expect_unheld(const std::string& why) {
    expect_unheld(why, [this] { send(); });
  }

  static void write_to_sysfs(const std::string& file, const std::string& value) {
    OwnNetwork::run(fmt::format(
        "unshare --mount sh -c 'mount -t sysfs none /sys && echo {} > /sys/class/net/{}'", value, file));
  }

  static void steer(const std::string& interface, int cpu) {
    std::string mask = fmt::format("{:x}", 1U << cpu % 32);
    for (int word = 0; word < cpu / 32; ++word) mask += ",00000000";
    write_to_sysfs(interface + "/queues/rx-0/rps_cpus", mask);
  }

  Point point() const { return *parse_point(GetParam()); }
  bool watches_tunnel() const { return std::string_view(GetParam()).ends_with("4789"); }

  io::Descriptor sender{-1};
  std::optional<io::UdpSocket> socket;
  cpu_set_t all_cpus{};
  std::unique_ptr<Watcher> watcher;
  RecordingSink sink;
  pid_t child = 0;
  bool is_harmed = false;  // The test gives the tagger cause to distrust a chain.

  uint32_t sent = 0;
  std::map<ChainId, Numbers> offered;
  std::map<ChainId, Numbers> delivered;
  std::map<uint32_t, Nanos> read_at;
};

}  // namespace cw::kernel
