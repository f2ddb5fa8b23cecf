#include <gmock/gmock.h>

#include <set>

#include "tests/tap/tagger_rig.h"

namespace cw::tap {
namespace {

constexpr Nanos kCallGap = 20 * kMillisecond;
constexpr Nanos kMaxDelay = 3 * kMillisecond;

size_t own_flows(const TaggerRig& rig) {
  std::set<uint64_t> flows;
  for (const TaggerRig::Block& block : rig.blocks) flows.insert(block.flow);
  return flows.size() - flows.count(kPoolFlow);
}

// One call on connection 1, among queries that each have a connection of their own.
void send_call_and_queries(TaggerRig& rig, Nanos query_gap, Nanos from, Nanos to) {
  for (Nanos now = from; now < to; now += query_gap) {
    if (now % kCallGap == 0) rig.send(1, now);
    rig.send(1001 + 2 * (now / query_gap), now);
  }
}

TEST(Tagger, AnIdleChainHasNoDeadline) {
  TaggerRig rig;
  EXPECT_EQ(rig.tagger.next_deadline(), kForever);
  rig.send_steadily(1, 1, kCallGap, 0, 3 * kSecond);
  rig.wait_until(5 * kSecond);
  EXPECT_EQ(rig.tagger.stats().flows, 1);
  rig.wait_until(4 * kSecond + kFlowExpiry);
  EXPECT_EQ(rig.tagger.stats().flows, 0);
  EXPECT_EQ(rig.tagger.next_deadline(), kForever);
}

TEST(Tagger, ALonePacketsRoundEndsInAnEmptyRunWithinASecond) {
  TaggerRig rig;
  rig.send(1, kSecond);
  rig.tagger.close_run(rig.chain);
  rig.wait_until(2 * kSecond);
  ASSERT_EQ(rig.runs.size(), 2);
  EXPECT_EQ(rig.runs[1].count, 0);
  EXPECT_EQ(rig.blocks.size(), 1);
}

TEST(Tagger, PoliciesChooseTheFlows) {
  const auto flows_under = [](pb::FlowPolicy policy) {
    TaggerRig rig(policy);
    send_call_and_queries(rig, 10 * kMillisecond, 0, 3 * kSecond);
    rig.finish(3 * kSecond);
    return own_flows(rig);
  };
  EXPECT_EQ(flows_under(pb::FLOWS_CHAIN), 0);
  EXPECT_EQ(flows_under(pb::FLOWS_AUTO), 1);
  EXPECT_EQ(flows_under(pb::FLOWS_CONNECTION), 301);
}

TEST(Tagger, AFloodStaysInThePoolAndHidesNoCall) {
  TaggerRig rig;
  send_call_and_queries(rig, 5 * kMicrosecond, 0, 3 * kSecond);
  EXPECT_EQ(rig.tagger.stats().flows, 1);
  rig.finish(3 * kSecond);
}

TEST(Tagger, CallsThatShareAProbationSlotAllGetFlows) {
  TaggerRig rig;
  for (Nanos now = 0; now < 2 * kSecond; now += kCallGap) {
    rig.send(1, now);
    rig.send(1 + (1 << 16), now + kCallGap / 2);  // Its tag has the same low bits.
  }
  EXPECT_EQ(rig.tagger.stats().flows, 2);
  rig.finish(2 * kSecond);
}

TEST(Tagger, ConnectionsPastTheLimitShareThePool) {
  TaggerRig rig(pb::FLOWS_CONNECTION, {.tick = 0, .max_flows = 10});
  rig.send_steadily(1, 50, kMillisecond, 0, 2 * kSecond);
  rig.finish(2 * kSecond);
  EXPECT_EQ(own_flows(rig), 10);
}

TEST(Tagger, AConnectionThatComesBackAfterExpiryIsANewFlow) {
  TaggerRig rig(pb::FLOWS_CONNECTION);
  rig.send(1, 0);
  rig.send_steadily(2, 1, kCallGap, 0, kFlowExpiry + 2 * kSecond);
  rig.send(1, kFlowExpiry + 2 * kSecond);
  rig.finish(kFlowExpiry + 2 * kSecond);
  EXPECT_EQ(own_flows(rig), 3);
}

TEST(Tagger, ABigRoundClosesInParts) {
  constexpr uint32_t kFlows = 5 * kFlowsPerPart;
  TaggerRig rig(pb::FLOWS_CONNECTION);
  rig.send_steadily(1, kFlows, 50 * kMicrosecond, 0, 4 * kSecond);
  rig.finish(4 * kSecond);
  EXPECT_EQ(own_flows(rig), kFlows);
  EXPECT_TRUE(std::ranges::any_of(
      rig.runs, [](const tap::Run& run) { return run.manifest.round && run.manifest.round->unfinished; }));
}

TEST(Tagger, OneTickClosesOrForgetsOnlyOnePart) {
  constexpr uint32_t kFlows = 3 * kFlowsPerPart;
  TaggerRig rig(pb::FLOWS_CONNECTION);
  rig.send_steadily(1, kFlows, kMicrosecond, 0, kFlows * kMicrosecond);
  for (size_t part = 1; part <= 3; ++part) {
    rig.tagger.tick(1200 * kMillisecond);
    EXPECT_EQ(rig.blocks.size(), part * kFlowsPerPart);
  }
  for (size_t part = 1; part <= 3; ++part) {
    rig.tagger.tick(kSecond + kFlowExpiry);
    EXPECT_EQ(rig.tagger.stats().flows, kFlows - part * kFlowsPerPart);
  }
  EXPECT_EQ(rig.tagger.next_deadline(), kForever);
}

TEST(Tagger, ATrickleGoesBackToThePool) {
  TaggerRig rig;
  rig.send_steadily(1, 1, kCallGap, 0, 2 * kSecond);
  EXPECT_EQ(rig.tagger.stats().flows, 1);
  rig.send_steadily(1, 1, kSecond, 2 * kSecond, 12 * kSecond);
  EXPECT_EQ(rig.tagger.stats().flows, 0);
}

TEST(Tagger, ATrickleThatRepeatsPacketsKeepsItsFlowUntilItStops) {
  TaggerRig rig;
  for (Nanos second = 0; second < 12; ++second) {
    rig.send(1, second * kSecond, 1 + second % 2);
    rig.send_steadily(1000 * (second + 1), 100, 10 * kMillisecond, second * kSecond, (second + 1) * kSecond);
  }
  EXPECT_EQ(rig.tagger.stats().flows, 1);
  rig.send_steadily(50'000, 1 << 20, 10 * kMillisecond, 12 * kSecond, 17 * kSecond);
  EXPECT_EQ(rig.tagger.stats().flows, 0);
  rig.finish(17 * kSecond);
  EXPECT_EQ(own_flows(rig), 1);
  EXPECT_EQ(std::ranges::count(rig.blocks, kFirstOwnFlow, &TaggerRig::Block::flow), 10);
}

TEST(Tagger, NearlyEveryRetryStaysOutOfThePool) {
  constexpr uint32_t kQueries = 10'000;
  constexpr uint32_t kRetryAfter = 500;
  TaggerRig rig;
  for (uint32_t nth = 1; nth <= kQueries; ++nth) {
    rig.send(nth, nth * 2 * kMillisecond, nth);
    if (nth > kRetryAfter && nth % 50 == 0)
      rig.send(nth - kRetryAfter, nth * 2 * kMillisecond, nth - kRetryAfter);
  }
  rig.finish(21 * kSecond);
  EXPECT_THAT(own_flows(rig), testing::AllOf(testing::Ge(180), testing::Le(190)));
}

TEST(Tagger, AFloodHidesNoStreamOfCopiesForLong) {
  TaggerRig rig;
  for (Nanos now = 0; now < 8 * kSecond; now += 100 * kMillisecond) {
    rig.send(1, now, 1);
    rig.send_steadily(1000 + now / (10 * kMicrosecond), 1 << 20, 10 * kMicrosecond, now,
                      now + 100 * kMillisecond);
  }
  EXPECT_EQ(rig.tagger.stats().flows, 1);
}

TEST(Tagger, SteadyBlocksAreLongAndAStoppedOneClosesAtTheNextRound) {
  for (const Nanos query_gap : {2500 * kMicrosecond, 4 * kMillisecond}) {
    SCOPED_TRACE(query_gap);
    TaggerRig rig;
    send_call_and_queries(rig, query_gap, 0, 6 * kSecond);
    rig.send_steadily(5000, 1 << 20, query_gap, 6 * kSecond, 8 * kSecond);
    std::erase_if(rig.blocks, [](const auto& block) { return block.flow == kPoolFlow; });
    ASSERT_GE(rig.blocks.size(), 5);
    for (size_t i = 1; i + 1 < rig.blocks.size(); ++i) {
      EXPECT_GT(rig.blocks[i].last - rig.blocks[i].first, 900 * kMillisecond);
    }
    EXPECT_GE(rig.blocks.back().last, 6 * kSecond - kCallGap);
    EXPECT_LT(rig.blocks.back().closed, 6700 * kMillisecond);
  }
}

TEST(Tagger, AFullQueueStopsTheDelaysAndNothingElse) {
  TaggerRig rig(pb::FLOWS_AUTO, {.tick = 0, .max_held = 0});
  rig.send_steadily(1, 3, kMillisecond, 0, 4 * kSecond);
  rig.finish(4 * kSecond);
  EXPECT_EQ(rig.tagger.stats().held_packets, 0);
  EXPECT_GT(rig.blocks.size(), 2);
}

TEST(Tagger, ReleasingOneChainKeepsItsOrderAndLeavesTheOthersHeld) {
  struct Discard : RunSink {
    void append(ChainId /*chain*/, tap::Run /*run*/, const PackedPackets& /*packets*/) override {}
  } sink;
  Tagger tagger(sink, {});
  const std::array chains = {&tagger.open(default_chain(1, Key{}), 1),
                             &tagger.open(default_chain(2, Key{}), 2)};
  for (TaggedChain* chain : chains) tagger.depart(*chain, {}, 0, 0);
  Nanos now = kSecond;
  tagger.tick(now);
  for (Ticket ticket = 0; ticket < 6; now += ticket < 2 ? 64 * kMicrosecond : 0) {  // Until both are closed.
    ASSERT_LT(now, 1200 * kMillisecond);
    ticket += tagger.admit(*chains[ticket % 2], ticket, now, now).held ? 1 : 0;
  }
  std::vector<Ticket> due;
  tagger.release_chain(*chains[1], due);
  tagger.release(now + kMaxDelay, due);
  EXPECT_EQ(due, std::vector<Ticket>({1, 3, 5, 0, 2, 4}));
}

timing::Report random_report(const TaggerRig& rig, std::mt19937_64& dice) {
  const auto number = [&] { return static_cast<uint32_t>(dice() >> (32 + dice() % 32)); };
  return {rig.blocks.size() - dice() % 3,
          dice() % 2 == 0,
          dice() % 2 == 0,
          number(),
          number(),
          number(),
          number()};
}

// Traffic that swings between silence, trickles and bursts, on a few connections and their fragments.
void send_random_traffic(TaggerRig& rig, uint64_t seed) {
  std::mt19937_64 dice(seed);
  Nanos now = 0;
  for (int spell = 0; spell < 12; ++spell) {
    const Nanos mean_gap = Nanos{1} << (12 + dice() % 19);
    const uint32_t connections = 1 + dice() % 12;
    for (uint64_t left = dice() % (mean_gap > 30 * kMillisecond ? 20 : 1500); left > 0; --left) {
      const uint32_t pick = dice() % connections;
      rig.send(pick / 4 * 1000 + pick % 4, now += dice() % (2 * mean_gap));
      if (dice() % 100 == 0) rig.tagger.close_run(rig.chain);
      if (dice() % 100 == 0) rig.tagger.hear(rig.chain, random_report(rig, dice), now);
    }
    if (dice() % 8 == 0) now += dice() % (2 * kFlowExpiry);
  }
  rig.finish(now);
}

TEST(Tagger, RandomTrafficKeepsItsOrderAndItsDelayLimit) {
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TaggerRig rig(static_cast<pb::FlowPolicy>(seed % 3), {.tick = 0, .reports = seed % 2 == 0});
    send_random_traffic(rig, seed);

    for (const auto& [serial, arrived, left, packet] : rig.departures) {
      ASSERT_GE(left, arrived);
      ASSERT_LE(left, arrived + kMaxDelay);
    }
    ASSERT_TRUE(std::ranges::is_sorted(rig.departures, {}, &TaggerRig::Departure::serial));
  }
}

TEST(Tagger, ABusyChainHoldsFewOfItsPacketsThoughItsVerifierIsGone) {
  TaggerRig rig(pb::FLOWS_AUTO, {.tick = 0, .reports = true});
  rig.send_steadily(1, 200, 10 * kMicrosecond, 0, 8 * kSecond);
  rig.finish(8 * kSecond);
  EXPECT_GT(rig.tagger.stats().held_packets, 0);
  EXPECT_LT(rig.tagger.stats().held_packets, rig.departures.size() / 8);
}

}  // namespace
}  // namespace cw::tap
