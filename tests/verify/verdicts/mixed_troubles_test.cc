// Each seed draws a rate, a hop that reorders, a hop that stalls, a firewall's policy and a pace of
// failovers. CW_SEEDS=N runs that many seeds of each test, and CW_FIRST_SEED says from which.
#include "lab/traffic/random.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::mixed_troubles_test {
namespace {

using Datagram = PlayedChain::Datagram;

struct Troubles {
  bool tampering = false;  // Drops, injections, replays or reroutes, of packets that have no copy.
  bool copies = false;     // A tenth of the packets are one of three.
  bool restarts = false;   // Of taps, which are passive in half of the seeds.
  bool pauses = false;
  bool slow_injections = false;  // The only tampering, at rates that overflow no paused tap.
};

class Story {
 public:
  Story(uint64_t seed, Troubles troubles) : troubles_(troubles), random_(seed), chain_(seed) {
    chain_.passive = random_.chance(0.5);
    chain_.play = [this](size_t hop, const Datagram& datagram) {
      if (!harm(hop, datagram)) pass(hop, datagram, hop);
      return true;
    };
  }

  PlayedChain::Counts run() {
    plan_faults();
    const Nanos end = chain_.world.now() + kTime;
    for (uint32_t serial = kFirstUnique; chain_.world.now() < end; ++serial) {
      const bool copy = troubles_.copies && random_.chance(0.1);
      chain_.send(copy ? PlayedChain::packet(below(3), 1000)
                       : PlayedChain::packet(serial, 1000 + below(connections_)));
      chain_.world.run_for(1 + below(2 * gap_));
    }
    return chain_.findings();
  }

  std::string describe() const {
    return fmt::format("gap {} us, jitter {} us at hop {}, stall {} ms at hop {}, failover {} ms, passive {}",
                       gap_ / kMicrosecond, jitter_ / kMicrosecond, jittery_hop_, stall_ / kMillisecond,
                       stalling_hop_, failover_ / kMillisecond, chain_.passive);
  }

  PlayedChain::Counts done;

 private:
  static constexpr Nanos kTime = 20 * kSecond;
  static constexpr Nanos kStallEvery = 7 * kSecond;
  static constexpr Nanos kDrainGap = 2 * kMicrosecond;
  static constexpr uint32_t kFirstUnique = 100;
  static constexpr uint32_t kFirstForged = 5'000'000;
  static constexpr size_t kEveryHop = 9;
  static constexpr std::array kHops{"tagger>firewall", "firewall", "firewall>ids", "ids",
                                    "ids>dpi",         "dpi",      "dpi>exit"};

  int64_t below(int64_t limit) { return static_cast<int64_t>(random_.below(limit)); }
  int64_t pick(std::initializer_list<int64_t> choices) { return choices.begin()[below(std::ssize(choices))]; }

  void plan_faults() {
    sim::World& world = chain_.world;
    for (Nanos at = 0; failover_ > 0 && at < kTime + 5 * kSecond; at += 1 + below(2 * failover_))
      world.after(at, [this] { chain_.verifier->restart(); });
    for (Nanos at = below(8 * kSecond); troubles_.restarts && at < kTime;
         at += pick({50, 600, 8000, 8000}) * kMillisecond) {
      sim::Process* tap = &chain_.tap(below(PlayedChain::kExit + 1));
      world.after(at, [tap] { tap->kill(); });
      world.after(at + pick({1, 40, 500, 4000}) * kMillisecond, [tap] { tap->start(); });
    }
    for (Nanos at = below(3 * kSecond); troubles_.pauses && at < kTime;
         at += pick({150, 600, 3000}) * kMillisecond) {
      sim::Process* tap = &chain_.tap(below(PlayedChain::kExit + 1));
      world.after(at, [tap] { tap->pause(); });
      world.after(at + pick({120, 500, 4000}) * kMillisecond, [tap] { tap->resume(); });
    }
  }

  // Takes a datagram across `hop`, and has it come out of `to`.
  void pass(size_t hop, const Datagram& datagram, size_t to) {
    const Nanos now = chain_.world.now();
    const Nanos stall_ends = (now / kStallEvery + 1) * kStallEvery;
    Nanos& drained = drained_[hop];
    if (hop == stalling_hop_ && now > stall_ends - stall_) drained = std::max(drained, stall_ends);
    Nanos at = now + PlayedChain::kHopTime;
    if (hop == jittery_hop_ || jittery_hop_ == kEveryHop) at += below(jitter_);
    if (at < drained) at = drained += kDrainGap;
    chain_.deliver(to, datagram, at - now);
  }

  // Returns whether the datagram goes no further by the ordinary way.
  bool harm(size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (serial >= kFirstForged || harmed_.contains(serial)) return false;
    if (hop == PlayedChain::kFirewall) return below(100) < blocked_percent_;
    if (!troubles_.tampering || serial < kFirstUnique || below(harm_every_) > 0) return false;
    if (kind_ == Kind::kReroute && (hop % 2 == 1 || hop == PlayedChain::kLastLink)) return false;
    harmed_.insert(serial);
    if (kind_ == Kind::kDrop) {
      ++done[fmt::format("drop {}", kHops[hop])];
    } else if (kind_ == Kind::kReroute) {
      ++done[fmt::format("reroute {}", kHops[hop + 1])];
      pass(hop, datagram, hop + 2);
    } else {
      ++done[fmt::format("inject {}", kHops[hop])];
      pass(hop, datagram, hop);
      pass(hop, replays_ ? datagram : PlayedChain::packet(next_forged_++, pick({7, 1000})), hop);
    }
    return true;
  }

  Troubles troubles_;
  Random random_;
  PlayedChain chain_;
  const Nanos gap_ = troubles_.slow_injections ? pick({20, 300}) * kMillisecond
                                               : pick({200, 1000, 20'000, 300'000}) * kMicrosecond;
  const int64_t connections_ = pick({1, 5, 200});
  const Nanos jitter_ = pick({1, 300, 3000, 30'000}) * kMicrosecond;
  const size_t jittery_hop_ = pick({0, 1, 2, 3, 6, kEveryHop});
  const Nanos stall_ = pick({0, 0, 300, 2000}) * kMillisecond;
  const size_t stalling_hop_ = below(kHops.size());
  const Nanos failover_ = pick({0, 700, 4000}) * kMillisecond;
  const int64_t blocked_percent_ = pick({0, 1, 20});
  const int64_t harm_every_ = 6 * std::max<int64_t>(3, pick({30, 1000, 4000}) * kMillisecond / gap_);
  const Kind kind_ = troubles_.slow_injections
                         ? Kind::kInject
                         : std::array{Kind::kDrop, Kind::kInject, Kind::kInject, Kind::kReroute}[below(4)];
  const bool replays_ = random_.chance(0.5) && !troubles_.slow_injections;
  std::array<Nanos, kHops.size()> drained_{};
  std::set<uint32_t> harmed_;
  uint32_t next_forged_ = kFirstForged;
};

uint64_t from_environment(const char* name, uint64_t usual) {
  const char* text = std::getenv(name);
  return text == nullptr ? usual : std::stoull(text);
}

void expect_exact_findings(Troubles troubles, uint64_t seeds = 30, uint64_t slice = 0, uint64_t slices = 1) {
  const uint64_t first = from_environment("CW_FIRST_SEED", 1);
  for (uint64_t seed = first + slice; seed < first + from_environment("CW_SEEDS", seeds); seed += slices) {
    Story story(seed, troubles);
    const PlayedChain::Counts found = story.run();
    EXPECT_EQ(found, story.done) << "seed " << seed << ": " << story.describe();
  }
}

TEST(MixedTroubles, NoFalseAlarm) { expect_exact_findings({}); }
TEST(MixedTroubles, NoFalseAlarmWithRestarts) { expect_exact_findings({.restarts = true}); }
TEST(MixedTroubles, NoFalseAlarmWithPauses) { expect_exact_findings({.pauses = true}); }
TEST(MixedTroubles, EachActIsToldOnce) { expect_exact_findings({.tampering = true}); }

// These are slow, so each takes its seeds in slices.
class MixedTroublesWithCopies : public testing::TestWithParam<int> {
 public:
  static constexpr int kSlices = 6;

 protected:
  static void check(Troubles troubles) { expect_exact_findings(troubles, 30, GetParam(), kSlices); }
};
INSTANTIATE_TEST_SUITE_P(Slice, MixedTroublesWithCopies, testing::Range(0, MixedTroublesWithCopies::kSlices));

TEST_P(MixedTroublesWithCopies, NoFalseAlarm) { check({.copies = true}); }
TEST_P(MixedTroublesWithCopies, NoFalseAlarmWithRestarts) { check({.copies = true, .restarts = true}); }
TEST_P(MixedTroublesWithCopies, NoFalseAlarmWithPauses) { check({.copies = true, .pauses = true}); }

// After a pause many blocks leave the chain at once, and a replay must put each injection in the same one.
TEST(MixedTroubles, EachInjectionIsToldOnceWithPauses) {
  expect_exact_findings({.tampering = true, .pauses = true, .slow_injections = true}, 300);
}

}  // namespace
}  // namespace cw::lab::mixed_troubles_test
