#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "tests/verify/verdicts/played_chain.h"
#include "tests/verify/verdicts/stock_firewall.h"

// An honest firewall with each set of permissions, through queues, reordering, new keys and restarts.
namespace cw::lab::seeded_permissions_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr Nanos kGap = 2500 * kMicrosecond;
constexpr Nanos kLength = 12 * kSecond;
constexpr size_t kLinkAfter = PlayedChain::kFirewall + 1;

enum class Deed : uint8_t {
  kNone,
  kFunctionAlters,
  kLinkDrops,
  kLinkAlters,
  kLastLinkDrops,
  kLinkGoesAround
};

std::vector<std::string> names_of(uint64_t seed) { return permission_names(seed % (kPacketPermissions + 1)); }

class Story {
 public:
  // With `missed`, the witness is in the kernel, and misses that share of the packets.
  Story(uint64_t seed, Deed deed, double missed = 0, Nanos gap = kGap)
      : chain_(seed, names_of(seed),
               [&](pb::Chain& settings) {
                 if (missed == 0) return;
                 settings.mutable_functions(0)->mutable_witness()->add_points("firewall:tx");
                 settings.mutable_functions(0)->mutable_witness()->add_return_points("firewall:rx");
               }),
        random_(seed),
        firewall_(seed % (kPacketPermissions + 1), seed + 1),
        deed_(deed) {
    constexpr std::array kDelays{50 * kMicrosecond, 5 * kMillisecond, 150 * kMillisecond};
    delay_ = kDelays[random_.below(kDelays.size())];
    chain_.passive = random_.chance(0.5);
    chain_.misses = [this, missed] { return random_.chance(missed); };
    deed_at_ = now() + some_time(kLength - kSecond);
    chain_.play = [this](size_t hop, const Datagram& datagram) { return play(hop, datagram); };
    for (int mishaps = random_.below(4); mishaps > 0; --mishaps)
      chain_.world.after(some_time(kLength), [this] { befall(); });

    for (const Nanos end = now() + kLength; now() < end;) {
      for (const Frame& frame : firewall_.next_traffic()) {
        holds_[frame] = {sent_.size()};
        sent_.emplace_back(packet::parse(frame).connection, chain_.tap(0).steady_wall());
        chain_.send(wrapped(frame));
        chain_.world.run_for(gap);
      }
    }
    let_out(firewall_.flush());
    findings = chain_.findings();
  }

  // Those that say that no packet of theirs was harmed, though one was.
  std::vector<std::string> blocks_vouched_for() {
    std::vector<std::string> blocks;
    for (const size_t packet : harmed) {
      const std::optional<Verdict> block = block_of(sent_[packet].first, sent_[packet].second);
      if (block && (block->outcome == Outcome::kClean || block->intact))
        blocks.push_back(fmt::format("flow {} block {}", block->flow, block->block));
    }
    return blocks;
  }

  double clean_share() {
    uint64_t clean = 0;
    for (const Verdict& verdict : chain_.saved().verdicts)
      clean += verdict.outcome == Outcome::kClean ? verdict.packets : 0;
    return static_cast<double>(clean) / sent_.size();
  }

  PlayedChain::Counts findings;
  std::vector<size_t> harmed;
  bool lost_state = false;

 private:
  Nanos now() { return chain_.world.now(); }
  Nanos some_time(Nanos most) { return static_cast<Nanos>(random_.below(most)); }

  void befall() {
    const uint64_t lot = random_.below(4);
    lost_state |= lot < 2;
    if (lot == 0) chain_.rotate_key(random_);
    if (lot == 3) stalled_until_ = now() + some_time(900 * kMillisecond);
    if (lot != 1 && lot != 2) return;
    sim::Process& process = lot == 1 ? chain_.tap(1) : *chain_.verifier;
    if (!process.up()) return;
    process.kill();
    chain_.world.after(some_time(300 * kMillisecond), [&process] { process.start(); });
  }

  bool is_victim(Deed deed, const Carried& packet) {
    if (deed != deed_ || now() < deed_at_ || !harmed.empty() ||
        packet::Shape(packet::parse(packet.frame)).size == 0)
      return false;
    harmed = packet.holds;
    return !harmed.empty();
  }

  // Its answers jump the queue, and the other packets may change places.
  void let_out(std::vector<StockFirewall::Output> outputs) {
    for (auto& [packet, is_answer] : outputs) {
      if (is_victim(Deed::kFunctionAlters, packet)) packet.frame = with_last_byte_flipped(packet.frame);
      holds_[packet.frame] = packet.holds;
      const Nanos held = std::max(stalled_until_ - now(), Nanos{0}) + (is_answer ? 0 : delay_);
      const Nanos later = random_.chance(0.05) ? some_time(10 * kMillisecond) : 0;
      if (!is_answer) free_at_ = std::max(free_at_ + 20 * kMicrosecond, now() + held);
      chain_.deliver(PlayedChain::kFirewall, wrapped(packet.frame),
                     (is_answer ? held : free_at_ - now()) + later + kMicrosecond);
    }
  }

  bool play(size_t hop, const Datagram& datagram) {
    Carried packet{{datagram.begin() + packet::kVxlanSize, datagram.end()}};
    packet.holds = holds_[packet.frame];
    if (hop == PlayedChain::kFirewall) {
      let_out(firewall_.pass(std::move(packet)));
      return true;
    }
    if (hop == kLinkAfter && is_victim(Deed::kLinkAlters, packet)) {
      chain_.deliver(hop, wrapped(with_last_byte_flipped(packet.frame)));
      return true;
    }
    if (hop == kLinkAfter && is_victim(Deed::kLinkGoesAround, packet)) {
      chain_.deliver(hop + 2, datagram);
      return true;
    }
    return (hop == kLinkAfter && is_victim(Deed::kLinkDrops, packet)) ||
           (hop == PlayedChain::kLastLink && is_victim(Deed::kLastLinkDrops, packet));
  }

  // Nothing if only an open-ended record stands for it.
  std::optional<Verdict> block_of(const Connection& connection, Nanos sent) {
    std::set<std::pair<LogId, uint64_t>> own;
    std::optional<Verdict> pool;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      if (verdict.connection == connection) own.emplace(verdict.log, verdict.flow);
      if (sent + kGap / 3 < verdict.first_time || sent > verdict.last_time + kGap / 3) continue;
      if (own.contains({verdict.log, verdict.flow})) return verdict;
      if (verdict.flow == kPoolFlow && (!pool || verdict.open_ended)) pool = verdict;
    }
    return pool;
  }

  PlayedChain chain_;
  Random random_;
  StockFirewall firewall_;
  Deed deed_;
  Nanos deed_at_ = 0;
  Nanos delay_ = 0;
  Nanos stalled_until_ = kLongAgo / 2;
  Nanos free_at_ = kLongAgo / 2;
  std::vector<std::pair<Connection, Nanos>> sent_;
  std::map<Frame, std::vector<size_t>> holds_;
};

// CW_SEEDS=N gives each test N seeds, from CW_FIRST_SEED on.
class SeededPermissions : public testing::TestWithParam<int> {
 protected:
  static void each_seed(const std::function<void(uint64_t)>& check) {
    const auto setting = [](const char* name, uint64_t otherwise) {
      const char* text = std::getenv(name);
      return text != nullptr ? std::stoull(text) : otherwise;
    };
    for (uint64_t turn = 0; turn < setting("CW_SEEDS", 10); ++turn) {
      const uint64_t seed = (setting("CW_FIRST_SEED", 0) + turn) * (kPacketPermissions + 1) + GetParam();
      SCOPED_TRACE(fmt::format("seed {}", seed));
      check(seed);
    }
  }
};

TEST_P(SeededPermissions, AnHonestFunctionGetsNoFinding) {
  each_seed([](uint64_t seed) {
    Story story(seed, Deed::kNone);
    EXPECT_THAT(story.findings, testing::IsEmpty());
    EXPECT_GT(story.clean_share(), story.lost_state ? 0.2 : 0.7);
  });
}

TEST_P(SeededPermissions, OneDeedLeavesNoBlockCleanThatItHarmed) {
  each_seed([](uint64_t seed) {
    const auto deed = static_cast<Deed>(1 + seed / (kPacketPermissions + 1) % 5);
    Story story(seed, deed);
    ASSERT_THAT(story.harmed, testing::Not(testing::IsEmpty()));
    EXPECT_THAT(story.blocks_vouched_for(), testing::IsEmpty()) << "deed " << static_cast<int>(deed);
    EXPECT_TRUE(story.lost_state || !story.findings.empty()) << "deed " << static_cast<int>(deed);
  });
}

// One story may draw so many misses that hardly a block is free of them, so the floor is on their mean.
TEST_P(SeededPermissions, AWitnessThatMissesPacketsAccusesNobody) {
  double clean = 0;
  double stories = 0;
  each_seed([&](uint64_t seed) {
    const double missed = std::array{0.0005, 0.005, 0.05}.at(seed / (kPacketPermissions + 1) % 3);
    Story story(seed, Deed::kNone, missed);
    EXPECT_THAT(story.findings, testing::IsEmpty());
    EXPECT_TRUE(missed < 0.001 ? story.clean_share() > 0 : story.clean_share() < 0.9) << story.clean_share();
    if (missed > 0.001) return;
    clean += story.clean_share();
    ++stories;
  });
  EXPECT_GE(clean, 0.15 * stories);
}

TEST_P(SeededPermissions, AWitnessThatMissesPacketsLeavesNoHarmedBlockClean) {
  each_seed([](uint64_t seed) {
    const auto deed = static_cast<Deed>(1 + seed / (kPacketPermissions + 1) % 5);
    EXPECT_THAT(Story(seed, deed, 0.002).blocks_vouched_for(), testing::IsEmpty())
        << "deed " << static_cast<int>(deed);
  });
}

INSTANTIATE_TEST_SUITE_P(EachSet, SeededPermissions, testing::Range(0, kPacketPermissions + 1));

// A bare ACK overtakes its connection's SYN, while the function has rejected one of two later ones.
TEST(SeededStories, AnHonestNormalizerThatRejectsOneOfTwinsGetsNoFinding) {
  EXPECT_THAT(Story(2382, Deed::kNone).findings, testing::IsEmpty());
}

// The other twin was taken for an earlier ACK, which left before the offsets were known.
TEST(SeededStories, ATwinThatWasTakenForAnotherIsNotRefused) {
  EXPECT_THAT(Story(1159, Deed::kNone).findings, testing::IsEmpty());
}

TEST(SeededStories, AResetForAnUnseenSegmentIsNotHeldAgainstTheOneBefore) {
  EXPECT_THAT(Story(951, Deed::kNone, 0.005).findings, testing::IsEmpty());
}

TEST(SeededStories, N1400_APieceIsFoundAmongManyBlockedPackets) {
  EXPECT_THAT(Story(463, Deed::kNone, 0.0005).findings, testing::IsEmpty());
}

TEST(SeededStories, PiecesMayLeaveOutOfOrderAfterASynThatTaughtNothing) {
  EXPECT_THAT(Story(1231, Deed::kNone, 0.0005).findings, testing::IsEmpty());
}

TEST(SeededStories, N4751_ABusySlowNormalizerThatRejectsGetsNoFinding) {
  const Story story(6, Deed::kNone, 0, 140 * kMicrosecond);
  EXPECT_THAT(story.findings, testing::IsEmpty());
}

}  // namespace
}  // namespace cw::lab::seeded_permissions_test
