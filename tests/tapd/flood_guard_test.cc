#include "tapd/flood_guard.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace cw::node {
namespace {

// A tap that takes 0.2 us to read a packet and 1 us to pass it on, behind a socket that two chains share.
class FloodGuardTest : public ::testing::Test {
 protected:
  struct Chain {
    Chain(uint32_t vni, Nanos gap) : gap(gap) { packet::write_vxlan(datagram.data(), vni); }

    Nanos gap;
    Nanos next = 0;
    std::array<uint8_t, 64> datagram{};
    uint64_t lost = 0;  // Or still in the socket.
    uint64_t passed = 0;
    Nanos longest_wait = 0;
  };

  void let_pass(Nanos time) {
    for (now += time; std::min(loud.next, quiet.next) <= now;) {
      Chain& chain = quiet.next <= loud.next ? quiet : loud;
      ++chain.lost;
      if (socket.size() < socket_packets) socket.push_back({chain.datagram, chain.next});
      chain.next += chain.gap;
    }
  }

  void run_for(Nanos time) {
    for (const Nanos end = now + time; now < end;) {
      const double fill = static_cast<double>(socket.size()) / socket_packets;
      std::vector<tap::Arrival> batch(socket.begin(),
                                      socket.begin() + std::min(batch_packets, socket.size()));
      socket.erase(socket.begin(), socket.begin() + batch.size());
      const Nanos reading = kMicrosecond + batch.size() * 200;
      for (const tap::Lapse& lapse : guard.shed(batch, {fill, socket.empty(), fill == 1}, now))
        told[lapse.chain] += lapse.packets;
      for (const tap::Arrival& arrival : batch) {
        Chain& chain = arrival.datagram.data() == loud.datagram.data() ? loud : quiet;
        --chain.lost;
        ++chain.passed;
        chain.longest_wait = std::max(chain.longest_wait, now - arrival.time);
      }
      let_pass(reading + batch.size() * kMicrosecond);
    }
  }

  uint64_t lost(const Chain& chain) const {
    return chain.lost - std::ranges::count(socket, chain.datagram.data(),
                                           [](const tap::Arrival& each) { return each.datagram.data(); });
  }

  size_t socket_packets = 200'000;
  size_t batch_packets = 2000;
  uint32_t loud_chains = 1;  // The loud tenant's packets are of this many chains in turn, from 10 on.
  uint32_t turn = 0;
  std::map<ChainId, uint64_t> told;
  Nanos now = 0;
  Chain loud{1, 2 * kMicrosecond};
  Chain quiet{2, 20 * kMicrosecond};
  std::deque<tap::Arrival> socket;
  FloodGuard guard{[this](Bytes datagram) {
    const uint32_t vni = packet::read_vxlan(datagram).value();
    return tap::Owner{.chain = vni == 1 ? 10 + turn++ % loud_chains : vni, .tenant = vni};
  }};
};

TEST_F(FloodGuardTest, AFloodCostsOnlyItsOwnChainPackets) {
  loud.gap = 700;
  run_for(kSecond);
  quiet.longest_wait = 0;
  loud.passed = 0;
  run_for(kSecond);
  EXPECT_EQ(lost(quiet), 0);
  EXPECT_LT(quiet.longest_wait, 20 * kMillisecond);
  EXPECT_GT(lost(loud), 0);
  EXPECT_EQ(told, (std::map<ChainId, uint64_t>{{10, lost(loud)}}));
  EXPECT_GT(loud.passed, 600'000);
}

TEST_F(FloodGuardTest, AnOverloadedTapTellsAllThatItShedsAndSparesOtherTenants) {
  loud.gap = 500;
  run_for(kSecond);
  EXPECT_GT(loud.passed, 0);
  EXPECT_EQ(lost(quiet), 0);
  EXPECT_EQ(told, (std::map<ChainId, uint64_t>{{10, lost(loud)}}));
}

TEST_F(FloodGuardTest, ATenantGainsNothingByFloodingManyChains) {
  loud_chains = 100;
  loud.gap = 700;
  quiet.gap = 4 * kMicrosecond;
  run_for(kSecond);
  EXPECT_EQ(lost(quiet), 0);
  EXPECT_GT(told.size(), 50);
}

// As many small packets as a real socket holds.
TEST_F(FloodGuardTest, ASuddenFloodIsShedBeforeTheSocketOverflows) {
  socket_packets = 40'000;
  batch_packets = 64;
  run_for(kSecond / 10);
  loud.gap = 400;
  run_for(kSecond);
  EXPECT_EQ(lost(quiet), 0);
}

TEST_F(FloodGuardTest, AChainThatSendsLessIsSparedThoughItIsBusyToo) {
  loud.gap = 1400;
  quiet.gap = 4 * kMicrosecond;
  run_for(2 * kSecond);
  EXPECT_EQ(lost(quiet), 0);
  EXPECT_GT(lost(loud), 0);
}

TEST_F(FloodGuardTest, TheBacklogOfAStallIsWorkedOffWhole) {
  run_for(kSecond / 10);
  let_pass(340 * kMillisecond);
  run_for(kSecond);
  EXPECT_EQ(lost(loud) + lost(quiet), 0);
}

TEST_F(FloodGuardTest, ABurstThatFitsIsWorkedOffWhole) {
  loud.gap = 100;
  let_pass(18 * kMillisecond);
  loud.gap = kMillisecond;
  run_for(kSecond);
  EXPECT_EQ(lost(loud) + lost(quiet), 0);
}

TEST_F(FloodGuardTest, WhenAFloodStopsItsNeighbourIsNotShedInItsPlace) {
  loud.gap = 700;
  run_for(kSecond / 2);
  loud.next = kForever;
  run_for(kSecond);
  EXPECT_EQ(lost(quiet), 0);
}

TEST_F(FloodGuardTest, NothingIsShedOnceTheFloodIsOver) {
  loud.gap = 700;
  run_for(kSecond / 2);
  loud.gap = 2 * kMicrosecond;
  run_for(kSecond);
  const uint64_t in_flood = lost(loud);
  let_pass(20 * kMillisecond);
  run_for(kSecond / 2);
  EXPECT_FALSE(guard.flooded());
  EXPECT_EQ(lost(loud), in_flood);
}

}  // namespace
}  // namespace cw::node
