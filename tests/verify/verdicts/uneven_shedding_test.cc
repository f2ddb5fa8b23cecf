// Each tap sheds a busy chain by itself, while links tamper, the verifier counts or crashes, and the key
// changes. CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.
#include "base/verdict_text.h"
#include "tests/decide/random.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::uneven_shedding_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::IsEmpty;

constexpr Nanos kApart = 5 * kMillisecond;  // Two bursts.
constexpr size_t kTaps = PlayedChain::kExit + 1;
constexpr std::array<const char*, kTaps - 1> kLinks{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};

// Each link is honest, or does one kind of deed now and then. Each hop takes a millisecond.
class Story {
 public:
  // If it is rough, the firewall also blocks packets, taps flap, and nodes are cut off or paused.
  Story(uint64_t seed, bool is_rough) : random_(seed), keys_(seed), chain_(seed + 1, {}, watch_in_kernel) {
    for (Habit& habit : habits_) habit = static_cast<Habit>(random_.pick(0, kHold));
    log = fmt::format("bursts of {}, habits {} {} {} {}\n", burst_, +habits_[0], +habits_[1], +habits_[2],
                      +habits_[3]);
    const Nanos span = random_.spread(2 * kSecond, 12 * kSecond);
    const auto soon = [&] { return 3 * kSecond + random_.in(0, span); };
    for (int left = random_.pick(1, 5); left > 0; --left) plan_shedding(soon());
    for (int left = random_.pick(1, 3); left > 0; --left) plan_fault(soon());
    for (int left = random_.pick(0, 2); left > 0; --left)
      at(soon(), "new key", [this] { chain_.rotate_key(keys_); });
    blocks_ = is_rough && random_.odds(0.5);
    for (int left = is_rough ? random_.pick(1, 3) : 0; left > 0; --left) plan_rough_fault(soon());
    for (Nanos time = 0; time < span + 12 * kSecond; time += kApart) {
      is_tampering_ = time < span + 7 * kSecond;
      std::vector<Datagram> packets(burst_);
      std::ranges::generate(packets, [this] { return PlayedChain::packet(serial_++); });
      pass(0, std::move(packets), chain_.tap(0).steady_wall());
      chain_.world.run_for(kApart);
    }
    chain_.every(20 * kMillisecond, 60 * kSecond, [this] {
      for (size_t place = 0; place < kTaps; ++place)
        chain_.tap(place).program<SimTap>()->tap().watched_through(chain_.tap(place).now(),
                                                                   chain_.tap(place).now());
    });
    chain_.world.run_for(15 * kSecond);
    chain_.findings();
  }

  // The findings none of whose readings is a deed that was done, and the links that are told of too many.
  std::vector<std::string> accusations() {
    std::vector<std::string> wrong;
    std::array<uint64_t, kLinks.size()> counted{};
    for (const Verdict& verdict : chain_.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        bool is_true = false;
        for (size_t link = 0; link < kLinks.size(); ++link) {
          is_true |= tells(found, link);
          if (found.where == kLinks.at(link) && habits_.at(link) != kHonest)
            counted.at(link) += found.packets;
        }
        if (!is_true) wrong.push_back(format_line("", verdict, false));
      }
    }
    for (size_t link = 0; link < kLinks.size(); ++link) {
      const uint64_t done = std::ranges::count(deeds_, link, &Deed::link);
      if (counted.at(link) > done)
        wrong.push_back(fmt::format("{} told of {} for {}", kLinks.at(link), counted.at(link), done));
    }
    return wrong;
  }

  // A link is told of each deed, unless one of its own two taps shed the chain at about that time.
  std::vector<std::string> untold() {
    std::vector<std::string> wrong;
    for (size_t link = 0; link < kLinks.size(); ++link) {
      const uint64_t plain = std::ranges::count_if(deeds_, [&](const Deed& deed) {
        return deed.link == link && !was_shedding(link, deed) && !was_shedding(link + 1, deed);
      });
      uint64_t told = 0;
      for (const Verdict& verdict : chain_.saved().verdicts) {
        for (const Finding& found : verdict.findings)
          told += tells(found, link) ? found.packets + found.sequels : 0;
      }
      if (told < plain) wrong.push_back(fmt::format("{} told of {} for {}", kLinks.at(link), told, plain));
    }
    return wrong;
  }

  std::vector<std::string> blocks_vouched_for() {
    std::vector<std::string> wrong;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      const bool is_harmed = std::ranges::any_of(deeds_, [&](const Deed& deed) {
        return habits_.at(deed.link) != kInject && verdict.first_time + kMillisecond < deed.sent &&
               deed.sent < verdict.last_time - kMillisecond;
      });
      if (is_harmed && verdict.connection && (verdict.outcome == Outcome::kClean || verdict.intact))
        wrong.push_back(format_line("", verdict, false));
    }
    return wrong;
  }

  Nanos lag() { return chain_.lag(); }

  std::string log;

 private:
  enum Habit : uint8_t { kHonest, kDrop, kModify, kInject, kHold };

  struct Deed {
    size_t link = 0;
    Nanos sent = 0;  // On the tagger's wall.
    Nanos from = 0;
    Nanos until = 0;
  };
  struct Spell {
    size_t place = 0;
    Nanos from = 0;
    Nanos until = 0;
  };

  static void watch_in_kernel(pb::Chain& settings) {
    settings.mutable_tagger()->add_points("a:rx");
    for (pb::Function& function : *settings.mutable_functions()) {
      function.mutable_witness()->add_points("b:tx");
      function.mutable_witness()->add_points("b:rx");
    }
    settings.mutable_exit()->add_points("c:tx");
  }

  // A change or a hold has two halves, and a tap may have missed either.
  bool tells(const Finding& found, size_t link) const {
    const auto fits = [&](Kind kind, const std::string& where) {
      const Habit habit = habits_.at(link);
      if (where != kLinks.at(link) || habit == kHonest || kind == Kind::kReroute) return false;
      return habit == kModify || habit == kHold || kind == (habit == kDrop ? Kind::kDrop : Kind::kInject);
    };
    return fits(found.kind, found.where) || std::ranges::any_of(found.others, [&](const Alternative& other) {
             return fits(other.kind, other.where);
           });
  }

  bool was_shedding(size_t place, const Deed& deed) const {
    constexpr Nanos kReach = 4 * kSecond;
    return std::ranges::any_of(spells_, [&](const Spell& spell) {
      return spell.place == place && spell.from - kReach < deed.until && deed.from < spell.until + kReach;
    });
  }

  // As a kernel program and its reader would.
  void watch(size_t point, const std::vector<Datagram>& packets) {
    const size_t place = (point + 1) / 2;
    const tap::Side side = point > 0 && point % 2 == 0 ? tap::Side::kOut : tap::Side::kIn;
    const Nanos now = chain_.tap(place).now();
    tap::Tap& tap = chain_.tap(place).program<SimTap>()->tap();
    const bool sheds = std::ranges::any_of(spells_, [&](const Spell& spell) {
      return spell.place == place && spell.from <= chain_.world.now() && chain_.world.now() < spell.until;
    });
    if (sheds) {
      tap.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, 1});
      tap.add_lapse({tap::Lapse::Kind::kUnlogged, side, now, now, packets.size(), 1});
    } else {
      std::vector<tap::Arrival> arrivals;
      arrivals.reserve(packets.size());
      for (const Datagram& packet : packets) arrivals.push_back({packet, now});
      tap.watch(side, arrivals, now);
    }
    tap.watched_through(now, now);
  }

  void pass_later(Nanos delay, size_t point, std::vector<Datagram> packets, Nanos sent) {
    chain_.world.after(delay, [=, this, packets = std::move(packets)] { pass(point, packets, sent); });
  }

  void pass(size_t point, std::vector<Datagram> packets, Nanos sent) {
    if (packets.empty()) return;
    watch(point, packets);
    if (point > PlayedChain::kLastLink) return;
    if (point % 2 == 0) tamper(point / 2, packets, sent);
    if (point == PlayedChain::kFirewall && blocks_ && random_.odds(0.1)) packets.erase(packets.begin());
    pass_later(kMillisecond, point + 1, std::move(packets), sent);
  }

  // A packet that has been late is likely to be held again.
  void tamper(size_t link, std::vector<Datagram>& packets, Nanos sent) {
    const Habit habit = habits_.at(link);
    const bool is_late = chain_.tap(0).steady_wall() - sent > kSecond;
    if (habit == kHonest || !is_tampering_ || (is_late && habit != kHold)) return;
    if (!random_.odds(is_late ? 0.5 : deeds_per_burst_)) return;
    if (habit != kInject && harmed_.contains(packets.back()) && !is_late) return;
    const Nanos now = chain_.world.now();
    const Nanos hold = habit == kHold ? random_.in(4 * kSecond, 6 * kSecond) : 0;
    deeds_.push_back({link, sent, now, now + hold});
    log += fmt::format("{:.3f} deed at {}, {} ms\n", now * 1e-9, kLinks.at(link), hold / kMillisecond);
    if (habit == kInject) packets.push_back(PlayedChain::packet(100'000'000 + deeds_.size(), 7));
    if (habit == kModify) alter_frame(packets.back());
    harmed_.insert(packets.back());
    if (habit == kHold) pass_later(hold, 2 * link + 1, {packets.back()}, sent);
    if (habit == kHold || habit == kDrop) packets.pop_back();
  }

  void at(Nanos time, const std::string& what, const std::function<void()>& task) {
    log += fmt::format("{:.3f} {}\n", (chain_.world.now() + time) * 1e-9, what);
    chain_.world.after(time, task);
  }

  void plan_shedding(Nanos time) {
    const Nanos from = chain_.world.now() + time;
    const Spell spell{static_cast<size_t>(random_.pick(0, PlayedChain::kExit)), from,
                      from + random_.spread(50 * kMillisecond, 5 * kSecond)};
    log += fmt::format("{:.3f} tap {} sheds until {:.3f}\n", from * 1e-9, spell.place, spell.until * 1e-9);
    spells_.push_back(spell);
  }

  void plan_fault(Nanos time) {
    sim::Process& verifier = *chain_.verifier;
    switch (random_.pick(0, 3)) {
      case 0:
        return at(time, "new verifier", [&] { verifier.restart(), restarted_at_ = chain_.world.now(); });
      case 1:
        return at(time, "slow steps",
                  [&] { verifier.set_disk_time(random_.spread(10 * kMillisecond, 300 * kMillisecond)); });
      default:
        return at(time, "counted", [this] { give_up(); });
    }
  }

  void plan_rough_fault(Nanos time) {
    const auto place = static_cast<size_t>(random_.pick(0, PlayedChain::kExit));
    const Nanos lasts = random_.spread(100 * kMillisecond, 5 * kSecond);
    const std::string& address = chain_.tap(place).address();
    switch (random_.pick(0, 2)) {
      case 0:
        cuts_.push_back({place, chain_.world.now() + time, chain_.world.now() + time + lasts});
        at(time, fmt::format("cut off {}", place), [&] { chain_.world.network().isolate(address); });
        return at(time + lasts, "rejoin", [&] { chain_.world.network().rejoin(address); });
      case 1:
        at(time, "verifier pauses", [this] { chain_.verifier->pause(); });
        return at(time + lasts, "verifier resumes", [this] { chain_.verifier->resume(); });
      default:
        const Nanos turn = random_.spread(5 * kMillisecond, 500 * kMillisecond);
        const Nanos begin = chain_.world.now() + time;
        log += fmt::format("{:.3f} tap {} flaps for {} ms, in turns of {}\n", begin * 1e-9, place,
                           lasts / kMillisecond, turn / kMillisecond);
        for (Nanos from = begin; from < begin + lasts; from += 2 * turn)
          spells_.push_back({place, from, from + turn});
    }
  }

  bool is_tap_unheard() const {
    return std::ranges::any_of(cuts_, [&](const Spell& cut) {
      return cut.from < restarted_at_ + kSecond && chain_.world.now() < cut.until + 2 * kSecond;
    });
  }

  // A verifier that has yet to hear its taps' clocks would skip the backlog, and count nothing.
  void give_up() {
    if (chain_.world.now() < restarted_at_ + kSecond || is_tap_unheard())
      return chain_.world.after(kSecond, [this] { give_up(); });
    chain_.verifier->after(0,
                           [this] { chain_.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
  }

  decide::test::Random random_;
  Random keys_;
  const size_t burst_ = random_.odds(0.15) ? 150 : random_.spread(1, 20);
  const double deeds_per_burst_ = random_.odds(0.5) ? 0.002 : 0.01;
  PlayedChain chain_;
  std::array<Habit, kLinks.size()> habits_{};
  std::vector<Spell> spells_;
  std::vector<Spell> cuts_;
  std::vector<Deed> deeds_;
  std::set<Datagram> harmed_;
  Nanos restarted_at_ = 0;
  uint32_t serial_ = 0;
  bool blocks_ = false;
  bool is_tampering_ = true;
};

void check(uint64_t seed, bool is_rough = false) {
  Story story(seed, is_rough);
  SCOPED_TRACE(story.log);
  EXPECT_THAT(story.accusations(), IsEmpty()) << "accused, seed " << seed;
  EXPECT_THAT(story.untold(), IsEmpty()) << "untold, seed " << seed;
  EXPECT_THAT(story.blocks_vouched_for(), IsEmpty()) << "vouched, seed " << seed;
  EXPECT_LT(story.lag(), 2 * kSecond) << "behind, seed " << seed;
}

TEST(UnevenShedding, GivesNoWrongVerdict) {
  for (const uint64_t seed : decide::test::seeds(6)) check(seed);
}

TEST(UnevenShedding, NorAmidRoughFaults) {
  for (const uint64_t seed : decide::test::seeds(6)) check(seed, true);
}

TEST(UnevenShedding, N7450_ALatePacketIsCountedOnceAfterACount) {
  for (const uint64_t seed : {78, 458, 478, 482}) check(seed);
}

// A core or a count tells the drop, and a count or a core sees the packet come out.
TEST(VeryLatePacket, N7451_IsCountedOnceAcrossACount) {
  for (const Nanos hold : {15 * kSecond, 29 * kSecond}) {
    for (const Nanos counted_at : {kSecond, 8 * kSecond, hold - 2 * kSecond}) {
      PlayedChain chain;
      chain.play = [&](size_t hop, const Datagram& datagram) {
        if (hop != 2 || PlayedChain::serial(datagram) != 1000) return false;
        chain.deliver(hop, datagram, hold);
        chain.verifier->after(counted_at,
                              [&] { chain.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
        return true;
      };
      chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kApart, hold + 15 * kSecond);
      PlayedChain::Counts told = chain.findings();
      EXPECT_EQ(told["drop firewall>ids"], 1) << hold << " " << counted_at;
      EXPECT_EQ(told["inject firewall>ids"], 0) << hold << " " << counted_at;
    }
  }
}

// A hop loses or holds packets of one connection, and after 6 s the verifier restarts or counts. A checkpoint
// has no room for the names of so many, and a count keeps none.
void check_forgotten(size_t slow_hop, Nanos lasts, const std::function<Nanos(uint32_t serial)>& hold_of) {
  for (const bool is_counted : {false, true}) {
    SCOPED_TRACE(fmt::format("hop {}, for {} s, counted: {}", slow_hop, lasts / kSecond, is_counted));
    PlayedChain chain;
    uint64_t deeds = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const Nanos hold = hop == slow_hop ? hold_of(PlayedChain::serial(datagram)) : 0;
      if (hold == 0) return false;
      if (hold < kForever) chain.deliver(hop, datagram, hold);
      ++deeds;
      return true;
    };
    chain.world.after(6 * kSecond, [&] {
      if (!is_counted) return chain.verifier->restart();
      chain.verifier->after(0, [&] { chain.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
    });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 2000, lasts);
    chain.findings();

    const Alternative truth{Kind::kDrop, slow_hop == 2 ? "firewall>ids" : "dpi"};
    uint64_t told = 0;
    uint64_t sequels = 0;
    std::set<std::string> wrong;
    for (const Verdict& verdict : chain.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        told += found.packets;
        sequels += found.sequels;
        if (Alternative{found.kind, found.where} == truth) continue;
        if (std::ranges::count(found.others, truth) == 0) wrong.insert(format_findings({found}));
      }
    }
    EXPECT_THAT(wrong, IsEmpty());
    EXPECT_LE(told, deeds);
    EXPECT_GT(sequels, 0);
  }
}

TEST(VeryLatePacket, N7403_MayBeLateThoughItsNameIsForgotten) {
  for (const size_t hop : {2, 5}) {
    check_forgotten(hop, 18 * kSecond,
                    [](uint32_t serial) { return serial < 6000 && serial % 2 == 1 ? 14 * kSecond : 0; });
  }
}

// It comes out just after another has gone in for good, as that one's altered form would.
TEST(VeryLatePacket, N7403_MayBeLateThoughItComesOutInThePlaceOfAnother) {
  check_forgotten(2, 27 * kSecond, [](uint32_t serial) -> Nanos {
    if (serial == 1) return 25 * kSecond + PlayedChain::kHopTime;
    return (serial < 6000 && serial % 2 == 1) || serial == 50'001 ? kForever : 0;
  });
}

}  // namespace
}  // namespace cw::lab::uneven_shedding_test
