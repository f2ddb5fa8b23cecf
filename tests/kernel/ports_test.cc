#include <fcntl.h>
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <linux/if_tun.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "kernel/netlink.h"
#include "kernel/udev.h"
#include "os/files.h"
#include "tests/kernel/watcher_fixture.h"

// Guests come and go, and their interfaces' names are used again.
namespace cw::kernel::ports_test {
namespace {

using io::OwnNetwork;
using tap::Lapse;
using tap::Side;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kGuest = "02:00:00:00:01:01";
constexpr const char* kStranger = "02:00:00:00:07:07";

// An exit, which watches what is sent to guests.
class PortsTest : public WatcherTest {
 protected:
  void SetUp() override {
    WatcherTest::SetUp();
    if (!IsSkipped() && !HasFailure()) restart();
  }

  void TearDown() override {
    watcher.reset();
    std::filesystem::remove(file);
  }

  // Whatever `meanwhile` does, no process hears of.
  void lose_disk(const std::function<void()>& meanwhile = [] {}) {
    const pb::SavedBindings kept = watcher->bindings_of_names();
    watcher.reset();
    std::filesystem::remove(file);
    meanwhile();
    restart(true);
    watcher->recall(kept);
    watcher->set_chain(settings);
  }

  // Each kind of gap in its news.
  enum class Gap : uint8_t { kOverflow, kRestart, kLostDisk };
  static constexpr std::array kGaps{Gap::kOverflow, Gap::kRestart, Gap::kLostDisk};

  void unheard(Gap gap, const std::function<void()>& change) {
    if (gap == Gap::kLostDisk) return lose_disk(change);
    if (gap == Gap::kRestart) watcher.reset();
    if (gap == Gap::kOverflow) {
      // Each piece of news takes over 1,000 bytes of the socket's room.
      const io::Descriptor news = std::move(*listen_to_links());
      int room = 0;
      socklen_t size = sizeof room;
      ASSERT_EQ(getsockopt(news.get(), SOL_SOCKET, SO_RCVBUF, &room, &size), 0);
      for (int turn = 0; turn <= room / 1000; ++turn) {
        Netlink request(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = index_of("b")});
        ASSERT_TRUE(request.add_value(IFLA_MTU, 1400 + turn % 2).send("change the MTU"));
      }
      LinkNews heard;
      read_link_news(news.get(), heard);
      ASSERT_TRUE(heard.is_incomplete);
    }
    change();
    if (gap == Gap::kOverflow) return;
    restart();
    watcher->set_chain(settings);
  }

  void forget_all() {
    OwnNetwork::run("for name in vm own guest; do ip link delete dev $name; done 2>/dev/null; true");
    watcher.reset();
    std::filesystem::remove(file);
    restart();
    settings.Clear();
  }

  std::unique_ptr<Watcher> open_watcher(bool awaits_recall, bool succeeds) const {
    return std::move(*Watcher::open({.role = tap::Role::kExit,
                                     .node = "e",
                                     .ring_bytes = 1 << 20,
                                     .succeeds = succeeds,
                                     .adds_clsact = true,
                                     .bindings = file,
                                     .awaits_recall = awaits_recall}));
  }

  void restart(bool awaits_recall = false) {
    watcher.reset();
    watcher = open_watcher(awaits_recall, false);
  }

  // Returns the chains whose logs would go on.
  std::set<ChainId> reload() {
    const std::unique_ptr<Watcher> old = std::exchange(watcher, open_watcher(false, true));
    settings.set_ports_unconfirmed(true);
    watcher->set_chain(settings);
    watcher->take_over(old->give_up());
    return watcher->inherit(old->drain_last(sink));
  }

  void show_guest_abroad(const io::Descriptor& space) {
    unheard(Gap::kOverflow, [&] {
      OwnNetwork::run(fmt::format("ip link add name own type veth peer name guest address {}", kGuest));
      move("own", space);
    });
  }

  void watch(const std::string& point) {
    settings.set_id(1);
    settings.set_vni(1);
    settings.set_edition(edition);
    settings.mutable_exit()->set_node("e");
    settings.mutable_exit()->clear_points();
    settings.mutable_exit()->add_points(point);
    watcher->set_chain(settings);
  }

  void put_port(const std::string& mac = kGuest, const std::string& interface = "vm",
                const std::string& direction = "tx") {
    pb::Port& port = *settings.add_ports();
    port.set_set("guests");
    port.set_interface(interface);
    port.add_macs(mac);
    watch("ports/guests:" + direction);
  }

  void give_host_mac(const std::string& mac) {
    settings.mutable_ports(0)->set_host_mac(mac);
    watcher->set_chain(settings);
  }

  // Every host's end has one address, as with Calico.
  static void boot(const std::string& mac, const std::string& options = "") {
    OwnNetwork::run("ip link add name vm " + options +
                    " address ee:ee:ee:ee:ee:ee type veth peer name guest address " + mac +
                    " && ip link set dev guest up && ip link set dev vm up");
  }

  // It runs for as long as the result lasts.
  static io::Descriptor boot_on_tap_device(const std::string& address) {
    io::Descriptor guest(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq request{{"vm"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    EXPECT_EQ(ioctl(guest.get(), TUNSETIFF, &request), 0);
    OwnNetwork::run(fmt::format("ip link set dev vm address {} up", address));
    return guest;
  }

  static io::Descriptor new_namespace() {
    io::Descriptor other(-1);
    std::jthread([&] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      other = io::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    }).join();
    return other;
  }

  static void move(const std::string& name, const io::Descriptor& space) {
    OwnNetwork::run(fmt::format("ip link set dev {} netns /proc/{}/fd/{}", name, getpid(), space.get()));
  }

  static void take_address(const std::string& mac) {
    OwnNetwork::run("ip link set dev guest address " + mac);
  }

  static void stop() { OwnNetwork::run("ip link delete dev vm"); }

  static void rename(const std::string& name) {
    OwnNetwork::run(fmt::format(
        "ip link set dev vm down && ip link set dev vm name {0} && ip link set dev {0} up && "
        "ip link set dev guest down && ip link set dev guest name {0}-guest && ip link set dev {0}-guest up",
        name));
  }

  void await_audit() {
    const Nanos now = io::monotonic_now();
    drain_slowly_until([&] { return watcher->audited_through() > now; });
  }

  bool logs_a_frame(const char* interface = "vm") {
    drain();
    const size_t before = sink.got[0].size();
    send(numbered_frame(1), {}, interface);
    drain();
    return sink.got[0].size() > before;
  }

  pb::PortStates::State state_of(int port) {
    drain();
    return watcher->port_states(1).ports(port).state();
  }

  void expect_blind() {
    drain();
    const Nanos since = io::monotonic_now();
    drain();
    EXPECT_TRUE(unwatched(1, Side::kIn, since, watcher->through()));
    EXPECT_NE(watcher->stats().trouble, "");
  }

  void expect_no_lapse() {
    await_audit();
    EXPECT_THAT(sink.lapses, IsEmpty());
    EXPECT_EQ(watcher->stats().trouble, "");
  }

  pb::Chain settings;
  Edition edition = kEdition;
  std::filesystem::path file = std::filesystem::temp_directory_path() / fmt::format("bindings-{}", getpid());
};

TEST_F(PortsTest, P1_AStoppedGuestIsIdleAndIsWatchedWhenItReturns) {
  boot(kGuest);
  watch("vm:tx");
  for (int life = 0; life < 5; ++life) {
    EXPECT_TRUE(logs_a_frame());
    await_audit();
    stop();
    expect_no_lapse();
    boot(kGuest);
  }
}

TEST_F(PortsTest, P1_ItIsStillIdleAfterARestart) {
  boot(kGuest);
  watch("vm:tx");
  stop();
  restart();
  watch("vm:tx");
  expect_no_lapse();
}

TEST_F(PortsTest, P2_ANameIsNotFollowedToAnotherGuest) {
  boot(kGuest);
  watch("vm:tx");
  for (const bool restarts : {false, true}) {
    if (restarts) watcher.reset();
    stop();
    boot(kStranger);
    if (restarts) restart();
    if (restarts) watch("vm:tx");
    const Nanos since = io::monotonic_now();
    EXPECT_FALSE(logs_a_frame());
    // It may as well be the same guest with a new address.
    EXPECT_TRUE(unwatched(1, Side::kIn, since, watcher->through()));
    EXPECT_THAT(watcher->stats().trouble, HasSubstr("may be another guest's"));
    stop();
    boot(kGuest);
    EXPECT_TRUE(logs_a_frame());
  }
}

TEST_F(PortsTest, P2_NorToOneThatHasTheOldIndex) {
  boot(kGuest);
  watch("vm:tx");
  const int index = index_of("vm");
  stop();
  OwnNetwork::run(fmt::format("ip link add name vm index {} up type veth peer name guest", index));
  OwnNetwork::run("ip link set dev guest up");
  EXPECT_FALSE(logs_a_frame());
}

TEST_F(PortsTest, P2_AStrangerBlindsNothingWhereThePointNamesItsGuest) {
  boot(kGuest);
  watch(fmt::format("vm:tx mac {}", kGuest));
  await_audit();
  stop();
  drain();
  boot(kStranger);
  EXPECT_FALSE(logs_a_frame());
  expect_no_lapse();
  watch(fmt::format("vm:tx mac {}", kStranger));
  EXPECT_TRUE(logs_a_frame());
}

TEST_F(PortsTest, AReservedNameIsFollowed) {
  boot(kGuest);
  watch("vm:tx reserved");
  await_audit();
  stop();
  drain();
  boot(kStranger);
  EXPECT_TRUE(logs_a_frame());
  expect_no_lapse();
}

TEST_F(PortsTest, APortIsAbsentUntilItsOwnGuestComes) {
  put_port();
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  {
    const io::Descriptor stranger = boot_on_tap_device("fe:00:00:00:07:07");
    EXPECT_FALSE(logs_a_frame());
    EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  }
  drain();
  boot(kGuest);
  EXPECT_TRUE(logs_a_frame());
  EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
  expect_no_lapse();
}

TEST_F(PortsTest, TwoPortsMayShareAName) {
  put_port();
  put_port(kStranger);
  boot(kStranger);
  EXPECT_TRUE(logs_a_frame());
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  EXPECT_EQ(state_of(1), pb::PortStates::WATCHED);
  expect_no_lapse();
}

TEST_F(PortsTest, NoNewNameOrAddressMakesALivePortIdle) {
  boot(kGuest);
  put_port();
  OwnNetwork::run(
      fmt::format("ip link set dev guest address {} && ip link set dev vm down && "
                  "ip link set dev vm name other && ip link set dev other up",
                  kStranger));
  EXPECT_TRUE(logs_a_frame("other"));
  expect_no_lapse();
  restart();
  watcher->set_chain(settings);
  EXPECT_TRUE(logs_a_frame("other"));
  OwnNetwork::run(fmt::format("ip link add name vm type veth peer name twin address {}", kGuest));
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, N4601_AGuestWhoseAddressDiffersInItsFirstByteIsAStranger) {
  put_port();
  boot("06:00:00:00:01:01");
  EXPECT_FALSE(logs_a_frame());
  stop();
  OwnNetwork::run("ip tuntap add name vm mode tap && ip link set dev vm address 06:00:00:00:01:01 up");
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
}

TEST_F(PortsTest, N4601_NoGuestCanShowAHostEndsAddress) {
  put_port();
  give_host_mac(kStranger);
  boot(kStranger);
  EXPECT_FALSE(logs_a_frame());
  take_address(kGuest);
  EXPECT_FALSE(logs_a_frame());
  OwnNetwork::run(fmt::format("ip link set dev vm address {}", kStranger));
  EXPECT_TRUE(logs_a_frame());
}

TEST_F(PortsTest, V405_AHostEndsAddressGivesNoVethWhoseOtherEndIsAStrangers) {
  put_port();
  give_host_mac("ee:ee:ee:ee:ee:ee");
  for (const char* guest : {kGuest, kStranger, kGuest}) {
    boot(guest);
    EXPECT_EQ(logs_a_frame(), guest == kGuest);
    EXPECT_EQ(state_of(0), guest == kGuest ? pb::PortStates::WATCHED : pb::PortStates::BLIND);
    stop();
  }
}

TEST_F(PortsTest, V405_NorATapDeviceThatHasItFromUdev) {
  const std::optional<MacAddress> derived = udev_address("vm");
  if (!derived) GTEST_SKIP() << "it needs /etc/machine-id";
  const std::string address = fmt::format("{:02x}", fmt::join(*derived, ":"));
  put_port();
  give_host_mac(address);
  const io::Descriptor guest = boot_on_tap_device(address);
  EXPECT_FALSE(logs_a_frame());
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, V406_WhatATapDeviceLogsForItsNextGuestIsNotShown) {
  enum class Then : uint8_t { kStays, kGoes, kComesBack, kRowGoes, kReload };
  for (const bool as_port : {false, true}) {
    for (const Then then : {Then::kStays, Then::kGoes, Then::kComesBack, Then::kRowGoes, Then::kReload}) {
      SCOPED_TRACE(fmt::format("{} {}", as_port, static_cast<int>(then)));
      forget_all();
      io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
      as_port ? put_port() : watch("vm:tx");
      ASSERT_TRUE(logs_a_frame());
      sink = {};
      OwnNetwork::run("ip link set dev vm address fe:00:00:00:07:07");
      const Nanos before = io::monotonic_now();
      send(numbered_frame(2), {}, "vm");
      if (then == Then::kGoes) guest = io::Descriptor(-1);
      if (then == Then::kComesBack) OwnNetwork::run("ip link set dev vm address fe:00:00:00:01:01");
      if (then == Then::kRowGoes) settings.clear_ports();
      if (then == Then::kRowGoes) watcher->set_chain(settings);
      if (then == Then::kReload) reload();
      drain();
      EXPECT_THAT(sink.got[0], IsEmpty());
      EXPECT_TRUE(std::ranges::any_of(sink.lapses, [&](const Lapse& lapse) { return lapse.to > before; }));
      EXPECT_TRUE(then != Then::kComesBack || logs_a_frame());
    }
  }
}

TEST_F(PortsTest, V411_AnExitSaysWhenAPortsGuestReadsNothing) {
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  put_port();
  await_audit();
  await_audit();
  EXPECT_THAT(sink.unread, IsEmpty());
  const Nanos before = io::monotonic_now();
  ASSERT_TRUE(logs_a_frame());
  drain_slowly_until([&] { return !sink.unread.empty(); });
  ASSERT_EQ(sink.unread.size(), 1);
  EXPECT_GT(sink.unread[0].to, before);
  EXPECT_EQ(sink.unread[0].port.addresses, std::vector{*parse_mac(kGuest)});
}

TEST_F(PortsTest, V406_NorIfTheNewsIsLost) {
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  put_port();
  unheard(Gap::kOverflow, [&] {
    OwnNetwork::run("ip link set dev vm address fe:00:00:00:07:07");
    send(numbered_frame(2), {}, "vm");
  });
  drain();
  EXPECT_THAT(sink.got[0], IsEmpty());
}

TEST_F(PortsTest, V404_WhatADeviceCarriedForEarlierGuestsExcusesNothing) {
  for (const bool is_put_last : {false, true}) {
    for (const int unseen : {0, 1}) {
      forget_all();
      watch("ports/guests:rx");
      const Packet frame = numbered_frame(1);
      const io::Descriptor guest =
          boot_on_tap_device(is_put_last ? "fe:00:00:00:01:01" : "fe:00:00:00:07:07");
      const auto speak = [&](int frames) {
        while (frames-- > 0) ASSERT_GT(::write(guest.get(), frame.data(), frame.size()), 0);
      };
      if (!is_put_last) put_port(kGuest, "vm", "rx");
      speak(50);
      drain();
      sink = {};
      if (is_put_last) put_port(kGuest, "vm", "rx");
      if (!is_put_last) OwnNetwork::run("ip link set dev vm address fe:00:00:00:01:01");
      speak(unseen);
      await_audit();
      EXPECT_EQ(sink.unlogged(1), is_put_last || unseen == 0 ? 0 : most_packets(1, frame.size()));
      EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
    }
  }
}

TEST_F(PortsTest, V409_AVethWhoseGuestGetsItsAddressLateIsWatched) {
  const io::Descriptor other = new_namespace();
  put_port();
  boot(kStranger);
  move("guest", other);
  const auto in_guest = [&](const std::string& change) {
    OwnNetwork::run(
        fmt::format("nsenter --net=/proc/{}/fd/{} ip link set dev guest {}", getpid(), other.get(), change));
  };
  in_guest("up");
  OwnNetwork::run("until ip link show dev vm | grep -q 'state UP'; do sleep 0.01; done");
  ASSERT_EQ(state_of(0), pb::PortStates::BLIND);
  in_guest(fmt::format("address {}", kGuest));
  drain_slowly_until([&] { return state_of(0) == pb::PortStates::WATCHED; });
  EXPECT_TRUE(logs_a_frame());
}

TEST_F(PortsTest, V410_APortIsBlindWhileFramesGetPastItsProgram) {
  boot(kGuest);
  put_port();
  put_port(kStranger, "other");
  await_audit();
  const int on = 1;
  setsockopt(raw.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on);
  send(numbered_frame(1), {}, "vm");
  drain_slowly_until([&] { return !watcher->stats().trouble.empty(); });
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
  EXPECT_EQ(state_of(1), pb::PortStates::ABSENT);
}

TEST_F(PortsTest, V410_AndWhileItsRowIsUnconfirmed) {
  boot(kGuest);
  settings.set_ports_unconfirmed(true);
  put_port();
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, V412_ARenamedInterfaceIsNotAbsentWhateverBecomesOfItsRow) {
  enum class Change : uint8_t { kHostMac, kRowComesBack, kChainComesBack };
  for (const Change change : {Change::kHostMac, Change::kRowComesBack, Change::kChainComesBack}) {
    forget_all();
    boot(kGuest);
    put_port();
    if (change == Change::kChainComesBack) watcher->remove_chain(1);
    rename("own");
    drain();
    if (change == Change::kHostMac) {
      give_host_mac("ee:ee:ee:ee:ee:ee");
    } else {
      settings.clear_ports();
      if (change == Change::kRowComesBack) watcher->set_chain(settings);
      put_port();
    }
    EXPECT_EQ(state_of(0), change == Change::kHostMac ? pb::PortStates::WATCHED : pb::PortStates::BLIND);
  }
}

TEST_F(PortsTest, N4602_APortThatIsRenamedBeforeTheTapLooksIsWatched) {
  put_port();
  for (const char* guest : {kStranger, kGuest}) {
    boot(guest);
    rename(guest == kGuest ? "own" : "other");
  }
  EXPECT_TRUE(logs_a_frame("own"));
  EXPECT_FALSE(logs_a_frame("other"));
}

TEST_F(PortsTest, N4602_ARowThatChangesKeepsItsInterface) {
  boot(kGuest);
  put_port();
  rename("other");
  drain();
  settings.mutable_ports(0)->add_macs("02:00:00:00:01:02");
  watcher->set_chain(settings);
  EXPECT_TRUE(logs_a_frame("other"));
  expect_no_lapse();
}

TEST_F(PortsTest, N4602_APortThatLivesOnInAnotherNamespaceIsBlind) {
  boot(kGuest);
  put_port();
  await_audit();
  const io::Descriptor other = new_namespace();
  move("vm", other);
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, N4602_ATapThatHasLostItsDiskDoubtsAGuestWithAnotherAddress) {
  boot(kGuest);
  put_port();
  OwnNetwork::run(fmt::format("ip link set dev guest address {}", kStranger));
  lose_disk();
  const Nanos since = io::monotonic_now();
  EXPECT_FALSE(logs_a_frame());
  EXPECT_TRUE(unwatched(1, Side::kIn, since, watcher->through()));
  put_port(kStranger);
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
}

TEST_F(PortsTest, N4604_AGuestIsSavedOnceTheDiskTakesItAgain) {
  boot(kGuest);
  std::filesystem::create_directory(file);  // No file can take its place.
  watch("vm:tx");
  await_audit();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  std::filesystem::remove(file);
  watcher.reset();
  stop();
  boot(kStranger);
  restart();
  watch("vm:tx");
  EXPECT_FALSE(logs_a_frame());
}

TEST_F(PortsTest, N4605_ATapThatHasLostItsDiskFollowsNoNameToAStranger) {
  boot(kGuest);
  watch("vm:tx");
  stop();
  boot(kStranger);
  lose_disk();
  EXPECT_FALSE(logs_a_frame());
  expect_blind();
  lose_disk(stop);
  sink = {};
  expect_no_lapse();
  boot(kGuest);
  EXPECT_TRUE(logs_a_frame());
}

TEST_F(PortsTest, N4605_AnOldDiskTakesNoFirstGuestUntilTheClusterHasAnswered) {
  boot(kGuest);
  watch("vm:tx");
  for (const bool is_known : {true, false}) {
    const pb::SavedBindings kept = is_known ? watcher->bindings_of_names() : pb::SavedBindings();
    watcher.reset();
    std::filesystem::remove(file);
    stop();
    boot(kStranger);
    restart(true);
    watcher->set_chain(settings);
    EXPECT_FALSE(logs_a_frame());
    expect_blind();
    watcher->recall(kept);
    EXPECT_EQ(logs_a_frame(), !is_known);
  }
}

TEST_F(PortsTest, N4605_TheClustersGuestReplacesThatOfAnOldDisk) {
  boot(kStranger);
  watch("vm:tx");
  watcher.reset();
  const std::string old = *io::read_file(file);
  forget_all();
  boot(kGuest);
  watch("vm:tx");
  const pb::SavedBindings kept = watcher->bindings_of_names();
  watcher.reset();
  ASSERT_TRUE(io::write_file(file, old));
  stop();
  boot(kStranger);
  restart(true);
  watcher->set_chain(settings);
  watcher->recall(kept);
  EXPECT_FALSE(logs_a_frame());
}

TEST_F(PortsTest, N4605_AnAddressThatAnyGuestMayShowIsNoGuests) {
  std::vector<std::string> addresses{"02:61:00:00:00:01"};
  if (const auto derived = udev_address("vm"))
    addresses.push_back(fmt::format("{:02x}", fmt::join(*derived, ":")));
  for (const std::string& address : addresses) {
    forget_all();
    io::Descriptor guest = boot_on_tap_device(address);
    watch("vm:tx");
    for (const Gap gap : kGaps) {
      unheard(gap, [] {});
      EXPECT_TRUE(find_link("vm")->is_anonymous);
      drain();
      EXPECT_EQ(watcher->stats().unwatched, 0) << "it is the same interface";
    }
    guest = io::Descriptor(-1);
    guest = boot_on_tap_device(address);
    expect_blind();
    EXPECT_THAT(watcher->stats().trouble, HasSubstr("may be another guest's"));
  }
}

TEST_F(PortsTest, N4605_NorIsOneThatUdevGaveAVethsOtherEnd) {
  const std::optional<MacAddress> derived = udev_address("guest");
  if (!derived) GTEST_SKIP() << "it needs /etc/machine-id";
  const std::string address = fmt::format("{:02x}", fmt::join(*derived, ":"));
  boot(address);
  watch("vm:tx");
  stop();
  boot(address);
  EXPECT_FALSE(logs_a_frame());
}

TEST_F(PortsTest, N4605_AGuestOfLibvirtIsStillWatchedWhenItReturns) {
  io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  watch("vm:tx");
  lose_disk([&] {
    guest = io::Descriptor(-1);
    guest = boot_on_tap_device("fe:00:00:00:01:01");
  });
  drain();
  EXPECT_EQ(watcher->stats().unwatched, 0);
  EXPECT_EQ(watcher->bindings_of_names().bindings(0).index(), index_of("vm"));
}

TEST_F(PortsTest, N4605_AStrangerThatGotTheOldIndexUnheardIsNotTaken) {
  for (const bool as_port : {false, true}) {
    for (const Gap gap : kGaps) {
      forget_all();
      boot(kGuest);
      as_port ? put_port() : watch("vm:tx");
      ASSERT_TRUE(logs_a_frame());
      unheard(gap, [index = index_of("vm")] {
        stop();
        boot(kStranger, fmt::format("index {}", index));
      });
      EXPECT_FALSE(logs_a_frame()) << as_port << static_cast<int>(gap);
    }
  }
}

TEST_F(PortsTest, N4605_AMarkedInterfaceIsKnownUnderAnyNameAndAddress) {
  for (const Gap gap : kGaps) {
    forget_all();
    boot(kGuest);
    watch("vm:tx");
    unheard(gap, [] {
      take_address(kStranger);
      rename("own");
    });
    EXPECT_TRUE(logs_a_frame("own")) << static_cast<int>(gap);
  }
}

TEST_F(PortsTest, N5151_ATapDeviceThatIsGivenToAnotherGuestIsLetGo) {
  for (const bool as_port : {false, true}) {
    forget_all();
    const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
    as_port ? put_port() : watch("vm:tx");
    OwnNetwork::run("ip link set dev vm address fe:00:00:00:07:07");
    EXPECT_FALSE(logs_a_frame());
    expect_blind();
    unheard(Gap::kRestart, [] {});
    EXPECT_FALSE(logs_a_frame());
    expect_blind();
    OwnNetwork::run("ip link set dev vm address fe:00:00:00:01:01");
    EXPECT_TRUE(logs_a_frame());
  }
}

// The proof in N4605: a stranger with both the name and the guest's own address is that guest, come back.
TEST_F(PortsTest, N4605_NothingTellsAStrangerWithTheGuestsOwnAddress) {
  boot(kGuest);
  watch("vm:tx");
  lose_disk([] {
    stop();
    boot(kGuest);
  });
  EXPECT_TRUE(logs_a_frame());
}

TEST_F(PortsTest, N4606_AGuestThatChangesItsAddressBeforeTheTapLooksIsNotAbsent) {
  put_port();
  boot(kGuest);
  take_address(kStranger);
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
  EXPECT_FALSE(logs_a_frame());
  rename("own");
  expect_blind();
  OwnNetwork::run("ip link delete dev own");
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  sink = {};
  expect_no_lapse();
}

TEST_F(PortsTest, N4606_SuchAVethExcusesOnlyTheTimeThatItRan) {
  put_port();
  OwnNetwork::run(fmt::format("ip link add name vm up type veth peer name guest address {}", kStranger));
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  expect_no_lapse();
  const Nanos before = io::monotonic_now();
  OwnNetwork::run(
      "ip link set dev guest up && until ip link show dev vm | grep -q 'state UP'; do sleep 0.01; done");
  stop();
  const Nanos after = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, before, after));
}

TEST_F(PortsTest, N4606_AStrangersVethExcusesNothingIfTheRowGivesItsHostEnd) {
  put_port();
  give_host_mac("02:00:00:00:09:09");
  boot(kStranger);
  EXPECT_FALSE(logs_a_frame());
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  expect_no_lapse();
}

TEST_F(PortsTest, N4606_NorOnceAnotherRowHasHadIt) {
  put_port();
  put_port(kStranger);
  boot(kStranger);
  drain();
  settings.mutable_ports()->RemoveLast();
  watcher->set_chain(settings);
  OwnNetwork::run("ip link set dev vm mtu 1400");
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  expect_no_lapse();
}

TEST_F(PortsTest, N4606_ATapDeviceThatHasShownItsGuestIsNotAbsent) {
  put_port();
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  OwnNetwork::run("ip link set dev vm address fe:00:00:00:07:07");
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, N4606_NorIsOneThatWasMadeAndRenamedUnheard) {
  for (const Gap gap : kGaps) {
    forget_all();
    put_port();
    unheard(gap, [] {
      boot(kGuest);
      rename("own");
    });
    EXPECT_EQ(state_of(0), pb::PortStates::BLIND) << static_cast<int>(gap);
    EXPECT_FALSE(logs_a_frame("own"));
    settings.mutable_ports(0)->set_interface("own");
    watcher->set_chain(settings);
    EXPECT_TRUE(logs_a_frame("own"));
  }
}

TEST_F(PortsTest, N4606_NorOneThatMovedUnheard) {
  for (const bool was_seen : {false, true}) {
    for (const Gap gap : kGaps) {
      forget_all();
      const io::Descriptor other = new_namespace();
      if (was_seen) boot(kGuest);
      put_port();
      unheard(gap, [&] {
        if (!was_seen) boot(kGuest);
        move("vm", other);
      });
      EXPECT_EQ(state_of(0), pb::PortStates::BLIND) << was_seen << static_cast<int>(gap);
      unheard(gap, [] {});
      EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
      OwnNetwork::run("ip link delete dev guest");
      unheard(Gap::kRestart, [] {});
      EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
    }
  }
}

TEST_F(PortsTest, N4606_AMarkRecallsTheNameAfterALostDisk) {
  boot(kGuest);
  put_port();
  take_address(kStranger);
  rename("own");
  lose_disk();
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, N4606_AGapLeavesAStoppedGuestAbsentBesideOthers) {
  const io::Descriptor other = new_namespace();
  boot(kStranger);
  rename("own");
  move("own-guest", other);
  put_port();
  for (const Gap gap : kGaps) {
    unheard(gap, [] {});
    EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
    sink = {};
    expect_no_lapse();
  }
}

TEST_F(PortsTest, N5401_AStrangerThatShowedItsAddressAbroadExcusesNothingOnceItHasGone) {
  for (const bool with_its_namespace : {false, true}) {
    forget_all();
    io::Descriptor other = new_namespace();
    put_port();
    show_guest_abroad(other);
    ASSERT_EQ(state_of(0), pb::PortStates::BLIND);
    if (with_its_namespace) other = io::Descriptor(-1);
    if (!with_its_namespace) OwnNetwork::run("ip link delete dev guest");
    drain_slowly_until([&] { return state_of(0) == pb::PortStates::ABSENT; });
    EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  }
}

TEST_F(PortsTest, N5401_ButItMayBeThePortsWhileItLivesUnderAnyAddress) {
  const io::Descriptor other = new_namespace();
  put_port();
  show_guest_abroad(other);
  ASSERT_EQ(state_of(0), pb::PortStates::BLIND);
  take_address(kStranger);
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

// As when the guest still runs on an interface that is no row's here.
TEST_F(PortsTest, N5306_AReloadIsNoGapInTheNews) {
  boot(kGuest);
  rename("own");
  watch("ports/guests:tx");
  put_port();
  ASSERT_EQ(state_of(0), pb::PortStates::ABSENT);
  EXPECT_THAT(reload(), testing::ElementsAre(1));
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);

  settings.clear_ports_unconfirmed();
  put_port(kGuest, "next");  // It comes with the cluster's first answer.
  EXPECT_EQ(state_of(1), pb::PortStates::ABSENT);
}

// As a kernel with tickless CPUs does. The filter is only that thread's, and its children's.
TEST_F(PortsTest, Q14_AReloadGoesOnWhereMembarrierIsRefused) {
  boot(kGuest);
  put_port();
  std::jthread([&] {
    std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_membarrier, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{rules.size(), rules.data()};
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    EXPECT_THAT(reload(), testing::ElementsAre(1));
  }).join();
}

TEST_F(PortsTest, N5306_ButWhatThePredecessorHadFoundIsSearchedFor) {
  for (const bool runs : {true, false}) {
    forget_all();
    put_port();
    unheard(Gap::kRestart, [&] {
      boot(kGuest);
      rename("own");
      if (!runs) OwnNetwork::run("ip link set dev own down");
    });
    ASSERT_EQ(state_of(0), runs ? pb::PortStates::BLIND : pb::PortStates::ABSENT);
    const Nanos before = io::monotonic_now();
    EXPECT_THAT(reload(), testing::ElementsAre(1));
    const Nanos after = io::monotonic_now();
    drain();
    EXPECT_EQ(unwatched(1, Side::kIn, before, after), runs);
    OwnNetwork::run("ip link set dev own up");
    EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
  }
}

// The proof in N4606: this is all that the last test's stranger shows.
TEST_F(PortsTest, N4606_NothingTellsOneThatLostBothNameAndAddressUnheard) {
  put_port();
  unheard(Gap::kRestart, [] {
    boot(kGuest);
    take_address(kStranger);
    rename("own");
  });
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
}

TEST_F(PortsTest, ANewPortsLapseIsBoundedByItsCounters) {
  put_port();
  boot(kGuest);
  const Nanos before = io::monotonic_now();
  const Packet frame = numbered_frame(1);
  send(frame, {}, "vm");
  const Nanos after = io::monotonic_now();
  drain();
  await_audit();
  ASSERT_EQ(sink.lapses.size(), 1);
  EXPECT_EQ(sink.lapses[0].kind, Lapse::Kind::kDoubt);
  EXPECT_EQ(sink.lapses[0].packets, most_packets(1, frame.size()));
  EXPECT_TRUE(unwatched(1, Side::kIn, before, after));
  EXPECT_EQ(watcher->stats().trouble, "");
}

// Linux may take long to return from attaching a program, and the guest speaks meanwhile.
TEST_F(PortsTest, N4692_OnlyAFrameFromBeforeTheProgramRanIsMissed) {
  const Program program = *Program::load("watch");
  for (const bool is_early : {false, true}) {
    boot(kGuest);
    const auto hooks =
        std::move(*Hooks::open(program, {.name = "other", .priority = 2, .adds_clsact = true}));
    const Hooks::Hook hook{static_cast<int>(if_nametoindex("vm")), Point::Direction::kTx};
    hooks->add(hook);
    if (is_early) send(numbered_frame(1), {}, "vm");
    ASSERT_THAT(hooks->attach_added(), IsEmpty());
    send(numbered_frame(2), {}, "vm");
    EXPECT_EQ(hooks->begin_at_birth(hook), !is_early);
    stop();
  }
}

TEST_F(PortsTest, R802_FramesThatWaitForANewGuestAreALapseAtOnceAndWhenItReadsThem) {
  for (const bool has_qdisc : {true, false}) {
    forget_all();
    sink = {};
    put_port();
    const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
    if (!has_qdisc) OwnNetwork::run("tc qdisc add dev vm root noqueue");  // As libvirt has it.
    Packet frame = numbered_frame(1);
    const Nanos sent = io::monotonic_now();
    send(frame, {}, "vm");
    EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
    ASSERT_EQ(sink.lapses.size(), 1);
    EXPECT_LT(sink.lapses[0].from, sent);
    EXPECT_EQ(sink.lapses[0].kind, Lapse::Kind::kUnlogged);
    EXPECT_EQ(sink.lapses[0].packets,
              has_qdisc ? 1 : LinkCounter::of(index_of("vm"), Point::Direction::kTx)->ring);
    EXPECT_FALSE(sink.lapses[0].port.empty());
    await_audit();
    ASSERT_GT(read(guest.get(), frame.data(), frame.size()), 0);
    await_audit();
    ASSERT_EQ(sink.lapses.size(), 2);
    EXPECT_EQ(sink.lapses[1].packets, most_packets(1, frame.size()));
    EXPECT_EQ(watcher->stats().trouble, "");
  }
}

TEST_F(PortsTest, N8060_AQuietStartPutsNoWholeSideInDoubt) {
  edition = kPreviousEdition;
  put_port();
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  OwnNetwork::run("tc qdisc add dev vm root noqueue");
  EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
  expect_no_lapse();
}

TEST_F(PortsTest, Open_R802_FramesThatWaitAreALapseInEdition5Too) {
  edition = kPreviousEdition;
  put_port();
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  send(numbered_frame(1), {}, "vm");
  EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(sink.lapses.empty()), "");
}

TEST_F(PortsTest, N8062_AGuestsNewAddressPutsNoWholeSideInDoubt) {
  for (const Edition each : {kEdition, kPreviousEdition}) {
    forget_all();
    edition = each;
    boot(kGuest);
    put_port(kGuest, "vm", "tx mac own");
    await_audit();
    sink = {};
    take_address(kStranger);
    await_audit();
    EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
    for (const Lapse& lapse : sink.lapses) EXPECT_EQ(lapse.kind, Lapse::Kind::kMisaddressed);
    EXPECT_EQ(watcher->stats().trouble, "") << "a tenant must not fail the node's health check";
  }
}

TEST_F(PortsTest, Open_V407_ANewAddressIsToldOfInEdition5Too) {
  edition = kPreviousEdition;
  boot(kGuest);
  put_port(kGuest, "vm", "tx mac own");
  await_audit();
  take_address(kStranger);
  await_audit();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(sink.lapses.empty()), "");
}

TEST_F(PortsTest, R802_NoneWaitInATapDeviceThatWasDownOrWhoseQdiscHasHadNone) {
  for (const bool is_up : {false, true}) {
    forget_all();
    put_port();
    OwnNetwork::run("ip tuntap add name vm mode tap && ip link set dev vm address fe:00:00:00:01:01");
    if (!is_up) OwnNetwork::run("tc qdisc add dev vm root noqueue");
    if (!is_up) drain();
    const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
    EXPECT_TRUE(logs_a_frame());
    expect_no_lapse();
  }
}

TEST_F(PortsTest, N5303_EachOfAPortsLapsesNamesItsGuest) {
  const auto expect_lapses_of_guest = [&](bool has_others) {
    drain();
    ASSERT_FALSE(sink.lapses.empty());
    for (const Lapse& lapse : std::exchange(sink.lapses, {}))
      EXPECT_EQ(lapse.port, (tap::PortAddresses{{*parse_mac(kGuest)}, has_others}));
  };
  put_port(kGuest, "vm", "tx mac own");
  boot(kGuest);
  send(numbered_frame(1), {}, "vm");
  expect_lapses_of_guest(false);
  OwnNetwork::run("tc qdisc replace dev vm clsact && tc qdisc delete dev vm clsact");
  stop();
  expect_lapses_of_guest(true);
  boot(kStranger);  // Q15
  expect_lapses_of_guest(true);
  expect_lapses_of_guest(true);
}

TEST_F(PortsTest, V407_APortThatLeavesOutItsGuestsNewAddressIsBlindUntilItsRowHasThat) {
  boot(kGuest);
  put_port(kGuest, "vm", "tx mac own");
  await_audit();
  take_address(kStranger);
  const Nanos changed = io::monotonic_now();
  await_audit();
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
  Nanos told_until = changed;
  for (const Lapse& lapse : sink.lapses) {
    EXPECT_EQ(lapse.port, tap::PortAddresses{{*parse_mac(kStranger)}});
    EXPECT_LE(lapse.from, told_until);
    told_until = lapse.to;
  }
  EXPECT_GE(told_until, watcher->through());
  settings.mutable_ports(0)->add_macs(kStranger);
  watcher->set_chain(settings);
  EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
  sink = {};
  expect_no_lapse();
}

TEST_F(PortsTest, Q26_ABroadcastToATapDeviceIsNamedOnlyBesideItsGuestsOwnFrames) {
  const io::Descriptor guest = boot_on_tap_device("fe:00:00:00:01:01");
  put_port(kGuest, "vm", "tx mac own");
  const auto send_to = [&](const char* receiver) {
    Packet frame = numbered_frame(1);
    std::ranges::copy(*parse_mac(receiver), frame.begin());
    send(frame, {}, "vm");
  };
  for (const char* receiver : {"06:00:00:00:01:01", kGuest}) {
    send_to(receiver);
    send_to("ff:ff:ff:ff:ff:ff");
    drain();
    EXPECT_EQ(sink.is_nameless, receiver != kGuest);
  }
}

// A tagger, with one guest on a tap device.
class SendingPortTest : public PortsTest {
 protected:
  void start_guest(const std::string& address, const std::string& host_mac = "") {
    watcher.reset();
    watcher = std::move(*Watcher::open(
        {.role = tap::Role::kTagger, .node = "t", .ring_bytes = 1 << 20, .adds_clsact = true}));
    guest = boot_on_tap_device(address);
    settings.set_id(1);
    settings.set_edition(kEdition);
    settings.mutable_tagger()->set_node("t");
    settings.mutable_tagger()->add_points("ports/guests:rx");
    settings.mutable_exit()->add_points("ports/guests:tx back mac own");
    pb::Port& port = *settings.add_ports();
    port.set_set("guests");
    port.set_interface("vm");
    port.add_macs(kGuest);
    port.set_host_mac(host_mac);
    watcher->set_chain(settings);
  }

  bool logs_a_frame_from(const char* sender) {
    Packet frame = numbered_frame(1);
    std::ranges::copy(*parse_mac(sender), &frame[6]);
    sink = {};
    EXPECT_GT(::write(guest.get(), frame.data(), frame.size()), 0);
    await_audit();
    return !sink.got[0].empty();
  }

  io::Descriptor guest{-1};
};

TEST_F(SendingPortTest, V407_AnAddressThatTheRowLacksIsToldOf) {
  start_guest("fe:00:00:00:01:01");
  EXPECT_TRUE(logs_a_frame_from(kGuest));
  EXPECT_THAT(sink.lapses, IsEmpty());
  EXPECT_TRUE(logs_a_frame_from(kStranger));
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
  ASSERT_FALSE(sink.lapses.empty());
  EXPECT_EQ(sink.lapses[0].kind, Lapse::Kind::kMisaddressed);
  EXPECT_EQ(sink.lapses[0].port, tap::PortAddresses{{*parse_mac(kStranger)}});
  EXPECT_EQ(watcher->stats().trouble, "") << "a tenant must not fail the node's health check";
}

TEST_F(SendingPortTest, Q26_ASenderWhoseAddressDiffersInItsFirstByteIsNotShown) {
  start_guest("fe:00:00:00:01:01");
  EXPECT_FALSE(logs_a_frame_from("06:00:00:00:01:01"));
  EXPECT_EQ(sink.unlogged(1), 1);
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(SendingPortTest, V405_NorAnyOtherSenderWhereOnlyTheHostsAddressIsKnown) {
  start_guest("02:61:00:00:00:01", "02:61:00:00:00:01");
  EXPECT_TRUE(logs_a_frame_from(kGuest));
  EXPECT_FALSE(logs_a_frame_from(kStranger));
  EXPECT_EQ(state_of(0), pb::PortStates::BLIND);
}

TEST_F(PortsTest, APortThatCameAndWentUnseenIsALapse) {
  put_port();
  const Nanos before = io::monotonic_now();
  boot(kGuest);
  stop();
  const Nanos after = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, before, after));
}

TEST_F(PortsTest, SoIsOneWhoseProgramWasTakenOffBeforeItWent) {
  boot(kGuest);
  OwnNetwork::run("tc qdisc add dev vm clsact");
  put_port();
  await_audit();
  const Nanos before = io::monotonic_now();
  OwnNetwork::run("tc filter delete dev vm egress");
  stop();
  const Nanos after = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, before, after));
}

TEST_F(PortsTest, ItIsBlindUntilTheClusterConfirmsThePortsFromItsDisk) {
  settings.set_ports_unconfirmed(true);
  put_port();
  const Nanos since = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, since, watcher->through()));
  settings.clear_ports_unconfirmed();
  watcher->set_chain(settings);
  drain();
  sink = {};
  expect_no_lapse();
}

using PointMapTest = InOwnNetwork;

TEST_F(PointMapTest, Q25_AFreedEntryAwaitsItsReadersAfterAnyTimeAndWhateverBecameOfItsInterface) {
  PointMap points(*Program::load("watch"));
  const PointKey of_none{.interface = 999};
  ASSERT_TRUE(points.put(of_none, {}, {.slot = 1}));
  EXPECT_FALSE(points.has_freed());
  ASSERT_TRUE(points.put(of_none, {}, {.slot = 2}));
  std::this_thread::sleep_for(std::chrono::milliseconds(150));
  EXPECT_TRUE(points.has_freed());
  points.await_readers();
  EXPECT_FALSE(points.has_freed());
  points.erase(of_none, {});
  EXPECT_TRUE(points.has_freed());
  ASSERT_TRUE(points.put(of_none, {}, {.slot = 3}));
  EXPECT_FALSE(points.has_freed());
}

// As udev 252 gave it, on a machine with this id.
TEST(UdevTest, DerivesAnAddressFromTheMachineAndTheName) {
  EXPECT_EQ(udev_address("vm", "0123456789abcdef0123456789abcdef"), *parse_mac("0a:a4:94:cc:e6:84"));
  EXPECT_EQ(udev_address("vm", "uninitialized"), std::nullopt);
}

TEST(PointNumbersTest, ANumberIsUsedAgainOnlyOnceTheRingIsPastIt) {
  PointNumbers<int> numbers;
  EXPECT_EQ(numbers.take(10, 0), 0);
  EXPECT_EQ(numbers.take(11, 0), 1);
  numbers.free_if([](int place) { return place == 10; }, kSecond);
  EXPECT_EQ(numbers.take(12, kSecond), 2);
  EXPECT_EQ(numbers.take(13, 60 * kSecond), 0);
  EXPECT_EQ(numbers.take(14, 60 * kSecond), 3);
  EXPECT_EQ(numbers.take(11, 60 * kSecond), 1);
}

}  // namespace
}  // namespace cw::kernel::ports_test
