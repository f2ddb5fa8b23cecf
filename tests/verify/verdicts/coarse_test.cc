// A chain whose verifier cannot keep up is counted, and then judged in full again.
#include "base/verdict_text.h"
#include "lab/rig/network_rig.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::coarse_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

verify::VerifierService& service_of(sim::Process& verifier) {
  return verifier.program<SimVerifier>()->service;
}

void give_up(sim::Process& verifier) {
  if (verifier.up()) verifier.after(0, [&] { service_of(verifier).give_up_backlog(1); });
}

// By kind and place, with sequels.
PlayedChain::Counts told_in(const std::vector<Verdict>& verdicts) {
  PlayedChain::Counts told;
  for (const Verdict& verdict : verdicts) {
    for (const Finding& found : verdict.findings)
      told[std::string(name_of(found.kind)) + " " + found.where] += found.packets + found.sequels;
  }
  return told;
}

class Coarse : public testing::Test {
 protected:
  void send(Nanos time, Nanos apart = 500 * kMicrosecond) {
    chain_.send([this](uint32_t) { return PlayedChain::packet(sent_++); }, apart, time);
  }

  // Drops the next packet that enters the hop.
  void drop(size_t hop) {
    chain_.play = [hop, done = false](size_t at, const Datagram&) mutable {
      return at == hop && !std::exchange(done, true);
    };
  }

  void begin_counting() {
    send(6 * kSecond);
    give_up(*chain_.verifier);
    send(kSecond);
    ASSERT_TRUE(is_coarse());
  }

  bool is_coarse() { return service_of(*chain_.verifier).stats().chains_coarse > 0; }

  PlayedChain chain_;
  uint32_t sent_ = 0;
};

TEST_F(Coarse, TellsADropAtEachHopThatMayNotDropAndVouchesForNothing) {
  begin_counting();
  const Nanos from = chain_.tap(0).wall();
  for (size_t hop = 0; hop <= PlayedChain::kLastLink; ++hop) {
    drop(hop);
    send(200 * kMillisecond);
  }
  const Nanos until = chain_.tap(0).wall();
  send(12 * kSecond);
  EXPECT_FALSE(is_coarse());
  EXPECT_LT(chain_.lag(), 2 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("drop dpi", 1), Pair("drop dpi>exit", 1), Pair("drop firewall>ids", 1),
                          Pair("drop ids", 1), Pair("drop ids>dpi", 1), Pair("drop tagger>firewall", 1)));
  int records = 0;
  for (const Verdict& verdict : chain_.saved().verdicts) {
    if (verdict.last_time < from || verdict.first_time > until) continue;
    EXPECT_TRUE(verdict.outcome != Outcome::kClean && !verdict.intact) << format_line("", verdict, false);
    records += verdict.open_ended && verdict.first_time <= from && verdict.last_time >= until ? 1 : 0;
  }
  EXPECT_GE(records, 1);
  EXPECT_EQ(chain_.block_of(20000, until + 11 * kSecond).outcome, Outcome::kClean);
}

TEST_F(Coarse, H907_TellsTheDropsOfAChainThatABurstLeavesBehindForGood) {
  send(6 * kSecond);
  chain_.verifier->set_disk_time(25 * kSecond);  // A side thread's step takes so long.
  send(100 * kMillisecond, 5 * kMicrosecond);
  for (int nth = 0; nth < 15; ++nth) {
    send(kSecond);
    drop(2);
  }
  chain_.verifier->set_disk_time(kMillisecond);
  send(20 * kSecond);
  EXPECT_EQ(service_of(*chain_.verifier).stats().backlogs_skipped, 1);
  EXPECT_LT(chain_.lag(), 2 * kSecond);
  EXPECT_THAT(chain_.findings(), ElementsAre(Pair("drop firewall>ids", 15)));
}

TEST_F(Coarse, CountsAChangedPacketOnce) {
  begin_counting();
  send(2200 * kMillisecond);
  chain_.play = [this, changed = sent_ + 10](size_t hop, Datagram datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != changed) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return true;
  };
  send(12 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("drop firewall>ids", 1), Pair("sequel inject firewall>ids", 1)));
}

// One drop in each 50 ms, through both seams, and through a crash at each second of the spell.
class Seams : public Coarse, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, Seams, testing::Range(0, 10));

TEST_P(Seams, TellNoDropTwice) {
  constexpr uint32_t kDrops = 400;
  for (uint32_t nth = 0; nth < kDrops; ++nth) {
    if (nth == 120U + GetParam()) give_up(*chain_.verifier);
    if (GetParam() > 0 && nth == 120U + 20 * GetParam()) chain_.verifier->restart();
    drop(2 * (nth % 4));
    send(50 * kMillisecond);
  }
  send(6 * kSecond);
  chain_.findings();
  uint64_t told = 0;
  for (const auto& [what, packets] : told_in(chain_.saved().verdicts)) {
    EXPECT_THAT(what, testing::StartsWith("drop "));
    EXPECT_LE(packets, kDrops / 4) << what;
    told += packets;
  }
  EXPECT_EQ(told, kDrops);
}

// The same with injections, which the core after a count must excuse for a while.
TEST_P(Seams, TellNoInjectionTwice) {
  constexpr uint32_t kInjections = 400;
  for (uint32_t nth = 0; nth < kInjections; ++nth) {
    if (nth == 120U + GetParam()) give_up(*chain_.verifier);
    if (GetParam() > 0 && nth == 120U + 20 * GetParam()) chain_.verifier->restart();
    chain_.deliver(2 * (nth % 4), PlayedChain::packet(1'000'000 + nth));
    send(50 * kMillisecond);
  }
  send(6 * kSecond);
  // A core dates an injection by its run, so its first may be taken for one that the count has told.
  EXPECT_THAT(chain_.findings(),
              testing::AllOf(testing::SizeIs(4),
                             testing::Each(Pair(testing::StartsWith("inject "), testing::AnyOf(99, 100)))));
}

// One link injects ten times the traffic, half of it copies, while the others drop.
TEST_F(Coarse, N4150_AFloodThatRepeatsHidesNoDrop) {
  begin_counting();
  PlayedChain::Counts done;
  const std::array links{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};
  for (uint32_t nth = 0; nth < 300; ++nth) {
    for (uint32_t junk = 0; junk < 200; ++junk)
      chain_.deliver(0, PlayedChain::packet(1'000'000 + (junk % 2 == 0 ? junk : 200 * nth + junk)),
                     junk * 50 * kMicrosecond);
    chain_.play = [hop = 2 + 2 * (nth % 3), chosen = sent_](size_t at, const Datagram& datagram) {
      return at == hop && PlayedChain::serial(datagram) == chosen;
    };
    ++done[std::string("drop ") + links.at(1 + nth % 3)];
    send(10 * kMillisecond);
  }
  send(12 * kSecond);
  chain_.findings();
  PlayedChain::Counts told = told_in(chain_.saved().verdicts);
  // The filter of the count's first shadow mistakes a few.
  EXPECT_THAT(told.extract("inject tagger>firewall").mapped(),
              testing::AllOf(testing::Le(60'000), testing::Ge(59'940)));
  EXPECT_EQ(told, done);
}

// Gives the chain up after 8 s, and has the firewall deal with each packet. Those from 17,000 to 23,000 are
// counted.
PlayedChain::Counts told_of_firewall(PlayedChain& chain, const std::function<void(uint32_t serial)>& deal,
                                     int spells = 1) {
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kFirewall) deal(PlayedChain::serial(datagram));
    return hop == PlayedChain::kFirewall;
  };
  uint32_t sent = 0;
  for (int part = 0; part <= spells; ++part) {
    if (part > 0) give_up(*chain.verifier);
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 500 * kMicrosecond,
               (part == 0 ? 8 : 14) * kSecond);
  }
  return chain.findings();
}

TEST(CoarseFunctions, N4150_OneThatMaySendIsToldOfItsDrop) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->set_may_drop(false);
    settings.mutable_functions(0)->set_may_send(true);
  });
  const auto deal = [&](uint32_t serial) {
    if (serial != 20'000) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(serial));
    if (serial % 7 == 0) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000 + serial));
  };
  EXPECT_THAT(told_of_firewall(chain, deal), ElementsAre(Pair("drop firewall", 1)));
}

TEST(CoarseFunctions, N4150_OneThatTranslatesIsToldOfItsDropAndInjection) {
  PlayedChain chain(1, {"nat"},
                    [](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(false); });
  const auto deal = [&](uint32_t serial) {
    if (serial != 22'000) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(serial, 20001));
    if (serial == 17'000) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000, 7));
  };
  told_of_firewall(chain, deal);
  EXPECT_THAT(told_in(chain.saved().verdicts),
              ElementsAre(Pair("drop firewall", 1), Pair("inject firewall", 1)));
}

// It blocks one packet in fifty, lets go one from before the count and one from within, and injects one.
PlayedChain::Counts told_of_blocking_firewall(uint32_t injected_at, int spells) {
  PlayedChain chain;
  const auto deal = [&](uint32_t serial) {
    if (serial % 50 != 0) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(serial));
    if (serial == 100 || serial == 17'000)
      chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(serial),
                    (21'000 - serial) * 500 * kMicrosecond);
    if (serial == injected_at) chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000));
  };
  return told_of_firewall(chain, deal, spells);
}

TEST(CoarseFunctions, N4150_OneThatMayDropIsToldOfItsInjectionAlone) {
  EXPECT_THAT(told_of_blocking_firewall(20'000, 1), ElementsAre(Pair("inject firewall", 1)));
}

TEST(CoarseFunctions, N5406_OneThatLetsBlockedPacketsGoAsTheCountBeginsIsNotAccused) {
  PlayedChain chain;
  const auto deal = [&](uint32_t serial) {
    chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(serial),
                  serial % 50 == 0 ? 5 * kSecond : PlayedChain::kHopTime);
  };
  EXPECT_THAT(told_of_firewall(chain, deal), IsEmpty());
}

TEST_F(Coarse, N5407_TellsAChangedEnvelope) {
  begin_counting();
  send(kSecond);
  chain_.play = [&, first = sent_](size_t hop, Datagram datagram) {
    const uint32_t nth = PlayedChain::serial(datagram) - first;
    if (hop % 2 == 1 || nth >= 12 || nth / 3 != hop / 2) return false;
    alter_envelope(datagram, nth % 3);
    chain_.deliver(hop, datagram);
    return true;
  };
  send(13 * kSecond);
  PlayedChain::Counts done;
  for (const std::string link : {"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"})
    done["drop " + link] = done["sequel inject " + link] = 3;
  EXPECT_EQ(chain_.findings(), done);
}

TEST(CoarseFunctions, N5100_OneThatMayDropIsToldOfItsInjectionInASecondSpell) {
  EXPECT_THAT(told_of_blocking_firewall(48'000, 2), ElementsAre(Pair("inject firewall", 1)));
}

TEST(CoarseFunctions, N5100_OneThatMayDropIsToldOfItsInjectionAfterASpell) {
  // A core takes it for the altered form of the packet that was blocked at that moment.
  EXPECT_THAT(told_of_blocking_firewall(40'000, 1), ElementsAre(Pair("modify firewall", 1)));
}

// The firewall blocks some packets, and lets some of those go within 28 s. A tenth of the packets are copies,
// and one stream of them passes with a long, even delay. From 45 s on the chain is given up three times.
class LateFirewall : public testing::TestWithParam<int> {
 protected:
  LateFirewall()
      : chain_(GetParam(), translates_ ? std::vector<std::string>{"nat"} : std::vector<std::string>{},
               [&](pb::Chain& settings) {
                 if (!is_watched_) return;
                 settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
                 settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
               }) {
    const Nanos stream_delay = dice_.between(1, 200) * 100 * kMillisecond;
    chain_.play = [this, stream_delay](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      const uint32_t serial = PlayedChain::serial(datagram);
      const bool is_blocked = serial != 0 && dice_.chance(0.05);
      const Nanos delay = serial == 0  ? stream_delay
                          : is_blocked ? dice_.between(0, 28 * kSecond)
                                       : PlayedChain::kHopTime;
      if (!is_blocked || dice_.chance(0.3)) chain_.deliver(hop, PlayedChain::packet(serial, port()), delay);
      return true;
    };
    for (Nanos time = 45 * kSecond; time < 90 * kSecond; time += 15 * kSecond)
      chain_.world.after(time + dice_.between(0, 5 * kSecond), [this] { give_up(*chain_.verifier); });
  }

  uint16_t port() const { return translates_ ? 20001 : 20000; }

  void add_troubles() {
    for (int trouble = 0; trouble < 2; ++trouble) {
      chain_.world.after(dice_.between(0, 80 * kSecond), [this, kind = dice_.below(6)] {
        if (kind == 0) chain_.rotate_key(random_);
        if (kind == 1) chain_.publish(random_);
        if (kind == 2) chain_.verifier->restart();
        if (kind == 3) chain_.tap(1).restart();
        if (kind >= 4) chain_.misses = [left = dice_.between(1, 500)]() mutable { return left-- > 0; };
      });
    }
  }

  PlayedChain::Counts told() {
    const uint32_t stream_ends = dice_.between(10'000, 20'000);
    chain_.send(
        [&](uint32_t nth) {
          return PlayedChain::packet(nth % 20 == 0 && nth < stream_ends ? 0
                                     : nth % 20 == 1                    ? 1 + dice_.below(100)
                                                                        : 1000 + nth);
        },
        5 * kMillisecond, 105 * kSecond);
    chain_.findings();
    return told_in(chain_.saved().verdicts);
  }

  sim::Dice dice_{static_cast<uint64_t>(GetParam())};
  Random random_{static_cast<uint64_t>(GetParam())};
  bool translates_ = GetParam() % 3 == 0;
  bool is_watched_ = GetParam() % 2 == 0;
  PlayedChain chain_;
};
INSTANTIATE_TEST_SUITE_P(, LateFirewall, testing::Range(1, 25));

TEST_P(LateFirewall, N5100_IsToldOfEachInjectionAroundCounts) {
  constexpr uint32_t kInjections = 60;
  for (uint32_t nth = 0; nth < kInjections; ++nth)
    chain_.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000 + nth, 7), (40 + nth) * kSecond);
  if (GetParam() % 4 < 2) chain_.world.after(37 * kSecond, [this] { chain_.rotate_key(random_); });
  // One may be taken for the altered form of a packet that was blocked.
  PlayedChain::Counts found = told();
  EXPECT_EQ(found["inject firewall"] + found["modify firewall"], kInjections);
  EXPECT_EQ(found.size(), 2);
}

TEST_P(LateFirewall, N5100_IsNotAccusedAmidTroubles) {
  add_troubles();
  EXPECT_THAT(told(), IsEmpty());
}

class LateNat : public LateFirewall {};
INSTANTIATE_TEST_SUITE_P(, LateNat, testing::Values(54, 72, 84, 90, 96, 102, 270));

TEST_P(LateNat, N5702_IsNotAccusedOfWhatItsWitnessMissed) {
  add_troubles();
  EXPECT_THAT(told(), IsEmpty());
}

// The settings change at one of several times, from long before the chain is given up until after. Meanwhile
// each hop injects or drops packets. With a backlog, the last checkpoint is from before the change.
enum class Change : uint8_t { kKey, kTwoKeys, kDelay, kKeyWithNat, kKeyWithDeafTap };
class NewSettings : public testing::TestWithParam<std::tuple<Change, int, bool>> {
 protected:
  // Returns what the hops have done.
  PlayedChain::Counts play(bool injects) {
    const auto [change, phase, has_backlog] = GetParam();
    const Nanos changed_at = (6200 + 900 * phase) * kMillisecond;
    if (change == Change::kKeyWithDeafTap) chain_.deaf = 2;
    if (change == Change::kDelay) chain_.set_max_delay(2 * kMillisecond);
    chain_.world.after(changed_at, [=, this] {
      change == Change::kDelay ? chain_.publish(random_) : chain_.rotate_key(random_);
    });
    if (change == Change::kTwoKeys)
      chain_.world.after(changed_at + 1300 * kMillisecond, [this] { chain_.rotate_key(random_); });
    if (change == Change::kKeyWithDeafTap)
      chain_.world.after(changed_at + 4 * kSecond, [this] { chain_.catch_up(2); });
    if (has_backlog) {
      chain_.world.after(6 * kSecond, [this] { chain_.verifier->pause(); });
      chain_.world.after(12 * kSecond, [this] { chain_.verifier->resume(); });
    }
    chain_.world.after(12'001 * kMillisecond, [this] { give_up(*chain_.verifier); });
    const std::array names{"tagger>firewall", "firewall", "firewall>ids", "ids",
                           "ids>dpi",         "dpi",      "dpi>exit"};
    PlayedChain::Counts done;
    std::optional<size_t> drops_at;
    chain_.play = [&](size_t hop, const Datagram& datagram) {
      if (hop == drops_at) return std::exchange(drops_at, std::nullopt).has_value();
      // So each hop has packets inside when its taps change.
      const bool translates = change == Change::kKeyWithNat && hop == PlayedChain::kFirewall;
      chain_.deliver(hop, translates ? PlayedChain::packet(PlayedChain::serial(datagram), 20001) : datagram,
                     30 * kMillisecond);
      return true;
    };
    for (uint32_t nth = 0, sent = 0; nth < 130; ++nth) {
      const size_t hop = nth % 2 == 0 ? 0 : 1 + nth / 2 % 6;
      injects ? chain_.deliver(hop, PlayedChain::packet(1'000'000 + nth, 7)) : void(drops_at = hop);
      ++done[std::string(injects ? "inject " : "drop ") + names.at(hop)];
      chain_.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 2 * kMillisecond,
                  200 * kMillisecond);
    }
    chain_.world.run_for(kSecond);
    chain_.play = [](size_t, const Datagram&) { return false; };
    EXPECT_EQ(service_of(*chain_.verifier).stats().backlogs_skipped, 1);
    return done;
  }

  Random random_{1};
  PlayedChain chain_{1,
                     std::get<0>(GetParam()) == Change::kKeyWithNat ? std::vector<std::string>{"nat"}
                                                                    : std::vector<std::string>{},
                     [](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(false); }};
};
INSTANTIATE_TEST_SUITE_P(, NewSettings,
                         testing::Combine(testing::Values(Change::kKey, Change::kTwoKeys, Change::kDelay,
                                                          Change::kKeyWithNat, Change::kKeyWithDeafTap),
                                          testing::Values(0, 3, 5, 6, 8), testing::Bool()));

TEST_P(NewSettings, N5700_HideNoInjectionFromACount) {
  const PlayedChain::Counts done = play(true);
  chain_.findings();
  EXPECT_EQ(told_in(chain_.saved().verdicts), done);
}

TEST_P(NewSettings, N5700_HideNoDropFromACount) {
  const PlayedChain::Counts done = play(false);
  EXPECT_EQ(chain_.findings(), done);
}

// The links drop single packets, at another phase in each case, through the seams of one spell or of many. In
// some cases the verifier crashes in the spell.
class SparseDrops : public Coarse, public testing::WithParamInterface<std::tuple<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(, SparseDrops, testing::Combine(testing::Range(0, 26), testing::Bool()));

TEST_P(SparseDrops, N4780_AreEachToldOnce) {
  const auto [phase, is_busy] = GetParam();
  const Nanos apart = is_busy ? 500 * kMicrosecond : 10 * kMillisecond;
  const int every = is_busy ? 39 : 104;
  const int crash = phase % 3 == 0 ? 125 + 9 * phase : 0;
  PlayedChain::Counts done;
  const std::array links{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};
  for (int step = 0; step < 520; ++step) {
    const bool is_starting = step >= crash && step < crash + 20;
    if (step == 120 || (step > 120 && phase % 2 == 0 && !is_starting && !is_coarse() && step % 10 == 0))
      give_up(*chain_.verifier);
    if (crash > 0 && step == crash) chain_.verifier->restart();
    if (const int link = (step + phase * every / 26) % every; link < 4) {
      drop(2 * link);
      ++done[std::string("drop ") + links.at(link)];
    }
    send(50 * kMillisecond, apart);
  }
  send(8 * kSecond, apart);

  uint64_t untold = 0;
  PlayedChain::Counts told = chain_.findings();
  EXPECT_EQ(told.size(), done.size());
  for (const auto& [what, packets] : done) {
    EXPECT_LE(told[what], packets) << what;
    untold += packets - told[what];
  }
  EXPECT_EQ(untold, 0);
}

class SparseInjections : public Coarse, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SparseInjections, testing::Range(0, 26));

TEST_P(SparseInjections, N4150_AreEachToldOnce) {
  const int phase = GetParam();
  const int crash = phase % 3 == 0 ? 125 + 9 * phase : 0;
  PlayedChain::Counts done;
  const std::array links{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};
  for (int step = 0; step < 520; ++step) {
    const bool is_starting = step >= crash && step < crash + 20;
    if (step == 120 || (step > 120 && phase % 2 == 0 && !is_starting && !is_coarse() && step % 10 == 0))
      give_up(*chain_.verifier);
    if (crash > 0 && step == crash) chain_.verifier->restart();
    if (const int link = (step + phase) % 13; link < 4) {
      chain_.deliver(2 * link, PlayedChain::packet(1'000'000 + step));
      ++done[std::string("inject ") + links.at(link)];
    }
    send(50 * kMillisecond);
  }
  send(8 * kSecond);
  EXPECT_EQ(chain_.findings(), done);
}

// The chain is given up again so many steps after each spell, while its core is still among what was told.
TEST_P(Seams, TellNoJunkTwiceThroughRelapses) {
  constexpr uint32_t kSteps = 2400;
  constexpr uint32_t kInAStep = 40;
  send(6 * kSecond);
  int since_spell = 0;
  for (uint32_t step = 0; step < kSteps; ++step) {
    since_spell = is_coarse() ? 0 : since_spell + 1;
    if (step >= 300 && since_spell > GetParam() * GetParam() / 2) give_up(*chain_.verifier);
    for (uint32_t junk = 0; junk < kInAStep; ++junk)
      chain_.deliver(PlayedChain::kLastLink, PlayedChain::packet(1'000'000 + kInAStep * step + junk),
                     junk * 250 * kMicrosecond);
    send(10 * kMillisecond, 2 * kMillisecond);
  }
  send(30 * kSecond, 2 * kMillisecond);
  chain_.findings();
  EXPECT_THAT(
      told_in(chain_.saved().verdicts),
      ElementsAre(Pair("inject dpi>exit", testing::AllOf(testing::Le(kSteps * kInAStep),
                                                         testing::Ge(kSteps * kInAStep * 97 / 100)))));
}

// One link changes packets, another injects them, and a third replays them. The firewall's witness is
// passive.
class MixedDeeds : public testing::TestWithParam<int> {
 protected:
  void send(Nanos time) {
    chain_.send([this](uint32_t) { return PlayedChain::packet(sent_++); }, 2 * kMillisecond, time);
  }

  void modify() {
    ++done_["tagger>firewall"];
    chain_.play = [this, changed = sent_](size_t hop, Datagram datagram) {
      if (hop != 0 || PlayedChain::serial(datagram) != changed) return false;
      alter_frame(datagram);
      chain_.deliver(hop, datagram);
      return true;
    };
  }

  void inject() {
    ++done_["ids>dpi"];
    chain_.deliver(4, PlayedChain::packet(1'000'000 + sent_));
  }

  void replay() {
    ++done_["dpi>exit"];
    chain_.deliver(PlayedChain::kLastLink, PlayedChain::packet(sent_ - 10));
  }

  void miss_at_witness() {
    chain_.misses = [left = 1]() mutable { return left-- > 0; };
  }

  void miss_at_tagger() {
    const Nanos now = chain_.tap(0).now();
    chain_.tap(0).program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, now, now, 1, 1});
    chain_.deliver(0, PlayedChain::packet(2'000'000 + sent_));
  }

  void play_through_seams() {
    sim::Dice dice(GetParam());
    send(6 * kSecond);
    for (int step = 0; step < 400; ++step) {
      if (step % 130 == 30) give_up(*chain_.verifier);
      if (GetParam() % 2 == 0 && dice.chance(0.005)) chain_.verifier->restart();
      if (GetParam() % 3 == 0 && dice.chance(0.01)) chain_.verifier->set_disk_time(dice.between(0, kSecond));
      if (GetParam() % 4 == 1 && dice.chance(0.01))
        chain_.tap(dice.below(2)).step_wall(dice.between(-50 * kMillisecond, 50 * kMillisecond));
      if (dice.chance(0.04)) modify();
      if (dice.chance(0.03)) inject();
      if (dice.chance(0.03)) replay();
      if (GetParam() >= 8 && dice.chance(0.015)) miss_at_witness();
      if (GetParam() >= 16 && dice.chance(0.01)) miss_at_tagger();
      send(100 * kMillisecond);
    }
    chain_.verifier->set_disk_time(kMillisecond);
  }

  // By place, without sequels.
  PlayedChain::Counts told() {
    send(10 * kSecond);
    chain_.findings();
    PlayedChain::Counts told;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      for (const Finding& found : verdict.findings) told[found.where] += found.packets;
    }
    return told;
  }

  PlayedChain chain_{static_cast<uint64_t>(GetParam() + 1), {}, [](pb::Chain& settings) {
                       settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
                       settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
                     }};
  PlayedChain::Counts done_;
  uint32_t sent_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, MixedDeeds, testing::Range(0, 24));

// The injection is taken for the other half of a packet that is then excused, or that comes out late.
TEST_P(MixedDeeds, N6650_AChangeIsToldOnceAfterAFalsePairing) {
  send(6 * kSecond);
  give_up(*chain_.verifier);
  send(200 * kMillisecond);
  if (GetParam() % 2 == 0) {
    miss_at_witness();
  } else {
    chain_.play = [this, held = sent_](size_t hop, const Datagram& datagram) {
      if (hop != 2 || PlayedChain::serial(datagram) != held) return false;
      chain_.deliver(hop, datagram, 2500 * kMillisecond);
      return true;
    };
  }
  send(100 * kMillisecond);
  inject();
  send((3500 + 150 * GetParam()) * kMillisecond);
  modify();
  EXPECT_EQ(told()["tagger>firewall"], 1);
}

// The core takes the changed packet for the one that the witness missed, and tells its altered form alone.
TEST_P(MixedDeeds, N6650_AChangeBesideALapseIsToldOnceAtASeam) {
  send(6 * kSecond);
  modify();
  send((100 + 100 * (GetParam() % 6)) * kMillisecond);
  miss_at_witness();
  send((300 + 60 * GetParam()) * kMillisecond);
  give_up(*chain_.verifier);
  EXPECT_EQ(told()["tagger>firewall"], 1);
}

// Each later copy takes the changed one's place, so it is missed only when they end.
TEST_P(MixedDeeds, N6650_AChangedCopyIsToldOnceAtASeam) {
  send(6 * kSecond);
  chain_.every(10 * kMillisecond, 6 * kSecond, [this] { chain_.send(PlayedChain::packet(0, 20001)); });
  send(500 * kMillisecond);
  chain_.play = [this, done = false](size_t hop, Datagram datagram) mutable {
    if (hop != 0 || PlayedChain::serial(datagram) != 0 || std::exchange(done, true)) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return true;
  };
  send((1500 + 150 * GetParam()) * kMillisecond);
  give_up(*chain_.verifier);
  EXPECT_EQ(told()["tagger>firewall"], 1);
}

// A core or a count tells the drop, and a later count sees the packet come out.
TEST_P(MixedDeeds, N6650_ALatePacketIsToldOnceAtASeam) {
  send(6 * kSecond);
  chain_.play = [this, held = sent_](size_t hop, const Datagram& datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != held) return false;
    chain_.deliver(hop, datagram, 8 * kSecond);
    return true;
  };
  send((300 * GetParam() + 10) * kMillisecond);
  give_up(*chain_.verifier);
  send(5 * kSecond);
  give_up(*chain_.verifier);
  EXPECT_EQ(told()["firewall>ids"], 1);
}

TEST_P(MixedDeeds, N6650_NoneIsCountedTwiceAtSeams) {
  play_through_seams();
  const PlayedChain::Counts all = told();
  EXPECT_THAT(all, testing::Not(IsEmpty()));
  for (const auto& [where, packets] : all) EXPECT_LE(packets, done_[where]) << where;
}

class RareMixedDeeds : public MixedDeeds {};
INSTANTIATE_TEST_SUITE_P(, RareMixedDeeds, testing::Values(175, 216));

TEST_P(RareMixedDeeds, N6650_NoneIsCountedTwiceAtSeams) {
  play_through_seams();
  for (const auto& [where, packets] : told()) EXPECT_LE(packets, done_[where]) << where;
}

// Nobody knows what the firewall held when its chain began. Each forgery is told, or doubted in plain sight.
TEST(NewFirewall, N6501_NoUntoldForgeryIsInABlockThatIsVouchedFor) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
    settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
  });
  uint32_t sent = 0;
  std::vector<Nanos> forged;
  while (forged.size() < 20) {
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 2 * kMillisecond, kSecond);
    forged.push_back(chain.tap(0).wall());
    chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000 + sent));
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 2 * kMillisecond, kSecond);
  }
  const uint64_t told = chain.findings()["inject firewall"];
  uint64_t doubted = 0;
  for (const Verdict& verdict : chain.saved().verdicts) {
    if (verdict.flow == kStrayFlow && verdict.reason == Reason::kLateOrInjected) doubted += verdict.packets;
  }
  EXPECT_GT(told, 0);
  EXPECT_GT(doubted, 0);
  EXPECT_EQ(told + doubted, forged.size());
  for (const Nanos time : std::span(forged).first(std::min(doubted, forged.size()))) {
    const Verdict block = chain.block_of(20000, time);
    EXPECT_TRUE(block.outcome != Outcome::kClean && !block.intact) << format_line("", block, false);
  }
}

// A witness misses two packets a second.
TEST(CoarseLapses, N4781_HideNoMoreDropsThanTheyLostPackets) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
    settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
  });
  uint32_t sent = 0;
  const auto send = [&](Nanos time) {
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 500 * kMicrosecond, time);
  };
  send(6 * kSecond);
  give_up(*chain.verifier);
  chain.misses = [seen = 0]() mutable { return ++seen % 2001 == 0; };
  chain.play = [](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return (hop == 0 && serial == 13'500) || (hop == 2 && serial == 14'500);
  };
  send(3 * kSecond);
  chain.misses = [] { return false; };
  send(14 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1), Pair("drop tagger>firewall", 1)));
}

// The witness misses every packet for 2.2 s. A drop early in that time takes one of its count, and shows only
// once that has run out.
TEST(CoarseLapses, N7051_ADropBeyondTheirCountsHasARangeThatHoldsIt) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) {
    settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
    settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
  });
  uint32_t sent = 0;
  const auto send = [&](Nanos time) {
    chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 500 * kMicrosecond, time);
  };
  send(6 * kSecond);
  give_up(*chain.verifier);
  chain.misses = [] { return true; };
  send(200 * kMillisecond);
  const Nanos dropped_at = chain.tap(0).wall();
  chain.play = [dropped = sent](size_t hop, const Datagram& datagram) {
    return hop == 0 && PlayedChain::serial(datagram) == dropped;
  };
  send(2 * kSecond);
  chain.misses = [] { return false; };
  send(14 * kSecond);
  ASSERT_THAT(chain.findings(), ElementsAre(Pair("drop tagger>firewall", 1)));
  const auto told = std::ranges::find(chain.saved().verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_LE(told->first_time, dropped_at);
}

// The witness misses 3 packets at 11 s, or is blind then. The link above drops one every 250 ms from 6 s to
// 14 s.
TEST(CoarseLapses, N4150_ExcuseOnlyTheirOwnTimeAndCount) {
  using enum tap::Lapse::Kind;
  // A packet may be inside for 3.25 s, so 13 of the 32 may have come out in the lapse.
  for (const auto& [kind, told] : {std::pair{kUnlogged, 32 - 3}, {kUnwatched, 32 - 13}}) {
    PlayedChain chain(1, {}, [](pb::Chain& settings) {
      settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
      settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
    });
    chain.play = [](size_t hop, const Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      return hop == 0 && serial % 500 == 250 && serial > 12'000 && serial < 28'000;
    };
    chain.world.after(7500 * kMillisecond, [&] { give_up(*chain.verifier); });
    chain.world.after(11 * kSecond, [&, kind = kind] {
      const Nanos now = chain.tap(1).now();
      chain.tap(1).program<SimTap>()->tap().add_lapse({kind, tap::Side::kIn, now, now, 3, 1});
    });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 500 * kMicrosecond, 24 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop tagger>firewall", told)));
  }
}

TEST_F(Coarse, DoesNotTellABlackHoleTwice) {
  send(6 * kSecond);
  const uint32_t before = sent_;
  chain_.play = [](size_t hop, const Datagram&) { return hop == 2; };
  send(5 * kSecond);
  give_up(*chain_.verifier);
  send(14 * kSecond);
  const uint64_t told = chain_.findings()["drop firewall>ids"];
  EXPECT_LE(told, sent_ - before);
  EXPECT_GT(told, (sent_ - before) * 3 / 4);
}

// The chain is given up again and again, among crashes, pauses, new keys and its taps' own losses.
class CoarseHistories : public testing::TestWithParam<int> {
 protected:
  static void disturb(sim::World& world, sim::Process& verifier, sim::Process& tap,
                      const std::function<void(Nanos)>& run, const std::function<void()>& change) {
    give_up(verifier);
    run(world.dice().between(0, 9 * kSecond));
    const uint64_t fault = world.dice().below(8);
    sim::Process& victim = fault % 2 == 0 ? tap : verifier;
    if (fault == 4) change();
    if (fault < 4) fault < 2 ? victim.kill() : victim.pause();
    run(world.dice().between(0, 2 * kSecond));
    if (fault < 4) fault < 2 ? victim.start() : victim.resume();
    run(world.dice().between(kSecond, 8 * kSecond));
  }
};
INSTANTIATE_TEST_SUITE_P(, CoarseHistories, testing::Range(1, 25));

TEST_P(CoarseHistories, AccuseNoHopOfMoreThanItDropped) {
  const int seed = GetParam();
  const double mishaps = seed % 3 == 0 ? 1e-4 : 0;
  Rig rig({.seed = static_cast<uint64_t>(seed),
           .rate = 20.0 * (1 << seed % 7),
           .tamper = {.attacks = {Attack::kDrop}, .packets = seed % 4 == 0 ? 0.002 : 0},
           .repeats = 0.02,
           .repeat_patterns = seed % 2 * 0.01,
           .passive = seed % 5 < 2,
           .mishaps = {.failed_sends = mishaps, .unlogged = mishaps}});
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    disturb(
        rig.world(), rig.verifier(), rig.tap(rig.world().dice().below(5)),
        [&](Nanos time) { rig.run_traffic(time); }, [&] { rig.change_key(100 * kMillisecond); });
  }
  rig.world().run_for(15 * kSecond);
  EXPECT_THAT(rig.finish().kinds_of_wrong,
              testing::Not(testing::Contains(testing::AnyOf(Audit::kFalseClean, Audit::kSkipped))));
  EXPECT_LT(rig.lag(), 2 * kSecond);
  PlayedChain::Counts done;
  for (const History::Act& act : rig.history().acts) ++done[std::string(name_of(act.kind)) + " " + act.where];
  for (const auto& [what, packets] : told_in(rig.verdicts())) EXPECT_LE(packets, done[what]) << what;
}

// All at once: links tamper, a queue overflows, the firewall translates, the IDS drops and sends, taps
// miss packets, and the last link reorders, while keys change, clocks step and nodes fail. The audit goes by
// the tagger's wall clock, so that one stays.
TEST_P(CoarseHistories, AccuseNoHopOfMoreThanItDidAmidAllTroubles) {
  const int seed = GetParam();
  sim::Dice dice(seed);
  const auto maybe = [&](double value) { return dice.chance(0.5) ? value : 0; };
  Rig rig({.seed = static_cast<uint64_t>(seed),
           .rate = 20.0 * (1 << seed % 7),
           .path = {.loss = 0,
                    .reorder = maybe(0.01),
                    .spread = static_cast<Nanos>(maybe(5 * kMillisecond)),
                    .ips_drops = maybe(0.01),
                    .translation = static_cast<Translation>(dice.below(3))},
           .tamper = {.attacks = {Attack::kDrop, Attack::kInject, Attack::kReplay}, .packets = maybe(0.001)},
           .repeats = maybe(0.02),
           .repeat_patterns = maybe(0.01),
           .passive = dice.chance(0.5),
           .has_queue = true,
           .mishaps = {.failed_sends = maybe(1e-3), .unlogged = maybe(1e-3)}});
  rig.set_overflow(maybe(1e-3));
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    rig.congest(seed % 4 == 0 ? maybe(0.05) : 0);
    sim::Process& tap = rig.tap(dice.below(5));
    const auto run = [&](Nanos time) {
      rig.run_traffic(time);
      if (dice.chance(0.2)) rig.change_key(100 * kMillisecond);
      if (dice.chance(0.2))
        (dice.chance(0.5) ? rig.tap(1 + dice.below(4)) : rig.verifier())
            .step_wall(dice.between(-kSecond, kSecond));
    };
    disturb(rig.world(), rig.verifier(), tap, run, [&] { rig.change_key(kSecond); });
  }
  rig.congest(0);
  rig.world().run_for(20 * kSecond);
  EXPECT_THAT(rig.finish().kinds_of_wrong,
              testing::Not(testing::Contains(testing::AnyOf(Audit::kFalseClean, Audit::kSkipped))));
  EXPECT_LT(rig.lag(), 2 * kSecond);
  PlayedChain::Counts done{{"tagger>firewall", rig.lost_in_queue()}};
  for (const History::Act& act : rig.history().acts) ++done[act.where];
  PlayedChain::Counts told;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& found : verdict.findings) {
      // A finding that names another place too is held against neither.
      const auto is_here = [&](const auto& other) {
        return other.where == found.where || other.kind == Kind::kReroute;
      };
      if (std::ranges::all_of(found.others, is_here)) told[found.where] += found.packets;
    }
  }
  for (const auto& [where, packets] : told) EXPECT_LE(packets, done[where]) << where;
}

std::vector<NetworkRig::Stage> stages_for(int seed) {
  using Stage = NetworkRig::Stage;
  const auto has = [seed](int divisor) { return seed % divisor == 0; };
  return {{.name = "tagger", .instances = has(4) ? 2 : 1, .ways = has(5) ? Stage::kTogether : Stage::kOne},
          {.name = "fw", .instances = has(2) ? 2 : 1, .routed = has(3), .blocks = 0.01},
          {.name = "ids",
           .select = has(3) ? std::vector<std::string>{"udp"} : std::vector<std::string>{},
           .mirror = has(7)},
          {.name = "dpi", .proxies = seed % 6 == 1 ? "tcp" : ""},
          {.name = "exit", .instances = has(4) ? 2 : 1}};
}

TEST_P(CoarseHistories, AccuseNoHonestNetwork) {
  NetworkRig rig(GetParam(), stages_for(GetParam()), 30 << GetParam() % 5);
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    if (spell == 2) rig.steer(1, {0});
    disturb(
        rig.world(), rig.verifier(), rig.tap(static_cast<int>(rig.world().dice().below(5)), 0),
        [&](Nanos time) { rig.run_traffic(time); }, [&] { rig.change_key(); });
  }
  rig.world().run_for(15 * kSecond);
  rig.finish();
  EXPECT_THAT(told_in(rig.verdicts()), IsEmpty());
  EXPECT_LT(rig.lag(), 2 * kSecond);
}

// The count goes on while each stage's drops are made, one at a time.
PlayedChain::Counts drops_told(NetworkRig& rig) {
  rig.run_traffic(6 * kSecond);
  give_up(rig.verifier());
  rig.run_traffic(kSecond);
  for (int stage = 1; stage <= 3; ++stage) {
    rig.tamper({Kind::kDrop, stage});
    rig.run_traffic(300 * kMillisecond);
  }
  rig.run_traffic(15 * kSecond);
  return told_in(rig.verdicts());
}

TEST(CoarseNetwork, TellsDropsBesideAStandbyAndASelector) {
  NetworkRig rig(
      1, {{"tagger"}, {.name = "fw", .instances = 2}, {.name = "ids", .select = {"udp"}}, {"exit"}}, 5000);
  rig.steer(1, {0});
  EXPECT_EQ(drops_told(rig).size(), 3);
}

// The list of instances changes as well, while the last link drops packets.
TEST_P(CoarseHistories, AccuseOnlyTheLinksThatTamperWhileInstancesChange) {
  NetworkRig rig(GetParam(), {{"tagger"}, {.name = "fw", .instances = 2}, {"ids"}, {"exit"}},
                 50 << GetParam() % 5);
  rig.steer(1, {0});
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    bool has_changed = false;
    const auto run = [&](Nanos time) {
      rig.tamper({Kind::kDrop, 3});
      rig.run_traffic(time);
      if (std::exchange(has_changed, true)) return;
      spell % 2 == 0 ? rig.list(1, {0}, 100 * kMillisecond) : rig.list(1, {0, 1}, 100 * kMillisecond);
    };
    disturb(rig.world(), rig.verifier(), rig.tap(static_cast<int>(rig.world().dice().below(4)), 0), run,
            [&] { rig.change_key(); });
  }
  rig.world().run_for(15 * kSecond);
  rig.finish();
  EXPECT_THAT(told_in(rig.verdicts()), testing::Each(Pair("drop ids>exit", testing::Le(12))));
  EXPECT_LT(rig.lag(), 2 * kSecond);
}

// The last link drops packets while the verifier is paused. Then the chain changes, and is given up.
class BacklogBeforeAChange : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, BacklogBeforeAChange, testing::Range(0, 8));

TEST_P(BacklogBeforeAChange, N5700_IsCounted) {
  NetworkRig rig(1, {{"tagger"}, {.name = "fw", .instances = 3}, {"ids"}, {"exit"}}, 2000);
  rig.steer(1, {0});
  rig.list(1, {0, 1});
  rig.run_traffic(45 * kSecond);
  rig.verifier().pause();
  for (int nth = 0; nth < 3; ++nth) {
    rig.run_traffic(300 * kMillisecond);
    rig.tamper({Kind::kDrop, nth == 0 ? 2 : 3});
  }
  rig.run_traffic(4 * kSecond);
  const auto may_drop = [](pb::Chain& chain) { chain.mutable_functions(1)->set_may_drop(true); };
  const auto new_path = [](pb::Chain& chain) { chain.set_new_dscp(true); };
  const std::array<std::function<void()>, 8> changes{
      [&] { rig.change_key(); },       [&] { rig.change(may_drop); },
      [&] { rig.change(new_path); },   [&] { rig.list(1, {0}); },
      [&] { rig.list(1, {0, 1, 2}); }, [&] { rig.remove(); },
      [&] { rig.tap(1, 1).kill(); },   [&] { rig.tap(1, 1).kill(), rig.change(new_path); }};
  changes.at(GetParam())();
  rig.run_traffic(kSecond);
  rig.verifier().resume();
  rig.run_traffic(kMillisecond);
  give_up(rig.verifier());
  rig.run_traffic(25 * kSecond);
  EXPECT_EQ(service_of(rig.verifier()).stats().backlogs_skipped, 1);
  EXPECT_EQ(service_of(rig.verifier()).stats().chains_coarse, 0);
  PlayedChain::Counts told = told_in(rig.verdicts());
  // An instance that has lost its log may have had any packet of its links.
  if (GetParam() >= 6) told.try_emplace("drop fw>ids", 1);
  EXPECT_THAT(told, ElementsAre(Pair("drop fw>ids", 1), Pair("drop ids>exit", 2)));
}

// The firewall drops one packet in each 100 ms, while it gets or loses leave for that at 9.5 s.
TEST(CoarseFunctions, N5700_OneIsHeldToThePermissionsOfItsTime) {
  for (const bool gains : {false, true}) {
    PlayedChain chain(1, {},
                      [&](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(!gains); });
    Random random(1);
    chain.world.after(9500 * kMillisecond, [&] {
      chain.set_may_drop(gains);
      chain.publish(random);
    });
    chain.world.after(6 * kSecond, [&] { chain.verifier->pause(); });
    chain.world.after(12 * kSecond, [&] { chain.verifier->resume(); });
    chain.world.after(12'001 * kMillisecond, [&] { give_up(*chain.verifier); });
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop != PlayedChain::kFirewall || serial % 100 != 0 || serial < 7000 || serial >= 12'000)
        return false;
      // It lets go some that it was right to block.
      if (serial == (gains ? 11'000 : 8000)) chain.deliver(hop, datagram, 5 * kSecond);
      return serial < 9000 || serial >= 10'000;
    };
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kMillisecond, 25 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall", 20))) << gains;
  }
}

TEST(CoarseNetwork, N4150_TellsDropsBetweenBusyInstances) {
  NetworkRig rig(1, {{"tagger"}, {.name = "fw", .instances = 2}, {"ids"}, {"exit"}}, 5000);
  const PlayedChain::Counts told = drops_told(rig);
  EXPECT_THAT(told, testing::Contains(Pair("drop ids>exit", 1)));
  EXPECT_EQ(told.size(), 3);
}

TEST(Swamping, NeedsBothManyPacketsAndLostGround) {
  for (const auto& [rate, pace, swamped] :
       {std::tuple{1'000'000, 0.2, true}, {1'000'000, 1.1, false}, {100'000, 0.2, false}}) {
    verify::Swamping swamping;
    swamping.note_read(7, 20 * kSecond, 5 * rate);
    bool said = false;
    for (Nanos now = 0; now < 3 * kSecond; now += 400 * kMillisecond)
      said |= swamping.look(now, static_cast<Nanos>(static_cast<double>(now) * pace), true);
    EXPECT_EQ(said, swamped) << rate << " " << pace;
  }
}

}  // namespace
}  // namespace cw::lab::coarse_test
