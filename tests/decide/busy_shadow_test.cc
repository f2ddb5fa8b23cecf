// A busy chain is sifted in the shadow of a great gap, and loses none of that shadow's caution by it.
#include <gmock/gmock.h>

#include "decide/core.h"
#include "tests/decide/random.h"

namespace cw::decide {
namespace {

// One link, which carries 100,000 packets a second once both its taps are back.
class BusyShadow : public testing::TestWithParam<size_t> {
 protected:
  static constexpr Nanos kBack = kSecond;
  static constexpr Nanos kApart = 10 * kMicrosecond;
  static constexpr Nanos kSifted = kBack + 2 * kSecond + kTick / 2;  // The last of each tick are counted.

  BusyShadow() {
    for (const uint8_t point : {0, 1})
      core_.add({.source = {point}, .from = 1, .to = kBack, .count = 1'000'000});
  }

  static Sighting seen(Nanos sent, Nanos time) {
    const uint64_t name = sent * 0x9e37'79b9'7f4a'7c15;
    return {{name, name}, time, time};
  }

  // At the end, the packet that was sent at `again` comes out once more.
  void run_to(Nanos end, std::optional<Nanos> again = std::nullopt) {
    while (now_ < end) {
      std::vector<Sighting> sightings;
      for (const Nanos until = now_ + kTick; now_ < until;)
        now_ += kApart, sightings.push_back(seen(now_, now_));
      core_.add({0}, sightings);
      if (again && now_ == end) sightings.push_back(seen(*again, now_));
      core_.add({1}, sightings);
      for (const uint8_t point : {0, 1}) core_.reach({point}, now_);
      core_.advance(out_, 1);
    }
  }

  // Its filters must shrink.
  void move() {
    core_ =
        std::move(*Core::load(Chain(1), core_.now(), core_.save(1 << 18, 1 << 20), {.inside = GetParam()}));
  }

  Core core_{Chain(1), 0, {.inside = GetParam()}};
  Nanos now_ = kBack;
  Output out_;
};

INSTANTIATE_TEST_SUITE_P(WithNamesOrFilters, BusyShadow, testing::Values(400'000, 20'000));

TEST_P(BusyShadow, H907_APacketThatFollowsItsUnloggedTwinIsNotAccused) {
  run_to(kBack + 3200 * kMillisecond, kSifted);
  run_to(kBack + 4 * kSecond);
  EXPECT_THAT(out_.findings, testing::IsEmpty());
  EXPECT_THAT(out_.sequels, testing::IsEmpty());
  EXPECT_THAT(out_.excused, testing::SizeIs(1));
}

TEST_P(BusyShadow, H907_AnInjectionJustAfterItIsTold) {
  run_to(kBack + 3200 * kMillisecond, 1);
  run_to(kBack + 4 * kSecond);
  EXPECT_THAT(out_.findings, testing::ElementsAre(testing::Field(&Finding::kind, Kind::kInject)));
}

TEST_P(BusyShadow, ANextOwnerKnowsWhatPassedInIt) {
  run_to(kBack + 3100 * kMillisecond);
  move();
  run_to(kBack + 3200 * kMillisecond, kSifted);
  for (Nanos never_sent = 1; never_sent <= 4; ++never_sent) run_to(now_ + kTick, never_sent);
  run_to(kBack + 4 * kSecond);
  EXPECT_THAT(out_.excused, testing::SizeIs(1));
  EXPECT_THAT(out_.findings, testing::SizeIs(4));
}

TEST_P(BusyShadow, AReplayIsToldOnceItsPacketsAreOverdue) {
  run_to(kBack + 4100 * kMillisecond, kSifted + 900 * kMillisecond);
  run_to(kBack + 5 * kSecond);
  EXPECT_THAT(out_.findings, testing::ElementsAre(testing::Field(&Finding::kind, Kind::kInject)));
}

// A filter cannot be renamed, and would then excuse anything.
TEST_P(BusyShadow, ANewKeyExcusesNoInjectionThatItsListsCanTell) {
  core_.expect_rename([](uint64_t name) { return name; });
  run_to(kBack + 3100 * kMillisecond);
  core_.rename([](Names&) {});
  run_to(kBack + 3200 * kMillisecond, 1);
  run_to(kBack + 4 * kSecond);
  const bool has_room = GetParam() == Caps().inside;
  EXPECT_THAT(out_.findings, testing::SizeIs(has_room ? 1 : 0));
  EXPECT_THAT(out_.excused, testing::SizeIs(has_room ? 0 : 1));
}

// A link, a function that gives each packet another digest, and a link.
class BusyNat : public testing::Test {
 protected:
  static Chain shape() { return plain_chain(std::array{Rules{.rewrites = true}}); }

  static Sighting seen(uint8_t point, Nanos sent, Nanos time) {
    return {{test::mix(sent, point / 2), test::mix(sent, 2)}, time, time};
  }

  Core core_{shape(), 0};
  Output out_;
};

TEST_F(BusyNat, EachHopKnowsAnUnloggedTwinByItsOwnName) {
  constexpr Nanos kApart = 40 * kMicrosecond;
  for (uint8_t point = 0; point < 4; ++point) core_.add({.source = {point}, .from = 1, .to = kSecond});
  for (Nanos end = kSecond + kTick; end <= 5 * kSecond; end += kTick) {
    for (uint8_t point = 0; point < 4; ++point) {
      std::vector<Sighting> sightings;
      for (Nanos time = end - kTick + kApart; time <= end; time += kApart)
        sightings.push_back(seen(point, time, time));
      // Just after the shadow, each hop lets out a packet that seemed to have passed in it.
      for (uint8_t hop = 0; hop < point && end == 4200 * kMillisecond; ++hop)
        sightings.push_back(seen(point, 3 * kSecond + hop * kApart, end));
      core_.add({point}, sightings);
      core_.reach({point}, end);
    }
    core_.advance(out_, 1);
  }
  EXPECT_THAT(out_.findings, testing::IsEmpty());
  EXPECT_THAT(out_.sequels, testing::IsEmpty());
  EXPECT_THAT(out_.excused, testing::SizeIs(3));
}

// The witness gives one packet no family, so the function must count it by its digest.
TEST_F(BusyNat, ANextOwnerKnowsWhichPacketsAheadOfItsPresentHaveNoFamily) {
  constexpr Nanos kFirst = kTick + kMillisecond;
  for (uint8_t point = 0; point < 4; ++point) {
    std::vector<Sighting> sightings{{{1, test::mix(point)}, kFirst, kFirst}};
    sightings[0].has_family = false;
    for (Nanos time = kFirst + 1; time < kFirst + 20; ++time) sightings.push_back(seen(point, time, time));
    core_.add({point}, sightings);
    core_.reach({point}, 2 * kFirst - kTick);
  }
  core_.advance(out_, 1);
  ASSERT_LT(core_.now(), kFirst);
  ASSERT_GT(core_.taken({1}), 0);
  core_ = std::move(*Core::load(shape(), core_.now(), core_.save()));
  for (uint8_t point = 0; point < 4; ++point) core_.reach({point}, kForever);
  core_.advance(out_);
  EXPECT_THAT(out_.findings, testing::IsEmpty());
  EXPECT_THAT(out_.doubts, testing::IsEmpty());
}

// A tap that refused some packets has logged all that it passed on.
TEST(BusyGap, ThatCastsNoShadowKeepsNoPacketFromBeingVouchedFor) {
  Core core(Chain(1), 0, {.busy = 1});
  Output out;
  core.add({.source = {1}, .kind = Gap::kRefused, .from = 1, .to = kSecond, .count = 5});
  for (Nanos time = kMillisecond; time <= 2 * kSecond; time += kMillisecond) {
    const Sighting sighting{{uint64_t(time), uint64_t(time)}, time, time};
    for (const uint8_t point : {0, 1}) {
      core.add({point}, {&sighting, 1});
      core.reach({point}, time);
    }
    if (time % kTick == 0) core.advance(out, 1);
  }
  EXPECT_EQ(core.decided({0}), 2000);
  EXPECT_THAT(out.doubts, testing::IsEmpty());
}

// The tap between two links misses 20,000 packets a second for 5 s, and gives a gap with a count for each
// 10 ms. The first link also loses `dropped` packets that come to no tap.
struct BlindMiddle {
  explicit BlindMiddle(int dropped) {
    constexpr Nanos kApart = 50 * kMicrosecond;
    constexpr Nanos kLook = 10 * kMillisecond;
    for (Nanos end = kLook; end <= 12 * kSecond; end += kLook) {
      const bool is_blind = end > kSecond && end <= 6 * kSecond;
      std::vector<Sighting> sightings;
      for (Nanos time = end - kLook + kApart; time <= end; time += kApart) {
        const uint64_t name = time * 0x9e37'79b9'7f4a'7c15;
        sightings.push_back({{name, name, 0, static_cast<uint32_t>(name >> 32)}, time, time});
      }
      core.add({0}, sightings);
      if (end == 4 * kSecond) sightings.resize(sightings.size() - dropped);
      if (is_blind) {
        core.add({.source = {1}, .from = end - kLook + 1, .to = end, .count = uint32_t(sightings.size())});
        unlogged += sightings.size();
      } else {
        core.add({1}, sightings);
      }
      core.add({2}, sightings);
      for (const uint8_t point : {0, 1, 2}) core.reach({point}, end);
      core.advance(out, 1);
      most_waiting = std::max(most_waiting, unlogged - out.excused.size());
    }
  }

  Core core{Chain(2), 0};
  Output out;
  size_t unlogged = 0;
  size_t most_waiting = 0;
};

// Each used to wait for 3 s, and each tick looked at all that waited.
TEST(BusyGap, N3202_ItsPacketsDoNotWaitToBeExcused) {
  const BlindMiddle chain(0);
  EXPECT_THAT(chain.out.findings, testing::IsEmpty());
  EXPECT_THAT(chain.out.sequels, testing::IsEmpty());
  EXPECT_EQ(chain.out.excused.size(), chain.unlogged);
  EXPECT_LT(chain.most_waiting, 3000);
}

TEST(BusyGap, N3202_ItExcusesNoMoreThanItsCount) {
  const BlindMiddle chain(20);
  EXPECT_THAT(chain.out.findings, testing::SizeIs(20));
  EXPECT_THAT(chain.out.findings, testing::Each(testing::Field(&Finding::kind, Kind::kDrop)));
  EXPECT_THAT(chain.out.findings, testing::Each(testing::Field(&Finding::hop, 0)));
}

// One tap's log is always some ticks ahead of the other's, so the core never empties it.
TEST(BusyCore, N3301_KeepsNoRoomForWhatItHasDecided) {
  constexpr Nanos kApart = 10 * kMicrosecond;
  constexpr Nanos kAhead = 5 * kTick;
  Core core(Chain(1), 0);
  Output out;
  const auto add_tick = [&](uint8_t point, Nanos end) {
    std::vector<Sighting> sightings;
    for (Nanos time = end - kTick + kApart; time <= end; time += kApart) {
      const uint64_t name = time * 0x9e37'79b9'7f4a'7c15;
      sightings.push_back({{name, name}, time, time});
    }
    core.add({point}, sightings);
    core.reach({point}, end);
  };
  size_t most = 0;
  for (Nanos end = kTick; end < 5 * kSecond; end += kTick) {
    add_tick(1, end);
    if (end > kAhead) add_tick(0, end - kAhead);
    core.advance(out, 1);
    most = std::max(most, core.bytes());
  }
  EXPECT_LT(most, 4 * (kAhead / kApart) * sizeof(Sighting));
}

}  // namespace
}  // namespace cw::decide
