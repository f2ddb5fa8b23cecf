// Every link drops, changes, injects and reroutes, while the verifier falls behind, counts and is killed.
// CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.
#include "base/verdict_text.h"
#include "lab/failover/halves.h"
#include "tests/decide/random.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::whole_account_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr std::array<const char*, 4> kLinks{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};
constexpr std::array<const char*, 3> kFunctions{"firewall", "ids", "dpi"};
constexpr Nanos kTraffic = 24 * kSecond;

// A seam may take a deed for one that its hop did just before: see src/verify/counting.md.
constexpr Nanos kDeedsApart = 400 * kMillisecond;

class Story {
 public:
  explicit Story(uint64_t seed, Nanos deeds_apart = kDeedsApart)
      : deeds_apart_(deeds_apart), random_(seed), chain_(seed + 1) {
    sim::Process& verifier = *chain_.verifier;
    Nanos time = random_.in(kSecond, 4 * kSecond);
    if (random_.odds(0.5)) verifier.set_disk_time(random_.spread(10 * kMillisecond, 500 * kMillisecond));
    for (int left = random_.pick(1, 2); left > 0; --left) {
      at(time, "pause", [&] { verifier.pause(); });
      at(time += random_.spread(100 * kMillisecond, 6 * kSecond), "resume", [&] { verifier.resume(); });
      at(time += random_.spread(kMillisecond, kSecond), "count",
         [&] { verifier.after(0, [&] { verifier.program<SimVerifier>()->service.give_up_backlog(1); }); });
      at(time += random_.in(100 * kMillisecond, 7 * kSecond), "kill", [&] { verifier.restart(); });
      time += random_.in(2 * kSecond, 4 * kSecond);
    }
    chain_.play = [this](size_t hop, const Datagram& datagram) { return play(hop, datagram); };
    chain_.send([](uint32_t nth) { return PlayedChain::packet(nth, 20000 + nth % 7); }, 5 * kMillisecond,
                kTraffic);
    chain_.world.run_for(20 * kSecond);
    chain_.findings();
    for (const Verdict& verdict : chain_.saved().verdicts) {
      was_counted |= verdict.open_ended;
      if (!verdict.findings.empty() || verdict.open_ended) log += format_line("", verdict, false) + "\n";
      for (const Finding& found : verdict.findings) {
        told[{found.kind, found.where}] += found.packets;
        sequels[{found.kind, found.where}] += found.sequels;
      }
    }
  }

  PacketsByDeed done;
  PacketsByDeed told;
  PacketsByDeed sequels;
  bool was_counted = false;
  std::string log;

 private:
  void at(Nanos time, const std::string& what, const std::function<void()>& task) {
    log += fmt::format("{:.3f} {}\n", (chain_.world.now() + time) * 1e-9, what);
    chain_.world.after(time, task);
  }

  bool play(size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop == PlayedChain::kFirewall) return serial % 100 == 0 && !victims_.contains(serial);
    if (hop % 2 == 1 || serial % 100 == 0 || victims_.contains(serial) || !random_.odds(odds_)) return false;
    const size_t link = hop / 2;
    auto kind = static_cast<Kind>(random_.pick(0, 3));
    if (kind == Kind::kReroute && hop == PlayedChain::kLastLink) kind = Kind::kDrop;
    const size_t last = kind == Kind::kReroute ? link + 1 : link;
    const Nanos now = chain_.world.now();
    if (now < std::max(last_deed_.at(link), last_deed_.at(last)) + deeds_apart_) return false;
    last_deed_.at(link) = last_deed_.at(last) = now;
    victims_.insert(serial);
    const std::string where = kind == Kind::kReroute ? kFunctions.at(link) : kLinks.at(link);
    ++done[{kind, where}];
    log += fmt::format("{:.3f} {} at {}\n", now * 1e-9, name_of(kind), where);
    if (kind == Kind::kReroute) chain_.deliver(hop + 2, datagram);
    if (kind == Kind::kInject || kind == Kind::kModify) {
      Datagram altered = datagram;
      alter_frame(altered);
      victims_.insert(PlayedChain::serial(altered));
      chain_.deliver(hop, std::move(altered));
    }
    return kind != Kind::kInject;
  }

  const Nanos deeds_apart_;
  decide::test::Random random_;
  const double odds_ = random_.odds(0.5) ? 0.001 : 0.003;
  PlayedChain chain_;
  std::array<Nanos, kLinks.size()> last_deed_{};
  std::set<uint32_t> victims_;
};

TEST(WholeAccount, EveryMissingAndExtraPacketIsToldAcrossACountAndAKill) {
  for (const uint64_t seed : decide::test::seeds(20)) {
    const Story story(seed);
    EXPECT_EQ(miscounts(story.done, story.told, story.sequels), "") << "seed " << seed << "\n" << story.log;
  }
}

// The next link injects a packet 0.16 s later, as the count begins. The two may be one reroute.
TEST(WholeAccount, N7300_ADropThatSeemsUntoldIsASequel) {
  Story story(3023);
  const std::pair<Kind, std::string> drop{Kind::kDrop, "tagger>firewall"};
  EXPECT_TRUE(story.was_counted);
  EXPECT_LT(story.told[drop], story.done[drop]) << story.log;
  EXPECT_GE(story.told[drop] + story.sequels[drop], story.done[drop]) << story.log;
  EXPECT_EQ(miscounts(story.done, story.told, story.sequels), "") << story.log;
}

// The count tells a drop. The next core pairs that packet with an extra one of 3.3 s later.
TEST(WholeAccount, N7650_AnExtraPacketIsNotLostWithADropThatTheCountHasTold) {
  for (const uint64_t seed : {6054, 7060}) {
    const Story story(seed, 0);
    EXPECT_EQ(miscounts(story.done, story.told, story.sequels), "") << "seed " << seed << "\n" << story.log;
  }
}

}  // namespace
}  // namespace cw::lab::whole_account_test
