#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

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

  void lose_disk() {
    watcher.reset();
    std::filesystem::remove(file);
    restart();
    watcher->set_chain(settings);
  }

  void restart() {
    watcher.reset();
    watcher = std::move(*Watcher::open({.role = tap::Role::kExit,
                                        .node = "e",
                                        .ring_bytes = 1 << 20,
                                        .adds_clsact = true,
                                        .bindings = file}));
  }

  void watch(const std::string& point) {
    settings.set_id(1);
    settings.set_vni(1);
    settings.mutable_exit()->set_node("e");
    settings.mutable_exit()->clear_points();
    settings.mutable_exit()->add_points(point);
    watcher->set_chain(settings);
  }

  void put_port(const std::string& mac = kGuest) {
    pb::Port& port = *settings.add_ports();
    port.set_set("guests");
    port.set_interface("vm");
    port.add_macs(mac);
    watch("ports/guests:tx");
  }

  // Every host's end has one address, as with Calico.
  static void boot(const std::string& mac) {
    OwnNetwork::run("ip link add name vm address ee:ee:ee:ee:ee:ee type veth peer name guest address " + mac +
                    " && ip link set dev guest up && ip link set dev vm up");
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
    drain_until([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      return watcher->audited_through() > now;
    });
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

  void expect_no_lapse() {
    await_audit();
    EXPECT_THAT(sink.lapses, IsEmpty());
    EXPECT_EQ(watcher->stats().trouble, "");
  }

  pb::Chain settings;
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
  boot(kStranger);
  EXPECT_FALSE(logs_a_frame());
  EXPECT_EQ(state_of(0), pb::PortStates::ABSENT);
  stop();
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
  settings.mutable_ports(0)->set_host_mac(kStranger);
  watcher->set_chain(settings);
  boot(kStranger);
  EXPECT_FALSE(logs_a_frame());
  OwnNetwork::run(fmt::format("ip link set dev vm address {}", kStranger));
  EXPECT_TRUE(logs_a_frame());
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
  io::Descriptor other(-1);
  std::jthread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    other = io::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  }).join();
  OwnNetwork::run(fmt::format("ip link set dev vm netns /proc/{}/fd/{}", getpid(), other.get()));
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

TEST_F(PortsTest, Open_N4605_ATapThatHasLostItsDiskFollowsNoNameToAStranger) {
  boot(kGuest);
  watch("vm:tx");
  stop();
  boot(kStranger);
  lose_disk();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(logs_a_frame()), "");
}

TEST_F(PortsTest, Open_N4606_AGuestThatChangesItsAddressBeforeTheTapLooksIsNotAbsent) {
  put_port();
  boot(kGuest);
  OwnNetwork::run(fmt::format("ip link set dev guest address {}", kStranger));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(state_of(0), pb::PortStates::ABSENT), "");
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

TEST_F(PortsTest, FramesThatWaitedForANewGuestAreALapseWhenItReadsThem) {
  put_port();
  const io::Descriptor guest(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  if (guest.get() < 0) GTEST_SKIP() << "it needs /dev/net/tun";
  ifreq request{{"vm"}};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  ASSERT_EQ(ioctl(guest.get(), TUNSETIFF, &request), 0);
  OwnNetwork::run("ip link set dev vm address fe:00:00:00:01:01 up");  // As libvirt has it.
  Packet frame = numbered_frame(1);
  send(frame, {}, "vm");
  EXPECT_EQ(state_of(0), pb::PortStates::WATCHED);
  expect_no_lapse();
  ASSERT_GT(read(guest.get(), frame.data(), frame.size()), 0);
  await_audit();
  ASSERT_EQ(sink.lapses.size(), 1);
  EXPECT_EQ(sink.lapses[0].packets, most_packets(1, frame.size()));
  EXPECT_EQ(watcher->stats().trouble, "");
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
