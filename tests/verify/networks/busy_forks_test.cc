// A chain that forks, and is busy enough for its runs to be split by their sums, meets tampering, faults and
// new settings at once. CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.
#include <gmock/gmock.h>

#include "base/verdict_text.h"
#include "lab/rig/audit.h"
#include "lab/rig/network_rig.h"
#include "tests/decide/random.h"

namespace cw::lab::busy_forks_test {
namespace {

using Stage = NetworkRig::Stage;
using testing::IsEmpty;

constexpr int kExit = 4;
constexpr Nanos kLength = 7 * kSecond;

struct Troubles {
  bool tampering = true;
  bool tap_fails = false;
  // The deeds are then all drops or all injections, since a count may take two for the halves of one.
  bool is_counted = false;
};

class Story {
 public:
  Story(uint64_t seed, Troubles troubles)
      : troubles_(troubles), random_(seed), rig(seed + 1, stages_, random_.spread(2500, 20'000)) {
    if (has_way_back() && random_.odds(0.3))
      rig.slow_way_back(random_.spread(kMillisecond, 60 * kMillisecond));
    rig.run_traffic(4 * kSecond);
    plan_faults();
    for (const Nanos end = rig.world().now() + kLength; rig.world().now() < end;) {
      if (troubles.tampering) tamper();
      rig.run_traffic(random_.spread(20 * kMillisecond, 600 * kMillisecond));
    }
    rig.run_traffic((troubles.is_counted ? 8 : 2) * kSecond);
    report = rig.finish();
    for (const NetworkRig::Done& deed : report.hidden) {
      hidden.push_back(fmt::format("{} {} {}{} at {:.3f}", name_of(deed.kind), deed.inside ? "in" : "before",
                                   deed.stage, deed.back ? ", back" : "", deed.time * 1e-9));
    }
    print_if_asked({}, rig.verdicts());
  }

  // A deed's connection has one packet, which is the pool's.
  std::vector<std::string> blocks_vouched_for() const {
    std::vector<std::string> wrong;
    for (const Verdict& verdict : rig.verdicts()) {
      const bool is_harmed = std::ranges::any_of(harmed_at_, [&](Nanos sent) {
        return verdict.first_time + kMillisecond < sent && sent < verdict.last_time - kMillisecond;
      });
      if (is_harmed && verdict.flow == kPoolFlow && (verdict.outcome == Outcome::kClean || verdict.intact))
        wrong.push_back(format_line("", verdict, false));
    }
    return wrong;
  }

 private:
  std::vector<Stage> draw_stages() {
    std::vector<Stage> stages{{"tagger"}, {.name = "fw", .blocks = 0.01}, {"ids"}, {"dpi"}, {"exit"}};
    stages[0].ways = static_cast<Stage::Ways>(random_.pick(0, 2));
    const int forks = random_.pick(1, 3);
    for (int stage = 0; stage <= kExit; ++stage) {
      Stage& drawn = stages[stage];
      const bool is_function = stage % kExit != 0;
      if (is_function ? random_.odds(0.15) : stages[0].ways == Stage::kApart) drawn.instances = 2;
      drawn.mirror = is_function && stage > 1 && random_.odds(0.2);
      drawn.routed = stage > 0 && !drawn.mirror && random_.odds(0.3);
      if (is_function && (stage == forks || random_.odds(0.25)))
        drawn.select = {std::array{"udp", "udp", "tcp", "udp port 53"}[random_.pick(0, 3)]};
      if (is_function && stage > 1 && !drawn.mirror && random_.odds(0.15)) drawn.proxies = "tcp";
      note(fmt::format("{} x{}, ways {}{}{}{} {}", drawn.name, drawn.instances, static_cast<int>(drawn.ways),
                       drawn.mirror ? ", mirror" : "", drawn.routed ? ", routed" : "",
                       drawn.proxies.empty() ? "" : ", proxy", drawn.select.empty() ? "" : drawn.select[0]));
    }
    return stages;
  }

  bool has_way_back() const { return stages_[0].ways != Stage::kOne; }
  void note(const std::string& what) { log += what + "\n"; }
  void note_now(const std::string& what) { note(fmt::format("{:.3f} {}", rig.world().now() * 1e-9, what)); }

  void at(Nanos time, const std::string& what, const std::function<void()>& task) {
    rig.world().after(time, [=, this] { note_now(what), task(); });
  }

  void plan_faults() {
    const auto some_time = [this] { return random_.in(0, kLength); };
    for (int left = random_.pick(1, 3); left > 0; --left)
      at(some_time(), "new verifier",
         [this] { rig.verifier().restart(), restarted_at_ = rig.world().now(); });
    for (int left = random_.pick(1, 2); left > 0; --left) {
      if (random_.odds(0.6)) {
        at(some_time(), "new key", [this] { rig.change_key(); });
      } else {
        at(some_time(), "new max_delay", [this, left] {
          rig.change([=](pb::Chain& chain) { chain.set_max_delay_us(2000 + left); }, 200 * kMillisecond);
        });
      }
    }
    if (troubles_.is_counted) at(some_time(), "counted", [this] { give_up(); });
    if (!troubles_.tap_fails) return;
    const int stage = random_.pick(0, kExit);
    const Nanos from = some_time();
    at(from, fmt::format("kill {}", stage), [=, this] { rig.tap(stage, 0).kill(); });
    at(from + random_.spread(kMillisecond, 2 * kSecond), "start", [=, this] { rig.tap(stage, 0).start(); });
  }

  // A verifier that has yet to hear its taps' clocks would skip the backlog, and count nothing.
  void give_up() {
    if (rig.world().now() < restarted_at_ + kSecond / 2)
      return rig.world().after(kSecond / 2, [this] { give_up(); });
    rig.verifier().after(0, [this] { rig.verifier().program<SimVerifier>()->service.give_up_backlog(1); });
  }

  // A deed is done to DNS.
  void tamper() {
    const int stage = random_.pick(1, kExit);
    const Stage& next = stages_[stage];
    if (next.select == std::vector<std::string>{"tcp"}) return;
    auto kind = static_cast<Kind>(random_.pick(0, stage == kExit || next.mirror ? 2 : 3));
    if (troubles_.is_counted) kind = counted_kind_;
    const bool back = has_way_back() && random_.odds(0.5);
    const bool inside =
        stage > 1 && stage < kExit && !next.mirror && kind != Kind::kReroute && random_.odds(0.3);
    note_now(fmt::format("{} {} {}{}", name_of(kind), inside ? "in" : "before", stage, back ? ", back" : ""));
    rig.tamper({kind, stage, back, inside});
    ++deeds;
    if (kind != Kind::kInject && stages_[0].instances == 1) harmed_at_.push_back(rig.tap(0, 0).steady_wall());
  }

 public:
  std::string log;
  size_t deeds = 0;
  NetworkRig::Report report;
  std::vector<std::string> hidden;

 private:
  Troubles troubles_;
  Nanos restarted_at_ = 0;
  std::vector<Nanos> harmed_at_;
  decide::test::Random random_;
  std::vector<Stage> stages_ = draw_stages();
  Kind counted_kind_ = random_.odds(0.5) ? Kind::kDrop : Kind::kInject;

 public:
  NetworkRig rig;
};

void each_story(Troubles troubles, const std::function<void(Story&)>& check) {
  for (const uint64_t seed : decide::test::seeds(4)) {
    Story story(seed, troubles);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, story.log));
    EXPECT_THAT(story.report.wrongs, IsEmpty()) << "seed " << seed;
    EXPECT_THAT(story.blocks_vouched_for(), IsEmpty()) << "seed " << seed;
    check(story);
  }
}

TEST(BusyForks, ChangesAndFailoversHideNothing) {
  each_story({}, [](Story& story) {
    EXPECT_THAT(story.hidden, IsEmpty());
    EXPECT_EQ(story.report.in_blocks, story.report.sent);
  });
}

TEST(BusyForks, ADeadTapGivesNoWrongVerdict) {
  each_story({.tap_fails = true}, [](Story& story) { EXPECT_LT(story.hidden.size(), story.deeds); });
}

TEST(BusyForks, ACountTellsWhatWasDone) {
  each_story({.is_counted = true}, [](Story& story) { EXPECT_THAT(story.hidden, IsEmpty()); });
}

TEST(BusyForks, ACountAccusesNoHonestNetwork) {
  each_story({.tampering = false, .tap_fails = true, .is_counted = true},
             [](Story& story) { EXPECT_THAT(story.report.findings, IsEmpty()); });
}

}  // namespace
}  // namespace cw::lab::busy_forks_test
