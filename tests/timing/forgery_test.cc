// The bound on false matches, tried at thresholds that are low enough to count them.
#include <gtest/gtest.h>

#include "tests/timing/link.h"

namespace cw::timing {
namespace {

constexpr int kTrials = 3000;

struct Case {
  Plan plan;
  double rate;
  size_t packets;
  int one_in;  // Of the packets, gets through.
};
constexpr std::array<Case, 3> kCases = {
    {{kSlowPlan, 50, 40, 1}, {kFastPlan, 2000, 200, 1}, {kFloodPlan, 20'000, 600, 20}}};

// `forge` is given packets that carry a MAC, and returns the MAC to read them with.
void expect_bound(const std::function<Mac(const Mac&, std::vector<Passed>&, Dice&)>& forge) {
  Dice dice(1);
  for (const auto& [plan, rate, count, one_in] : kCases) {
    for (const int bits : {1, 4}) {
      int matches = 0;
      for (int trial = 0; trial < kTrials; ++trial) {
        const Mac mac = random_mac(dice);
        std::vector<Passed> packets = send(mac, plan, rate, count, dice);
        const Mac tried = forge(mac, packets, dice);
        for (Passed& packet : packets) {
          if (dice() % one_in != 0) packet.exit.reset();
        }
        matches += packets_to_confirm(tried, plan, packets, bits) > 0 ? 1 : 0;
      }
      EXPECT_LE(matches, kTrials >> bits) << rate << " packets/s, " << bits << " bits";
      EXPECT_GT(matches, 0);  // Or the trial shows nothing.
    }
  }
}

TEST(Forgery, TheTrueTimingOnAnAlteredBlock) {
  expect_bound([](const Mac&, std::vector<Passed>&, Dice& dice) { return random_mac(dice); });
}

TEST(Forgery, TheTrueMacWithTheHoldsUndone) {
  expect_bound([](const Mac& mac, std::vector<Passed>& packets, Dice&) {
    for (Passed& packet : packets) *packet.exit -= packet.left - packet.came;
    return mac;
  });
}

TEST(Forgery, RandomTiming) {
  expect_bound([](const Mac& mac, std::vector<Passed>& packets, Dice& dice) {
    for (Passed& packet : packets) *packet.exit += packet.came - packet.left + dice() % 3000;
    return mac;
  });
}

TEST(Forgery, TheTrueMacWithTheHoldsUndoneAndStalls) {
  expect_bound([](const Mac& mac, std::vector<Passed>& packets, Dice& dice) {
    int64_t backlog = 0;
    for (Passed& packet : packets) {
      backlog = dice() % 20 == 0 ? static_cast<int64_t>(dice() % 20'000) : backlog * 3 / 4;
      *packet.exit += packet.came - packet.left + backlog;
    }
    return mac;
  });
}

// One lucky cell would be worth a whole MAC if it could be listed again and again.
TEST(Forgery, AManifestThatRepeatsItsCells) {
  expect_bound([](const Mac&, std::vector<Passed>& packets, Dice& dice) {
    for (size_t i = 0; i < packets.size(); ++i) packets[i] = packets[i % (packets.size() / 5)];
    return random_mac(dice);
  });
}

// A forger who writes both the manifest and the exit times, a packet at a time. After each it is shown the
// score and the true gate, so it knows every symbol that has been bet on.
struct Forger {
  Plan plan;
  int64_t last = 0;  // The manifest's time for the packet before.
  int64_t came = 1'000'000;
  int64_t leaves = came;  // When it makes the packet seem to have left the tagger.
  bool paid = false;      // The last packet raised the score.
  int64_t opens = 0;      // When the true gate opens, by the packets so far.
};

void expect_bound_though_adaptive(const std::function<void(Forger&, Dice&)>& choose_next) {
  constexpr int kPackets = 200;
  constexpr int64_t kDelay = 700'000'000;
  Dice dice(1);
  for (const Case& each : kCases) {
    for (const int bits : {1, 5}) {
      int matches = 0;
      for (int trial = 0; trial < kTrials; ++trial) {
        const Mac mac = random_mac(dice);
        Reader reader(mac, bits, {});
        Gate gate;
        gate.last = 0;
        Forger forger{each.plan};
        for (int sent = 0; sent < kPackets && !reader.confirmed(); ++sent) {
          const double before = reader.bits();
          reader.arrive(forger.plan, forger.plan.cell_start(forger.came), forger.last);
          reader.deliver({forger.leaves + kDelay, forger.last + kDelay, 7});
          forger.opens = gate.pass(schedule_of(mac, forger.plan), forger.came);
          forger.paid = reader.bits() > before;
          choose_next(forger, dice);
        }
        matches += reader.confirmed() ? 1 : 0;
      }
      EXPECT_LE(matches, kTrials >> bits) << each.rate << " packets/s, " << bits << " bits";
      EXPECT_GT(matches, 0);
    }
  }
}

// Moves on by `gap`, and guesses that the next cell holds its packet for this level's spell, or not at all.
void guess(Forger& forger, int64_t gap, uint32_t level) {
  forger.last = std::exchange(forger.came, forger.came + gap);
  const int64_t spell_ends = forger.plan.cell_start(forger.came) + forger.plan.hold(level);
  forger.leaves = std::max({forger.came, forger.opens, spell_ends});
}

TEST(Forgery, ACellThatPaidIsShownAgain) {
  expect_bound_though_adaptive([](Forger& forger, Dice& dice) {
    if (!forger.paid || dice() % 8 == 0) guess(forger, 5000, dice() % (forger.plan.levels + 1));
  });
}

// The time at which a spell that it has seen will end is no secret, so it must earn nothing.
TEST(Forgery, PacketsAreSentIntoASpellThatHasBeenSeen) {
  expect_bound_though_adaptive([](Forger& forger, Dice& dice) {
    const bool closed = forger.opens > forger.came + forger.plan.cell();
    guess(forger, closed ? forger.plan.cell() : 5000, closed ? 0 : dice() % (forger.plan.levels + 1));
  });
}

// The gap sets the odds of a mark. The long ones also call up all of the reserve.
TEST(Forgery, GapsAndPlansAreChosenFromTheScoreSoFar) {
  expect_bound_though_adaptive([](Forger& forger, Dice& dice) {
    if (!forger.paid) forger.plan = kCases[dice() % kCases.size()].plan;
    guess(forger, forger.paid ? 200 : 200 << dice() % 10, dice() % (forger.plan.levels + 1));
  });
}

// Whatever the exit times, the wealth averages 1 over MACs.
TEST(Forgery, EveryBetIsFair) {
  constexpr int kMacs = 200'000;
  Dice dice(1);
  std::vector<Passed> packets = send(random_mac(dice), kFloodPlan, 3000, 9, dice, 500);
  for (const size_t lost : {1, 2, 4, 5, 6}) packets[lost].exit.reset();
  double total = 0;
  for (int i = 0; i < kMacs; ++i) {
    Reader reader(random_mac(dice), 100, {});
    read(reader, kFloodPlan, packets);
    total += std::exp2(reader.bits());
  }
  EXPECT_NEAR(total / kMacs, 15.0 / 16, 0.03);  // The rest is still in reserve.
}

}  // namespace
}  // namespace cw::timing
