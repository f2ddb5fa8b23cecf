#include "lab/failover/failover.h"

#include <gmock/gmock.h>

namespace cw::lab {
namespace {

using enum ListedVerdict::State;

Differences compare(std::deque<ListedVerdict> run, bool open_ended = false) {
  const VerdictList reference{{{2, 0, 10, 1, kClean}, {3, 0, 11, 2, kTampered}, {2, 1, 12, 1, kClean}}};
  Differences differences;
  differences.add("chain", reference, {.verdicts = std::move(run), .open_ended = open_ended});
  return differences;
}

TEST(Differences, FindPlantedFaults) {
  const ListedVerdict first{2, 0, 10, 1, kClean};
  const ListedVerdict second{3, 0, 11, 2, kTampered};
  const ListedVerdict third{2, 1, 12, 1, kClean};
  EXPECT_TRUE(compare({first, second, third}).none());
  EXPECT_EQ(compare({first, third}).skipped, 1);
  EXPECT_EQ(compare({first, second, second, third}).repeated, 1);
  EXPECT_EQ(compare({second, first, third}).reordered_chains, 1);
  const ListedVerdict stray{kStrayFlow, 0, 13, 2, kTampered};
  const ListedVerdict next_stray{kStrayFlow, 1, 14, 2, kTampered};
  const VerdictList with_strays{{first, stray, second, next_stray}};
  Differences among_strays;
  among_strays.add("chain", with_strays, {{stray, first, next_stray, second}});
  EXPECT_TRUE(among_strays.none());
  among_strays.add("chain", with_strays, {{first, next_stray, second, stray}});
  among_strays.add("chain", with_strays, {{second, stray, first, next_stray}});
  EXPECT_EQ(among_strays.reordered_chains, 2);
  EXPECT_EQ(compare({first, {3, 0, 11, 1, kClean}, third}).changed, 1);
  EXPECT_EQ(compare({first, second, {2, 1, 13, 1, kClean}}).changed, 1);
  EXPECT_EQ(compare({first, second, {2, 1, 12, 3, kIntact}}).marginal, 1);
  EXPECT_EQ(compare({first, {3, 0, 11, 4, kUnknown}}, true).blinded, 2);
}

constexpr ListedVerdict kSilentBlock{2, 0, 10, 1, kUnknown, true};

TEST(Differences, N4301_OnlyAPolicyDropOfTheSameBlockMayTakeASilentFunctionsPlace) {
  const auto between = [](ListedVerdict reference, ListedVerdict run) {
    Differences differences;
    differences.add("chain", {{reference}}, {{run}});
    return differences;
  };
  const ListedVerdict blocked{2, 0, 11, 2, kIntact, false, true};
  EXPECT_EQ(between(kSilentBlock, blocked).marginal, 1);
  EXPECT_EQ(between(blocked, kSilentBlock).marginal, 1);
  EXPECT_EQ(between(kSilentBlock, {2, 0, 10, 2, kIntact}).changed, 1);
  EXPECT_EQ(between(kSilentBlock, {2, 0, 11, 2, kIntact, false, true, 7}).changed, 1);
  EXPECT_EQ(between({2, 0, 10, 1, kUnknown}, blocked).changed, 1);
  EXPECT_EQ(between({2, 0, 10, 2, kClean}, kSilentBlock).blinded, 1);
}

TEST(Untruths, AFunctionMayBeCalledSilentOnlyAsOftenAsItWas) {
  const auto is_true = [](uint64_t lone, size_t silent, uint64_t told) {
    const VerdictList list{std::deque(silent, kSilentBlock), {.policy_drops = told}};
    return untruths({.policy_drops = 10, .lone_drops = lone}, list).empty();
  };
  EXPECT_TRUE(is_true(2, 0, 10));
  EXPECT_TRUE(is_true(2, 1, 9));
  EXPECT_TRUE(is_true(2, 1, 8));
  EXPECT_FALSE(is_true(2, 1, 7));
  EXPECT_FALSE(is_true(2, 0, 9));
  EXPECT_FALSE(is_true(2, 1, 10));
  EXPECT_FALSE(is_true(0, 1, 9));
  EXPECT_FALSE(is_true(0, 1, 10));
}

TEST(Untruths, N7300_ACountMustTellEachMissingAndExtraPacket) {
  using enum Kind;
  const ChainTotals done{.packets = 10,
                         .findings = {{{kDrop, "a>b"}, 1}, {{kModify, "a>b"}, 1}, {{kReroute, "b"}, 1}}};
  const auto is_true = [&](const PacketsByDeed& deeds, const PacketsByDeed& sequels, uint64_t packets = 4,
                           bool open_ended = true) {
    const ChainTotals told{.packets = packets, .findings = deeds};
    return untruths(done, {.totals = told, .open_ended = open_ended, .sequels = sequels}).empty();
  };
  const PacketsByDeed drops{{{kDrop, "a>b"}, 3}};
  const PacketsByDeed extras{{{kInject, "a>b"}, 1}, {{kInject, "b>c"}, 1}};
  EXPECT_TRUE(is_true(drops, extras));
  EXPECT_TRUE(is_true(extras, drops));
  EXPECT_TRUE(is_true(done.findings, {}));
  EXPECT_TRUE(is_true(done.findings, extras));
  EXPECT_FALSE(is_true(done.findings, drops));
  EXPECT_FALSE(is_true(drops, extras, 11));
  EXPECT_FALSE(is_true(drops, extras, 10, false));
  EXPECT_FALSE(is_true(done.findings, {}, 4, false));
  EXPECT_FALSE(is_true({{{kDrop, "a>b"}, 2}}, extras));
  EXPECT_FALSE(is_true({{{kDrop, "b>c"}, 3}}, extras));
  EXPECT_FALSE(is_true(drops, {{{kInject, "a>b"}, 1}}));
  EXPECT_FALSE(is_true(drops, {{{kInject, "a>b"}, 2}, {{kInject, "b>c"}, 1}}));
  EXPECT_FALSE(is_true({{{kDrop, "a>b"}, 3}, {{kInject, "a>b"}, 1}}, {{{kInject, "b>c"}, 1}}));
}

// A replay guesses the path's delay afresh, so a block that was only just confirmed may not be again.
TEST(Failover, VerdictsSurviveACrashAndADisturbedMove) {
  const auto failover = Failover::prepare({.flows = 2000,
                                           .rate = 5000,
                                           .chains = 4,
                                           .servers = 1,
                                           .ledgers = 3,
                                           .gateways = 1,
                                           .duration = 5 * kSecond,
                                           .disturb_after = 2 * kSecond,
                                           .tamper = 0.002});
  ASSERT_TRUE(failover) << failover.error().message;
  for (const std::string_view name : {"none", "kill", "move_pause_old"}) {
    SCOPED_TRACE(name);
    const auto figures = (*failover)->run(*std::ranges::find(kDisturbances, name, &Disturbance::name));
    ASSERT_TRUE(figures) << figures.error().message;
    EXPECT_GT(figures->verdicts[kClean], 0);
    EXPECT_GT(figures->verdicts[kTampered], 0);
    EXPECT_EQ(figures->verdicts[kUnknown], 0);
    EXPECT_THAT(figures->untrue_chains, testing::IsEmpty());
    EXPECT_FALSE(figures->differences.wrong()) << testing::PrintToString(figures->differences.examples);
  }
}

}  // namespace
}  // namespace cw::lab
