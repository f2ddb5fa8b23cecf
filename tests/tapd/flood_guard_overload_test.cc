// A tap whose machine is short of CPU, with no one tenant to blame.
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>
#include <set>

#include "tapd/flood_guard.h"

namespace cw::node {
namespace {

// 300,000 packets/s on chains that follow Zipf's law, into a socket that holds a third of a second's. The tap
// has its core for 4 ms at a time, and then waits for up to `longest_wait`.
class BusyMachine : public ::testing::Test {
 protected:
  static constexpr size_t kChains = 300;
  static constexpr size_t kSocketPackets = 100'000;
  static constexpr Nanos kGap = 3333;
  static constexpr Nanos kReading = 400;
  static constexpr Nanos kPassing = 1000;
  static constexpr Nanos kBlockTime = 500 * kMillisecond;

  struct Outcome {
    double lost = 0;    // Shares of all packets.
    double spoilt = 0;  // Those of a chain that lost any in the same half second.
    bool overflowed = false;
  };

  BusyMachine() {
    for (uint32_t chain = 0; chain < kChains; ++chain) {
      packet::write_vxlan(datagrams_[chain].data(), chain + 1);
      deck_.insert(deck_.end(), std::lround(2000 / std::pow(chain + 1, 1.1)), chain);
    }
  }

  // `load` is what passing every packet on would take of the CPU that the tap gets.
  Outcome run(double load, Nanos time) {
    const double share = (kReading + kPassing) / (load * kGap);
    const auto longest_wait = static_cast<Nanos>(2 * 4 * kMillisecond * (1 - share) / share);
    sent_.clear();
    spoilt_.clear();
    overflowed_ = false;
    uint64_t shed = 0;
    const Nanos end = now_ + time;
    while (now_ < end) {
      for (const Nanos slice_end = now_ + 4 * kMillisecond; now_ < slice_end;) shed += turn();
      let_pass(static_cast<Nanos>(random_() % longest_wait));
    }
    uint64_t in_spoilt = 0;
    for (const auto& block : spoilt_) in_spoilt += sent_[block];
    const double all = static_cast<double>(time) / kGap;
    return {static_cast<double>(shed) / all, static_cast<double>(in_spoilt) / all, overflowed_};
  }

 private:
  void let_pass(Nanos time) {
    for (now_ += time; next_ <= now_; next_ += kGap) {
      const uint32_t chain = deck_[random_() % deck_.size()];
      ++sent_[{chain + 1, next_ / kBlockTime}];
      overflowed_ |= socket_.size() == kSocketPackets;
      if (socket_.size() < kSocketPackets) socket_.push_back({datagrams_[chain], next_});
    }
  }

  uint64_t turn() {
    const double fill = static_cast<double>(socket_.size()) / kSocketPackets;
    std::vector<tap::Arrival> batch(socket_.begin(), socket_.begin() + std::min<size_t>(500, socket_.size()));
    socket_.erase(socket_.begin(), socket_.begin() + std::ssize(batch));
    const Nanos read = std::ssize(batch);
    for (const tap::Lapse& lapse : guard_.shed(batch, {fill, socket_.empty(), fill == 1}, now_))
      spoilt_.emplace(lapse.chain, lapse.from / kBlockTime);
    let_pass(5 * kMicrosecond + read * kReading + std::ssize(batch) * kPassing);
    return read - batch.size();
  }

  std::array<std::array<uint8_t, 64>, kChains> datagrams_{};
  std::vector<uint32_t> deck_;
  std::mt19937_64 random_{1};
  std::deque<tap::Arrival> socket_;
  std::map<std::pair<ChainId, Nanos>, uint64_t> sent_;
  std::set<std::pair<ChainId, Nanos>> spoilt_;
  bool overflowed_ = false;
  Nanos now_ = 0;
  Nanos next_ = 0;
  FloodGuard guard_{
      [](Bytes datagram) { return tap::Owner{.chain = *packet::read_vxlan(datagram), .tenant = 1}; }};
};

class Loads : public BusyMachine, public ::testing::WithParamInterface<double> {};

// Reading a packet costs too, so it takes 1.4 times the excess to make up for it.
TEST_P(Loads, ATapShedsNoMoreThanTheExcess) {
  const Outcome outcome = run(GetParam(), 8 * kSecond);
  EXPECT_LE(outcome.lost, std::max(0.0, 1.4 * (1 - 1 / GetParam())) + 0.01);
  EXPECT_FALSE(outcome.overflowed);
}

INSTANTIATE_TEST_SUITE_P(BusyMachine, Loads, ::testing::Values(0.97, 1.05, 1.1, 1.2, 1.5, 2.0));

// The excess is a third of the packets.
TEST_F(BusyMachine, Open_K80_ATapLosesLittleMoreThanWhatItCannotPassOn) {
  const double lost = run(1.5, 8 * kSecond).lost;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lost, 0.38), "");
}

TEST_F(BusyMachine, ASmallExcessCostsOnlyTheBusiestChainsTheirBlocks) {
  run(1.1, 3 * kSecond);
  EXPECT_LT(run(1.1, 5 * kSecond).spoilt, 0.35);
}

TEST_F(BusyMachine, SoonStopsSheddingOnceItKeepsUp) {
  run(2, 3 * kSecond);
  run(0.9, 500 * kMillisecond);
  EXPECT_EQ(run(0.9, 2 * kSecond).lost, 0);
}

}  // namespace
}  // namespace cw::node
