// Ports come and go while something holds Linux's lock on all interfaces.
#include <fcntl.h>

#include "tests/kernel/played_rtnl.h"
#include "tests/kernel/watcher_fixture.h"

// It must follow <net/if.h>.
#include <linux/if_tun.h>
#include <sys/ioctl.h>

namespace cw::kernel::keeper_test {
namespace {

using io::OwnNetwork;
using testing::IsEmpty;

// An exit with a keeper. Guest 1 runs, and is watched.
class KeeperTest : public WatcherTest {
 protected:
  void SetUp() override {
    WatcherTest::SetUp();
    if (IsSkipped() || HasFailure()) return;
    if (access("/dev/net/tun", W_OK) != 0) GTEST_SKIP() << "it needs /dev/net/tun";
    watcher = std::move(*Watcher::open({.role = tap::Role::kExit,
                                        .node = "e",
                                        .ring_bytes = 1 << 20,
                                        .adds_clsact = true,
                                        .has_keeper = true}));
    settings.set_id(1);
    settings.set_vni(1);
    settings.mutable_exit()->set_node("e");
    settings.mutable_exit()->add_points("ports/guests:tx");
    boot(1);
    put_port(1);
    settle();
  }

  void TearDown() override { lock.reset(); }

  static std::string name_of(int guest) { return fmt::format("vm{}", guest); }

  void put_port(int guest) {
    pb::Port& port = *settings.add_ports();
    port.set_set("guests");
    port.set_interface(name_of(guest));
    port.add_macs(fmt::format("02:00:00:00:01:0{}", guest));
    drain();
    watcher->set_chain(settings);
  }

  void boot(int guest) {
    ifreq request{};
    name_of(guest).copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    const io::Descriptor& file =
        guests.emplace(guest, open("/dev/net/tun", O_RDWR | O_CLOEXEC)).first->second;
    ASSERT_EQ(ioctl(file.get(), TUNSETIFF, &request), 0);
    OwnNetwork::run(fmt::format("ip link set dev {} address fe:00:00:00:01:0{} up", name_of(guest), guest));
  }

  // Returns a time before the frame.
  Nanos deliver(int guest) {
    const Nanos before = io::monotonic_now();
    Packet frame = numbered_frame(1);
    send(frame, {}, name_of(guest).c_str());
    EXPECT_GT(read(guests.at(guest).get(), frame.data(), frame.size()), 0);
    return before;
  }

  void drain_slowly_until(const std::function<bool()>& done) {
    drain_until([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      return done();
    });
  }

  void await_complete_logs() {
    const Nanos now = io::monotonic_now();
    drain_slowly_until([&] { return watcher->audited_through() > now; });
  }

  // The audit's first round is news too.
  void settle() {
    for (int round = 0; round < 2; ++round) {
      const Nanos now = io::monotonic_now();
      drain_slowly_until([&] { return watcher->is_settled() && watcher->audited_through() > now; });
    }
  }

  // The logs stay short of a frame that passed unseen, until its lapse is told.
  void expect_the_logs_to_wait_for_a_lapse(Nanos sent) {
    const Nanos passed = io::monotonic_now();
    drain_slowly_until([&] { return io::monotonic_now() > passed + 300 * kMillisecond; });
    EXPECT_LT(watcher->audited_through(), passed);
    lock.reset();
    await_complete_logs();
    EXPECT_TRUE(unwatched(1, tap::Side::kIn, sent, passed));
  }

  pb::Chain settings;
  std::map<int, io::Descriptor> guests;
  std::optional<PlayedRtnl> lock;
};

TEST_F(KeeperTest, N5304_LogsGoOnWhilePortsComeAndGoAndTheKeyChanges) {
  lock.emplace();
  put_port(2);
  boot(2);
  settings.set_version(2);
  settings.set_key("new");
  watcher->set_chain(settings);
  deliver(1);
  await_complete_logs();
  EXPECT_EQ(sink.got[0].size(), 1);
  guests.erase(1);
  await_complete_logs();
  EXPECT_FALSE(watcher->is_settled());
  EXPECT_EQ(watcher->stats().trouble, "");
  EXPECT_EQ(PlayedRtnl::own_waits(), 0);

  lock.reset();
  settle();
  deliver(2);
  await_complete_logs();
  EXPECT_EQ(sink.got[0].size(), 2);
  EXPECT_THAT(sink.lapses, IsEmpty());
}

TEST_F(KeeperTest, ButNotPastAFrameOfANewPort) {
  lock.emplace();
  put_port(2);
  boot(2);
  await_complete_logs();
  expect_the_logs_to_wait_for_a_lapse(deliver(2));
}

TEST_F(KeeperTest, NorOfOneThatCameAndWent) {
  put_port(2);
  settle();
  lock.emplace();
  put_port(3);
  boot(3);
  drain_slowly_until([] { return PlayedRtnl::keepers_waits() > 0; });
  boot(2);
  const Nanos sent = deliver(2);
  guests.erase(2);
  expect_the_logs_to_wait_for_a_lapse(sent);
}

TEST_F(KeeperTest, NorOfOneThatRanBeforeItWasPutAndHasGone) {
  boot(2);
  settle();
  lock.emplace();
  put_port(3);
  boot(3);
  drain_slowly_until([] { return PlayedRtnl::keepers_waits() > 0; });
  put_port(2);
  const Nanos sent = deliver(2);
  guests.erase(2);
  expect_the_logs_to_wait_for_a_lapse(sent);
}

TEST_F(KeeperTest, NorPastAFrameThatGetsRoundTheProgram) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  lock.emplace();
  await_complete_logs();
  ASSERT_TRUE(add_tcx("vm1", Point::Direction::kTx, 0));
  expect_the_logs_to_wait_for_a_lapse(deliver(1));
}

TEST_F(KeeperTest, N5303_ANewTapDeviceIsWatchedAfterOneWaitForTheLock) {
  if (!has_tcx()) GTEST_SKIP() << "it needs Linux 6.6";
  put_port(2);
  settle();
  lock.emplace();
  boot(2);
  PlayedRtnl::give_keeper_a_turn();
  drain_slowly_until([] { return PlayedRtnl::keepers_waits() > 1; });
  deliver(2);
  lock.reset();
  await_complete_logs();
  EXPECT_EQ(sink.got[0].size(), 1);
  EXPECT_THAT(sink.lapses, IsEmpty());
}

}  // namespace
}  // namespace cw::kernel::keeper_test
