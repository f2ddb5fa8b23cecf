// What a verifier makes of a busy chain that some of its taps shed.

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::shed_chain_test {
namespace {

using testing::IsEmpty;
using LapseKind = tap::Lapse::Kind;

void watch_in_kernel(pb::Chain& settings) {
  settings.mutable_tagger()->add_points("a:rx");
  for (pb::Function& function : *settings.mutable_functions()) {
    function.mutable_witness()->add_points("b:tx");
    function.mutable_witness()->add_points("b:rx");
  }
  settings.mutable_exit()->add_points("c:tx");
}

class ShedChain : public testing::Test {
 protected:
  static constexpr uint32_t kPerMillisecond = 60;
  static constexpr size_t kIds = 2;

  // Each hop takes a millisecond.
  void flood(Nanos time) {
    for (; time > 0; time -= kMillisecond) {
      std::vector<PlayedChain::Datagram> packets(kPerMillisecond);
      std::ranges::generate(packets, [this] { return PlayedChain::packet(serial_++); });
      for (size_t point = 0; point < 2 * PlayedChain::kExit; ++point) {
        chain.world.after(static_cast<Nanos>(point) * kMillisecond, [=, this] { pass(point, packets); });
        for (; drops_due > 0 && point == drops_after; --drops_due) packets.pop_back();
      }
      chain.world.run_for(kMillisecond);
      most_lag = std::max(most_lag, chain.lag());
    }
  }

  uint64_t chains_shed() const { return chain.verifier->program<SimVerifier>()->service.stats().chains_shed; }

  PlayedChain chain{1, {}, watch_in_kernel};
  Nanos most_lag = 0;
  std::set<size_t> overloaded;  // The places of the taps that shed it.
  int drops_due = 0;
  size_t drops_after = 0;  // This point.

 private:
  // As a kernel program and its reader would.
  void pass(size_t point, const std::vector<PlayedChain::Datagram>& packets) {
    const size_t place = (point + 1) / 2;
    const tap::Side side = point > 0 && point % 2 == 0 ? tap::Side::kOut : tap::Side::kIn;
    const Nanos now = chain.tap(place).now();
    tap::Tap& tap = chain.tap(place).program<SimTap>()->tap();
    if (overloaded.contains(place)) {
      tap.add_lapse({LapseKind::kOverloaded, tap::Side::kIn, now, now, 0, 1});
      tap.add_lapse({LapseKind::kUnlogged, side, now, now, packets.size(), 1});
    } else {
      std::vector<tap::Arrival> arrivals;
      arrivals.reserve(packets.size());
      for (const PlayedChain::Datagram& packet : packets) arrivals.push_back({packet, now});
      tap.watch(side, arrivals, now);
    }
    tap.watched_through(now, now);
  }

  uint32_t serial_ = 0;
};

TEST_F(ShedChain, H907_ASlowVerifierLosesNothing) {
  flood(kSecond);
  chain.verifier->set_disk_time(3 * kSecond);  // A side thread's step takes so long.
  flood(1500 * kMillisecond);
  chain.verifier->set_disk_time(kMillisecond);
  flood(4 * kSecond);
  EXPECT_EQ(chains_shed(), 0);
  EXPECT_LT(chain.lag(), 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  for (const Verdict& verdict : chain.saved().verdicts)
    EXPECT_TRUE(verdict.reason != Reason::kTapOverflow && !verdict.open_ended);
}

TEST_F(ShedChain, CountsAsShedWhileOneTapIsOverloaded) {
  overloaded = {kIds};
  flood(kSecond);
  EXPECT_EQ(chains_shed(), 1);
  overloaded = {};
  flood(1500 * kMillisecond);
  EXPECT_EQ(chains_shed(), 0);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(ShedChain, N4000_IsCurrentWhenItsTapsTakeItBack) {
  overloaded = {0, 1, 2, 3, 4};
  flood(5 * kSecond);
  for (; !overloaded.empty(); flood(kMillisecond)) overloaded.erase(*overloaded.rbegin());
  most_lag = 0;
  flood(5 * kSecond);
  EXPECT_LT(most_lag, 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(ShedChain, StaysCurrentWhileOneTapShedsItAndWhenThatEnds) {
  flood(kSecond);
  overloaded = {kIds};
  flood(4 * kSecond);
  overloaded = {};
  flood(2 * kSecond);
  EXPECT_LT(most_lag, 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(ShedChain, N5250_HasTheDropsBeforeTheFloodedTapsTold) {
  flood(kSecond);
  overloaded = {2, 3, 4};
  for (int drop = 0; drop < 4; ++drop) {
    flood(500 * kMillisecond);
    drops_due = 1;
  }
  flood(5 * kSecond);
  EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("drop tagger>firewall", 4)));
}

TEST_F(ShedChain, N5250_HasTheDropsOnEitherSideOfOneFloodedTapTold) {
  flood(kSecond);
  overloaded = {kIds};
  for (const size_t point : {0, 6, 0, 6}) {
    flood(500 * kMillisecond);
    drops_after = point;
    drops_due = 1;
  }
  flood(5 * kSecond);
  EXPECT_THAT(chain.findings(), testing::UnorderedElementsAre(testing::Pair("drop tagger>firewall", 2),
                                                              testing::Pair("drop dpi>exit", 2)));
}

}  // namespace
}  // namespace cw::lab::shed_chain_test
