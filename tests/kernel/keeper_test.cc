// Ports come and go while something holds Linux's lock on all interfaces.
#include <fcntl.h>

#include <random>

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
    settings.set_edition(kEdition);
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

TEST_F(KeeperTest, N7405_LogsWaitForALookAtTheDeclaredQueues) {
  settings.mutable_exit()->add_queues(name_of(1));
  watcher->set_chain(settings);
  for (int round = 0; round < 3; ++round) {  // The hole opens only if the keeper's step begins between looks.
    settle();
    lock.emplace();
    const Nanos locked = io::monotonic_now();
    put_port(2 + round);
    boot(2 + round);
    drain_slowly_until([&] { return io::monotonic_now() > locked + 500 * kMillisecond; });
    EXPECT_LE(watcher->audited_through(), locked + QueueWatch::kLookEvery);
    lock.reset();
    await_complete_logs();
  }
}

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
  for (const tap::Lapse& lapse : sink.lapses) {  // Frames may have waited for the new guest.
    EXPECT_EQ(lapse.kind, tap::Lapse::Kind::kUnlogged);
    EXPECT_THAT(lapse.port.addresses, testing::ElementsAre(*parse_mac("02:00:00:00:01:02")));
  }
}

TEST_F(KeeperTest, N5304_AndInEdition5WithNoLapse) {
  settings.set_edition(kPreviousEdition);
  watcher->set_chain(settings);
  settle();
  lock.emplace();
  put_port(2);
  boot(2);
  deliver(1);
  await_complete_logs();
  EXPECT_EQ(sink.got[0].size(), 1);
  EXPECT_FALSE(watcher->is_settled());

  lock.reset();
  settle();
  await_complete_logs();
  EXPECT_THAT(sink.lapses, testing::IsEmpty());
}

TEST_F(KeeperTest, ButNotPastAFrameOfANewPort) {
  lock.emplace();
  put_port(2);
  boot(2);
  await_complete_logs();
  expect_the_logs_to_wait_for_a_lapse(deliver(2));
}

TEST_F(KeeperTest, R802_NorOneThatItsGuestHasYetToRead) {
  lock.emplace();
  put_port(2);
  boot(2);
  const Nanos sent = io::monotonic_now();
  send(numbered_frame(1), {}, name_of(2).c_str());
  await_complete_logs();
  EXPECT_TRUE(std::ranges::any_of(
      sink.lapses, [&](const tap::Lapse& lapse) { return lapse.from < sent && lapse.to > sent; }));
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

// Guests come, go and are renamed or readdressed, ports and keys change, and the lock comes and goes.
class ChurningKeeperTest : public KeeperTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kGuests = 4;

  struct Frame {
    Packet bytes;
    Nanos from = 0;
    Nanos to = 0;
  };

  auto port_of(int guest) {
    return std::ranges::find(settings.ports(), name_of(guest), &pb::Port::interface);
  }
  bool is_put(int guest) { return port_of(guest) != settings.ports().end(); }

  void change(int guest, const std::string& how) {
    OwnNetwork::run(
        fmt::format("ip link set dev {0} down && ip link set dev {0} {1} up", names.at(guest), how));
  }

  // Only a frame of a port's own interface, under its own name, must be accounted for.
  void pass_frame(int guest) {
    Frame frame{numbered_frame(++frames), io::monotonic_now()};
    if (!try_to_send(frame.bytes, {}, names.at(guest).c_str())) return;
    Packet got(frame.bytes.size());
    if (pollfd file{guests.at(guest).get(), POLLIN}; poll(&file, 1, 100) <= 0) return;
    ASSERT_GT(read(guests.at(guest).get(), got.data(), got.size()), 0);
    frame.to = io::monotonic_now();
    story += fmt::format(" #{}", frames);
    if (is_put(guest) && names.at(guest) == name_of(guest) && !strangers.contains(guest))
      owed.push_back(frame);
  }

  void act(int guest, int deed) {
    const bool runs = guests.contains(guest);
    if (deed == 1 || deed == 7) drain();  // As a tap does before new settings.
    if (deed == 0 && !is_put(guest)) {
      put_port(guest);
      story += " put";
    } else if (deed == 1 && is_put(guest) && random() % 2 == 0) {
      settings.mutable_ports()->erase(port_of(guest));
      watcher->set_chain(settings);
      story += " unput";
    } else if (deed <= 3 && !runs) {
      boot(guest);
      names[guest] = name_of(guest);
      strangers.erase(guest);
      story += " boot";
    } else if (deed == 4 && runs) {
      guests.erase(guest);
      story += " stop";
    } else if (deed == 5 && runs) {
      const std::string name = names[guest] == name_of(guest) ? fmt::format("x{}", guest) : name_of(guest);
      change(guest, "name " + name);
      names[guest] = name;
      story += " rename";
    } else if (deed == 6 && runs) {
      if (strangers.erase(guest) == 0) strangers.insert(guest);
      change(guest, fmt::format("address fe:00:00:00:0{}:0{}", strangers.contains(guest) ? 9 : 1, guest));
      story += " readdress";
    } else if (deed == 7) {
      settings.set_version(settings.version() + 1);
      settings.set_key(std::to_string(settings.version()));
      watcher->set_chain(settings);
      story += " key";
    } else if (deed == 8) {
      lock ? lock.reset() : void(lock.emplace());
      story += lock ? " lock" : " unlock";
    } else if (deed == 9) {
      PlayedRtnl::give_keeper_a_turn();
      story += " turn";
    } else if (runs) {
      pass_frame(guest);
    }
  }

  void check_the_logs() {
    drain();
    for (; checked_lapses < sink.lapses.size(); ++checked_lapses)
      EXPECT_GE(sink.lapses[checked_lapses].from, given_out) << "Q38: a lapse is late" << story;
    const Nanos through = watcher->audited_through();
    EXPECT_GE(through, given_out) << "Q38: it has gone back" << story;
    given_out = through;
    std::erase_if(owed, [&](const Frame& frame) {
      if (through < frame.to) return false;
      const auto covers = [&](const tap::Lapse& lapse) {
        return lapse.from <= frame.to && lapse.to >= frame.from;
      };
      const bool is_logged = std::ranges::count(sink.got[0], in_vxlan(frame.bytes, 1)) == 1;
      EXPECT_TRUE(is_logged || std::ranges::any_of(sink.lapses, covers))
          << "frame " << packet::load_be16(&frame.bytes[18]) << story;
      return true;
    });
  }

  std::mt19937 random{static_cast<uint32_t>(GetParam())};
  std::map<int, std::string> names{{1, name_of(1)}};
  std::set<int> strangers;
  std::vector<Frame> owed;
  Nanos given_out = kLongAgo;
  size_t checked_lapses = 0;
  uint16_t frames = 0;
  std::string story;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ChurningKeeperTest, testing::Range(0, 8));

TEST_P(ChurningKeeperTest, LogsNeverPassAFrameThatTheyNeitherHaveNorExcuse) {
  lock.emplace();
  for (int step = 0; step < 80 && !HasFailure(); ++step) {
    const int guest = 1 + static_cast<int>(random() % (2 + GetParam() % (kGuests - 1)));
    story += fmt::format(";{}", guest);
    act(guest, static_cast<int>(random() % 14));
    const Nanos end = io::monotonic_now() + std::array{0, 0, 3, 40}[random() % 4] * kMillisecond;
    while (io::monotonic_now() < end) {
      check_the_logs();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  lock.reset();
  drain_slowly_until([&] {
    check_the_logs();
    return owed.empty();
  });
}

}  // namespace
}  // namespace cw::kernel::keeper_test
