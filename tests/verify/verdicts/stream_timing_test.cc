// Streams of identical packets on a link that treats them in another way than other packets.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::stream_timing_test {
namespace {

using testing::IsEmpty;

constexpr uint16_t kPort = 4500;

// A keepalive runs from 1 s on, among other packets. Times count from when those begin.
class FirstLink {
 public:
  explicit FirstLink(uint64_t seed) : chain(seed), random_(seed), seed_(seed) {}

  void rotate_key_at(Nanos time) {
    chain.world.after(time + seed_ * 37 * kMillisecond, [this] { chain.rotate_key(random_); });
  }

  void restart_at(Nanos time, size_t place, Nanos down) {
    chain.world.after(time, [=, this] { chain.tap(place).kill(); });
    chain.world.after(time + down, [=, this] { chain.tap(place).start(); });
  }

  PlayedChain::Counts run(Nanos period, Nanos lasts) {
    chain.play = std::bind_front(&FirstLink::play, this);
    chain.world.after(kSecond + seed_ * 61 * kMillisecond, [=, this] {
      chain.every(period, lasts, [this] { chain.send(PlayedChain::packet(0, kPort)); });
    });
    if (others_gap > 0)
      chain.every(others_gap, lasts + 3 * kSecond, [this] { chain.send(PlayedChain::packet(++serial_)); });
    chain.world.run_for(lasts + 3 * kSecond);
    return chain.findings();
  }

  PlayedChain chain;
  Nanos others_gap = 10'007 * kMicrosecond;
  Nanos copies_take = PlayedChain::kHopTime;
  Nanos others_take = PlayedChain::kHopTime;
  Nanos fills_from = -kSecond;  // The others' queue, evenly.
  Nanos fills_in = 1;

  // From that time on, so many copies come out after these delays instead.
  Nanos harms_from = kForever;
  size_t harms = 1;
  std::vector<Nanos> delays;
  std::vector<Nanos> harmed;  // When they were sent.

 private:
  bool play(size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != 0) return false;
    const Nanos now = chain.world.now() - began_;
    if (PlayedChain::serial(datagram) != 0) {
      const Nanos queued = others_take * std::clamp<Nanos>(now - fills_from, 0, fills_in) / fills_in;
      chain.deliver(hop, datagram, std::max(queued, PlayedChain::kHopTime));
    } else if (now < harms_from || harmed.size() == harms) {
      chain.deliver(hop, datagram, copies_take);
    } else {
      harmed.push_back(chain.tap(0).steady_wall());
      for (const Nanos delay : delays) chain.deliver(hop, datagram, delay);
    }
    return true;
  }

  Random random_;
  uint64_t seed_;
  Nanos began_ = chain.world.now();
  uint32_t serial_ = 0;
};

TEST(StreamTiming, CopiesThatAreReplayedSecondsAfterTheirDropAreNotVouchedFor) {
  for (const Nanos period : {10 * kMillisecond, 20 * kMillisecond, 50 * kMillisecond}) {
    for (const Nanos gap : {1500 * kMillisecond, 4 * kSecond}) {
      for (uint64_t seed = 1; seed <= 3; ++seed) {
        FirstLink link(seed);
        link.harms_from = 4 * kSecond;
        link.harms = 5;
        link.delays = {gap};
        link.run(period, 10 * kSecond);
        ASSERT_EQ(link.harmed.size(), 5);
        for (const Nanos sent : link.harmed)
          EXPECT_FALSE(vouches(link.chain.block_of(kPort, sent))) << period << " " << gap << " " << seed;
      }
    }
  }
}

PlayedChain::Counts hold_a_quick_copy(uint64_t seed, Nanos lead) {
  FirstLink link(seed);
  link.others_take = lead;
  link.harms_from = 4 * kSecond;
  link.delays = {10 * kSecond};
  const PlayedChain::Counts findings = link.run(50 * kMillisecond, 18 * kSecond);
  EXPECT_FALSE(vouches(link.chain.block_of(kPort, link.harmed.at(0))));
  return findings;
}

TEST(StreamTiming, Open_N701_AQuickStreamHidesNoDrop) {
  const PlayedChain::Counts findings = hold_a_quick_copy(1, 20 * kMillisecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(findings.empty()), "");
}

// The later copies could be the earlier ones, and still be ahead of the other packets.
TEST(StreamTiming, Open_N706_AStreamThatLeadsByOverItsPeriodHidesNoDrop) {
  const PlayedChain::Counts findings = hold_a_quick_copy(1, 200 * kMillisecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(findings.empty()), "");
}

TEST(StreamTiming, N703_AQueueMayFillBesideAStream) {
  FirstLink link(1);
  link.others_take = 200 * kMillisecond;
  link.fills_from = 3 * kSecond;
  link.fills_in = 2 * kSecond;
  EXPECT_THAT(link.run(20 * kMillisecond, 10 * kSecond), IsEmpty());
}

TEST(StreamTiming, N704_ANewKeyAccusesNoQuickStream) {
  std::vector<uint64_t> accused;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    FirstLink link(seed);
    link.others_take = 200 * kMillisecond;
    link.rotate_key_at(4 * kSecond);
    const PlayedChain::Counts findings = link.run(50 * kMillisecond, 11 * kSecond);
    if (findings.empty()) continue;
    accused.push_back(seed);
    EXPECT_THAT(findings, testing::ElementsAre(testing::Pair("drop tagger>firewall", testing::Le(8))))
        << seed;
  }
  EXPECT_THAT(accused, IsEmpty());
}

// Neither the link's own queues nor a new verifier excuses them.
TEST(StreamTiming, ADropOfTheLastCopiesIsTold) {
  for (const Nanos copies_take : {PlayedChain::kHopTime, 200 * kMillisecond}) {
    for (const Nanos others_take : {PlayedChain::kHopTime, 200 * kMillisecond}) {
      for (const bool new_verifier : {false, true}) {
        for (uint64_t seed = 1; seed <= 3; ++seed) {
          FirstLink link(seed);
          link.copies_take = copies_take;
          link.others_take = others_take;
          if (new_verifier) link.chain.world.after(6 * kSecond, [&] { link.chain.verifier->restart(); });
          link.harms_from = 14'920 * kMillisecond + seed * 61 * kMillisecond;
          link.harms = 2;
          EXPECT_GE(link.run(50 * kMillisecond, 14 * kSecond)["drop tagger>firewall"], 2)
              << fmt::format("{} {} {} {}", copies_take, others_take, new_verifier, seed);
          EXPECT_EQ(link.harmed.size(), 2);
        }
      }
    }
  }
}

TEST(StreamTiming, N702_ADropJustAfterATaggersRestartIsNoInjection) {
  std::vector<uint64_t> accused;
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    FirstLink link(seed);
    link.others_gap = 16'667 * kMicrosecond;
    link.copies_take = link.others_take = 8 * kMillisecond;
    link.restart_at(4 * kSecond, 0, 20 * kMillisecond);
    link.harms_from = 4 * kSecond + seed * 20 * kMillisecond;
    if (link.run(10 * kMillisecond, 11 * kSecond).contains("inject tagger>firewall")) accused.push_back(seed);
  }
  EXPECT_THAT(accused, IsEmpty());
}

// Nothing else is sent. Long after that tap's restart, the link sends some copies again just before the next.
uint64_t replays_told(size_t place, size_t replays) {
  FirstLink link(1);
  link.others_gap = 0;
  link.restart_at(5 * kSecond, place, 100 * kMillisecond);
  link.harms_from = 40 * kSecond;
  link.harms = replays;
  link.delays = {PlayedChain::kHopTime, 1150 * kMillisecond};
  return link.run(1400 * kMillisecond, 60 * kSecond)["inject tagger>firewall"];
}

TEST(StreamTiming, ARestartFurtherDownExcusesNoLaterReplay) { EXPECT_EQ(replays_told(3, 10), 10); }

TEST(StreamTiming, ARestartBesideAHopExcusesOnlyWhatThatCouldHold) { EXPECT_GE(replays_told(1, 10), 8); }

TEST(StreamTiming, K31_ARestartBesideAHopExcusesNoLaterReplay) { EXPECT_EQ(replays_told(1, 1), 1); }

}  // namespace
}  // namespace cw::lab::stream_timing_test
