#include "tests/kernel/stalls_fixture.h"

// One connection comes on several CPUs at once, faster than one CPU can let it go.
namespace cw::kernel {
namespace {

class SpreadTest : public SlowCpuGatesTest {
 protected:
  // Enough to fill a parking queue twice.
  static constexpr uint32_t kInAll = 3 * kMostParked;

  void SetUp() override {
    SlowCpuGatesTest::SetUp();
    if (IsSkipped() || HasFailure()) return;
    if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
    if (is_emulated()) GTEST_SKIP() << "an emulator is too slow for it";
    is_harmed = true;
    add_bridge_and_cable();
    for (int cpu = 0; cpus.size() < 4 && cpu < CPU_SETSIZE; ++cpu) {
      if (CPU_ISSET(cpu, &all_cpus)) cpus.push_back(cpu);
    }
    slow_down(kAnyCpu, 1, 20 * kMicrosecond);
    const int room = 1 << 28;
    setsockopt(socket->fd(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
  }

  // Each thread numbers its datagrams with a chain of its own, which a plain point does not look at.
  void flood_while(const std::function<void()>& meanwhile, uint32_t frames = kInAll) {
    std::vector<std::jthread> threads;
    begun = 0;
    for (uint32_t each = 0; each < cpus.size(); ++each) {
      Numbers& numbers = offered[each + 1];
      const size_t before = numbers.size();
      while (numbers.size() < before + frames / cpus.size()) numbers.push_back(sent++);
      threads.emplace_back([this, each, numbers = std::span(numbers).subspan(before)] {
        move_to(cpus[each]);
        for (const uint32_t number : numbers) {
          ::send(sender.get(), datagram(each + 1, number).data(), kDatagramSize, 0);
          ++begun;
        }
      });
    }
    while (begun < frames / 4) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    meanwhile();
  }

  void expect_all_in_their_senders_order() {
    ASSERT_NO_FATAL_FAILURE(wait_until([&] { return read_at.size() == sent; }));
    EXPECT_TRUE(delivered == offered);
  }

  std::vector<int> cpus;
  std::atomic<uint32_t> begun = 0;
};
INSTANTIATE_TEST_SUITE_P(Points, SpreadTest, testing::Values("b:rx", "a:tx"));

TEST_P(SpreadTest, Q8_ItsParkingQueueCatchesUp) {
  start({{1, kShut}});
  flood_while([] {});
  expect_all_in_their_senders_order();
  EXPECT_THAT(stats().overtakings, IsEmpty());
  EXPECT_GT(stats().held, 0);
}

TEST_P(SpreadTest, N8153_OneBurstOfWaitsOnlyRestsTheGate) {
  start({{1, kShut}});
  flood_while([] {}, 2000);
  expect_all_in_their_senders_order();
  EXPECT_EQ(stats().harms, 0);
  const uint64_t held = stats().held;
  wait_until([&] { return send(), stats().held > held; });
}

TEST_P(SpreadTest, N8153_AChainThatKeepsCpusWaitingIsDistrusted) {
  start({{1, kShut}});
  wait_until([&] {
    flood_while([] {}, 8000);
    return stats().harms > 0;
  });
  expect_all_in_their_senders_order();
  EXPECT_THAT(stats().overtakings, IsEmpty());
}

TEST_P(SpreadTest, Q4_AStopLosesNone) {
  start({{1, kShut}});
  flood_while([&] { watcher.reset(); });
  expect_all_in_their_senders_order();
}

TEST_P(SpreadTest, Q4_NorDoesTheChainsRemoval) {
  start({{1, kShut}});
  flood_while([&] { watcher->remove_chain(1); });
  expect_all_in_their_senders_order();
}

TEST_P(SpreadTest, Q4_NorAKillAndARestart) {
  start_child(kShut);
  flood_while([&] {
    end_child();
    start({{1, {}}});
  });
  expect_all_in_their_senders_order();
}

}  // namespace
}  // namespace cw::kernel
