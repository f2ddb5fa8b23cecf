#include <ranges>

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::folding_test {
namespace {

constexpr Shares kQueries{.dns = 1, .rtp = 0, .tcp = 0};
constexpr Nanos kWarmUp = 4 * kSecond;
constexpr Nanos kRunOut = 2 * kSecond;

// The first chain is the best host, and the next two are too quiet to carry a MAC.
constexpr size_t kHost = 0;
constexpr size_t kGuest = 1;
constexpr size_t kOtherGuest = 2;
constexpr size_t kSpare = 3;

struct Server {
  Rig::Settings host{.seed = 1, .rate = 400, .shares = kQueries, .path = {.loss = 0}};
  Rig::Settings guest{.seed = 2, .rate = 8, .shares = kQueries, .path = {.loss = 0}};
  Rig::Settings other_guest{.seed = 3, .rate = 4, .shares = kQueries, .path = {.loss = 0}};
  double spare_rate = 0;
};

// A server that is warm. Only blocks that end between begin() and end() are looked at.
class Folded {
 public:
  explicit Folded(const Server& server)
      : rig(server.host, {server.guest,
                          server.other_guest,
                          {.seed = 4, .rate = server.spare_rate, .shares = kQueries, .path = {.loss = 0}}}) {
    rig.run_traffic(kWarmUp);
    from = now();
  }

  Nanos now() { return rig.ledger().now(); }

  uint64_t held() { return rig.tap(0).program<SimTap>()->tap().stats().delayed; }

  void end_after(Nanos time) {
    rig.run_traffic(time);
    to_ = now();
    rig.run_traffic(kRunOut);
    rig.finish();
    for (size_t chain = 0; chain <= kSpare; ++chain)
      EXPECT_THAT(rig.audit_of(chain).wrong, testing::IsEmpty());
  }

  std::vector<Verdict> blocks(size_t chain) {
    std::vector<Verdict> found;
    std::ranges::copy_if(rig.verdicts(chain), std::back_inserter(found),
                         [&](const Verdict& v) { return counts(v); });
    return found;
  }

  void add_delays(size_t chain, Histogram& delays) {
    for (size_t index = 0; index < rig.verdicts(chain).size(); ++index) {
      const Verdict& verdict = rig.verdicts(chain)[index];
      if (counts(verdict)) delays.add(rig.saved(chain).saved_at[index] - verdict.last_time);
    }
  }

  Nanos longest_delay(size_t chain) {
    Histogram delays;
    add_delays(chain, delays);
    return delays.quantile(1);
  }

  Rig rig;
  Nanos from;

 private:
  bool counts(const Verdict& verdict) const {
    return verdict.flow != kStrayFlow && verdict.last_time >= from && verdict.last_time < to_;
  }

  Nanos to_ = 0;
};

auto all(Outcome outcome, bool by_neighbour) {
  return testing::AllOf(
      testing::Not(testing::IsEmpty()),
      testing::Each(testing::AllOf(testing::Field(&Verdict::outcome, outcome),
                                   testing::Field(&Verdict::carried_by_neighbour, by_neighbour))));
}

const auto kNoneClean = testing::Each(testing::Field(&Verdict::outcome, testing::Ne(Outcome::kClean)));
const auto kAllDecided =
    testing::Each(testing::Field(&Verdict::outcome, testing::Ne(Outcome::kUnverifiable)));

TEST(Folding, QuietChainsAreCleanOnTimeAndSayThatAnotherCarriedThem) {
  Folded server({});
  server.end_after(20 * kSecond);
  EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, false));
  for (const size_t guest : {kGuest, kOtherGuest}) {
    EXPECT_THAT(server.blocks(guest), all(Outcome::kClean, true));
    EXPECT_LT(server.longest_delay(guest), 1500 * kMillisecond);
  }
}

TEST(Folding, N2980_AGuestWaitsForItsHostOnceForAWholeBacklog) {
  Folded server({.guest = {.seed = 2, .rate = 30, .shares = kQueries, .path = {.loss = 0}}});
  server.rig.world().network().isolate(server.rig.tap(1, kGuest).address());
  server.rig.run_traffic(60 * kSecond);
  server.rig.world().network().heal();
  server.rig.run_traffic(9 * kSecond);
  EXPECT_LT(server.now() - server.rig.verdicts(kGuest).back().last_time, 2 * kSecond);
  server.from = server.now();
  server.end_after(5 * kSecond);
  EXPECT_THAT(server.blocks(kGuest), kAllDecided);
}

TEST(Folding, HonestChainsSeldomNeedTheTaggersShares) {
  const auto questions = [](const Server& settings) {
    Folded server(settings);
    server.rig.run_traffic(50 * kSecond);
    return server.rig.verifier_stats().questions;
  };
  EXPECT_LT(questions({}),
            questions({.guest = {.rate = 0}, .other_guest = {.rate = 0}}) + 15);  // In 100 rounds.
}

TEST(Folding, WithNoHostQuietChainsAreUnverifiable) {
  Server settings;
  settings.host.rate = 0;
  Folded server(settings);
  server.end_after(10 * kSecond);
  EXPECT_THAT(server.blocks(kOtherGuest), all(Outcome::kUnverifiable, false));
}

// Under such jitter the packets that get through could not carry a MAC.
TEST(Folding, AChainWhoseFloodIsBlockedIsAGuest) {
  Server settings;
  settings.guest.rate = 3000;
  settings.guest.path = {.jitter = 2 * kMillisecond, .loss = 0, .firewall_drops = 0.99};
  Folded server(settings);
  server.end_after(6 * kSecond);
  EXPECT_THAT(server.blocks(kGuest), all(Outcome::kClean, true));
  EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, false));
}

class TamperedGuest : public testing::TestWithParam<Attack> {};

// A host's rounds may keep step with the polls for a whole run, so its delays are compared over many.
TEST_P(TamperedGuest, IsCaughtAndCostsItsNeighboursNothing) {
  Histogram honest_delays;
  Histogram delays;
  for (uint64_t seed = 10; seed < 20; ++seed) {
    Server settings;
    settings.host.seed = seed;
    Folded honest(settings);
    honest.end_after(20 * kSecond);
    honest.add_delays(kHost, honest_delays);

    settings.guest.tamper = {.attacks = {GetParam()}, .packets = 0.2};
    Folded server(settings);
    server.end_after(20 * kSecond);
    server.add_delays(kHost, delays);
    expect_all_caught(server.rig.audit_of(kGuest));
    EXPECT_THAT(server.blocks(kGuest), kAllDecided);
    EXPECT_THAT(server.blocks(kOtherGuest), all(Outcome::kClean, true));
    EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, false));
  }
  for (const double share : {0.5, 0.9})
    EXPECT_LT(delays.quantile(share), honest_delays.quantile(share) + 40 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(Folding, TamperedGuest,
                         testing::Values(Attack::kDrop, Attack::kModify, Attack::kInject, Attack::kReroute));

// The polls of ten seconds, for each of the 14 taps.
double polls_a_second(Folded& server) {
  const uint64_t before = server.rig.verifier_stats().polls;
  server.rig.run_traffic(10 * kSecond);
  return static_cast<double>(server.rig.verifier_stats().polls - before) / 10 / 14;
}

TEST(Folding, AServerOnTheBeatIsPolledSeldomAndIsNeverBehind) {
  Folded server({.spare_rate = 3000});
  EXPECT_LT(polls_a_second(server), 3.5);
  for (int step = 0; step < 500; ++step) {
    server.rig.run_traffic(20 * kMillisecond);
    ASSERT_LT(server.rig.verifier_stats().max_lag, 1800 * kMillisecond);
  }
  server.end_after(0);
  for (const size_t chain : {kHost, kGuest, kOtherGuest, kSpare})
    EXPECT_THAT(server.blocks(chain), kAllDecided);
}

TEST(Folding, K55_AServerInStepIsSweptAboutOnceABeat) {
  Folded server({.spare_rate = 300});
  EXPECT_LT(polls_a_second(server), 2);
}

TEST(Folding, K55_AServerOnARoughPathStaysCalm) {
  Server settings;
  settings.host.rate = 120;
  settings.host.path.jitter = 2 * kMillisecond;
  Folded server(settings);
  EXPECT_LT(polls_a_second(server), 4);  // Alert, it sweeps 4.2 times at least.
  server.end_after(10 * kSecond);
  EXPECT_THAT(server.blocks(kGuest), all(Outcome::kClean, true));
}

TEST(Folding, AFastLoneChainIsPolledOftenOnlyWhileItsMacsFail) {
  Rig rig({.rate = 5000, .shares = kQueries, .path = {.loss = 1e-4}});
  const auto rounds_a_second = [&] {
    const uint64_t before = rig.verifier_stats().polls;
    rig.run_traffic(5 * kSecond);
    return static_cast<double>(rig.verifier_stats().polls - before) / 5 / 5;
  };
  rig.run_traffic(kWarmUp);
  EXPECT_LT(rounds_a_second(), 7);
  EXPECT_LT(rig.verifier_stats().max_lag, 1800 * kMillisecond);
  rig.jam(0, 200 * kMillisecond);
  rig.run_traffic(3 * kSecond);
  EXPECT_GT(rounds_a_second(), 10);
}

TEST(Folding, AServerWhoseMacsFailIsPolledOften) {
  Folded server({});
  server.rig.jam(kHost, 200 * kMillisecond);
  EXPECT_GT(polls_a_second(server), 4);
}

TEST(Folding, ATamperedHostStillCarriesItsGuests) {
  Server settings;
  settings.host.tamper = {.attacks = {Attack::kModify}, .packets = 0.01};
  Folded server(settings);
  server.end_after(20 * kSecond);
  expect_all_caught(server.rig.audit_of(kHost));
  EXPECT_THAT(server.blocks(kGuest), all(Outcome::kClean, true));
}

// With any guests, a round whose last packets are blocked may wait for the next beat's sweep.
TEST(Folding, AHostDoesNotWaitForAGuestWhoseWitnessIsPaused) {
  for (const auto& [blocked, limit] : {std::pair(0.0, kSecond), std::pair(0.01, 1400 * kMillisecond)}) {
    Server settings;
    settings.host.path.firewall_drops = blocked;
    Folded server(settings);
    server.rig.tap(2, kGuest).pause();
    server.rig.run_traffic(5 * kSecond);
    server.rig.tap(2, kGuest).resume();
    server.end_after(2 * kSecond);
    EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, false));
    EXPECT_THAT(server.blocks(kOtherGuest), all(Outcome::kClean, true));
    EXPECT_LT(server.longest_delay(kHost), limit);
  }
}

TEST(Folding, NoGuestIsCleanWhileItsOnlyHostsTimingIsWipedOut) {
  Folded server({});
  server.rig.jam(kHost, 200 * kMillisecond);
  server.end_after(15 * kSecond);
  for (const size_t chain : {kHost, kGuest, kOtherGuest}) {
    EXPECT_THAT(server.blocks(chain), kNoneClean);
    EXPECT_THAT(server.blocks(chain), testing::Each(testing::Field(&Verdict::intact, true)));
  }
}

enum class Mishap : uint8_t { kJammed, kSilent, kWitnessPaused, kMoved };

class LostHost : public testing::TestWithParam<std::tuple<Mishap, int>> {};

TEST_P(LostHost, IsReplacedWithinTwoSeconds) {
  const auto [mishap, phase] = GetParam();
  Folded server({.spare_rate = 1200});
  server.rig.run_traffic(phase * 130 * kMillisecond);
  server.from = server.now() + 2 * kSecond;
  if (mishap == Mishap::kJammed) server.rig.jam(kHost, 200 * kMillisecond);
  if (mishap == Mishap::kSilent) server.rig.silence(kHost);
  if (mishap == Mishap::kWitnessPaused) server.rig.tap(2, kHost).pause();
  if (mishap == Mishap::kMoved) server.rig.move(kHost);
  server.rig.world().after(9 * kSecond, [&] { server.rig.tap(2, kHost).resume(); });
  server.end_after(6 * kSecond);
  EXPECT_THAT(server.blocks(kGuest), all(Outcome::kClean, true));
  EXPECT_THAT(server.blocks(kSpare), all(Outcome::kClean, false));
}

TEST(Folding, ABusierChainIsAGuestAndIsNotHeld) {
  Folded server({.spare_rate = 5000});
  const uint64_t held = server.held();
  server.end_after(4 * kSecond);
  EXPECT_THAT(server.blocks(kSpare), all(Outcome::kClean, true));
  EXPECT_LT(server.held() - held, 6 * 80);
}

TEST(Folding, ABusyGuestLosesNoBlockWhenItsCarrierIsJammedOrFallsSilent) {
  for (int phase = 0; phase < 8; ++phase) {
    Folded server({.spare_rate = 3000});
    server.rig.run_traffic(phase * 90 * kMillisecond);
    phase % 2 == 0 ? server.rig.jam(kHost, 50 * kMillisecond) : server.rig.silence(kHost);
    server.end_after(3 * kSecond);
    EXPECT_THAT(server.blocks(kSpare), kAllDecided) << phase;
  }
}

INSTANTIATE_TEST_SUITE_P(Folding, LostHost,
                         testing::Combine(testing::Values(Mishap::kJammed, Mishap::kSilent,
                                                          Mishap::kWitnessPaused, Mishap::kMoved),
                                          testing::Range(0, 4)));

TEST(Folding, AChainThatCarriesOnlyItsOwnMacsIsAGuestIfItCanBe) {
  Server settings{.spare_rate = 3000};
  settings.host.carries = pb::CARRIES_OWN;
  Folded server(settings);
  server.end_after(4 * kSecond);
  EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, true));

  settings.spare_rate = 0;
  Folded alone(settings);
  alone.end_after(4 * kSecond);
  EXPECT_THAT(alone.blocks(kHost), all(Outcome::kClean, false));
  EXPECT_THAT(alone.blocks(kOtherGuest), all(Outcome::kUnverifiable, false));
}

TEST(Folding, ChainsThatCarryNoMacsAreNeverHeld) {
  Server settings;
  for (Rig::Settings* chain : {&settings.host, &settings.guest, &settings.other_guest})
    chain->carries = pb::CARRIES_NONE;
  Folded server(settings);
  server.end_after(4 * kSecond);
  EXPECT_EQ(server.held(), 0);
  EXPECT_THAT(server.blocks(kHost), all(Outcome::kUnverifiable, false));
  EXPECT_THAT(server.blocks(kHost), testing::Each(testing::Field(&Verdict::intact, true)));
}

TEST(Folding, AChainOfAnotherVerifierIsNoGuest) {
  Folded server({});
  server.rig.move(kOtherGuest);
  server.from += 2 * kSecond;
  server.end_after(10 * kSecond);
  EXPECT_THAT(server.blocks(kOtherGuest), all(Outcome::kUnverifiable, false));
  EXPECT_THAT(server.blocks(kHost), all(Outcome::kClean, false));
}

// With no crash every block is decided, so to decide them all and rightly is to give the same verdicts.
class Handover : public testing::TestWithParam<std::tuple<bool, int>> {};

TEST_P(Handover, CostsNoVerdictOfChainsThatTranslate) {
  const auto [planned, phase] = GetParam();
  Server settings;
  for (Rig::Settings* chain : {&settings.host, &settings.guest, &settings.other_guest}) {
    chain->path.translation = Translation::kEverything;
    chain->tamper = {.attacks = {Attack::kModify}, .packets = 0.3 / chain->rate};
  }
  Folded server(settings);
  server.rig.run_traffic(8 * kSecond + phase * 130 * kMillisecond);
  if (planned) {
    for (size_t chain = 0; chain <= kSpare; ++chain) server.rig.move(chain);
  } else {
    server.rig.verifier().kill();
    server.rig.run_traffic(phase * kSecond);
    server.rig.verifier().start();
  }
  server.end_after(6 * kSecond);
  for (const size_t chain : {kHost, kGuest, kOtherGuest}) {
    expect_all_exact(server.rig.audit_of(chain));
    EXPECT_THAT(server.blocks(chain), kAllDecided);
  }
}

INSTANTIATE_TEST_SUITE_P(Folding, Handover, testing::Combine(testing::Bool(), testing::Range(0, 4)));

}  // namespace
}  // namespace cw::lab::folding_test
