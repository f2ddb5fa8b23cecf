// Counts and handoffs meet tampering, faults and new settings within the same few seconds. CW_SEEDS=N runs
// that many seeds, and CW_FIRST_SEED says from which.
#include "base/verdict_text.h"
#include "lab/rig/bulk_rig.h"
#include "tests/decide/random.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::all_at_once_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::IsEmpty;

// An honest firewall, which may translate, blocks some packets and lets some of those go late. The last two
// links drop and inject packets that have no copies.
class CountedFirewall {
 public:
  explicit CountedFirewall(uint64_t seed)
      : random_(seed), keys_(seed), chain_(seed + 1, allowed(false), [this](pb::Chain& settings) {
          if (!is_watched_) return;
          settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
          settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
        }) {
    chain_.passive = random_.odds(0.5);
    chain_.play = std::bind_front(&CountedFirewall::play, this);
    const Nanos begin = random_.odds(0.6) ? 36 * kSecond : 5 * kSecond;
    const Nanos span = random_.spread(3 * kSecond, 20 * kSecond);
    log = fmt::format("nat {}, watched {}, passive {}, gap {} us, delay {} us\n", translates_, is_watched_,
                      chain_.passive, gap_ / kMicrosecond, delay_ / kMicrosecond);
    for (int left = random_.pick(1, 3); left > 0; --left) plan_count(begin + random_.in(0, span));
    for (int left = random_.pick(1, 3); left > 0; --left) plan_change(begin + random_.in(0, span));
    for (int left = random_.pick(1, 3); left > 0; --left) plan_fault(begin + random_.in(0, span));
    const double copies = random_.odds(0.5) ? 0.1 : 0;
    chain_.send(
        [&](uint32_t nth) {
          sent_.push_back(chain_.tap(0).steady_wall());
          return PlayedChain::packet(random_.odds(copies) ? random_.pick(0, 20) : kFirstUnique + nth);
        },
        gap_, begin + span + 32 * kSecond);
    chain_.findings();
  }

  struct Match {
    std::vector<std::string> accusations;  // The findings for which no deed of their kind and place is left.
    PlayedChain::Counts untold;
  };

  Match match() {
    std::vector<std::string> wrong;
    PlayedChain::Counts left = done_;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        uint64_t packets = found.packets + found.sequels;
        const auto take = [&](const std::string& deed) {
          const uint64_t taken = std::min(packets, left[deed]);
          left[deed] -= taken, packets -= taken;
        };
        take(fmt::format("{} {}", name_of(found.kind), found.where));
        for (const Alternative& other : found.others)
          take(fmt::format("{} {}", name_of(other.kind), other.where));
        if (packets > 0) wrong.push_back(format_line("", verdict, false));
      }
    }
    std::erase_if(left, [](const auto& each) { return each.second == 0; });
    return {wrong, left};
  }

  std::vector<std::string> blocks_vouched_for() {
    std::vector<std::string> wrong;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      const bool is_harmed = std::ranges::any_of(dropped_, [&](Nanos sent) {
        return verdict.first_time + kMillisecond < sent && sent < verdict.last_time - kMillisecond;
      });
      if (is_harmed && verdict.connection && (verdict.outcome == Outcome::kClean || verdict.intact))
        wrong.push_back(format_line("", verdict, false));
    }
    return wrong;
  }

  Nanos lag() { return chain_.lag(); }

  std::string log;
  bool taps_are_well = true;

 private:
  static constexpr uint32_t kFirstUnique = 1000;
  static constexpr uint32_t kFirstForged = 1'000'000;

  std::vector<std::string> allowed(bool trailer) const {
    std::vector<std::string> all;
    if (translates_) all.emplace_back("nat");
    if (trailer) all.emplace_back("trailer");
    return all;
  }

  bool play(size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop == PlayedChain::kFirewall) {
      const bool is_blocked = random_.odds(blocks_);
      if (!is_blocked || (serial >= kFirstUnique && random_.odds(0.3)))
        chain_.deliver(hop, PlayedChain::packet(serial, translates_ ? 20001 : 20000),
                       is_blocked ? random_.in(0, 28 * kSecond) : delay_);
      if (is_blocked) held_.insert(serial);
      return true;
    }
    if (serial < kFirstUnique || serial >= kFirstForged || held_.contains(serial) ||
        !random_.odds(static_cast<double>(gap_) / (3 * kSecond)))
      return false;
    if (hop == 4) {
      ++done_["drop ids>dpi"];
      dropped_.push_back(sent_[serial - kFirstUnique]);
    }
    if (hop == PlayedChain::kLastLink)
      chain_.deliver(hop, PlayedChain::packet(kFirstForged + ++done_["inject dpi>exit"], 7));
    return hop == 4;
  }

  void at(Nanos time, const std::string& what, const std::function<void()>& task) {
    log += fmt::format("{:.3f} {}\n", (chain_.world.now() + time) * 1e-9, what);
    chain_.world.after(time, task);
  }

  void plan_count(Nanos time) {
    sim::Process& verifier = *chain_.verifier;
    if (random_.odds(0.5)) {
      at(time - random_.in(0, 5 * kSecond), "verifier pauses", [&] { verifier.pause(); });
      at(time, "verifier resumes", [&] { verifier.resume(); });
    }
    at(time + kMillisecond, "counted", [this] { give_up(); });
  }

  // A verifier that has yet to hear its taps' clocks would skip the backlog, and count nothing.
  void give_up() {
    if (chain_.world.now() < restarted_at_ + kSecond)
      return chain_.world.after(kSecond, [this] { give_up(); });
    chain_.verifier->after(0,
                           [this] { chain_.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
  }

  void plan_change(Nanos time) {
    const int lot = random_.pick(0, 4);
    if (lot <= 2) at(time, "new key", [this] { chain_.rotate_key(keys_); });
    if (lot == 1)
      at(time + random_.spread(150 * kMillisecond, 3 * kSecond), "new key",
         [this] { chain_.rotate_key(keys_); });
    if (lot == 2 && !std::exchange(has_deaf_tap_, true)) {
      const size_t place = random_.pick(0, PlayedChain::kExit);
      at(time - 1, fmt::format("tap {} is deaf", place), [=, this] { chain_.deaf = place; });
      at(time + random_.in(0, 6 * kSecond), "it hears", [=, this] { chain_.catch_up(place); });
    }
    if (lot == 3) {
      at(time, "new max_delay", [this] {
        chain_.set_max_delay(random_.in(2, 5) * kMillisecond);
        chain_.publish(keys_);
      });
    }
    if (lot == 4) {
      at(time, "new permissions", [this] {
        chain_.set_allowed(allowed(has_trailer_ = !has_trailer_));
        chain_.rotate_key(keys_);
      });
    }
  }

  void plan_fault(Nanos time) {
    const int lot = random_.pick(0, 4);
    const size_t place = random_.odds(0.5) ? 1 : random_.pick(0, PlayedChain::kExit);
    sim::Process& tap = chain_.tap(place);
    const Nanos lasts = random_.spread(kMillisecond, 3 * kSecond);
    if (lot <= 1)
      at(time, "new verifier", [this] { chain_.verifier->restart(), restarted_at_ = chain_.world.now(); });
    taps_are_well &= lot <= 1;
    if (lot == 2) {
      at(time, fmt::format("kill {}", place), [&] { tap.kill(); });
      at(time + lasts, "start", [&] { tap.start(); });
    }
    if (lot == 3) {
      at(time, fmt::format("cut off {}", place), [&] { chain_.world.network().isolate(tap.address()); });
      at(time + 2 * lasts, "rejoin", [&] { chain_.world.network().rejoin(tap.address()); });
    }
    if (lot == 4) {
      at(time, "misses", [this] {
        chain_.misses = [this, left = random_.spread(1, 500)]() mutable {
          return random_.odds(0.3) && left-- > 0;
        };
      });
    }
  }

  decide::test::Random random_;
  Random keys_;
  const bool translates_ = random_.odds(0.6);
  const bool is_watched_ = random_.odds(0.6);
  const Nanos gap_ = random_.spread(kMillisecond, 20 * kMillisecond);
  const Nanos delay_ = random_.spread(50 * kMicrosecond, 100 * kMillisecond);
  const double blocks_ = random_.odds(0.7) ? 0.05 : 0;
  Nanos restarted_at_ = 0;
  bool has_trailer_ = false;
  bool has_deaf_tap_ = false;
  PlayedChain chain_;
  PlayedChain::Counts done_;
  std::set<uint32_t> held_;
  std::vector<Nanos> sent_;
  std::vector<Nanos> dropped_;
};

TEST(AllAtOnce, ACountAccusesNoHonestFirewall) {
  for (const uint64_t seed : decide::test::seeds(20)) {
    CountedFirewall story(seed);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, story.log));
    const auto [accusations, untold] = story.match();
    EXPECT_THAT(accusations, IsEmpty()) << "seed " << seed;
    EXPECT_TRUE(!story.taps_are_well || untold.empty()) << testing::PrintToString(untold);
    EXPECT_THAT(story.blocks_vouched_for(), IsEmpty()) << "seed " << seed;
    EXPECT_LT(story.lag(), 2 * kSecond) << "seed " << seed;
  }
}

// Once the path's model has been learnt, the first link gives each packet the same delay from before its
// hold, and perhaps some noise. The verifier crashes again and again.
TEST(AllAtOnce, NoHeirCallsABlockCleanWhoseTimingIsUndone) {
  constexpr Nanos kDelay = 30 * kMillisecond;
  for (const uint64_t seed : decide::test::seeds(10)) {
    decide::test::Random random(seed);
    Random keys(seed);
    PlayedChain chain(seed + 1);
    const Nanos gap = random.spread(200 * kMicrosecond, 10 * kMillisecond);
    const Nanos noise = random.spread(kMicrosecond, 2 * kMillisecond);
    const Nanos undone_at = chain.world.now() + random.in(4 * kSecond, 7 * kSecond);
    const Nanos wall_offset = chain.tap(0).steady_wall() - chain.world.now();
    std::vector<Nanos> sent;
    Nanos free_at = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != 0) return false;
      const Nanos now = chain.world.now();
      const Nanos due = now < undone_at ? now : sent[PlayedChain::serial(datagram)] + random.in(0, noise);
      free_at = std::max(free_at + 1, due + kDelay);
      chain.deliver(hop, datagram, std::max<Nanos>(free_at - now, 0));
      return true;
    };
    for (Nanos time = 3 * kSecond; time < 16 * kSecond;
         time += random.spread(100 * kMillisecond, 4 * kSecond))
      chain.world.after(time, [&] { chain.verifier->restart(); });
    for (int left = random.pick(0, 2); left > 0; --left)
      chain.world.after(random.in(3 * kSecond, 12 * kSecond), [&] { chain.rotate_key(keys); });
    for (const Nanos end = chain.world.now() + 14 * kSecond; chain.world.now() < end;) {
      sent.push_back(chain.world.now());
      chain.send(PlayedChain::packet(sent.size() - 1, 20000 + random.pick(0, 3)));
      chain.world.run_for(random.in(1, 2 * gap));
    }
    EXPECT_THAT(chain.findings(), IsEmpty()) << "seed " << seed;
    uint64_t packets = 0;
    uint64_t clean = 0;
    for (const Verdict& verdict : chain.saved().verdicts) {
      packets += verdict.packets;
      if (verdict.outcome != Outcome::kClean) continue;
      ++clean;
      EXPECT_LT(verdict.last_time, undone_at + wall_offset) << "seed " << seed;
    }
    EXPECT_GT(clean, 0) << "seed " << seed;
    EXPECT_EQ(packets, sent.size()) << "seed " << seed;
  }
}

// An IPS answers what it drops, the links tamper, and crashes come in bursts.
TEST(AllAtOnce, OwnPacketsAreCountedOnce) {
  for (const uint64_t seed : decide::test::seeds(8)) {
    decide::test::Random random(seed);
    Rig rig({.seed = seed + 1,
             .rate = static_cast<double>(random.spread(50, 4000)),
             .path = {.loss = 0, .ips_drops = random.odds(0.5) ? 0.1 : 0.01},
             .tamper = {.packets = random.odds(0.5) ? 0.0005 : 0}});
    const bool changes = random.odds(0.5);
    rig.run_traffic(3 * kSecond);
    for (int crash = 0; crash < 10; ++crash) {
      if (changes && random.odds(0.2)) rig.change_key(100 * kMillisecond);
      rig.run_traffic(random.spread(100 * kMillisecond, 3 * kSecond));
      rig.verifier().restart();
    }
    const Audit audit = rig.finish();
    EXPECT_THAT(audit.wrong, IsEmpty()) << "seed " << seed;
    EXPECT_EQ(audit.policy_sends_not_shown, 0) << "seed " << seed << ", changes " << changes;
  }
}

// A count shows none of them, but neither of its seams may show one twice.
TEST(AllAtOnce, NorTwiceAroundACount) {
  for (const uint64_t seed : decide::test::seeds(4)) {
    decide::test::Random random(seed);
    Rig rig({.seed = seed + 1,
             .rate = static_cast<double>(random.spread(50, 2000)),
             .path = {.loss = 0, .ips_drops = 0.1}});
    rig.run_traffic(5 * kSecond);
    for (int crash = 0; crash < 6; ++crash) {
      if (random.odds(0.2)) rig.change_key(100 * kMillisecond);
      rig.run_traffic(random.spread(300 * kMillisecond, 3 * kSecond));
      if (crash % 3 == 1) {
        rig.verifier().after(0, [&] { rig.verifier().program<SimVerifier>()->service.give_up_backlog(1); });
        rig.run_traffic(random.spread(kMillisecond, 6 * kSecond));
      }
      rig.verifier().restart();
    }
    rig.world().run_for(15 * kSecond);
    const Audit audit = rig.finish();
    EXPECT_GE(audit.policy_sends_not_shown, 0) << "seed " << seed;
    EXPECT_EQ(std::ranges::count(rig.verdicts(), Outcome::kTampered, &Verdict::outcome), 0)
        << "seed " << seed;
  }
}

// It passes enough for the names of its first 33 s to go into filters. Those are asked while it forges.
TEST(AllAtOnce, ABusyFirewallInTheKernelIsToldOfItsForgeries) {
  BulkRig rig({.rate = 20'000,
               .chains = 1,
               .in_kernel = true,
               .selects = true,
               .trouble_from = 36 * kSecond,
               .trouble_until = 38 * kSecond,
               .junk = 20,
               .firewall_forges = true});
  rig.run_traffic(39 * kSecond);
  const Result<BulkRig::Totals> totals = rig.finish();
  ASSERT_TRUE(totals) << totals.error().message;
  const auto told = [&](Kind kind) { return totals->told.at(static_cast<size_t>(kind)); };
  EXPECT_GT(totals->junk, 0);
  EXPECT_EQ(told(Kind::kInject) + told(Kind::kModify), totals->junk);
}

}  // namespace
}  // namespace cw::lab::all_at_once_test
