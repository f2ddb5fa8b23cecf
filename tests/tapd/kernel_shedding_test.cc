// Which of a chain's taps shed it, in simulated time.
#include "tapd/kernel_shedding.h"

#include <gmock/gmock.h>

#include "lab/rig/sim_chain.h"

namespace cw::node::kernel_shedding_test {
namespace {

constexpr ChainId kChain = 1;
constexpr Nanos kStep = kMillisecond;
constexpr Nanos kPerPacket = 5 * kMicrosecond;  // So a core watches 200,000 a second.
constexpr double kRing = 50'000;                // Packets.

// A tap's programs, ring and thread. The chain's connections are spread evenly over the levels.
struct ModelTap : tap::Outlet {
  ModelTap(double packets_per_second, Edition edition)
      : rate(packets_per_second),
        shedding({[this] { return std::vector{traffic}; },
                  [this](ChainId /*id*/, bool shed) { only_counts = shed; },
                  [this](ChainId /*id*/, const tap::ShedPlan& plan) { level = plan.share.level; },
                  [](ChainId /*id*/, const auto& /*take*/) {}},
                 *tap) {
    pb::Chain settings = lab::sim_chain(kChain, {}, pb::FLOWS_AUTO, 1);
    settings.set_edition(edition);
    settings.mutable_exit()->set_node("tap");
    settings.mutable_exit()->add_points("a:tx");
    EXPECT_TRUE(tap->set_chain(settings, 0));
    shedding.set_chain(settings);
  }

  Route route(tap::Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes /*datagram*/) override {}

  // It gets `share` of a core while it has work.
  void step(double share, Nanos now) {
    const double came = rate * kStep / kSecond;
    const double wanted = only_counts ? 0 : came * (1 - level / double{ShedShare::kLevels});
    const double kept = std::min(wanted, kRing - backlog);
    if (is_shed) shed_at = now;
    const double read = std::min(backlog + kept, share * kStep / static_cast<double>(cost));
    backlog += kept - read;
    unlogged += came - kept;
    traffic.packets += static_cast<uint64_t>(read + came - kept);
    traffic.missed += static_cast<uint64_t>((only_counts ? came : wanted) - kept);
    traffic.through = now - static_cast<Nanos>(backlog / (only_counts ? came : wanted) * kStep);
    traffic.fill = backlog / kRing;
    shedding.look(backlog < 1, now);
    is_shed = only_counts || level > 0;
  }

  double rate;
  Nanos cost = kPerPacket;
  double backlog = 0;
  double unlogged = 0;
  bool only_counts = false;
  int level = 0;
  bool is_shed = false;
  Nanos shed_at = kLongAgo;
  kernel::Reader::Traffic traffic{kChain};
  std::unique_ptr<tap::Tap> tap = tap::Tap::make({tap::Role::kExit, "tap"}, *this);
  KernelShedding shedding;
};

class TapsOfAChain : public testing::TestWithParam<Edition> {
 protected:
  void run(Nanos time, double share_of_tagger, double share_of_exit) {
    for (const Nanos end = now + time; now < end; now += kStep) {
      tagger.step(share_of_tagger, now);
      exit.step(share_of_exit, now);
    }
  }

  void run_until_cut(double share_of_tagger, double share_of_exit) {
    for (const Nanos limit = now + 10 * kSecond; !exit.is_shed; run(kStep, share_of_tagger, share_of_exit))
      ASSERT_LT(now, limit);
  }

  Nanos now = kSecond;
  ModelTap tagger{150'000, GetParam()};
  ModelTap exit{150'000, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(, TapsOfAChain, testing::Values(tap::kSheddingEdition - 1, tap::kSheddingEdition));

TEST_P(TapsOfAChain, Q10_AFloodedOneAlwaysLogsSomeUnlessTheChainIsOlder) {
  exit.rate = 1'000'000;
  run(3 * kSecond, 1, 1);
  bool was_blind = false;
  for (const Nanos end = now + 10 * kSecond; now < end; run(kStep, 1, 1))
    was_blind |= exit.only_counts || exit.level == ShedShare::kLevels;
  EXPECT_EQ(was_blind, GetParam() < tap::kSheddingEdition);
}

TEST_P(TapsOfAChain, N5250_JunkOfAnyRateBlindsNoTapThatHasACore) {
  for (const double junk : {60'000, 150'000, 290'000, 900'000}) {
    exit.rate = tagger.rate + junk;
    run(10 * kSecond, 1, 1);
    EXPECT_GT(exit.shed_at, now - 10 * kSecond) << junk;
    EXPECT_EQ(tagger.unlogged, 0) << junk;
  }
}

TEST_P(TapsOfAChain, N5250_NorDoesAnHonestFloodThatOnlyASlowTapHasNoTimeFor) {
  run(10 * kSecond, 1, 0.5);
  EXPECT_GT(exit.shed_at, kLongAgo);
  EXPECT_EQ(tagger.unlogged, 0);
}

TEST_P(TapsOfAChain, N5250_NorDoesAHiccupAfterTheCut) {
  exit.rate *= 1.5;
  run_until_cut(1, 1);
  run(500 * kMillisecond, 1, 1);
  run(100 * kMillisecond, 0.1, 1);
  run(kSecond, 1, 1);
  EXPECT_TRUE(exit.is_shed);
  EXPECT_EQ(tagger.unlogged, 0);
}

TEST_P(TapsOfAChain, N5250_NorDoesAFloodThatTheCheaperOfTwoTapsOnACoreKeepsUpWith) {
  tagger.cost /= 2;
  run(10 * kSecond, 0.5, 0.5);
  EXPECT_GT(exit.shed_at, kLongAgo);
  EXPECT_EQ(tagger.unlogged, 0);
}

TEST_P(TapsOfAChain, N5250_OneThatSharesTheCoreButNotTheFloodGoesOnWatching) {
  tagger.rate = 40'000;
  run(10 * kSecond, 0.5, 0.5);
  EXPECT_GT(exit.shed_at, kLongAgo);
  EXPECT_EQ(tagger.unlogged, 0);
}

// Each has half a core, of which the tagger needs 60%. Junk on the last link takes the exit past its half.
TEST_P(TapsOfAChain, N5250_JunkBlindsNoTapThatKeepsUpOnASharedCore) {
  tagger.rate = exit.rate = 60'000;
  run(5 * kSecond, 0.5, 0.5);
  ASSERT_EQ(tagger.unlogged + exit.unlogged, 0);
  exit.rate += 90'000;
  run(10 * kSecond, 0.5, 0.5);
  EXPECT_GT(exit.shed_at, kLongAgo);
  EXPECT_EQ(tagger.unlogged, 0);
}

TEST_P(TapsOfAChain, N5250_OneTakesAChainBackOnceItHasTimeThoughAnotherHasNone) {
  run_until_cut(0.5, 0.5);
  run(100 * kMillisecond, 0.5, 0.5);
  ASSERT_TRUE(tagger.is_shed);
  tagger.rate = 1000;
  const Nanos calm_since = now;
  run(10 * kSecond, 0.5, 0.5);
  EXPECT_LT(tagger.shed_at, calm_since + tap::Shedder::kShortestSpan);
  EXPECT_GT(exit.shed_at, now - 3 * kSecond);
}

}  // namespace
}  // namespace cw::node::kernel_shedding_test
