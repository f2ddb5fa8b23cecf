// Every interface gives the coverage that a chain truly had. The test plays the verifier, and knows each
// packet.
#include <random>

#include "base/text.h"
#include "gateway/tenant/report.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

class Coverage : public testing::Test, public Cluster {
 protected:
  struct Tagger {
    uint32_t rate = 0;  // Packets a second.
    int64_t skew_ms = 0;
    bool is_in_kernel = true;
  };

  // One second of the chain.
  struct Truth {
    uint64_t carried = 0;
    uint64_t covered = 0;
    bool is_watched = true;
  };

  // It begins at the start of March 2031.
  Coverage() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_export_key(std::string(Key::kSize, 's'));
    directory.apply(update);
    const Nanos by = start_ - gateway(0).wall();
    for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(by);
    gateway(0).step_wall(by);
    claim(kWeb);
  }

  int64_t now() const { return std::ssize(truth_); }

  // `first` and `end` count seconds.
  Verdict dated(Verdict verdict, uint8_t tagger, int64_t first, int64_t end) const {
    verdict.tagger = tagger;
    verdict.skew_ms = taggers_[tagger].skew_ms;
    verdict.log = kLog + tagger;
    verdict.first_time = start_ + first * kSecond + verdict.skew_ms * kMillisecond;
    verdict.last_time = start_ + end * kSecond + verdict.skew_ms * kMillisecond - kMicrosecond;
    return verdict;
  }

  Verdict block(uint8_t tagger, int64_t second) {
    truth_[second].covered += taggers_[tagger].rate;
    return dated({.packets = taggers_[tagger].rate, .outcome = Outcome::kClean}, tagger, second, second + 1);
  }

  Verdict stray(uint8_t tagger, int64_t second, Reason reason, uint32_t packets = 0) const {
    return dated({.flow = kStrayFlow,
                  .packets = packets,
                  .reason = reason,
                  .where = fmt::format("tagger[t{}]", tagger)},
                 tagger, second, second + 1);
  }

  Verdict record(uint8_t tagger, int64_t since, Reason reason) const {
    return dated({.reason = reason, .open_ended = true}, tagger, since, now());
  }

  // Returns the second that has passed.
  int64_t pass_second() {
    world.run_for(start_ + (now() + 1) * kSecond - gateway(0).wall());
    truth_.push_back({});
    for (const Tagger& tagger : taggers_) truth_.back().carried += tagger.rate;
    return now() - 1;
  }

  void add_blocks(int64_t second, std::vector<Verdict>& verdicts, int but_for = -1) {
    for (int tagger = 0; tagger < std::ssize(taggers_); ++tagger) {
      if (tagger != but_for && taggers_[tagger].rate > 0) verdicts.push_back(block(tagger, second));
    }
  }

  void run(int64_t seconds) {
    for (const int64_t end = now() + seconds; now() < end;) {
      std::vector<Verdict> verdicts;
      add_blocks(pass_second(), verdicts);
      if (!verdicts.empty()) save(kWeb, verdicts);
    }
  }

  void fall_behind() {
    complete_at[kWeb] = [since = verifier().now()](Nanos) { return since; };
  }

  // Nothing is saved meanwhile.
  void stall(int64_t seconds) {
    fall_behind();
    for (const int64_t end = now() + seconds; now() < end;) truth_[pass_second()].is_watched = false;
  }

  void catch_up(const std::vector<Verdict>& verdicts) {
    save(kWeb, verdicts);
    complete_at.erase(kWeb);
  }

  // The others go on, if there are any. It may shed its packets, or be silent.
  void lose(uint8_t tagger, int64_t seconds, Reason reason) {
    if (taggers_.size() == 1 && reason == Reason::kTapBlind) return stall(seconds);
    for (const int64_t end = now() + seconds; now() < end;) {
      const int64_t second = pass_second();
      truth_[second].is_watched = false;
      std::vector verdicts{
          stray(tagger, second, reason, reason == Reason::kTapOverflow ? taggers_[tagger].rate : 0)};
      add_blocks(second, verdicts, tagger);
      save(kWeb, verdicts);
    }
  }

  void kill(uint8_t tagger, int64_t seconds) {
    const int64_t since = now();
    lose(tagger, seconds, Reason::kTapBlind);
    std::vector<Verdict> verdicts;
    // The taps below have seen what passed it.
    for (int64_t second = since; taggers_.size() == 1 && taggers_[0].is_in_kernel && second < now();
         ++second) {
      verdicts.push_back(stray(0, second, Reason::kTapBlind, taggers_[0].rate));
      verdicts.back().last_time -= 10 * kMillisecond;
    }
    verdicts.push_back(record(tagger, since, Reason::kTaggerRestarted));
    catch_up(verdicts);
  }

  // Its ring has kept its packets. Only a chain that has gone on without it has told of that time as
  // unwatched.
  void pause(uint8_t tagger, int64_t seconds) {
    const int64_t since = now();
    lose(tagger, seconds, Reason::kTapBlind);
    std::vector<Verdict> verdicts;
    for (int64_t second = since; second < now(); ++second) {
      truth_[second].is_watched = taggers_.size() == 1;
      if (taggers_[tagger].rate > 0) verdicts.push_back(block(tagger, second));
    }
    catch_up(verdicts);
  }

  // A flood makes the chain ten times as busy, so that it is only counted. Its logs may then be read again.
  void count(int64_t seconds, bool is_replayed) {
    const int64_t since = now();
    for (Tagger& tagger : taggers_) tagger.rate *= 10;
    fall_behind();
    while (now() < since + seconds) {
      const Nanos from = start_ + pass_second() * kSecond;
      std::vector<EnteredCount> counts;
      counts.reserve(taggers_.size());
      for (size_t tagger = 0; tagger < taggers_.size(); ++tagger)
        counts.push_back({static_cast<uint8_t>(tagger), from, from + kSecond, taggers_[tagger].rate});
      save(kWeb, {}, counts);
      truth_.back().is_watched = is_replayed;
    }
    std::vector<Verdict> verdicts;
    for (int64_t second = since; is_replayed && second < now(); ++second) add_blocks(second, verdicts);
    for (uint8_t tagger = 0; !is_replayed && tagger < std::ssize(taggers_); ++tagger)
      verdicts.push_back(record(tagger, since, Reason::kTapBlind));
    for (Tagger& tagger : taggers_) tagger.rate /= 10;
    catch_up(verdicts);
  }

  Json report() {
    const auto answer = send("/v1/chains/web/report?month=2031-03");
    EXPECT_TRUE(world.run_until([&] { return answer->ended; }, kSecond));
    return answer->lines.at(0)["report"];
  }

  std::optional<double> metric(const std::string& name) {
    const std::string text = get("/v1/chains?metrics=true")->text;
    const size_t line = text.find(fmt::format("chainwitness_chain_{}{{tenant=\"acme\",chain=\"web\"", name));
    return line == std::string::npos ? std::nullopt
                                     : std::optional(std::stod(text.substr(text.find("} ", line) + 2)));
  }

  void expect_truth(const char* interface, const Json& said, int64_t since = 0) {
    Truth sum;
    double watched = 0;
    for (const Truth& second : std::span(truth_).subspan(since)) {
      sum = {sum.carried + second.carried, sum.covered + second.covered};
      watched += second.is_watched ? 1 : 0;
    }
    EXPECT_NEAR(said.at("watched"), watched / static_cast<double>(now() - since), 0.01)
        << interface << " at " << now();
    if (said.at("packets") == 0 && sum.covered == 0) return;
    EXPECT_NEAR(said.at("coverage"), static_cast<double>(sum.covered) / static_cast<double>(sum.carried),
                0.01)
        << interface << " at " << now();
  }

  void expect_truth() {
    const Json chain = get("/v1/chains")->body["chains"][0];
    expect_truth("total", chain["total"]);
    expect_truth("hours", get("/v1/chains/web/hours")->body["hours"][0]["total"]);
    expect_truth("report", report()["sum"]["total"]);
    EXPECT_NEAR(metric("recent_watched").value(), chain["recent"]["watched"], 0.001);
    EXPECT_NEAR(metric("recent_coverage").value_or(0),
                chain["recent"].value("packets", 0) > 0 ? chain["recent"]["coverage"].get<double>() : 0,
                0.001);
    // Late blocks count in the minute in which they come.
    const int64_t recent_since = std::max<int64_t>(now() / 60 - 1, 0) * 60;
    if (recent_since <= fault_since_ && now() % 60 != 0)
      expect_truth("recent", chain["recent"], recent_since);
  }

  const Nanos start_ = tenant::parse_month("2031-03")->since;
  std::vector<Tagger> taggers_{{100}};
  std::vector<Truth> truth_;
  int64_t fault_since_ = 0;
};

class DrawnCoverage : public Coverage, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, DrawnCoverage, testing::Range<uint64_t>(1, 41));

// Nobody can know the packets of an outage in which the traffic changed, so it is steady around each fault.
TEST_P(DrawnCoverage, IsWithinOnePointOfTheTruthEverywhere) {
  std::mt19937_64 random(GetParam());
  const auto below = [&](uint64_t end) { return static_cast<int64_t>(random() % end); };
  taggers_.resize(1 + below(3));
  for (Tagger& tagger : taggers_) {
    tagger.is_in_kernel = below(2) == 0;
    if (&tagger != taggers_.data() && below(3) > 0) tagger.skew_ms = below(400'000) - 200'000;
  }
  for (int fault = 0; fault < 5; ++fault) {
    for (Tagger& tagger : taggers_) tagger.rate = below(3) == 0 ? 0 : std::array{10, 300, 5000}[below(3)];
    if (fault == 0) taggers_[0].rate = 300;
    run(100 + below(60));
    fault_since_ = now();
    const auto tagger = static_cast<uint8_t>(below(taggers_.size()));
    const int64_t seconds = 5 + below(35);
    const int64_t sort = fault == 4 ? below(7) : below(5);
    SCOPED_TRACE(fmt::format("fault {} of sort {} at tagger {} of {}", fault, sort, tagger, taggers_.size()));
    if (sort == 0) kill(tagger, seconds);
    if (sort == 1) pause(tagger, seconds);
    if (sort == 2) lose(tagger, seconds, Reason::kTapOverflow);
    if (sort == 3 || sort == 4) count(seconds, sort == 4);
    if (sort == 5) lose(tagger, seconds, Reason::kTapBlind);  // These two last.
    if (sort == 6) stall(seconds);
    if (sort < 5) run(10);
    expect_truth();
  }
}

TEST_F(Coverage, V1302_AnOutageCountsOnceThoughStraysAndARecordTellOfIt) {
  run(38);
  kill(0, 31);
  run(38);
  expect_truth();
}

TEST_F(Coverage, AnOutageIsNotIdleTimeThoughAStrayOfItsEndComesFirst) {
  run(40);
  stall(50);
  catch_up({stray(0, 89, Reason::kTapBlind, 100), record(0, 40, Reason::kTaggerRestarted)});
  run(20);
  expect_truth();
}

TEST_F(Coverage, V701_ShedTimeIsNotWatched) {
  run(30);
  lose(0, 50, Reason::kTapOverflow);
  run(30);
  expect_truth();
  EXPECT_EQ(report()["sum"]["total"]["packets"], 11000);
}

TEST_F(Coverage, V701_WhatALaterTapShedIsCountedOnce) {
  run(10);
  Verdict shed = stray(0, 9, Reason::kTapOverflow, 100);
  shed.where = "firewall";
  save(kWeb, {shed});
  EXPECT_EQ(report()["sum"]["total"]["packets"], 1000);
}

TEST_F(Coverage, V1323_V1324_AReportInAStallSaysHowFarItIsKnown) {
  run(30);
  stall(60);
  expect_truth();
  const Json made = report();
  EXPECT_NEAR(made["sum"]["total"]["not_yet_known"], 2.0 / 3, 0.01);
  EXPECT_NEAR(*parse_time(made["complete_until"].get<std::string>()) - start_, 28 * kSecond, kSecond);
}

TEST_F(Coverage, V1326_IdleTimeIsWatchedAndAnEstimateIsNeverAll) {
  run(10);
  taggers_[0].rate = 0;
  run(100);
  kill(0, 62);
  run(20);
  expect_truth();
  EXPECT_LT(report()["sum"]["total"]["coverage"], 1);
}

TEST_F(Coverage, V1326_HoursWithNoVerdictsAreWatchedTimeOfTheirMonth) {
  run(10);
  taggers_[0].rate = 0;
  run(2 * 3600);
  kill(0, 300);
  run(5);
  expect_truth("report", report()["sum"]["total"]);
}

TEST_F(Coverage, Q37_TheQuietTaggersOutageCostsOnlyItsOwnPackets) {
  taggers_ = {{990}, {10}};
  run(10);
  kill(1, 90);
  run(10);
  expect_truth();
}

TEST_F(Coverage, Q37_AnOutageIsNotCutShortSinceAnotherTaggerKeptTheChainCurrent) {
  taggers_ = {{100}, {100}};
  run(30);
  for (const int64_t end = now() + 30; now() < end; truth_.back().is_watched = false)
    save(kWeb, {block(0, pass_second())});
  save(kWeb, {record(1, 30, Reason::kTaggerRestarted)});
  run(10);
  expect_truth();
}

TEST_F(Coverage, OfAnOutageInWhichTrafficBeganGoesByTheTrafficAfterIt) {
  taggers_ = {{1, 0, false}};
  run(30);
  taggers_[0].rate = 1000;
  kill(0, 30);
  run(10);
  expect_truth();
}

TEST_F(Coverage, OfALongOutageGoesByAsLongATimeBeforeIt) {
  taggers_[0].is_in_kernel = false;
  const auto burst = [&](const auto& pass) {
    taggers_[0].rate = 1000;
    pass(10);
    taggers_[0].rate = 0;
    pass(50);
  };
  for (int minute = 0; minute < 20; ++minute) burst([&](int seconds) { run(seconds); });
  const int64_t since = now();
  const auto stall_on = [&](int seconds) {
    while (seconds-- > 0) truth_[pass_second()].is_watched = false;
  };
  fall_behind();
  for (int minute = 0; minute < 10; ++minute) burst(stall_on);
  catch_up({record(0, since, Reason::kTaggerRestarted)});
  run(10);
  // The sample need not hold a whole number of bursts.
  EXPECT_NEAR(get("/v1/chains")->body["chains"][0]["total"]["coverage"], 2.0 / 3, 0.03);
}

TEST_F(Coverage, V711_ACountsDropsAreRatedByAllThatEntered) {
  fall_behind();
  for (int second = 0; second < 20; ++second) {
    Verdict drop = dated(tampered(kStrayFlow, second), 0, second, pass_second() + 1);
    drop.packets = 0;
    save(kWeb, {drop}, {{0, drop.first_time, drop.last_time, 20'000}});
  }
  const Json incident = get("/v1/incidents?type=drop")->body["incidents"][0];
  EXPECT_EQ(incident["severity"], "info");
  EXPECT_NEAR(incident["chain_drop_rate"], 0.0001, 0.00001);
  const Json total = get("/v1/chains/web/hours")->body["hours"][0]["total"];
  EXPECT_EQ(total["packets"], 400'000);
  EXPECT_EQ(total["only_counted"], 400'000);
}

}  // namespace
}  // namespace cw::node::test
