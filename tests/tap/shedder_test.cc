#include "tap/shedder.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

namespace cw::tap {
namespace {

using testing::IsEmpty;

double kept(const Shedder& shedder, size_t chain) {
  return shedder.shed().contains(chain) ? shedder.shed().at(chain) : 1;
}

// A node that works through its watched chains' packets in the order that they came.
class Shedding : public testing::Test {
 protected:
  struct Chain {
    std::string tenant;
    double rate = 0;
    double packets = 0;
    double missed = 0;
    double timely = 0;  // Watched, and worked on within a second.
  };

  // One tenant has sixteen chains, by Zipf's law, and two neighbours have one each.
  void offer(double rate) {
    chains.resize(18, {"flooder"});
    for (size_t rank = 1; rank <= 16; ++rank) chains[rank - 1].rate = rate / 3.38 / static_cast<double>(rank);
    chains[16].tenant = "quiet", chains[16].rate = 600;
    chains[17].tenant = "lively", chains[17].rate = 20'000;
  }

  void run(Nanos length) {
    constexpr double kStep = 0.2;
    for (const Nanos end = now + length; now < end; now += Shedder::kLookEvery) {
      double offered = 0;
      for (size_t id = 0; id < chains.size(); ++id) offered += kept(shedder, id) * chains[id].rate * kStep;
      backlog = std::max(backlog + offered - capacity * kStep, 0.0);
      const double missed = std::max(backlog - room, 0.0);
      backlog -= missed;
      const auto lag = static_cast<Nanos>(backlog / capacity * kSecond);
      std::vector<Shedder::Load> loads;
      for (ChainId id = 0; Chain & chain : chains) {
        const double packets = chain.rate * kStep;
        chain.packets += packets;
        const double part = kept(shedder, id);
        chain.missed += part > 0 ? part * packets * missed / offered : packets;
        chain.timely += missed == 0 && lag < kSecond ? part * packets : 0;
        loads.push_back({id++, chain.tenant, static_cast<uint64_t>(chain.packets),
                         static_cast<uint64_t>(chain.missed), now, lag, 0, part});
      }
      shedder.look(now, loads);
      for (const auto& [id, part] : shedder.shed()) ever_shed.insert(id);
    }
  }

  double timely_share() const {
    double timely = 0;
    double packets = 0;
    for (const Chain& chain : chains) timely += chain.timely, packets += chain.packets;
    return timely / packets;
  }

  std::vector<Chain> chains;
  double capacity = 200'000;
  double room = 1e9;
  double backlog = 0;
  Nanos now = 0;
  Shedder shedder{1};
  std::set<ChainId> ever_shed;
};

TEST_F(Shedding, K56_TwiceTheLoadCostsLittleMoreThanTheExcess) {
  offer(380'000);
  run(60 * kSecond);
  EXPECT_GT(timely_share(), 0.43);
}

TEST_F(Shedding, K56_SoItDoesIfTheQueueIsTooShortToLag) {
  offer(380'000);
  room = 20'000;
  shedder = Shedder(0.5);
  run(60 * kSecond);
  EXPECT_GT(timely_share(), 0.3);
}

TEST_F(Shedding, K85_TakesOnlyFromTheBusiestTenantThoughAnothersChainIsBusierThanMostOfItsOwn) {
  offer(380'000);
  run(60 * kSecond);
  EXPECT_THAT(ever_shed, testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::Lt(16))));
}

// A ring is read in order, so the lag goes on growing after a cut, until the packets from before it are
// through.
size_t cuts_of_ring(double room) {
  constexpr Nanos kStep = kMillisecond;
  constexpr double kReadInAStep = 100;
  Shedder shedder(0.75, 3);
  std::vector<Shedder::Load> loads(16);
  for (ChainId id = 0; id < loads.size(); ++id) loads[id] = {id, "flooder"};
  std::deque<std::pair<Nanos, double>> ring;
  double waiting = 0;
  size_t cuts = 0;
  for (Nanos now = kSecond; now < 3 * kSecond; now += kStep) {
    ring.emplace_back(now, 0);
    for (Shedder::Load& load : loads) {
      constexpr int kPackets = 12;
      load.packets += kPackets;
      ring.back().second += kept(shedder, load.chain) * kPackets;
    }
    waiting += ring.back().second;
    for (double left = kReadInAStep; left > 0 && !ring.empty();) {
      const double read = std::min(left, ring.front().second);
      left -= read;
      waiting -= read;
      ring.front().second -= read;
      if (ring.front().second == 0) ring.pop_front();
    }
    if (!shedder.is_due(now)) continue;
    for (Shedder::Load& load : loads) {
      load.counted_through = now;
      load.lag = ring.empty() ? 0 : now - ring.front().first;
      load.fill = waiting / room;
      load.kept = kept(shedder, load.chain);
    }
    cuts += std::ranges::any_of(shedder.look(now, loads), [&](const Shedder::Part& part) {
      return part.kept < loads[part.chain].kept;
    });
  }
  return cuts;
}

TEST(ShedRing, K56_OneCutThatIsEnoughGetsNoSecond) {
  double room = 8000;
  for (int step = 0; step < 10; ++step, room *= 1.3) EXPECT_EQ(cuts_of_ring(room), 1) << room;
}

TEST_F(Shedding, K56_ALoneChainAtTwiceTheLoadLosesLittleMoreThanTheExcess) {
  chains = {{"flooder", 400'000}};
  run(60 * kSecond);
  EXPECT_GT(timely_share(), 0.4);
}

// Nothing is shed until the backlog has grown for some looks.
// Open: N2924
TEST_F(Shedding, Open_K85_N2924_TheStartOfAFloodMakesNoNeighbourLate) {
  offer(50'000);
  run(2 * kSecond);
  offer(1'000'000);
  run(10 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chains[16].timely, chains[16].packets), "");
}

// A tap's cut leaves half of what it could watch.
TEST_F(Shedding, H908_ABusyNeighbourThatThereWasRoomForIsNotShed) {
  shedder = Shedder(0.5);
  chains = {{"neighbour", 150'000}, {"flooder", 1000}};
  run(5 * kSecond);
  chains[1].rate = 250'000;
  run(10 * kSecond);
  EXPECT_THAT(ever_shed, testing::ElementsAre(1));
}

TEST_F(Shedding, H908_NorIsItIfTheFloodHasManyChains) {
  shedder = Shedder(0.5);
  chains.assign(11, {"flooder", 100});
  chains[0] = {"neighbour", 150'000};
  run(5 * kSecond);
  for (Chain& chain : std::span(chains).subspan(1)) chain.rate = 25'000;
  run(60 * kSecond);
  EXPECT_THAT(ever_shed, testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::Gt(0))));
}

TEST_F(Shedding, H908_NorIsItIfTheFloodGrowsSlowly) {
  shedder = Shedder(0.5);
  chains = {{"neighbour", 90'000}, {"flooder", 90'000}};
  for (; chains[1].rate < 130'000; chains[1].rate += 1000) run(kSecond);
  EXPECT_THAT(ever_shed, testing::ElementsAre(1));
}

TEST_F(Shedding, H908_ASteadyTenantIsShedIfThatIsNotEnough) {
  chains = {{"quiet", 600}, {"steady", 150'000}, {"flooder", 1000}};
  run(10 * kSecond);
  chains[2].rate = 250'000;
  capacity = 100'000;
  run(10 * kSecond);
  EXPECT_THAT(ever_shed, testing::ElementsAre(1, 2));
}

TEST_F(Shedding, H908_TheBusiestPaysThoughItsFloodCameSlowly) {
  chains = {{"neighbour", 60'000}, {"flooder", 135'000}};
  run(20 * kSecond);
  chains[0].rate = 100'000;
  run(3 * kSecond);
  EXPECT_THAT(ever_shed, testing::ElementsAre(1));
}

TEST_F(Shedding, H908_ASecondFloodIsShedToo) {
  chains = {{"quiet", 600}, {"flooder", 400'000}, {"another", 300'000}};
  run(5 * kSecond);
  EXPECT_THAT(ever_shed, testing::ElementsAre(1, 2));
}

TEST_F(Shedding, EndsWithinASpanOfTheFlood) {
  offer(380'000);
  run(10 * kSecond);
  ASSERT_THAT(shedder.shed(), testing::Not(IsEmpty()));
  offer(20'000);
  run(Shedder::kShortestSpan);
  EXPECT_THAT(shedder.shed(), IsEmpty());
}

TEST_F(Shedding, EndsWhenTheNodeHasItsCoreBack) {
  offer(380'000);
  run(10 * kSecond);
  capacity = 500'000;
  run(10 * kSecond);
  EXPECT_THAT(shedder.shed(), IsEmpty());
}

TEST_F(Shedding, ALoneChainIsStillWatched) {
  chains = {{"flooder", 400'000}};
  run(10 * kSecond);
  const double before = chains[0].timely;
  run(20 * kSecond);
  EXPECT_GT(chains[0].timely, before);
  EXPECT_LT(backlog, 2 * capacity);
}

TEST_F(Shedding, ABacklogThatShrinksIsWorkedOffWhole) {
  offer(160'000);
  run(2 * kSecond);
  backlog = 5 * capacity;
  run(60 * kSecond);
  EXPECT_THAT(ever_shed, IsEmpty());
}

TEST_F(Shedding, ALightLoadIsNeverShed) {
  chains = {{"web", 15'000}};
  capacity = 1000;
  run(30 * kSecond);
  EXPECT_THAT(ever_shed, IsEmpty());
}

// A tap and a verifier on one core, which the tap has first. The tap's ring holds 30,000 packets.
class SharedCore : public testing::Test {
 protected:
  static constexpr double kRing = 30'000;
  static constexpr Nanos kStep = 2 * kMillisecond;

  // Four neighbours have 1,000 packets a second each.
  void run(double flood, Nanos length) {
    constexpr double kSeconds = 1e-9 * kStep;
    for (const Nanos end = now + length; now < end; now += kStep) {
      double watched = 0;
      for (ChainId id = 0; id < packets.size(); ++id) {
        const double more = kSeconds * (id < 16 ? flood / 3.38 / (id + 1) : 1000);
        packets[id] += more;
        watched += kept(shedder, id) * more;
        offered += more;
      }
      const double logged = std::min(in_ring + watched, kSeconds / tap_cost);
      in_ring += watched - logged;
      most_in_ring = std::max(most_in_ring, in_ring);
      undecided = std::max(undecided + logged - (kSeconds - logged * tap_cost) / verifier_cost, 0.0);
      const auto wait = static_cast<Nanos>(undecided / watched * kStep);
      most_wait = std::max(most_wait, wait);
      timely += wait < kSecond ? watched : 0;
      if (now % (80 * kMillisecond) == 0) shedder.hear_verifier(wait, now);
      if (shedder.is_due(now)) look(static_cast<Nanos>(in_ring / watched * kStep));
    }
  }

  void look(Nanos lag) {
    std::vector<Shedder::Load> loads;
    loads.reserve(packets.size());
    for (ChainId id = 0; id < packets.size(); ++id) {
      loads.push_back({id, id < 16 ? "flooder" : "neighbour", static_cast<uint64_t>(packets[id]), 0, now, lag,
                       in_ring / kRing, kept(shedder, id)});
    }
    shedder.look(now, loads);
  }

  // Together they can watch 100,000 packets a second.
  double tap_cost = 7e-6;
  double verifier_cost = 3e-6;
  std::array<double, 20> packets{};
  double offered = 0;
  double timely = 0;
  double in_ring = 0;
  double most_in_ring = 0;
  double undecided = 0;
  Nanos most_wait = 0;
  Nanos now = 0;
  Shedder shedder{0.75, 3};
};

TEST_F(SharedCore, N4000_TheVerifierHasTimeForWhatIsWatched) {
  run(1000, 2 * kSecond);
  run(196'000, 60 * kSecond);
  EXPECT_GT(timely / offered, 0.4);
  EXPECT_THAT(shedder.shed(), testing::Each(testing::Key(testing::Lt(16))));
}

TEST_F(SharedCore, K85_AFloodIsShedBeforeTheRingIsFull) {
  run(1000, 2 * kSecond);
  run(300'000, 2 * kSecond);
  EXPECT_LT(most_in_ring, kRing * 3 / 4);
}

TEST_F(SharedCore, H907_NothingIsShedThatTheTapHasTimeFor) {
  run(120'000, 10 * kSecond);
  EXPECT_THAT(shedder.shed(), IsEmpty());
  run(196'000, 3 * kSecond);
  ASSERT_THAT(shedder.shed(), testing::Not(IsEmpty()));
  run(120'000, 15 * kSecond);
  EXPECT_THAT(shedder.shed(), IsEmpty());
}

}  // namespace
}  // namespace cw::tap
