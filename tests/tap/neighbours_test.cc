#include "tap/neighbours.h"

#include <gmock/gmock.h>

#include <deque>

#include "tap/beat.h"

namespace cw::tap {
namespace {

class Election : public testing::Test {
 protected:
  void add(const std::string& tenant, double rate) {
    pb::Chain settings;
    settings.set_id(chains_.size() + 1);
    settings.set_tenant(tenant);
    const auto standing = [&rate = rates_.emplace_back(rate)](Nanos time) {
      return Neighbour::Standing{time, rate, std::min(rate, 900.0), false, true, true};
    };
    chains_.emplace_back(all_, settings, 1, standing).set_reader(1);
  }

  size_t carrier_after(Nanos time) {
    for (const Nanos end = now_ + time; now_ < end; now_ += 100 * kMillisecond) {
      for (Neighbour& chain : chains_) chain.keep_up(now_, 0);
    }
    return std::ranges::find_if(chains_, &Neighbour::is_carrier) - chains_.begin();
  }

  Neighbourhoods all_;
  std::deque<double> rates_;
  std::deque<Neighbour> chains_;
  Nanos now_ = 0;
};

TEST_F(Election, K85_ATenantThatMayBeShedCarriesNoOthersMacs) {
  add("flooder", 500);
  add("flooder", 5000);
  add("neighbour", 2000);
  EXPECT_EQ(carrier_after(2 * kSecond), 0);
  rates_[1] = 100'000;
  EXPECT_EQ(carrier_after(kSecond), 2);
  rates_[1] = 0;  // It is shed.
  EXPECT_EQ(carrier_after(10 * kSecond), 2);
  EXPECT_EQ(carrier_after(60 * kSecond), 0);
}

TEST_F(Election, ABusyTenantsMacsAreNotLeftToASlowChain) {
  add("busy", 500);
  add("busy", 100'000);
  add("neighbour", 80);
  EXPECT_EQ(carrier_after(2 * kSecond), 0);
}

// The first chain carries, and has begun a MAC at a long beat.
class Beat : public Election {
 protected:
  Beat() {
    add("one", 500);
    add("other", 10);
    for (; chains_[0].due() == kForever; now_ += kMillisecond) {
      for (Neighbour& chain : chains_) chain.keep_up(now_, 0);
    }
    began_ = chains_[0].due();
    Round round;
    chains_[0].carry(round, began_);
  }

  // Until the carrier is due again. With no packet of its own, a guest meets each fold.
  Nanos length() {
    while (chains_[0].due() == kForever) chains_[1].keep_up(now_ = chains_[1].next_fold(now_), 0);
    return chains_[0].due() - began_;
  }

  Nanos began_ = 0;
};

TEST_F(Beat, FallsBetweenTheVerifiersRoundsOnceItsMacIsConfirmed) {
  chains_[0].hear({.confirmed = true, .final = true}, now_);
  EXPECT_THAT(length(), testing::AllOf(testing::Gt(kBeat - kPollGrid), testing::Le(kBeat)));
  EXPECT_EQ(chains_[0].due() % kPollGrid, kBeatOffGrid);
}

TEST_F(Beat, K55_WaitsAWhileForAMacThatIsOnItsWay) {
  EXPECT_THAT(length(), testing::AllOf(testing::Gt(kBeat + kPollGrid), testing::Le(1100 * kMillisecond)));
}

TEST_F(Beat, DoesNotWaitForAJammedOne) {
  chains_[0].hear({.sent_bits = 100}, now_);
  EXPECT_LE(length(), kBeat);
}

}  // namespace
}  // namespace cw::tap
