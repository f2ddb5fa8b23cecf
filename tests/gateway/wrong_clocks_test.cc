// Ages, while machines stand still unawares, clocks drift, leaders change and gateways restart, all at once.
// CW_SEEDS=N runs that many seeds, and CW_FIRST_SEED says from which.

#include <gtest/gtest-spi.h>

#include "tests/decide/random.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test::wrong_clocks_test {
namespace {

// The chain "web" is complete up to the verifier's last report. "secret" has the least slack that a healthy
// chain has.
class Story : public Cluster {
 public:
  explicit Story(uint64_t seed) : Cluster(seed + 1), random_(seed) {
    complete_at[kWeb] = [this](Nanos now) {
      vouched_at_ = world.now();
      return now;
    };
    complete_at[kSecret] = [](Nanos now) { return now - 1500 * kMillisecond; };
    for (int i = 0; i < kReplicas; ++i) replica(i).set_drift(random_.in(-900, 900));
    gateway(0).set_drift(random_.in(-900, 900));
    verifier().set_drift(random_.in(-900, 900));
    claim(kWeb);
    claim(kSecret);
    follow();
  }

  // The verifier is cut off at some moment, so that the chain grows stale.
  void play_faults() {
    world.network().weather.late = random_.odds(0.5) ? 0.03 : 0;
    const int cut_at = random_.pick(0, 3);
    for (int nth = 0; nth < 4; ++nth) {
      read_for(random_.spread(kMillisecond, 2 * kSecond));
      if (nth == cut_at) cut_verifier();
      stage_fault();
    }
    read_for(4 * kSecond);
  }

  void heal() {
    world.network().weather.late = 0;
    world.network().heal();
    heard_until_ = kForever;
    read_for(10 * kSecond);
  }

  int reads_behind(Nanos time) {
    int behind = 0;
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(20 * kMillisecond))
      behind += get("/v1/chains/secret/verdicts", "zeta")->body["freshness"]["behind"] != false;
    return behind;
  }

  std::string log;
  Nanos most_understated = 0;
  int ages_checked = 0;

 private:
  void note(const std::string& what) { log += fmt::format("{:.3f} {}\n", world.now() * 1e-9, what); }

  void cut_verifier() {
    note("verifier is cut off");
    world.network().isolate(verifier().address());
    heard_until_ = vouched_at_;
  }

  // Drift may take one part in 250 off an age.
  void check(const Json& freshness, Nanos time) {
    if (!freshness.is_object() || freshness["age_ms"].is_null()) return;
    ++ages_checked;
    const Nanos least = time - std::min(vouched_at_, heard_until_);
    const Nanos understated = least - least / 250 - freshness["age_ms"].get<Nanos>() * kMillisecond;
    if (understated > most_understated) note(fmt::format("understated by {} ms", understated / kMillisecond));
    most_understated = std::max(most_understated, understated);
  }

  void follow() {
    stream_ = send("/v1/chains/web/verdicts?follow=true");
    stream_->on_line = [this](const Json& line) {
      if (line.contains("status")) check(line["status"]["freshness"], world.now());
    };
  }

  void read_for(Nanos time) {
    constexpr std::array kTargets{"/v1/chains/web/verdicts", "/v1/chains/web/flows", "/v1/chains?name=web",
                                  "/v1/incidents?chain=web"};
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(10 * kMillisecond)) {
      if (random_.odds(0.3)) reads_.emplace_back(send(kTargets.at(random_.pick(0, 3))), world.now());
      std::erase_if(reads_, [&](const auto& read) {
        if (read.first->status == 200) check(read.first->body["freshness"], read.second);
        return read.first->status != 0;
      });
    }
  }

  void stand_still(const std::vector<sim::Process*>& machine) {
    const Nanos time = random_.spread(20 * kMillisecond, 8 * kSecond);
    note(fmt::format("{} stand still for {} ms", machine.size(), time / kMillisecond));
    for (sim::Process* each : machine) each->pause();
    read_for(time);
    for (sim::Process* each : machine) {
      each->lose_time(time - time / 500);
      each->step_wall(-time);
      each->resume();
    }
  }

  void stage_fault() {
    sim::Process* led = leader(1);
    std::vector<sim::Process*> machine;
    switch (led == nullptr ? 0 : random_.pick(0, 7)) {
      case 0:
        note("new gateway");
        restart_gateway();
        reads_.clear();
        world.run_for(kMillisecond);
        return follow();
      case 1:
        note("leader restarts");
        return led->restart();
      case 2:
        note("lead is handed over");
        (void)led->program<Replica>()->host.transfer_leadership(
            1, replica(random_.pick(0, kReplicas - 1)).address());
        return;
      case 3:
        return stand_still({led});
      case 4:
        return stand_still({&verifier()});
      case 5:
        machine.push_back(&verifier());
        [[fallthrough]];
      default:
        for (int i = 0; i < kReplicas; ++i) machine.push_back(&replica(i));
        stand_still(machine);
    }
  }

  decide::test::Random random_;
  Nanos vouched_at_ = 0;  // These are in the world's time.
  Nanos heard_until_ = kForever;
  std::shared_ptr<Exchange> stream_;
  std::vector<std::pair<std::shared_ptr<Exchange>, Nanos>> reads_;
};

TEST(AgesAmidFaults, AreNeverTooSmallAndSoonCurrentAgain) {
  for (const uint64_t seed : decide::test::seeds(10)) {
    Story story(seed);
    story.play_faults();
    story.heal();
    EXPECT_GT(story.ages_checked, 0);
    EXPECT_LE(story.most_understated, ledger::kLeastStandstill) << "stale, seed " << seed << "\n"
                                                                << story.log;
    EXPECT_EQ(story.reads_behind(2 * kSecond), 0) << "behind, seed " << seed << "\n" << story.log;
  }
}

int reads_behind(double slew, bool of_gateway) {
  Story story(1);
  (of_gateway ? story.gateway(0) : *story.leader(1)).set_drift(slew);
  return story.reads_behind(20 * kSecond);
}

TEST(SlewedClock, OfTwoPercentPutsNoQuietChainBehind) {
  for (const double slew : {-20'000, 20'000}) {
    for (const bool of_gateway : {false, true}) EXPECT_EQ(reads_behind(slew, of_gateway), 0) << slew;
  }
}

TEST(SlewedClock, Open_N7452_NorOfATwelfth) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reads_behind(-83'000, false), 0), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reads_behind(83'000, false), 0), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reads_behind(83'000, true), 0), "");
}

}  // namespace
}  // namespace cw::node::test::wrong_clocks_test
