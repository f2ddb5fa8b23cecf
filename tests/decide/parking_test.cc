// A link parks the entries that a busy tap is not logging, and tells just what it would have without that.
#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <set>

#include "decide/core.h"
#include "tests/decide/random.h"

namespace cw::decide::parking_test {
namespace {

using test::mix;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Nanos kLook = 10 * kMillisecond;
constexpr Caps kPlain{.many = size_t{1} << 40};

// The logs of a chain whose functions may drop. One witness sheds it at times, and counts what it misses.
class ShedLogs {
 public:
  ShedLogs(size_t functions, uint8_t witness, std::vector<std::pair<Nanos, Nanos>> spells)
      : chain_(plain_chain(std::vector(functions, Rules{.may_drop = true}))),
        witness_(witness),
        spells_(std::move(spells)),
        passages_(chain_.size() + 1) {}

  // It passes the points from `first` to before `end` at that time.
  void pass(uint64_t name, Nanos time, size_t first = 0, size_t end = SIZE_MAX) {
    for (size_t point = first; point < std::min(end, passages_.size()); ++point)
      passages_[point].emplace(time, name);
  }

  struct Told {
    std::map<std::pair<Kind, int>, size_t> deeds;  // By kind and hop, with the sequels.
    std::set<Place> doubted;
    Nanos most_lag = 0;
    size_t most_bytes = 0;
  };

  // Another core takes over at each multiple of `move_every`.
  Told decide(Caps caps, Nanos end, Nanos move_every = kForever, size_t room = SIZE_MAX) const {
    Core core(chain_, 0, caps);
    Output out;
    Told told;
    std::vector<Nanos> sent;
    for (const auto& [time, name] : passages_[0]) sent.push_back(time);
    for (Nanos now = kTick; now <= end; now += kTick) {
      for (Nanos look = now - kTick; look < now; look += kLook) give(core, look);
      core.advance(out);
      const Place decided = core.decided({0});
      const Nanos through = std::cmp_less(decided, sent.size()) ? sent[decided] : now;
      told.most_lag = std::max(told.most_lag, now - std::min(through, core.told_through()));
      told.most_bytes = std::max(told.most_bytes, core.bytes());
      if (now % move_every == 0) core = std::move(*Core::load(chain_, now, core.save(room, room), caps));
    }
    for (const std::vector<Finding>* list : {&out.findings, &out.sequels}) {
      for (const Finding& each : *list) told.deeds[{each.kind, each.hop}] += std::max(each.counted, 1U);
    }
    for (const Doubt& doubt : out.doubts) told.doubted.insert(doubt.packet.place);
    return told;
  }

 private:
  void give(Core& core, Nanos from) const {
    const auto has_it = [&](const auto& spell) { return spell.first <= from && from < spell.second; };
    for (const uint8_t point : std::views::iota(size_t{0}, passages_.size())) {
      std::vector<Sighting> sightings;
      const auto& all = passages_[point];
      for (const auto& [time, name] :
           std::ranges::subrange(all.upper_bound(from), all.upper_bound(from + kLook)))
        sightings.push_back({{name, name, 0, static_cast<uint32_t>(name >> 32)}, time, time});
      if ((point + 1) / 2 != witness_ || std::ranges::none_of(spells_, has_it)) {
        core.add({point}, sightings);
      } else if (const uint32_t count = sightings.size(); count > 0) {
        core.add({.source = {point}, .from = from + 1, .to = from + kLook, .count = count});
      }
      core.reach({point}, from + kLook);
    }
  }

  Chain chain_;
  uint8_t witness_;  // From 1.
  std::vector<std::pair<Nanos, Nanos>> spells_;
  std::vector<std::multimap<Nanos, uint64_t>> passages_;  // By point.
};

// The second witness sheds 10,000 packets a second from 1 s to 6 s.
class ShedWitness : public testing::Test {
 protected:
  static constexpr Nanos kApart = 100 * kMicrosecond;
  static constexpr Nanos kEnd = 10 * kSecond;
  static constexpr size_t kLink = 2;  // To that witness.

  // Each of the others passes every point.
  void send_all_but(const std::set<Nanos>& others) {
    for (Nanos time = kApart; time < 7 * kSecond; time += kApart)
      logs.pass(mix(time), time, 0, others.contains(time) ? 0 : SIZE_MAX);
  }

  ShedLogs logs{2, 2, {{kSecond, 6 * kSecond}}};
};

TEST_F(ShedWitness, N7050_Q12_ItsPacketsLeaveTheLaterLinksRoom) {
  logs = {2, 1, {{kSecond, 6 * kSecond}}};
  std::set<Nanos> dropped;
  for (Nanos time = 4 * kSecond + 45 * kMillisecond; time < 5 * kSecond; time += 2 * kTick) {
    dropped.insert(time);
    logs.pass(mix(time), time, 0, kLink + 3);
  }
  send_all_but(dropped);
  EXPECT_THAT(logs.decide({.inside = 10'000}, kEnd).deeds,
              ElementsAre(Pair(Pair(Kind::kDrop, kLink + 2), 10)));
  // Q12: so they do where nothing is parked, as on a link to several instances.
  EXPECT_THAT(logs.decide({.inside = 10'000, .many = kPlain.many}, kEnd).deeds,
              ElementsAre(Pair(Pair(Kind::kDrop, kLink + 2), 10)));
}

TEST_F(ShedWitness, ItsPacketsHoldUpNoVerdictAndTakeLittleMemory) {
  logs.pass(1, kSecond - kMillisecond, 0, kLink + 1);
  logs.pass(1, kSecond + kMillisecond, kLink + 1);
  send_all_but({});
  const ShedLogs::Told parked = logs.decide({}, kEnd);
  const ShedLogs::Told plain = logs.decide(kPlain, kEnd);
  EXPECT_THAT(parked.deeds, IsEmpty());
  EXPECT_LT(parked.most_lag, kSecond);
  EXPECT_GT(plain.most_lag, 2 * kSecond);
  EXPECT_LT(3 * parked.most_bytes, plain.most_bytes);
}

TEST_F(ShedWitness, ItsCountBoundsTheDropsBesideItUnderAnyOwner) {
  const std::set<Nanos> dropped{2 * kSecond, 3 * kSecond, 4 * kSecond};
  for (const Nanos time : dropped) logs.pass(mix(time), time, 0, kLink + 1);
  send_all_but(dropped);
  EXPECT_THAT(logs.decide({}, kEnd, 1100 * kMillisecond, 1 << 20).deeds,
              ElementsAre(Pair(Pair(Kind::kDrop, kLink), 3)));
}

// The link keeps one packet until the witness is back, and the function lets one go long after.
TEST_F(ShedWitness, WhatComesOutLaterIsNoInjectionHoweverLittleRoomThereIs) {
  const Nanos slow = 5500 * kMillisecond;
  const Nanos blocked = 5 * kSecond;
  logs.pass(mix(slow), slow, 0, kLink + 1);
  logs.pass(mix(slow), 6100 * kMillisecond, kLink + 1);
  logs.pass(mix(blocked), blocked, 0, kLink + 2);
  logs.pass(mix(blocked), 25 * kSecond, kLink + 2);
  logs.pass(1, 26 * kSecond, kLink + 2);
  send_all_but({slow, blocked});
  const auto is_only_the_injection = ElementsAre(Pair(Pair(Kind::kInject, kLink + 1), 1));
  EXPECT_THAT(logs.decide({}, 30 * kSecond).deeds, is_only_the_injection);
  EXPECT_THAT(logs.decide({.inside = 3500}, 30 * kSecond).deeds, is_only_the_injection);
  EXPECT_THAT(logs.decide({}, 30 * kSecond, 5800 * kMillisecond, 256 << 10).deeds, is_only_the_injection);
}

// The first link is a queue that may be seconds long. It loses some packets, and adds some once it is watched
// again. Some packets have copies.
TEST(Parking, ChangesNoFindingAndVouchesForNoMore) {
  constexpr Nanos kLast = 6 * kSecond;
  size_t deeds = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    test::Random r(mix(seed, 7050));
    std::vector<std::pair<Nanos, Nanos>> spells;
    for (Nanos from = 0; from < kLast - kSecond; from = spells.back().second) {
      from += r.in(1, 150) * kLook;
      spells.emplace_back(from, from + r.in(10, 300) * kLook);
    }
    ShedLogs logs(1, 1, spells);
    const Nanos longest_queue = seed % 3 == 0 ? kMillisecond : r.in(0, 2500 * kMillisecond);
    const double copy_odds = seed % 4 == 0 ? 0.05 : 0;
    const bool is_honest = seed % 4 < 2;
    uint64_t sent = 0;
    for (Nanos time = 1, left = 0; time < kLast; time += r.in(1, 2 * kMillisecond)) {
      const uint64_t name = mix(r.odds(copy_odds) ? r.in(0, sent) : ++sent, seed);
      logs.pass(name, time, 0, 1);
      left = std::max(left, time + (r.odds(0.002) ? r.in(0, longest_queue) : 0));
      if (is_honest || !r.odds(0.003)) logs.pass(name, left, 1);
    }
    if (!is_honest) logs.pass(mix(seed, 1), spells.back().second + kLook, 1);

    const ShedLogs::Told plain = logs.decide(kPlain, 16 * kSecond);
    const ShedLogs::Told parked = logs.decide({.many = 0}, 16 * kSecond, r.in(5, 100) * kTick);
    EXPECT_EQ(parked.deeds, plain.deeds) << seed;
    EXPECT_EQ(parked.deeds.empty(), is_honest) << seed;
    EXPECT_TRUE(std::ranges::includes(parked.doubted, plain.doubted)) << seed;
    deeds += parked.deeds.size();
  }
  EXPECT_GT(deeds, 30);
}

}  // namespace
}  // namespace cw::decide::parking_test
