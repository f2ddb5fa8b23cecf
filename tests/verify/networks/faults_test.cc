// CW_FIRST_SEED and CW_SEEDS choose other seeds.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "base/verdict_text.h"
#include "lab/rig/network_rig.h"

namespace cw::lab {
namespace {

constexpr int kStages = 5;
constexpr int kInstances = 3;

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::stoull(value) : otherwise;
}

// Kills, cuts off and lists instances at random, and tampers meanwhile.
class Nemesis {
 public:
  Nemesis(uint64_t seed, bool several_taggers, bool has_legs)
      : several_taggers_(several_taggers),
        has_legs_(has_legs),
        random_(scramble(seed, 7)),
        rig(seed, draw_stages(), random_.between(20, 600)) {}

  void play() {
    for (int step = 0; step < 25; ++step) {
      act();
      rig.run_traffic(static_cast<Nanos>(random_.exponential(1.2) * kSecond));
    }
    rig.run_traffic(15 * kSecond);
  }

  // No tap loses anything, and changes come in bursts.
  void play_changes() {
    spares_taps_ = true;
    rig.run_traffic(4 * kSecond);
    for (int step = 0; step < 60; ++step) {
      act();
      rig.run_traffic(static_cast<Nanos>(random_.exponential(random_.chance(0.5) ? 0.1 : 1.2) * kSecond));
    }
    rig.run_traffic(15 * kSecond);
  }

  // Packets may pass an instance between its listing and the start of its log, and then take their time. If
  // it is a tagger, or may drop or send, nothing says which.
  bool is_beside_a_joiner(const NetworkRig::Done& deed) const {
    return std::ranges::any_of(joins_, [&](const auto& join) {
      const auto [stage, time] = join;
      if (deed.time < time - kSecond / 2) return false;
      if (deed.stage == stage) return deed.time < time + kSecond / 2;
      return deed.kind == Kind::kInject && deed.time < time + 3500 * kMillisecond &&
             (stage <= 2 || !stages_[stage].proxies.empty());
    });
  }

 private:
  void note(const std::string& what) { story += fmt::format("{:.3f} {}\n", rig.world().now() * 1e-9, what); }
  int below(int limit) { return static_cast<int>(random_.below(limit)); }
  int any_stage() { return 1 + below(kStages - 1); }
  Nanos a_while() { return static_cast<Nanos>(std::pow(10, random_.between(8, 10.1))); }

  std::vector<NetworkRig::Stage> draw_stages() {
    std::vector<NetworkRig::Stage> stages{
        {"tagger"}, {.name = "fw", .blocks = 0.02}, {"ids"}, {"dpi"}, {"exit"}};
    for (int stage = 0; stage < kStages; ++stage) {
      stages[stage].instances = stage == 0 && !several_taggers_ ? 1 : 1 + below(kInstances);
      const bool is_function = stage > 0 && stage < kStages - 1;
      stages[stage].mirror = is_function && stages[stage].blocks == 0 && random_.chance(0.2);
      stages[stage].routed = stage > 0 && !stages[stage].mirror && random_.chance(0.3);
      if (is_function && random_.chance(0.3))
        stages[stage].select = {random_.chance(0.5) ? "tcp" : "udp dst port 53"};
      if (has_legs_) draw_legs(stages, stage);
      for (int instance = 0; instance < stages[stage].instances; ++instance)
        listed_[stage].push_back(instance);
    }
    return stages_ = stages;
  }

  void draw_legs(std::vector<NetworkRig::Stage>& stages, int stage) {
    NetworkRig::Stage& drawn = stages[stage];
    if (stage == 0)
      drawn.ways = random_.chance(0.5) ? NetworkRig::Stage::kApart : NetworkRig::Stage::kTogether;
    if (is_apart(stages, stage)) drawn.instances = std::max(drawn.instances, 2);
    if (stage > 1 && stage < kStages - 1 && !drawn.mirror && random_.chance(0.5)) drawn.proxies = "tcp";
  }

  static bool is_apart(const std::vector<NetworkRig::Stage>& stages, int stage) {
    return stages[0].ways == NetworkRig::Stage::kApart && stage % (kStages - 1) == 0;
  }

  void act() {
    const int stage = any_stage();
    const int choice = below(20);
    if (choice < 7) {
      const auto kind = static_cast<Kind>(below(stage == kStages - 1 || stages_[stage].mirror ? 3 : 4));
      if (stages_[stage].select == std::vector<std::string>{"tcp"}) return;  // A deed is done to DNS.
      const bool back = has_legs_ && random_.chance(0.5);
      const bool inside = !stages_[stage].proxies.empty() && kind != Kind::kReroute && random_.chance(0.5);
      note(fmt::format("{} {} {}{}", name_of(kind), inside ? "in" : "before", stage, back ? ", back" : ""));
      rig.tamper({kind, stage, back, inside});
    } else if (choice < 12) {
      // Only the last tagger can leave with no new version.
      const int last_tagger = static_cast<int>(listed_[0].size()) - 1;
      several_taggers_&& random_.chance(0.2) ? relist(0, std::min(last_tagger + below(2), kInstances - 1))
                                             : relist(stage, below(kInstances));
    } else if (choice < 16 && spares_taps_) {
      change_a_setting();
    } else if (choice < 16) {
      const int any = below(kStages);
      disturb(rig.tap(any, listed_[any][random_.below(listed_[any].size())]));
    } else if (choice < 19) {
      disturb(rig.verifier());
    } else {
      note("new key");
      rig.change_key();
    }
  }

  void change_a_setting() {
    const int choice = below(3);
    note(fmt::format("new {}", std::array{"max_delay", "trailer", "may_drop"}[choice]));
    rig.change([&](pb::Chain& chain) {
      pb::Function& first = *chain.mutable_functions(0);
      if (choice == 0) chain.set_max_delay_us(2000 + below(2000));
      if (choice == 1) first.allow().empty() ? first.add_allow("trailer") : first.clear_allow();
      if (choice == 2 && !stages_[2].mirror && stages_[2].proxies.empty())
        chain.mutable_functions(1)->set_may_drop(!chain.functions(1).may_drop());
    });
  }

  // An instance gets packets only while it is listed.
  void relist(int stage, int instance) {
    std::vector<int>& listed = listed_[stage];
    if (listed == std::vector{instance} || (instance < 2 && is_apart(stages_, stage))) return;
    if (std::erase(listed, instance) == 0) {
      listed.push_back(instance);
      joins_.emplace_back(stage, rig.world().now());
    } else {
      rig.steer(stage, listed);
      rig.run_traffic(a_while() / 5);
    }
    const Nanos lag = random_.chance(0.7) ? 0 : a_while();
    note(fmt::format("stage {} lists {}, heard after {} ms", stage, listed, lag / kMillisecond));
    rig.list(stage, listed, lag);
    rig.steer(stage, random_.chance(0.7) ? listed : std::vector{listed.back()});
  }

  void disturb(sim::Process& process) {
    sim::World& world = rig.world();
    if (random_.chance(0.3)) {
      world.network().isolate(process.address());
      note("cut off " + process.address());
      return world.after(a_while(), [&] {
        note("rejoin " + process.address());
        world.network().rejoin(process.address());
      });
    }
    random_.chance(0.5) ? process.kill() : process.power_off();
    note("kill " + process.address());
    world.after(a_while(), [&] {
      note("start " + process.address());
      process.start();
    });
  }

  bool several_taggers_;
  bool has_legs_;
  bool spares_taps_ = false;
  std::vector<std::pair<int, Nanos>> joins_;  // Their stages and times.
  Random random_;
  std::vector<NetworkRig::Stage> stages_;
  std::array<std::vector<int>, kStages> listed_;

 public:
  NetworkRig rig;
  std::string story;
};

// Returns how many deeds were found, and how many were not.
std::pair<size_t, size_t> play_seeds(bool several_taggers, bool has_legs = false, bool only_changes = false) {
  const uint64_t first = setting("CW_FIRST_SEED", 1);
  const uint64_t seeds = setting("CW_SEEDS", has_legs || only_changes ? 15 : 40);
  size_t found = 0;
  size_t hidden = 0;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    Nemesis nemesis(seed, several_taggers, has_legs);
    only_changes ? nemesis.play_changes() : nemesis.play();
    const NetworkRig::Report report = nemesis.rig.finish();
    if (!report.wrongs.empty()) ADD_FAILURE() << "seed " << seed << ": " << report.wrongs.front();
    for (const NetworkRig::Done& deed : report.hidden) {
      EXPECT_TRUE(!only_changes || nemesis.is_beside_a_joiner(deed)) << fmt::format(
          "seed {}: hidden: {} before {} at {:.3f}", seed, name_of(deed.kind), deed.stage, deed.time * 1e-9);
    }
    found += report.findings.size();
    hidden += report.hidden.size();
    if (seeds > 1) continue;
    fmt::print("{}", nemesis.story);
    for (const Verdict& verdict : nemesis.rig.verdicts()) {
      std::string json;
      append_json(json, "", verdict);
      fmt::print("{}\n", json);
    }
  }
  fmt::print("{} deeds were found, and {} were in times of unknown contents\n", found, hidden);
  return {found, hidden};
}

TEST(NetworkFaults, NoVerdictIsWrong) {
  const auto [found, hidden] = play_seeds(false);
  EXPECT_GT(found, hidden);
}

// Some tagger is blind for more of the time.
TEST(NetworkFaults, NorWithSeveralTaggers) {
  const auto [found, hidden] = play_seeds(true);
  EXPECT_GT(2 * found, hidden);
}

TEST(NetworkFaults, NorWithBothDirectionsAndPermissionsBySelector) {
  const auto [found, hidden] = play_seeds(true, true);
  EXPECT_GT(2 * found, hidden);
}

TEST(NetworkFaults, ChangesAndFailoversHideNothing) {
  const auto [found, hidden] = play_seeds(true, false, true);
  EXPECT_GT(found, 5 * hidden);
}

TEST(NetworkFaults, NorDoTheyWithBothDirections) {
  const auto [found, hidden] = play_seeds(true, true, true);
  EXPECT_GT(found, 5 * hidden);
}

}  // namespace
}  // namespace cw::lab
