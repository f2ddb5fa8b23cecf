// The verifier's part in a tap's shedding: which orders its taps get, and when.

#include "tap/pull_service.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::shed_orders_test {
namespace {

using testing::Each;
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

class ShedOrders : public testing::Test {
 protected:
  static constexpr uint32_t kPerMillisecond = 60;
  static constexpr size_t kIds = 2;

  ShedOrders() {
    until.fill(kLongAgo);
    chain.world.network().filter = [this](const sim::Packet& message) {
      for (size_t place = 0; place < until.size(); ++place) {
        if (message.to != sim_tap_address(place)) continue;
        const Result<tap::Pull> pull = tap::decode_pull(message.bytes);
        for (const tap::ShedOrder& order : pull->orders) until.at(place) = order.until;
        orders += pull->orders.size();
      }
      return Nanos{0};
    };
  }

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

  std::vector<bool> shed() {
    std::vector<bool> all;
    all.reserve(until.size());
    for (size_t place = 0; place < until.size(); ++place)
      all.push_back(chain.tap(place).now() < until.at(place));
    return all;
  }

  uint64_t chains_shed() const { return chain.verifier->program<SimVerifier>()->service.stats().chains_shed; }

  PlayedChain chain{1, {}, watch_in_kernel};
  std::array<Nanos, PlayedChain::kExit + 1> until{};  // By each tap's last order.
  size_t orders = 0;
  Nanos most_lag = 0;
  bool ids_is_overloaded = false;
  std::set<size_t> short_of_time{0, 1, 2, 3, 4};  // Only these taps follow an order.
  int drops_due = 0;
  size_t drops_after = 0;  // This point.

 private:
  // As a kernel program and its reader would.
  void pass(size_t point, const std::vector<PlayedChain::Datagram>& packets) {
    const size_t place = (point + 1) / 2;
    const tap::Side side = point > 0 && point % 2 == 0 ? tap::Side::kOut : tap::Side::kIn;
    const Nanos now = chain.tap(place).now();
    tap::Tap& tap = chain.tap(place).program<SimTap>()->tap();
    const bool is_overloaded = ids_is_overloaded && place == kIds;
    if (is_overloaded) tap.add_lapse({LapseKind::kOverloaded, tap::Side::kIn, now, now, 0, 1});
    if (is_overloaded || (short_of_time.contains(place) && now < until.at(place))) {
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

TEST_F(ShedOrders, H907_AreNotGivenForTheVerifiersSake) {
  flood(kSecond);
  chain.verifier->set_disk_time(3 * kSecond);  // A side thread's step takes so long.
  flood(1500 * kMillisecond);
  chain.verifier->set_disk_time(kMillisecond);
  flood(4 * kSecond);
  EXPECT_EQ(orders, 0);
  EXPECT_LT(chain.lag(), 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  for (const Verdict& verdict : chain.saved().verdicts)
    EXPECT_TRUE(verdict.reason != Reason::kTapOverflow && !verdict.open_ended);
}

TEST_F(ShedOrders, GoToEveryTapWhileOneOfThemIsOverloaded) {
  ids_is_overloaded = true;
  flood(kSecond);
  EXPECT_THAT(shed(), Each(true));
  EXPECT_EQ(chains_shed(), 1);
  const size_t so_far = orders;
  flood(kSecond);
  EXPECT_GE(orders, so_far + until.size()) << "An order runs out unless it is renewed";

  ids_is_overloaded = false;
  flood(1500 * kMillisecond);
  EXPECT_THAT(shed(), Each(false));
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(ShedOrders, N4000_LeaveTheChainCurrentWhenTheyEnd) {
  ids_is_overloaded = true;
  flood(5 * kSecond);
  ids_is_overloaded = false;
  most_lag = 0;
  flood(5 * kSecond);
  EXPECT_LT(most_lag, 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST_F(ShedOrders, N5250_LeaveTheDropsBeforeTheFloodedTapsTold) {
  flood(kSecond);
  short_of_time = {2, 3, 4};
  ids_is_overloaded = true;
  for (int drop = 0; drop < 4; ++drop) {
    flood(500 * kMillisecond);
    drops_due = 1;
  }
  flood(5 * kSecond);
  EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("drop tagger>firewall", 4)));
}

TEST_F(ShedOrders, N5250_LeaveTheDropsOnEitherSideOfOneFloodedTapTold) {
  flood(kSecond);
  short_of_time = {kIds};
  ids_is_overloaded = true;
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
}  // namespace cw::lab::shed_orders_test
