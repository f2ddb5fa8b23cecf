#include "tap/neighbours.h"

#include <gtest/gtest.h>

#include <deque>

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
      for (Neighbour& chain : chains_) chain.keep_up(now_);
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

}  // namespace
}  // namespace cw::tap
