// Random histories with right verdicts, which the checker must pass, and one error planted in each.
#include <gmock/gmock.h>

#include <ranges>

#include "lab/check/chain_checker.h"
#include "lab/traffic/packet_builder.h"

namespace cw::lab::planted_test {
namespace {

constexpr Nanos kStart = 1'800'000'000 * kSecond;
constexpr Nanos kGap = kMillisecond;
constexpr uint32_t kRoundPackets = 500;
constexpr uint32_t kRounds = 8;
constexpr uint32_t kCalls = 2;  // Each has every fourth packet. The rest are DNS queries, in the pool.
constexpr size_t kNamedFindings = 12;

// In an overloaded one the lab loses a tenth of the packets, the tagger misses some in every round, and most
// findings name no connection. What befalls a packet that is in no block is told by a stray, in any order.
class History {
 public:
  History(uint64_t seed, bool overloaded) : random_(seed), overloaded_(overloaded) {
    for (uint32_t round = 0; round < kRounds; ++round) play_round(round);
    std::ranges::sort(strays_, {}, [&](const Verdict& stray) { return scramble(stray.last_time, seed); });
    for (Verdict& stray : strays_) add_stray(std::move(stray));
    truth_.through = kForever;
  }

  Counts violations() const {
    Tally tally;
    const Excuses none;
    ChainChecker checker("web", path_, {}, tally);
    checker.doubt_lapses(none);
    checker.add(truth_);
    Nanos now = kStart;
    for (const Verdict& verdict : verdicts_) {
      now = std::max(now, verdict.last_time + kSecond);
      checker.add(verdict, now);
      checker.advance(now);
    }
    checker.add_status(false, now + 10 * kSecond);
    checker.finish(now + 10 * kSecond);
    return tally.violations;
  }

  std::vector<Verdict>& verdicts() { return verdicts_; }

  void add_stray(Verdict stray) {
    stray.flow = kStrayFlow;
    stray.block = next_stray_++;
    verdicts_.push_back(std::move(stray));
  }

  Verdict& any_block(const std::function<bool(const Verdict&)>& fits) {
    std::vector<Verdict*> fitting;
    for (Verdict& verdict : verdicts_) {
      if (verdict.flow != kStrayFlow && fits(verdict)) fitting.push_back(&verdict);
    }
    return *fitting.at(random_.below(fitting.size()));
  }

  // One whose first finding names a modification, and lists nothing else.
  Verdict& any_modified() {
    const auto is_one = [](const Finding& finding) {
      return finding.kind == Kind::kModify && finding.connection && finding.others.empty();
    };
    Verdict& verdict =
        any_block([&](const Verdict& each) { return std::ranges::any_of(each.findings, is_one); });
    std::swap(verdict.findings.front(), *std::ranges::find_if(verdict.findings, is_one));
    return verdict;
  }

 private:
  static Connection connection_of(uint32_t packet) {
    return make_connection(17, "192.0.2.1", packet % 4 < kCalls ? packet % 4 : 10 + packet, "198.51.100.1",
                           53);
  }

  void play_round(uint32_t round) {
    const uint32_t first = round * kRoundPackets;
    const uint32_t lapse = first + random_.below(kRoundPackets - 60);
    const uint32_t lapse_end = overloaded_ ? lapse + 1 + random_.below(60) : lapse;
    std::array<Verdict, kCalls + 1> blocks;
    for (uint32_t packet = first; packet < first + kRoundPackets; ++packet) {
      const Nanos left = kStart + packet * kGap;
      const bool unlogged = packet >= lapse && packet < lapse_end && random_.chance(0.8);
      Verdict stray{.log = 1, .first_time = left, .last_time = left};
      Verdict& verdict = unlogged ? stray : blocks.at(std::min(packet % 4, kCalls));
      if (verdict.packets++ == 0) verdict.first_time = left;
      verdict.last_time = left;
      truth_.packets.push_back(
          {left - 2 * kGap, left + kGap / 2, connection_id(connection_of(packet)), packet});
      befall(truth_.packets.back(), verdict);
      if (!stray.findings.empty()) strays_.push_back(stray);
    }
    for (uint32_t index = 0; index <= kCalls; ++index) {
      Verdict& verdict = verdicts_.emplace_back(blocks.at(index));
      verdict.log = 1;
      verdict.flow = index == kCalls ? kPoolFlow : kFirstOwnFlow + index;
      verdict.block = round;
      if (index < kCalls) verdict.connection = connection_of(index);
      if (verdict.findings.empty()) verdict.outcome = Outcome::kClean;
    }
    if (!overloaded_) return;
    add_stray({.log = 1,
               .first_time = kStart + lapse * kGap,
               .last_time = kStart + (lapse_end - 1) * kGap,
               .reason = Reason::kTapOverflow,
               .where = "tagger"});
  }

  void befall(PacketTruth& packet, Verdict& verdict) {
    const auto hop = static_cast<uint8_t>(random_.below(3));
    if (random_.chance(0.01)) {
      packet.fate = Fate::kBlocked;
      ++verdict.policy_drops;
      return;
    }
    if (random_.chance(0.02)) {
      const auto kind = static_cast<Kind>(random_.below(4));
      packet.hop = hop;
      if (kind == Kind::kDrop) packet.fate = Fate::kDropped;
      if (kind == Kind::kModify) packet.change = Change::kModified;
      if (kind == Kind::kReroute) packet.change = Change::kRerouted;
      if (kind == Kind::kInject)
        truth_.injections.push_back({packet.departed, connection_of(packet.serial), hop, true});
      tell(verdict, {kind, 1, kind == Kind::kReroute ? path_.functions[hop].name : path_.link_name(hop),
                     connection_of(packet.serial)});
    }
    if (!overloaded_ || packet.fate != Fate::kDelivered || packet.change != Change::kNone ||
        !random_.chance(0.1))
      return;
    packet.fate = Fate::kLostByLab;
    truth_.slips.push_back({packet.serial, only(link_stage(hop)), packet.departed});
    tell(verdict, {Kind::kDrop, 1, path_.link_name(hop), connection_of(packet.serial)});
  }

  void tell(Verdict& verdict, Finding finding) {
    verdict.outcome = Outcome::kTampered;
    if (overloaded_ && finding.kind != Kind::kReroute && random_.chance(0.3))
      finding.others = {{std::exchange(finding.kind, Kind::kDrop), finding.where}};
    if (overloaded_ && verdict.findings.size() >= kNamedFindings) finding.connection.reset();
    const auto same = std::ranges::find_if(verdict.findings, [&](Finding other) {
      other.packets = 1;
      return other == finding;
    });
    if (same == verdict.findings.end()) return verdict.findings.push_back(finding);
    ++same->packets;
  }

  Random random_;
  bool overloaded_;
  PathSettings path_ = reference_path();
  Truth truth_;
  std::vector<Verdict> verdicts_;
  std::vector<Verdict> strays_;
  uint64_t next_stray_ = 0;
};

bool is_tampered(const Verdict& verdict) { return verdict.outcome == Outcome::kTampered; }
bool is_early_call(const Verdict& verdict) {
  return verdict.flow != kPoolFlow && verdict.block < kRounds - 1;
}

void vouch(Verdict& verdict, Outcome outcome) {
  verdict.outcome = outcome;
  verdict.intact = outcome == Outcome::kUnverifiable;
  verdict.findings = {};
}

struct Error {
  const char* name;
  std::vector<std::string> caught_as;  // Any of these.
  void (*plant)(History&);
};

void PrintTo(const Error& error, std::ostream* out) { *out << error.name; }

const std::array<Error, 15> kErrors{{
    {"FalseClean", {"false_clean"}, [](History& history) { vouch(history.any_modified(), Outcome::kClean); }},
    {"FalseIntact",
     {"false_clean"},
     [](History& history) { vouch(history.any_modified(), Outcome::kUnverifiable); }},
    {"FindingOnAnotherConnection",
     {"wrong_finding", "false_tampered"},
     [](History& history) { history.any_modified().findings[0].connection->dest_port = 1; }},
    {"FindingAtAnotherHop",
     {"wrong_finding", "false_tampered"},
     [](History& history) { history.any_modified().findings[0].where = "dpi>exit"; }},
    {"FindingOfAnotherKind",
     {"wrong_finding", "false_tampered", "told_twice"},
     [](History& history) { history.any_modified().findings[0].kind = Kind::kInject; }},
    {"NamelessFindingWithNoDeed",
     {"false_tampered"},
     [](History& history) { history.any_block(is_tampered).findings.push_back({Kind::kDrop, 1, "ids"}); }},
    {"OnePacketTooManyInAFinding",
     {"told_twice"},
     [](History& history) { ++history.any_block(is_tampered).findings.back().packets; }},
    {"DeedToldAgainByAStray",
     {"told_twice"},
     [](History& history) {
       Verdict stray = history.any_block(is_tampered);
       stray.findings.resize(1);
       stray.connection.reset();
       history.add_stray(stray);
     }},
    {"DeedToldAgainWithNoConnection",
     {"told_twice"},
     [](History& history) {
       Verdict& verdict = history.any_modified();
       verdict.findings.push_back({Kind::kModify, 1, verdict.findings[0].where});
     }},
    {"DeedUntold",
     {"finding_missed", "false_clean"},
     [](History& history) { --history.any_modified().findings[0].packets; }},
    {"BlockSkipped",
     {"block_order"},
     [](History& history) { std::erase(history.verdicts(), Verdict(history.any_block(is_early_call))); }},
    {"LastBlockSkipped",
     {"block_skipped"},
     [](History& history) {
       std::erase_if(history.verdicts(), [](const Verdict& verdict) {
         return verdict.flow == kPoolFlow && verdict.block == kRounds - 1;
       });
     }},
    {"BlockRepeated",
     {"block_order"},
     [](History& history) { history.verdicts().push_back(Verdict(history.any_block(is_tampered))); }},
    {"PacketsMiscounted",
     {"packet_count"},
     [](History& history) { history.any_block(is_early_call).packets += 25; }},
    {"PolicyDropsMiscounted",
     {"policy_count"},
     [](History& history) { history.any_block(is_early_call).policy_drops += 5; }},
}};

constexpr uint64_t kSeeds = 40;

TEST(RandomHistories, G5_RightVerdictsPass) {
  for (uint64_t seed = 0; seed < 10 * kSeeds; ++seed)
    ASSERT_EQ(History(seed, seed % 4 != 0).violations(), Counts()) << seed;
}

class PlantedError : public testing::TestWithParam<std::tuple<Error, bool>> {};

INSTANTIATE_TEST_SUITE_P(RandomHistories, PlantedError,
                         testing::Combine(testing::ValuesIn(kErrors), testing::Bool()), [](const auto& test) {
                           return std::string(std::get<0>(test.param).name) +
                                  (std::get<1>(test.param) ? "UnderOverload" : "");
                         });

TEST_P(PlantedError, IsCaught) {
  const auto& [error, overloaded] = GetParam();
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    History history(seed, overloaded);
    error.plant(history);
    ASSERT_THAT(history.violations(), testing::Contains(testing::Key(testing::AnyOfArray(error.caught_as))))
        << seed;
  }
}

}  // namespace
}  // namespace cw::lab::planted_test
