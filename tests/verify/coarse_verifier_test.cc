// Plays generated links through real talliers to a CoarseVerifier.
#include "verify/coarse_verifier.h"

#include <gmock/gmock.h>

#include <random>

#include "tap/tallier.h"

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
  size_t remembered = tap::Tallier::kMostInGeneration;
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
    CoarseVerifier verifier(chain, {});
    for (size_t end = 0; end < ends_.size(); ++end) verifier.start(end, {.log = 1}, 0, kError);
    verifier.advance(0, kLongAgo);
    for (size_t end = 0; end < ends_.size(); ++end) give(end, verifier);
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

  void give(size_t end, CoarseVerifier& verifier) {
    std::vector<Sighting>& packets = ends_.at(end);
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
    size_t bytes = 0;
    tap::Tallier tallier(verifier.wanted_of(end), bytes, link_.remembered);
    std::vector<tap::Tally> tallies;
    for (auto next = packets.begin(); next != packets.end();) {
      tap::Run run{.first = next->time};
      tap::PackedPackets packed;
      const Nanos pulled = run.first + between(1, 100 * kMillisecond);
      for (; next != packets.end() && run.count < tap::kMaxRunPackets && next->time < pulled;
           ++next, ++run.count) {
        packed.add(*next, {});
        run.last = next->time;
      }
      tallier.add(run, packed, tallies);
    }
    tallier.close(tallies);
    for (const tap::Tally& tally : tallies) verifier.add(end, tally, offset, kError);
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
                    maybe(2) != 0 ? 5000 : tap::Tallier::kMostInGeneration,
                    maybe(7) * kSecond};
    const Told told = Played(link).play();
    EXPECT_LE(told.drops, link.drops) << seed;
    EXPECT_LE(told.injections, link.injections + told.junk) << seed;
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

TEST(CoarseCount, TellsEachDropOfMorePacketsThanATapRemembers) {
  EXPECT_EQ(Played({.apart = 100 * kMicrosecond, .drops = 15, .remembered = 10'000}).play().drops, 15);
}

TEST(CoarseCount, TellsEachInjection) {
  EXPECT_EQ(Played({.injections = 15}).play().injections, 15);
  const Told told = Played({.junk = 200}).play();
  EXPECT_EQ(told.injections, told.junk);
}

}  // namespace
}  // namespace cw::verify::coarse_verifier_test
