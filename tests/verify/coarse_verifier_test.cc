// Plays generated links through real tallies to a CoarseVerifier.
#include "verify/coarse_verifier.h"

#include <gmock/gmock.h>

#include <random>

namespace cw::verify::coarse_verifier_test {
namespace {

constexpr Nanos kLength = 16 * kSecond;
constexpr Nanos kError = kMillisecond;

struct Link {
  uint64_t seed = 1;
  Nanos apart = kMillisecond;
  Nanos delay = kMillisecond;
  Nanos spread = 0;  // Of the delays of four paths.
  int drops = 0;
  int injections = 0;
  int junk = 0;     // For each packet, for two seconds.
  int streams = 0;  // Of copies. Each overtakes, or is overtaken, by just the time between them.
  bool misses = false;
  int instances = 1;  // At each end. Copies take any.
  Nanos deeds_from = 7 * kSecond;
};

struct Told {
  int64_t drops = 0;
  int64_t injections = 0;
  int64_t junk = 0;  // That there was.
};

class Played {
 public:
  explicit Played(const Link& link) : link_(link), random_(link.seed) {}

  Told play() {
    Told told{.junk = make_packets()};
    pb::Chain chain;
    chain.mutable_tagger()->set_node("a");
    chain.mutable_exit()->set_node("b");
    chain.set_key(std::string(Key::kSize, 'k'));
    for (int instance = 1; instance < link_.instances; ++instance) {
      for (pb::Tap* tap : {chain.add_more_taggers(), chain.add_more_exits()}) tap->set_instance(instance);
    }
    CoarseVerifier verifier(chain, {});
    std::vector<std::vector<Sighting>> logs(2 * link_.instances);
    for (size_t end = 0; end < ends_.size(); ++end) {
      for (const Sighting& each : ends_.at(end))
        logs[end * link_.instances + random_() % link_.instances].push_back(each);
    }
    for (size_t log = 0; log < logs.size(); ++log)
      verifier.start(log, {.log = 1, .since = kLongAgo}, 0, kError);
    verifier.advance(-kSecond, kLongAgo);
    for (size_t log = 0; log < logs.size(); ++log) give(log, logs[log], verifier);
    verifier.advance(kLength + 12 * kSecond, kLongAgo);
    Verdict verdict{.flow = kStrayFlow};
    verifier.take_report().value().stray.notes.tell_findings(verdict);
    for (const Finding& found : verdict.findings)
      (found.kind == Kind::kDrop ? told.drops : told.injections) += found.packets + found.sequels;
    return told;
  }

 private:
  Nanos between(Nanos from, Nanos to) { return from + static_cast<Nanos>(random_() % (to - from)); }
  Digest digest() { return random_() & kDigestMask; }

  int64_t make_packets() {
    auto& [in, out] = ends_;
    int64_t junk = 0;
    for (Nanos time = kMillisecond; time < kLength; time += link_.apart) {
      in.push_back({digest(), time});
      out.push_back({in.back().digest, time + link_.delay + link_.spread * between(0, 4) / 3});
      for (int each = 0; each < link_.junk && time / kSecond / 2 == 4; ++each, ++junk)
        out.push_back({digest(), time});
    }
    const auto some_time = [&] { return between(link_.deeds_from, 12 * kSecond); };
    for (int each = 0; each < link_.drops; ++each) in.push_back({digest(), some_time()});
    for (int each = 0; each < link_.injections; ++each) out.push_back({digest(), some_time()});
    for (int each = 0; each < link_.streams; ++each) {
      const Digest copied = digest();
      const Nanos period = between(1, 2) * kMillisecond << between(0, 10);
      const Nanos delay = link_.delay + (period <= link_.delay && each % 2 == 0 ? -period : period);
      for (Nanos time = between(0, 8 * kSecond), end = time + between(0, 8 * kSecond); time < end;
           time += period) {
        in.push_back({copied, time});
        out.push_back({copied, time + delay});
      }
    }
    return junk;
  }

  void give(size_t end, std::vector<Sighting>& packets, CoarseVerifier& verifier) {
    std::ranges::stable_sort(packets, {}, &Sighting::time);
    if (link_.misses) {
      const Nanos from = between(0, kLength);
      const Nanos to = from + between(0, 200 * kMillisecond);
      const size_t missed =
          std::erase_if(packets, [&](const Sighting& each) { return from <= each.time && each.time <= to; });
      verifier.add(end,
                   tap::Lapse{.kind = tap::Lapse::Kind::kUnlogged, .from = from, .to = to, .packets = missed},
                   0, kError);
    }
    const Nanos offset = between(-kError, kError);
    for (auto next = packets.begin(); next != packets.end();) {
      tap::Run run{.first = next->time};
      tap::PackedPackets packed;
      const Nanos pulled = run.first + between(1, 100 * kMillisecond);
      for (; next != packets.end() && run.count < tap::kMaxRunPackets && next->time < pulled;
           ++next, ++run.count) {
        packed.add(*next, {});
        run.last = next->time;
      }
      verifier.add(end, tap::Tally::of(run, packed, {verifier.wanted(end).marks}), offset, kError);
    }
  }

  Link link_;
  std::mt19937_64 random_;
  std::array<std::vector<Sighting>, 2> ends_;
};

class AnyLink : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, AnyLink, testing::Range(0, 4));

TEST_P(AnyLink, IsNeverToldOfMoreThanItDid) {
  for (uint64_t seed = 150 * GetParam(); seed < 150 * (GetParam() + 1U); ++seed) {
    std::mt19937_64 random(~seed);
    const auto maybe = [&](int most) { return random() % 2 == 0 ? 0 : static_cast<int>(random() % most); };
    const Link link{seed,
                    200 * kMicrosecond << random() % 11,
                    (1 + maybe(2000)) * kMillisecond,
                    maybe(300) * kMillisecond,
                    maybe(40),
                    maybe(40),
                    maybe(3),
                    maybe(30),
                    maybe(2) != 0,
                    1 + maybe(3),
                    maybe(7) * kSecond};
    const Told told = Played(link).play();
    EXPECT_LE(told.drops, link.drops) << seed;
    EXPECT_LE(told.injections, link.injections + told.junk) << seed;
    if (link.misses) continue;
    EXPECT_EQ(told.drops, link.drops) << seed;
    EXPECT_EQ(told.injections, link.injections + told.junk) << seed;
  }
}

TEST(CoarseCount, TellsEachDropAtAnyRate) {
  for (const Nanos apart : {10 * kMicrosecond, kMillisecond, 30 * kMillisecond, kSecond})
    EXPECT_EQ(Played({.apart = apart, .drops = 15}).play().drops, 15) << apart;
}

TEST(CoarseCount, TellsDropsFromItsFirstSecondOn) {
  EXPECT_EQ(Played({.drops = 40, .deeds_from = kSecond}).play().drops, 40);
}

TEST(CoarseCount, TellsEachDropOnALinkThatReorders) {
  EXPECT_EQ(Played({.apart = 20 * kMicrosecond, .spread = kMillisecond, .drops = 15}).play().drops, 15);
}

TEST(CoarseCount, TellsEachDropBesideStreamsOfCopies) {
  EXPECT_EQ(Played({.apart = 100 * kMicrosecond, .drops = 15, .streams = 3}).play().drops, 15);
}

TEST(CoarseCount, N4150_TellsEachDeedBetweenBusyInstancesOnALinkThatIsNeverQuiet) {
  const Told told = Played({.apart = 20 * kMicrosecond,
                            .spread = 2 * kSecond,
                            .drops = 5000,
                            .injections = 5000,
                            .junk = 3,
                            .streams = 200,
                            .instances = 3,
                            .deeds_from = kMillisecond})
                        .play();
  EXPECT_EQ(told.drops, 5000);
  EXPECT_EQ(told.injections, 5000 + told.junk);
}

TEST(CoarseCount, TellsEachInjection) {
  EXPECT_EQ(Played({.injections = 15}).play().injections, 15);
  const Told told = Played({.junk = 200}).play();
  EXPECT_EQ(told.injections, told.junk);
}

// A stream of copies is one period late, and its first entry is unlogged. So each exit takes the next entry,
// and the last, 20 s later, finds none.
TEST(CoarseTransit, RecallsCopiesThatMetAShadow) {
  for (const bool has_shadow : {true, false}) {
    decide::Transit transit({.limit = 3 * kSecond, .kept = 3 * kSecond});
    std::vector<decide::Transit::Deeds> deeds;
    const std::array<uint64_t, 1> name{7};
    for (Nanos now = kSecond; now <= 21 * kSecond; now += kSecond) {
      transit.advance(now, deeds);
      if (now <= 20 * kSecond) transit.enter({name}, {now, now});
      transit.leave({name}, {now, now}, has_shadow && now == kSecond, deeds);
    }
    EXPECT_EQ(deeds.size(), has_shadow ? 0 : 1);
    transit.advance(28 * kSecond, deeds);
    transit.leave({name}, {28 * kSecond, 28 * kSecond}, false, deeds);
    EXPECT_EQ(deeds.size(), has_shadow ? 1 : 2);
  }
}

// Linux gives each packet another IP id on its way.
TEST(CoarseCount, N6001_AnAliasExcusesNoOtherPacket) {
  pb::Chain chain;
  chain.mutable_tagger()->set_node("a");
  chain.mutable_exit()->set_node("b");
  chain.set_key(std::string(Key::kSize, 'k'));
  CoarseVerifier verifier(chain, {});
  const auto give = [&](size_t end, const std::vector<Digest>& digests, std::vector<tap::Alias> aliases) {
    tap::PackedPackets packets;
    for (const Digest digest : digests) packets.add(Sighting{digest, kSecond}, {});
    const tap::Run run{.count = static_cast<uint32_t>(digests.size()),
                       .first = kSecond,
                       .last = kSecond,
                       .aliases = std::move(aliases)};
    verifier.add(end, tap::Tally::of(run, packets, {}), 0, kError);
  };
  for (const size_t end : {0, 1}) verifier.start(end, {.log = 1, .since = kLongAgo}, 0, kError);
  verifier.advance(-kSecond, kLongAgo);
  // 4 is dropped, and 15 is injected. The first 13 entered as 3, and the second as it is.
  give(0, {1, 2, 3, 13, 4}, {});
  give(1, {11, 12, 13, 13, 15}, {{11, 1}, {12, 2}, {13, 3}, {15, 5}});
  verifier.advance(kLength, kLongAgo);
  Verdict verdict{.flow = kStrayFlow};
  verifier.take_report().value().stray.notes.tell_findings(verdict);
  std::map<Kind, uint64_t> told;
  for (const Finding& found : verdict.findings) told[found.kind] += found.packets + found.sequels;
  EXPECT_THAT(told, testing::ElementsAre(testing::Pair(Kind::kDrop, 1), testing::Pair(Kind::kInject, 1)));
}

TEST(CoarseTransit, TellsByNumberWhatItHadNoRoomToName) {
  decide::Transit transit({.limit = kSecond, .kept = kSecond, .most_inside = 3});
  std::vector<decide::Transit::Deeds> deeds;
  transit.advance(0, deeds);
  EXPECT_EQ(transit.enter({std::array<uint64_t, 5>{1, 2, 3, 4, 5}}, {0, 0}), 2);
  transit.advance(2 * kSecond, deeds);
  EXPECT_THAT(deeds, testing::ElementsAre(testing::Field(&decide::Transit::Deeds::packets, 5)));
}

TEST(CoarseTransit, N8087_WhatPassesOnceALinkIsBackPaysForNoneThatItLost) {
  decide::Transit transit({.limit = kSecond, .kept = kSecond, .most_inside = 30, .filter_bytes = 1 << 20});
  std::vector<decide::Transit::Deeds> deeds;
  for (uint64_t step = 0; step < 500; ++step) {
    const Nanos now = static_cast<Nanos>(step) * 10 * kMillisecond;
    const std::array<uint64_t, 1> name{(step + 1) * 0x9e37'79b9'7f4a'7c15 & kDigestMask};
    transit.advance(now, deeds);
    transit.enter({name}, {now, now});
    if (step >= 200) transit.leave({name}, {now, now}, true, deeds);
  }
  int64_t dropped = 0;
  for (const decide::Transit::Deeds& each : deeds) dropped += each.kind == Kind::kDrop ? each.packets : 0;
  EXPECT_EQ(dropped, 200);
}

// Packets with few names, so many copies, wait for up to the limit and leave in any order.
TEST(CoarseTransit, WithTooLittleRoomItTellsNoMoreThanWasDroppedAndNoLater) {
  constexpr Nanos kStep = 10 * kMillisecond;
  int64_t told_in_all = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    decide::Transit transit(
        {.limit = kSecond, .kept = kSecond, .most_inside = random() % 200, .filter_bytes = seed / 300 << 20});
    std::vector<decide::Transit::Deeds> deeds;
    std::map<Nanos, std::vector<uint64_t>> exits;
    const Nanos dropped_at = seed % 3 == 0 ? kForever : static_cast<Nanos>(random() % 300) * kStep;
    const uint64_t longest = 1 + random() % 100;
    int64_t dropped = 0;
    for (Nanos now = 0; now < 5 * kSecond; now += kStep) {
      transit.advance(now, deeds);
      std::vector<uint64_t> names(now < 3 * kSecond ? random() % 40 : 0);
      for (uint64_t& name : names) {
        name = (1 + random() % 500) * 0x9e37'79b9'7f4a'7c15 & kDigestMask;
        if (now == dropped_at) ++dropped;
        if (now != dropped_at) exits[now + static_cast<Nanos>(random() % longest) * kStep].push_back(name);
      }
      transit.enter({names}, {now, now});
      transit.leave({exits[now]}, {now, now}, true, deeds);
    }
    int64_t told = 0;
    for (const decide::Transit::Deeds& each : deeds) {
      if (each.kind != Kind::kDrop) continue;
      told += each.packets;
      EXPECT_LE(each.time.lo, dropped_at) << seed;
    }
    EXPECT_LE(told, dropped) << seed;
    told_in_all += told;
  }
  EXPECT_GT(told_in_all, 0);
}

TEST(CoarseTransit, ItsFilterKeepsEachNameAndMistakesFewOthers) {
  for (const auto& [names, most] : {std::pair{1000, 2e-5}, {100'000, 1e-3}, {3'000'000, 2e-2}}) {
    RecentNames recent(kSecond);
    recent.advance(0);
    std::mt19937_64 random(1);
    for (int each = 0; each < names; ++each) recent.add(random() & kDigestMask);
    recent.advance(kSecond);
    int mistaken = 0;
    for (int each = 0; each < 1'000'000; ++each) mistaken += recent.may_have(random() & kDigestMask) ? 1 : 0;
    EXPECT_LE(mistaken, most * 1'000'000) << names;
    random.seed(1);
    for (int each = 0; each < names; ++each) ASSERT_TRUE(recent.may_have(random() & kDigestMask));
    recent.advance(kSecond + 1);
    EXPECT_TRUE(recent.empty());
  }
}

TEST(CoarseTally, IsReadAsItWasWrittenAndRefusedIfCutShort) {
  tap::PackedPackets packets;
  for (uint64_t nth = 0; nth < 30; ++nth)
    packets.add(Sighting{nth + 1, static_cast<Nanos>(nth) * kMillisecond}, Connection());
  tap::Run run{.count = 30, .last = 29 * kMillisecond, .aliases = {{}}};
  run.ties.add(3, {.kind = packet::TieKind::kAnswer});
  for (const tap::Tally& tally :
       {tap::Tally::of(run, packets, {}), tap::Tally::of(run, {}, {}), tap::Tally::of({}, {}, {})}) {
    std::string bytes;
    Writer out(bytes);
    tap::write_tally(out, tally, kSecond);
    for (size_t size = 0; size <= bytes.size(); ++size) {
      Reader in(std::string_view(bytes).substr(0, size));
      const tap::Tally read = tap::read_tally(in, kSecond);
      EXPECT_EQ(in.ok() && read == tally, size == bytes.size());
    }
  }
}

}  // namespace
}  // namespace cw::verify::coarse_verifier_test
