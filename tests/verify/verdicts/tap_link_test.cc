#include "tests/verify/verdicts/expect.h"

namespace cw::lab::tap_link_test {
namespace {

TEST(TapLink, BacksOffFromADeadTapAndFindsItAgain) {
  Rig rig({.rate = 3000});
  rig.run_traffic(2 * kSecond);
  rig.tap(2).kill();
  rig.run_traffic(5 * kSecond);
  int attempts = 0;
  rig.world().network().filter = [&](const sim::Packet& packet) {
    attempts += packet.to == rig.tap(2).address() ? 1 : 0;
    return Nanos{0};
  };
  rig.run_traffic(20 * kSecond);
  EXPECT_LE(attempts, 20);
  rig.tap(2).start();
  attempts = 0;
  rig.run_traffic(1750 * kMillisecond);
  EXPECT_GT(attempts, 0);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

// Only a packet that is missing, even by policy, needs the clocks to be close.
TEST(TapLink, KeepsUpOverALongRoundTrip) {
  Rig rig({.rate = 500, .path = {.firewall_drops = 0}});
  rig.world().network().weather.delay = 75 * kMillisecond;
  rig.verifier().restart();
  rig.run_traffic(25 * kSecond);
  EXPECT_LT(rig.lag(), 2 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_GT(share(audit.clean_blocks, audit.blocks), 0.9);
}

TEST(TapLink, ProvesTamperingOverALongRoundTrip) {
  for (const Nanos delay : {75 * kMillisecond, 300 * kMillisecond}) {
    Rig rig({.rate = 500, .tamper = {.packets = 0.005}});
    rig.world().network().weather.delay = delay;
    rig.verifier().restart();
    rig.run_traffic(20 * kSecond);
    const Audit audit = rig.finish();
    EXPECT_THAT(audit.wrong, testing::IsEmpty());
    for (const Audit::Acts& acts : audit.acts) {
      EXPECT_GT(acts.done, 0);
      EXPECT_EQ(acts.tampered, acts.done) << delay;
    }
  }
}

// The delays are all in one direction, which puts two clocks as far apart as they can be.
TEST(TapLink, ARoughClockGivesNoWrongVerdict) {
  for (const Nanos delay : {150 * kMillisecond, 600 * kMillisecond}) {
    Rig rig({.rate = 500, .tamper = {.packets = 0.001}});
    rig.world().network().filter = [&](const sim::Packet& packet) {
      return packet.to == rig.tap(1).address() || packet.from == rig.tap(2).address() ? delay : 0;
    };
    rig.verifier().restart();
    rig.run_traffic(25 * kSecond);
    EXPECT_LT(rig.lag(), 10 * kSecond);
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  }
}

TEST(TapLink, ASlowSpellAtItsStartCostsNoProof) {
  Rig rig({.rate = 1000, .tamper = {.packets = 0.002}});
  rig.run_traffic(2 * kSecond);
  rig.world().network().weather.delay = 70 * kMillisecond;
  rig.verifier().restart();
  rig.run_traffic(2 * kSecond);
  rig.world().network().weather = {};
  rig.run_traffic(2 * kSecond);
  expect_all_caught(rig.finish());
}

// Counts the packets of one log.
class Counter final : public verify::TapLink::Reader {
 public:
  explicit Counter(std::string tenant) : tenant_(std::move(tenant)) {}

  const std::string& tenant() const override { return tenant_; }
  void on_start(size_t, const tap::LogStart&, Nanos) override { ++starts; }
  void on_runs(size_t, std::vector<tap::Run> runs, Nanos) override {
    for (const tap::Run& run : runs) packets += run.count;
    hear_runs();
  }
  void on_evidence(size_t, tap::Evidence) override { ++answers; }
  void on_hurried(size_t) override {}
  void on_lapse() override {}
  void on_end() override {}
  void on_clock_jump() override {}
  void on_held() override {}
  void expect_runs(size_t) const override {}

  verify::TapLink::Feed feed{
      .reader = this, .settings_version = 1, .next = {.key = {.chain = 1}}, .role = tap::Role::kExit};
  std::function<void()> hear_runs = [] {};
  int starts = 0;
  int answers = 0;
  uint64_t packets = 0;

 private:
  std::string tenant_;
};

class LinkAlone : public testing::Test {
 protected:
  LinkAlone() { rig_.verifier().kill(); }

  std::shared_ptr<verify::TapLink> link(const std::string& name) {
    return std::make_shared<verify::TapLink>(rig_.world().add(name), 1, rig_.tap(4).address(),
                                             [](auto&, bool) {});
  }

  Rig rig_{{.rate = 3000}};
};

TEST_F(LinkAlone, APausedFeedGoesOnWhereItStopped) {
  Counter paused("acme");
  Counter steady("acme");
  const auto one = link("one:1");
  const auto other = link("other:1");
  one->subscribe(paused.feed);
  other->subscribe(steady.feed);
  for (int round = 0; round < 60; ++round) {
    for (const auto& each : {one, other}) each->poll();
    if (round % 20 == 5) one->pause(paused.feed);  // With a pull in flight.
    if (round % 20 == 15) {
      EXPECT_LT(paused.packets + 1000, steady.packets);
      EXPECT_LT(one->through(paused.feed), one->through() - 800 * kMillisecond);
      one->unpause(paused.feed);
    }
    round < 58 ? rig_.run_traffic(100 * kMillisecond) : rig_.world().run_for(kSecond);
  }
  EXPECT_EQ(paused.packets, steady.packets);
  EXPECT_EQ(paused.starts, 1);
}

// An idle chain takes its feeds' progress for its own until it hears of a run.
TEST_F(LinkAlone, AFeedThatGoesOnIsNoFurtherUntilItsRunsAreRead) {
  Counter reader("acme");
  const auto one = link("one:1");
  const auto poll_for_a_second = [&] {
    for (int round = 0; round < 10; ++round) {
      one->sweep();
      one->poll();
      rig_.run_traffic(100 * kMillisecond);
    }
  };
  one->subscribe(reader.feed);
  poll_for_a_second();
  one->pause(reader.feed);
  const Nanos paused_at = one->through(reader.feed);
  poll_for_a_second();

  std::vector<Nanos> claimed;
  reader.hear_runs = [&] { claimed.push_back(one->through(reader.feed)); };
  one->unpause(reader.feed);
  poll_for_a_second();
  ASSERT_FALSE(claimed.empty());
  EXPECT_EQ(claimed.front(), paused_at);
}

TEST_F(LinkAlone, ATenantsQuestionDoesNotWaitBehindAnothersThousands) {
  Counter flood("zeta");
  Counter neighbour("acme");
  neighbour.feed.next.key.chain = 2;
  const auto shared = link("one:1");
  for (Counter* reader : {&flood, &neighbour}) shared->subscribe(reader->feed);
  for (uint64_t run = 0; run < 5000; ++run) shared->ask(flood.feed, {.run = run});
  shared->ask(neighbour.feed, {});
  ASSERT_TRUE(rig_.world().run_until([&] { return neighbour.answers == 1; }, kSecond));
  EXPECT_LT(flood.answers, 256);
  EXPECT_TRUE(rig_.world().run_until([&] { return flood.answers == 5000; }, kSecond));
}

// After a new key every run of every quiet chain is fetched.
TEST(TapLink, P27_AQuietChainsRunsAreFetchedManyAtATime) {
  Rig rig({.rate = 10, .shares = {.dns = 1, .rtp = 0, .tcp = 0}});
  Counter quiet("acme");
  const auto link = std::make_shared<verify::TapLink>(rig.world().add("one:1"), 1, rig.tap(4).address(),
                                                      [](auto&, bool) {});
  link->subscribe(quiet.feed);
  for (int round = 0; round < 8; ++round) {
    link->sweep();
    link->poll();
    rig.run_traffic(250 * kMillisecond);
  }
  ASSERT_GT(quiet.packets, 0);
  int pulls = 0;
  rig.world().network().filter = [&](const sim::Packet& packet) {
    pulls += packet.from == "one:1" ? 1 : 0;
    return Nanos{0};
  };
  for (int nth = 0; nth < 2400; ++nth) link->ask(quiet.feed, {.log = quiet.feed.next.log});
  ASSERT_TRUE(rig.world().run_until([&] { return quiet.answers == 2400; }, kSecond));
  EXPECT_LT(pulls, 20);
}

// The exit can send 500 kbit/s. One tenant asks for far more runs than that carries.
TEST_F(LinkAlone, V1105_ATenantsFetchesHoldBackNoNews) {
  constexpr Nanos kForAByte = 16 * kMicrosecond;
  rig_.run_traffic(10 * kSecond);
  Counter greedy("zeta");
  const auto shared = link("one:1");
  shared->subscribe(greedy.feed);
  Nanos oldest = 0;
  const auto poll_for = [&](Nanos time) {
    for (; time > 0; time -= 250 * kMillisecond) {
      shared->sweep();
      shared->poll();
      rig_.world().run_for(250 * kMillisecond);
      oldest = std::max(oldest, rig_.world().find("one:1")->now() - std::max<Nanos>(shared->through(), 0));
    }
  };
  poll_for(kSecond);
  Nanos busy_until = 0;
  rig_.world().network().filter = [&](const sim::Packet& packet) -> Nanos {
    const Nanos now = rig_.world().now();
    if (packet.is_reply) busy_until = std::max(busy_until, now) + std::ssize(packet.bytes) * kForAByte;
    return packet.is_reply ? busy_until - now : 0;
  };
  for (uint64_t nth = 0; nth < 5000; ++nth)
    shared->ask(greedy.feed, {.log = greedy.feed.next.log, .run = nth % 20});
  poll_for(8 * kSecond);
  oldest = 0;
  poll_for(20 * kSecond);
  EXPECT_LT(oldest, kSecond);
  EXPECT_GT(greedy.answers, 50);
}

}  // namespace
}  // namespace cw::lab::tap_link_test
