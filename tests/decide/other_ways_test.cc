// Identical packets that come to one tap by different ways.
#include <gmock/gmock.h>

#include <map>

#include "decide/core.h"
#include "tests/decide/random.h"

namespace cw::decide {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;

// Takes sightings in any order, and dates them as roughly as runs do.
class Logs {
 public:
  Logs(Chain chain, uint64_t seed) : random(seed), chain_(std::move(chain)) {
    for (Nanos& length : run_lengths_) length = random.odds(0.3) ? 1 : random.in(1, 2 * kTick);
  }

  Sighting& see(uint8_t point, uint64_t name, Nanos at) {
    const Nanos length = run_lengths_[point];
    const Nanos lo = at / length * length;
    return logs_[point].emplace(at, Sighting{{name, name, 0, 7}, lo, lo + length})->second;
  }
  void lose(uint8_t point, Nanos from, Nanos to) {
    std::multimap<Nanos, Sighting>& log = logs_[point];
    log.erase(log.lower_bound(from), log.upper_bound(to));
    gaps_.push_back({.source = {point}, .from = from - 2 * kTick, .to = to + 2 * kTick});
  }

  // The core is saved, loaded and given new names at some time.
  Output decide(Nanos moved_by) {
    const Nanos moved = random.in(0, moved_by);
    const auto rename = [](Names& names) {
      for (uint64_t* name : {&names.digest, &names.family}) *name = *name == 0 ? 0 : test::mix(*name);
    };
    Core core(chain_, 0);
    Output out;
    for (const Nanos through : {moved, kForever}) {
      for (const Gap& gap : gaps_) {
        if (gap.from > core.now()) core.add(gap);
      }
      for (uint8_t point = 0; point <= static_cast<uint8_t>(chain_.size()); ++point) {
        for (Sighting each : logs_[point] | std::views::values | std::views::drop(core.added({point}))) {
          if (through == kForever) rename(each);
          if (through == kForever && each.was != 0) each.was = test::mix(each.was);
          core.add({point}, {&each, 1});
        }
        core.reach({point}, through);
      }
      core.advance(out);
      core = std::move(*Core::load(chain_, core.now(), core.save()));
      core.rename(rename);
    }
    return out;
  }

  test::Random random;

 private:
  Chain chain_;
  std::array<Nanos, 8> run_lengths_{};
  std::array<std::multimap<Nanos, Sighting>, 8> logs_;
  std::vector<Gap> gaps_;
};

// The tagger sends past a function by a routed link, and the function sends the same bytes by a plain one.
Logs twins_on_two_links(uint64_t seed) {
  Chain chain = plain_chain(std::vector<Rules>{{.may_send = true}});
  chain[2].from = {0, 2};
  chain[2].rules.ttl_fall = 7;
  Logs logs(chain, seed);
  test::Random& random = logs.random;
  constexpr uint64_t kRouted = 1;
  const bool is_routed_likelier = random.odds(0.5);
  const int fall = random.pick(0, 1);
  const int own_ttl = random.pick(63, 64);
  const std::array delays{random.spread(1, kSecond), random.spread(1, kSecond)};
  const auto send = [&](bool is_routed, uint64_t name, Nanos at) {
    Sighting& entry = logs.see(is_routed ? 0 : 2, name, at);
    entry.route = is_routed ? 4 : 1;
    entry.ttl = is_routed ? 64 : own_ttl;
    entry.envelope = is_routed ? kRouted : entry.ttl;
    Sighting& exit = logs.see(3, name, at + delays[is_routed]);
    exit.ttl = entry.ttl - (is_routed ? fall : 0);
    exit.envelope = is_routed_likelier ? kRouted : exit.ttl;
    exit.other_envelope = is_routed_likelier ? exit.ttl : kRouted;
    exit.is_other_plain = is_routed_likelier;
  };
  for (int twin = 0; twin < 12; ++twin) send(twin % 2 == 0, 1 + twin / 4, random.in(kSecond, 3 * kSecond));
  for (int other = 0; other < 100; ++other) send(other % 2 == 0, 9 + other, random.in(kSecond, 6 * kSecond));
  return logs;
}

TEST(OtherWays, N3064_TwinsOnARoutedLinkAndAPlainOneAreHonest) {
  for (const uint64_t seed : test::seeds(500)) {
    const Output out = twins_on_two_links(seed).decide(5 * kSecond);
    ASSERT_EQ(out.findings.size() + out.sequels.size(), 0) << seed;
    ASSERT_THAT(out.doubts, Each(Field(&Doubt::fate, Fate::kCopies))) << seed;
  }
}

TEST(OtherWays, N3064_SoAreTheyBesideAGap) {
  for (const uint64_t seed : test::seeds(500)) {
    Logs logs = twins_on_two_links(seed);
    const Nanos from = logs.random.in(kSecond, 3 * kSecond);
    logs.lose(std::array<uint8_t, 3>{0, 2, 3}[seed % 3], from, from + logs.random.spread(1, kSecond));
    const Output out = logs.decide(5 * kSecond);
    ASSERT_EQ(out.findings.size() + out.sequels.size(), 0) << seed;
  }
}

// A first function and a firewall. The first link copies the first of some identical packets to the exit, and
// the firewall blocks only that one.
Output copy_round_firewall(uint64_t seed, bool translates, int tries, Nanos latest_copy) {
  Logs logs(plain_chain(std::vector<Rules>{{.rewrites = translates}, {.may_drop = true}}), seed);
  test::Random& random = logs.random;
  const auto send = [&](uint64_t name, Nanos at, int points, int slow_hop = 0, Nanos delay = 0) {
    for (int point = 0; point < points; ++point) {
      Sighting& seen =
          logs.see(point, name + (translates && point > 1 ? 1000 : 0), at + (point > slow_hop ? delay : 0));
      seen.was = translates && point == 2 ? name : 0;
    }
  };
  send(1, kSecond, 4, random.pick(0, 2), random.in(0, 6 * kTick));
  logs.see(5, 1, kSecond + random.spread(1, latest_copy));
  for (int retry = 1; retry < tries; ++retry) send(1, kSecond + random.in(0, 4 * kTick), 6);
  for (int other = 0; other < 100; ++other) send(9 + other, random.in(kSecond, 4 * kSecond), 6);
  return logs.decide(kSecond + 2 * latest_copy);
}

bool is_one_reroute(const Output& out) {
  return out.findings.size() == 1 && out.sequels.empty() && out.findings[0].kind == Kind::kReroute;
}

TEST(OtherWays, N3062_ARetryThatPassesHidesNoCopyOfABlockedPacket) {
  for (const uint64_t seed : test::seeds(600)) {
    const Output out = copy_round_firewall(seed, false, 1 + seed % 3, 6 * kTick);
    ASSERT_THAT(out.doubts, Contains(Field(&Doubt::packet, Packet{}))) << seed;
    ASSERT_TRUE(is_one_reroute(out)) << seed;
  }
}

TEST(OtherWays, N3061_ABlockedPacketsCopyIsKnownByItsNameBeforeANat) {
  for (const uint64_t seed : test::seeds(600)) {
    const Output out = copy_round_firewall(seed, true, 1 + seed % 3, 6 * kTick);
    ASSERT_THAT(out.doubts, Contains(Field(&Doubt::packet, Packet{}))) << seed;
    ASSERT_TRUE(is_one_reroute(out)) << seed;
    ASSERT_TRUE(is_one_reroute(copy_round_firewall(seed, true, 1, 25 * kSecond))) << seed;
  }
}

}  // namespace
}  // namespace cw::decide
