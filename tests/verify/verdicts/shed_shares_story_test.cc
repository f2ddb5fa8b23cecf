// Taps shed changing shares and fill their rings, while hops tamper, the verifier counts or crashes, and the
// settings change. CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.
#include "base/verdict_text.h"
#include "tests/decide/random.h"
#include "tests/verify/verdicts/sharing_chain.h"

namespace cw::lab::shed_shares_story_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::IsEmpty;

constexpr uint16_t kFirstPort = 20'000;
constexpr Nanos kApart = 5 * kMillisecond;  // Two bursts.
constexpr Nanos kReach = 4 * kSecond;       // Of a share, in time.
constexpr std::array kHops{"tagger>firewall", "firewall", "firewall>ids", "ids",
                           "ids>dpi",         "dpi",      "dpi>exit"};

// Each hop but the firewall is honest, or does one kind of deed now and then. The firewall may block packets.
class Story {
 public:
  explicit Story(uint64_t seed) : random_(seed), keys_(seed), chain_(seed + 1) {
    for (size_t hop = 0; hop < kHops.size(); ++hop) {
      if (hop != PlayedChain::kFirewall && random_.odds(0.6))
        habits_.at(hop) = Habit(random_.pick(kDrop, kHold));
      log += fmt::format("{} ", +habits_.at(hop));
    }
    log += fmt::format("bursts of {}, {} connections, blocks: {}\n", burst_, connections_, blocks_);
    const Nanos span = random_.spread(2 * kSecond, 12 * kSecond);
    const auto soon = [&] { return 3 * kSecond + random_.in(0, span); };
    for (int left = random_.pick(1, 12); left > 0; --left) plan_share(soon());
    for (int left = random_.pick(0, 3); left > 0; --left) plan_fault(soon());
    for (int left = random_.odds(0.5) ? random_.pick(1, 4) : 0; left > 0; --left) plan_overflow(soon());
    chain_.overflows = [this](size_t place, const Datagram& datagram) {
      return is_full(place, chain_.world.now(), chain_.world.now()) && !chain_.sheds(place, datagram);
    };
    chain_.play = std::bind_front(&Story::play, this);
    for (Nanos time = 0; time < span + 12 * kSecond; time += kApart) {
      is_tampering_ = time < span + 7 * kSecond;
      for (size_t left = burst_; left > 0; --left) {
        sent_at_.push_back(chain_.tap(0).steady_wall());
        chain_.send(PlayedChain::packet(sent_at_.size() - 1, any_port()));
      }
      note_shares();
      chain_.world.run_for(kApart);
    }
    chain_.findings();
  }

  // The findings none of whose readings is a deed that was done, and the hops that are told of too many.
  std::vector<std::string> accusations() {
    std::vector<std::string> wrong;
    std::array<uint64_t, kHops.size()> counted{};
    for (const Verdict& verdict : chain_.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        bool is_true = false;
        for (size_t hop = 0; hop < kHops.size(); ++hop) {
          is_true |= tells(found, hop);
          if (found.where == kHops.at(hop) && found.others.empty()) counted.at(hop) += found.packets;
        }
        if (!is_true) wrong.push_back(format_line("", verdict, false));
      }
    }
    for (size_t hop = 0; hop < kHops.size(); ++hop) {
      const uint64_t done = std::ranges::count(deeds_, hop, &Deed::hop);
      if (counted.at(hop) > done)
        wrong.push_back(fmt::format("{} told of {} for {}", kHops.at(hop), counted.at(hop), done));
    }
    return wrong;
  }

  // A hop is told of each deed, unless one of its own taps shed that connection at about that time.
  std::vector<std::string> untold() {
    std::vector<std::string> wrong;
    for (size_t hop = 0; hop < kHops.size(); ++hop) {
      const uint64_t plain = std::ranges::count_if(deeds_, [&](const Deed& deed) {
        return deed.hop == hop && !was_shed((hop + 1) / 2, deed) && !was_shed((hop + 2) / 2, deed);
      });
      uint64_t told = 0;
      for (const Verdict& verdict : chain_.saved().verdicts) {
        for (const Finding& found : verdict.findings)
          told += tells(found, hop) ? found.packets + found.sequels : 0;
      }
      if (told < plain) wrong.push_back(fmt::format("{} told of {} for {}", kHops.at(hop), told, plain));
    }
    return wrong;
  }

  // A packet that the tagger shed is in no block.
  std::vector<std::string> blocks_vouched_for() {
    std::vector<std::string> wrong;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      if (!verdict.connection || (verdict.outcome != Outcome::kClean && !verdict.intact)) continue;
      const bool is_harmed = std::ranges::any_of(deeds_, [&](const Deed& deed) {
        return habits_.at(deed.hop) != kInject && habits_.at(deed.hop) != kCopy &&
               deed.port == verdict.connection->dest_port && verdict.first_time + kMillisecond < deed.sent &&
               deed.sent < verdict.last_time - kMillisecond;
      });
      if (is_harmed) wrong.push_back(format_line("", verdict, false));
    }
    return wrong;
  }

  Nanos lag() { return chain_.lag(); }

  std::string log;

 private:
  enum Habit : uint8_t { kHonest, kDrop, kModify, kInject, kCopy, kHold };

  struct Deed {
    size_t hop = 0;
    uint16_t port = 0;
    Nanos sent = 0;  // On the tagger's wall.
    Nanos from = 0;
    Nanos until = 0;
    std::array<Tag, PlayedChain::kExit + 1> tags{};
  };
  struct Spell {
    ShedShare share;
    Nanos from = 0;
    Nanos until = 0;
  };

  uint16_t any_port() { return kFirstPort + (random_.odds(of_one_) ? 0 : random_.pick(0, connections_ - 1)); }

  // A change or a hold has two halves, and a tap may have shed either.
  bool tells(const Finding& found, size_t hop) const {
    const auto fits = [&](Kind kind, const std::string& where) {
      const Habit habit = habits_.at(hop);
      if (where != kHops.at(hop) || habit == kHonest || kind == Kind::kReroute) return false;
      return habit == kModify || habit == kHold || kind == (habit == kDrop ? Kind::kDrop : Kind::kInject);
    };
    return fits(found.kind, found.where) || std::ranges::any_of(found.others, [&](const Alternative& other) {
             return fits(other.kind, other.where);
           });
  }

  // A count knows only the level of a named connection, and a share says nothing across a new key.
  bool was_shed(size_t place, const Deed& deed) const {
    const auto is_near = [&](Nanos from, Nanos until, Nanos reach = kReach) {
      return from - reach < deed.until && deed.from < until + reach;
    };
    const bool is_rekeyed =
        std::ranges::any_of(new_keys_, [&](Nanos at) { return is_near(at, at + kSecond); });
    if (is_full(place, deed.from - kReach, deed.until + kReach)) return true;
    const int level = ShedShare::level_of(deed.tags.at(place));
    return std::ranges::any_of(spells_.at(place), [&](const Spell& spell) {
      return is_near(spell.from, spell.until, is_rekeyed ? 2 * kReach : kReach) &&
             (is_rekeyed || level < spell.share.level ||
              std::ranges::count(spell.share.named, level, ShedShare::level_of) > 0);
    });
  }

  void note_shares() {
    const Nanos now = chain_.world.now();
    for (size_t place = 0; place < spells_.size(); ++place) {
      const ShedShare share = chain_.share(place);
      std::vector<Spell>& spells = spells_.at(place);
      if (share.empty()) continue;
      if (spells.empty() || spells.back().share != share || spells.back().until < now - kApart)
        spells.push_back({share, now});
      spells.back().until = now;
    }
  }

  bool play(size_t hop, Datagram datagram) {
    if (hop == PlayedChain::kFirewall) return blocks_ && random_.odds(0.02);
    const Habit habit = habits_.at(hop);
    if (habit == kHonest || !is_tampering_ || !random_.odds(0.01 / static_cast<double>(burst_))) return false;
    if (harmed_.contains(datagram)) return false;
    const Nanos now = chain_.world.now();
    const Nanos hold = habit == kHold ? random_.in(4 * kSecond, 6 * kSecond) : 0;
    const Nanos sent = sent_at_.at(PlayedChain::serial(datagram));
    if (habit == kInject || habit == kCopy) chain_.deliver(hop, datagram);
    if (habit == kInject) datagram = PlayedChain::packet(100'000'000 + deeds_.size(), any_port());
    if (habit == kModify) alter_frame(datagram);
    const uint16_t port = packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)).connection.dest_port;
    Deed& deed = deeds_.emplace_back(hop, port, sent, now, now + hold);
    for (size_t place = 0; place < deed.tags.size(); ++place)
      deed.tags.at(place) = chain_.tag(place, datagram);
    log += fmt::format("{:.3f} deed at {}, port {}, level {}, {} ms\n", now * 1e-9, kHops.at(hop), port,
                       ShedShare::level_of(deed.tags[0]), hold / kMillisecond);
    harmed_.insert(datagram);
    if (habit != kDrop) chain_.deliver(hop, datagram, PlayedChain::kHopTime + hold);
    return true;
  }

  void at(Nanos time, const std::string& what, const std::function<void()>& task) {
    log += fmt::format("{:.3f} {}\n", (chain_.world.now() + time) * 1e-9, what);
    chain_.world.after(time, task);
  }

  void plan_share(Nanos time) {
    const auto place = static_cast<size_t>(random_.pick(0, PlayedChain::kExit));
    const double part = random_.pick(1, 19) / 20.0;
    at(time, fmt::format("tap {} keeps {}", place, part), [=, this] { chain_.keep(place, part, 100'000); });
    at(time + random_.spread(20 * kMillisecond, 8 * kSecond), fmt::format("tap {} keeps all", place),
       [=, this] { chain_.keep(place, 1); });
  }

  void plan_overflow(Nanos time) {
    const Nanos from = chain_.world.now() + time;
    const int place = random_.pick(0, PlayedChain::kExit);
    const Nanos until = from + random_.spread(20 * kMillisecond, 3 * kSecond);
    overflows_.at(place).push_back({{}, from, until});
    log += fmt::format("{:.3f} tap {} has a full ring until {:.3f}\n", from * 1e-9, place, until * 1e-9);
  }

  bool is_full(size_t place, Nanos from, Nanos until) const {
    return std::ranges::any_of(overflows_.at(place),
                               [&](const Spell& spell) { return spell.from <= until && from < spell.until; });
  }

  void plan_fault(Nanos time) {
    sim::Process& verifier = *chain_.verifier;
    switch (random_.pick(0, 4)) {
      case 0:
        return at(time, "new verifier", [&] { verifier.restart(), restarted_at_ = chain_.world.now(); });
      case 1:
        return at(time, "slow steps",
                  [&] { verifier.set_disk_time(random_.spread(10 * kMillisecond, 300 * kMillisecond)); });
      case 2:
        new_keys_.push_back(chain_.world.now() + time);
        return at(time, "new key",
                  [this] { chain_.tag(0, PlayedChain::packet(0)), chain_.rotate_key(keys_); });
      case 3:
        return at(time, "new settings", [this] { chain_.publish(keys_); });
      default:
        return at(time, "counted", [this] { give_up(); });
    }
  }

  // A verifier that has yet to hear its taps' clocks would skip the backlog, and count nothing.
  void give_up() {
    if (chain_.world.now() < restarted_at_ + kSecond)
      return chain_.world.after(kSecond, [this] { give_up(); });
    chain_.give_up_backlog();
  }

  decide::test::Random random_;
  Random keys_;
  const size_t burst_ = random_.odds(0.15) ? 150 : random_.spread(1, 20);
  const int connections_ = static_cast<int>(random_.spread(2, 500));
  const double of_one_ = random_.odds(0.3) ? 0.7 : 0;  // The part of the packets that one connection has.
  const bool blocks_ = random_.odds(0.5);
  SharingChain chain_;
  std::array<Habit, kHops.size()> habits_{};
  std::array<std::vector<Spell>, PlayedChain::kExit + 1> spells_;
  std::array<std::vector<Spell>, PlayedChain::kExit + 1> overflows_;
  std::vector<Nanos> new_keys_;
  std::vector<Nanos> sent_at_;  // By serial.
  std::vector<Deed> deeds_;
  std::set<Datagram> harmed_;
  Nanos restarted_at_ = 0;
  bool is_tampering_ = true;
};

TEST(ChangingShares, Q10_GiveNoWrongVerdict) {
  for (const uint64_t seed : decide::test::seeds(3)) {
    Story story(seed);
    SCOPED_TRACE(story.log);
    EXPECT_THAT(story.accusations(), IsEmpty()) << "accused, seed " << seed;
    EXPECT_THAT(story.untold(), IsEmpty()) << "untold, seed " << seed;
    EXPECT_THAT(story.blocks_vouched_for(), IsEmpty()) << "vouched, seed " << seed;
    EXPECT_LT(story.lag(), 2 * kSecond) << "behind, seed " << seed;
  }
}

}  // namespace
}  // namespace cw::lab::shed_shares_story_test
