#include "verify/recover/recovery.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tap/logs.h"

namespace cw::recover {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Nanos kMs = kMillisecond;
constexpr Nanos kPullEvery = 240 * kMs;
constexpr size_t kPoints = 4;  // A tagger, the two sides of one function, and an exit.

// When a packet passes each point, or nothing where it does not.
using Times = std::array<std::optional<Nanos>, kPoints>;

Times passing(Nanos sent, Nanos in_function = 100 * kMicrosecond) {
  return {sent, sent + 100 * kMicrosecond, sent + 100 * kMicrosecond + in_function,
          sent + 200 * kMicrosecond + in_function};
}

// Real logs, pulled four times a second into a Recovery and a core.
class RecoveryTest : public testing::Test {
 protected:
  // Logs that may have bounds of their own are not given in brief.
  explicit RecoveryTest(BoundsOf bounds_of = {}) {
    chain_.set_id(1);
    chain_.set_key(std::string(32, 'k'));
    chain_.add_functions()->set_may_drop(true);
    for (size_t point = 0; point < kPoints; ++point) {
      using enum tap::Role;
      const tap::Role role = point == 0 ? kTagger : point + 1 < kPoints ? kWitness : kExit;
      taps_[point].logs = std::make_unique<tap::Logs>(role, point + 1);
      taps_[point].log =
          &taps_[point].logs->begin({1, 0, point == 2 ? tap::Side::kOut : tap::Side::kIn}, 1, 0);
    }
    open({.bounds_of = std::move(bounds_of)});
  }

  // A witness lists the packet as absent if it does not leave within 100 ms.
  void send(uint32_t serial, const Times& times) {
    const bool absent = times[1] && times[2].value_or(kForever) > *times[1] + 100 * kMs;
    const Digest digest = tap::bound(1, serial) << 8 ^ tap::bound(2, serial);
    for (size_t point = 0; point < kPoints; ++point) {
      if (!times[point]) continue;
      taps_[point].coming.emplace(
          *times[point], Coming{{digest, *times[point], serial % 7, {}, 0x5'0040}, absent && point == 1});
    }
  }

  // A thousand packets a second, from 1 s to 5 s.
  void send_flow(const std::function<Times(uint32_t, Nanos)>& times) {
    for (uint32_t serial = 0; serial < kFlow; ++serial) send(serial, times(serial, kSecond + serial * kMs));
  }

  void run_until(Nanos end) {
    for (now_ += kPullEvery; now_ < end; now_ += kPullEvery) {
      for (size_t point = 0; point < kPoints; ++point)
        pull(point, now_ + static_cast<Nanos>(point) * 4 * kMs);
      work();
    }
    now_ -= kPullEvery;
  }

  void work() {
    if (!core_) {
      const Recovery::Start start = recovery_->begin().value();
      const decide::Chain shape = shape_of(chain_);
      core_ = start.resumes ? std::move(*decide::Core::load(shape, start.time, saved_core_))
                            : decide::Core(shape, start.time);
    }
    for (bool more = true; more;) {
      more = recovery_->advance(*core_);
      core_->advance(out_);
      for (const auto& [point, question] : recovery_->take_questions()) {
        fetched_ += question.sums == 0 ? 1 : 0;
        recovery_->answer(
            point, is_gone_(point, question) ? tap::Evidence{question} : taps_[point].log->answer(question));
        more = true;
      }
    }
    for (auto& sent = recovery_->sent(0); !sent.empty() && recovery_->settle(0, sent.front(), false);
         sent.pop()) {
      if (sent.front().new_log != 0) continue;
      timed_ += std::ranges::count_if(sent.front().traces, &Trace::delivered);
      certainties_.push_back(sent.front().certainty);
      next_sent_run_ = sent.front().run + 1;
    }
  }

  // A next owner goes on from what this one saves, on a timeline of its own.
  void hand_over(const std::function<void()>& meanwhile = [] {}) {
    std::string bytes;
    Writer out(bytes);
    recovery_->place(*core_, {{{0, next_sent_run_}, now_}}).first.write(out);
    saved_core_ = core_->save();
    meanwhile();
    Reader in(bytes);
    offset_ += 3600 * kSecond;
    open({.had_owner = true, .began = now_ + offset_, .saved = Place::read(in, 6)});
  }

  // That tap loses its log, and begins another at this time.
  void restart(size_t point, Nanos since) {
    Tap& tap = taps_[point];
    tap.logs = std::make_unique<tap::Logs>(point + 1 < kPoints ? tap::Role::kWitness : tap::Role::kExit, 99);
    tap.log = &tap.logs->begin({1, 0, point == 2 ? tap::Side::kOut : tap::Side::kIn}, 1, since);
  }

  static constexpr uint32_t kFlow = 4000;

  decide::Output out_;
  size_t fetched_ = 0;  // Runs.
  size_t timed_ = 0;    // Packets of the tagger's that got an exit time.
  std::vector<SentRun::Certainty> certainties_;
  std::function<bool(size_t point, const tap::Question&)> is_gone_ = [](size_t, const auto&) {
    return false;
  };
  std::unique_ptr<Recovery> recovery_;
  Nanos core_early_ = 0;  // By how much a next owner places the saved core too early.
  std::optional<decide::Core> core_;

 private:
  struct Coming {
    Sighting sighting;
    bool absent;
  };

  struct Tap {
    std::unique_ptr<tap::Logs> logs;
    tap::Log* log = nullptr;
    std::multimap<Nanos, Coming> coming;
    uint64_t cursor = 0;
  };

  void open(const Recovery::Options& options) {
    recovery_ = std::make_unique<Recovery>(chain_, options);
    core_.reset();
    for (size_t point = 0; point < kPoints; ++point) {
      Tap& tap = taps_[point];
      tap.cursor = options.saved.points.empty() ? 0 : options.saved.points[point].run;
      tap::LogStart start = tap.log->start_at(tap.cursor);
      const Nanos early = point == 0 ? core_early_ : 0;
      recovery_->start(point, start, offset_ - early, kError + early);
    }
  }

  void pull(size_t point, Nanos time) {
    Tap& tap = taps_[point];
    for (; !tap.coming.empty() && tap.coming.begin()->first <= time; tap.coming.erase(tap.coming.begin())) {
      const auto& [sighting, absent] = tap.coming.begin()->second;
      tap.log->add(sighting, {.src_port = static_cast<uint16_t>(sighting.tag)});
      if (absent) tap.log->mark_absent(sighting);
    }
    tap.log->close();
    while (tap.cursor < tap.log->open_run())
      recovery_->add(point, tap.log->read(tap.cursor++), offset_, kError);
    recovery_->progress(point, time + offset_, kError);
  }

  static constexpr Nanos kError = kMs;

  pb::Chain chain_;
  std::array<Tap, kPoints> taps_;
  Nanos now_ = 0;
  Nanos offset_ = 0;
  uint64_t next_sent_run_ = 0;
  std::string saved_core_;
};

TEST_F(RecoveryTest, FetchesNothingForBlockedPacketsOrReorderingWithinARun) {
  send_flow([](uint32_t serial, Nanos sent) {
    if (serial % 100 == 5) return Times{sent, sent, {}, {}};
    return passing(sent, serial % 240 == 100 ? 3 * kMs : 100 * kMicrosecond);
  });
  run_until(10 * kSecond);
  EXPECT_EQ(fetched_, 0);
  EXPECT_THAT(out_.blocked, SizeIs(kFlow / 100));
  EXPECT_THAT(out_.doubts, IsEmpty());
  EXPECT_THAT(out_.findings, IsEmpty());
  EXPECT_EQ(timed_, kFlow - kFlow / 100);
  EXPECT_EQ(core_->decided({}), kFlow);
}

// A flow with losses, blocked, slow and repeated packets, and forgeries.
class RoughFlow : public RecoveryTest {
 public:
  RoughFlow(uint64_t seed, BoundsOf bounds_of) : RecoveryTest(std::move(bounds_of)) {
    std::mt19937_64 random(seed);
    for (uint32_t serial = 0; serial < kFlow; ++serial) {
      const uint64_t dice = random() % (20 << seed % 8);
      Times times = passing(kSecond + serial * 400 * kMicrosecond, dice == 0 ? random() % kSecond : 0);
      if (dice == 1) std::fill(times.begin() + 1 + random() % 3, times.end(), std::nullopt);
      if (dice == 2) std::fill(times.begin(), times.begin() + 1 + random() % 3, std::nullopt);
      send(dice == 3 ? serial - random() % 100 : serial, times);
    }
    run_until(10 * kSecond);
  }
  void TestBody() override {}
  const decide::Output& out() const { return out_; }
};

TEST(Recovery, TellsTheCoreTheSameInBriefAsInFull) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const RoughFlow in_brief(seed, {});
    const RoughFlow in_full(seed, [](size_t, uint64_t) { return std::span<const Bounds>(); });
    EXPECT_THAT(in_full.out().findings, testing::Not(IsEmpty())) << seed;
    EXPECT_TRUE(in_brief.out() == in_full.out()) << seed;
  }
}

TEST_F(RecoveryTest, OneLossCostsOneFetchWhichNamesIt) {
  send_flow([](uint32_t serial, Nanos sent) {
    return serial == 1000 ? Times{sent, sent, sent, {}} : passing(sent);
  });
  run_until(3 * kSecond);
  ASSERT_THAT(out_.findings, SizeIs(1));
  const decide::Seen seen = out_.findings[0].seen;
  EXPECT_EQ(recovery_->name(seen.source, seen.connection, seen.lo, seen.hi)->value().src_port, 1000 % 7);
  run_until(10 * kSecond);
  EXPECT_EQ(fetched_, 1);
  EXPECT_EQ(timed_, kFlow - 1);
}

TEST_F(RecoveryTest, AForgeryIsNamedByAskingItsTap) {
  send_flow([](uint32_t, Nanos sent) { return passing(sent); });
  send(9999, Times{std::nullopt, {}, {}, 2000500 * kMicrosecond});
  run_until(4 * kSecond);
  ASSERT_THAT(out_.findings, SizeIs(1));
  const decide::Seen seen = out_.findings[0].seen;
  EXPECT_EQ(recovery_->name({3}, seen.connection, seen.lo, seen.hi), std::nullopt);
  run_until(4500 * kMs);
  EXPECT_EQ(recovery_->name({3}, seen.connection, seen.lo, seen.hi)->value().src_port, 9999 % 7);
}

TEST_F(RecoveryTest, ABypassIsRecoveredWhileItLasts) {
  send_flow(
      [](uint32_t serial, Nanos sent) { return serial < 1000 ? passing(sent) : Times{sent, {}, {}, sent}; });
  run_until(3300 * kMs);
  EXPECT_THAT(out_.findings, testing::Not(IsEmpty()));
  run_until(10 * kSecond);
  EXPECT_THAT(out_.findings, SizeIs(kFlow - 1000));
  EXPECT_THAT(out_.findings, Each(Field(&decide::Finding::kind, Kind::kReroute)));
}

TEST_F(RecoveryTest, PacketsOfASlowFunctionGetTheirExitTimesWithoutAFetch) {
  send_flow([](uint32_t, Nanos sent) { return passing(sent, kSecond); });
  run_until(10 * kSecond);
  EXPECT_EQ(fetched_, 0);
  EXPECT_EQ(timed_, kFlow);
  EXPECT_THAT(out_.doubts, IsEmpty());
}

TEST_F(RecoveryTest, AKeepaliveIsFetchedAndVouchedFor) {
  send_flow([](uint32_t, Nanos sent) { return passing(sent); });
  for (Nanos sent = kSecond + 500 * kMicrosecond; sent < 5 * kSecond; sent += 100 * kMs)
    send(9999, passing(sent));
  run_until(10 * kSecond);
  EXPECT_THAT(out_.doubts, IsEmpty());
  EXPECT_EQ(timed_, kFlow + 40);
}

TEST_F(RecoveryTest, ABusyChainIsFetchedForItsCopiesOnlyNowAndThen) {
  constexpr uint32_t kPackets = 60'000;
  for (uint32_t serial = 1; serial <= kPackets; ++serial) {
    const Times times = passing(kSecond + serial * 50 * kMicrosecond);
    send(serial % 400 == 0 ? 0 : serial, times);
  }
  run_until(10 * kSecond);
  EXPECT_THAT(out_.doubts, IsEmpty());
  EXPECT_LT(fetched_, (kPoints - 1) * kPackets / tap::kMaxRunPackets / 3);
}

TEST_F(RecoveryTest, AReplayFetchesNothing) {
  send_flow([](uint32_t, Nanos sent) { return passing(sent, 30 * kMs); });
  run_until(6 * kSecond);
  hand_over();
  run_until(10 * kSecond);
  EXPECT_EQ(fetched_, 0);
}

TEST_F(RecoveryTest, ARunThatCannotBeHadIsAGapAndTheNextAreFoundByTheirSums) {
  is_gone_ = [](size_t, const tap::Question& question) { return question.sums == 0; };
  send_flow([](uint32_t serial, Nanos sent) {
    return serial == 1000 ? Times{sent, sent, sent, {}} : passing(sent);
  });
  run_until(20 * kSecond);
  EXPECT_THAT(out_.findings, IsEmpty());
  EXPECT_THAT(out_.doubts, Each(Field(&decide::Doubt::fate, decide::Fate::kGap)));
  // The points cut their runs at different packets, so each loses one more than the point below.
  EXPECT_THAT(certainties_, testing::Contains(SentRun::Certainty::kGuessed).Times(3));
  EXPECT_THAT(recovery_->take_lost_logs(kForever), SizeIs(2));
  EXPECT_EQ(core_->decided({}), kFlow);
}

TEST_F(RecoveryTest, ANextOwnerGivesTheCoreEachSightingOnce) {
  send_flow([](uint32_t serial, Nanos sent) {
    return serial % 1000 == 700 ? Times{sent, {}, {}, {}} : passing(sent, 20 * kMs);
  });
  for (Nanos time = 1500 * kMs; time < 6 * kSecond; time += 500 * kMs) {
    run_until(time);
    hand_over();
  }
  run_until(10 * kSecond);
  EXPECT_THAT(out_.findings, SizeIs(4));
  EXPECT_THAT(out_.doubts, SizeIs(4));
  EXPECT_THAT(out_.excused, IsEmpty());
  EXPECT_EQ(core_->decided({}), kFlow);
}

// The lapse that told of the failed send began after the core was saved.
TEST_F(RecoveryTest, N1800_ALostLogMayHaveSaidThatASavedPacketWasNotSent) {
  send(1, Times{kSecond, kSecond, kSecond, {}});
  run_until(1500 * kMs);
  hand_over([&] { restart(2, 1500 * kMs); });
  run_until(10 * kSecond);
  EXPECT_THAT(out_.findings, IsEmpty());
  EXPECT_THAT(out_.doubts, SizeIs(1));
}

TEST_F(RecoveryTest, N1800_ASavedGapThatEndsFarAheadKeepsItsLastPacket) {
  constexpr Nanos kBack = 9 * kSecond;
  send(1, passing(kSecond));
  send(2, Times{kBack - kMs, kBack - kMs, kBack - kMs, {}});
  run_until(1500 * kMs);
  hand_over([&] { restart(3, kBack); });
  run_until(2 * kSecond);
  hand_over([&] { core_early_ = 30 * kMs; });
  run_until(20 * kSecond);
  EXPECT_THAT(out_.findings, IsEmpty());
  EXPECT_THAT(out_.doubts, SizeIs(1));
}

// The second owner saves the gap before its core has made a tick.
TEST_F(RecoveryTest, N4101_SoDoesOneThatNoTickHasAdmitted) {
  constexpr Nanos kBack = 9 * kSecond;
  send(1, passing(kSecond));
  send(2, Times{kBack - kMs, kBack - kMs, kBack - kMs, {}});
  run_until(1500 * kMs);
  hand_over([&] { restart(3, kBack); });
  work();
  hand_over([&] { core_early_ = 30 * kMs; });
  run_until(20 * kSecond);
  EXPECT_THAT(out_.findings, IsEmpty());
  EXPECT_THAT(out_.doubts, SizeIs(1));
}

TEST(Place, RefusesNonsense) {
  const std::string bytes(40, '\xff');
  Reader in(bytes);
  Place::read(in, 6);
  EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace cw::recover
