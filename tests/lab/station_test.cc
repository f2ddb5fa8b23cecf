#include "lab/station/station.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "lab/check/histogram.h"
#include "lab/live/clock_watch.h"
#include "lab/traffic/frame.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kFineTick = 100 * kMicrosecond;
constexpr Stage kSink = sink_stage(3);

// Stands in for the taps: it hands what one stage sends to the next.
class Loop final : public Station::Outlet {
 public:
  std::function<bool(Stage to, std::vector<uint8_t>& datagram)> tap = [](Stage, auto&) { return true; };
  std::array<uint64_t, kSink + 1> arrivals{};
  bool overflows = false;
  std::optional<std::pair<Nanos, Nanos>> overflow;  // Of the IDS's socket, which is learned only at the end.
  Nanos sink_read_through = kForever;
  std::pair<Nanos, Nanos> stall;   // The station does not run between these times.
  bool stalls_in_sending = false;  // It has read its clock by then, and has yet to send.
  Nanos tick = kFineTick;          // Of every stage but the last link.
  Nanos transit = 0;               // How long what is sent to the sink in the second second is on its way.
  bool taps_only_watch = true;

  Nanos now = 0;
  Stages away;  // Another station plays these stages.

  void send(Stage from, const NextHop& /*to*/, Bytes datagram, uint64_t /*order*/) override {
    queue_.emplace_back(from == kSink ? 0 : from + 1, std::vector(datagram.begin(), datagram.end()));
  }

  Truth run(const PathConditions& conditions, const TamperSettings& tamper) {
    const Route route{.vni = 7, .rate = 10'000, .stages = ~away, .next = std::vector<NextHop>(kSink + 1)};
    Route visit = route;
    visit.home = false;
    visit.stages = away;
    PathSettings path = reference_path(conditions);
    for (LinkSettings& link : path.links) link.delay += 3 * tick;
    Station station({path, tamper, {route}, 1, 0, 2 * kSecond, 0, taps_only_watch}, *this);
    Station other({path, tamper, {visit}, 2, 0, 2 * kSecond}, *this);
    other.follow_chains_of(station);
    const auto player = [&](Stage stage) -> Station& { return away[stage] ? other : station; };
    for (now = 0; now < 3 * kSecond; now += kFineTick) {
      if (now > stall.first && now < stall.second) continue;
      station.generate(now);
      for (Stage stage = 0; stage < kSink; ++stage) {
        if (now % tick == 0 || stage == kSink - 1) player(stage).release(stage, now);
      }
      if (stalls_in_sending && now == stall.first) now = stall.second;
      for (Stage stage = 0; stage < kSink; ++stage) player(stage).note_sent(stage, now);
      for (auto& [stage, datagram] : std::exchange(queue_, {})) {
        const bool arrives = tap(stage, datagram);
        arrivals[stage] += arrives;
        if (arrives)
          player(stage).receive(stage, datagram, now + (stage == kSink && now / kSecond == 1 ? transit : 0));
        if (!arrives && overflows) player(stage).note_overflow(stage, now, now);
      }
    }
    player(kSink).note_read(kSink, sink_read_through);
    if (overflow) station.note_overflow(function_stage(1), overflow->first, overflow->second);
    Truth truth;
    station.take_truth(kForever, 1, [&](uint32_t, Truth all) { truth = std::move(all); });
    return truth;
  }

 private:
  std::vector<std::pair<Stage, std::vector<uint8_t>>> queue_;
};

uint64_t count(const Truth& truth, Fate fate) {
  return std::ranges::count(truth.packets, fate, &PacketTruth::fate);
}

uint64_t count(const Truth& truth, Change change) {
  return std::ranges::count_if(truth.packets,
                               [&](const PacketTruth& packet) { return packet.change == change; });
}

uint64_t slips_at(const Truth& truth, Stage stage) {
  return std::ranges::count(truth.slips, only(stage), &Slip::where);
}

auto lose_every_hundredth_at(Stage stage) {
  return [stage](Stage to, const std::vector<uint8_t>& datagram) {
    return to != stage || serial_of(datagram) % 100 != 0;
  };
}

// The parameter tells the stages that a second station plays.
class Stations : public testing::TestWithParam<Stages> {};
INSTANTIATE_TEST_SUITE_P(OneOrTwo, Stations, testing::Values(Stages(), Stages(0b0011'0010)));

TEST_P(Stations, AccountForEveryPacketThatReachesTheSink) {
  Loop loop;
  loop.away = GetParam();
  const Truth truth =
      loop.run({.loss = 0.01, .reorder = 0.01, .ips_drops = 0.01}, {.packets = 0.05, .strays = 20});
  EXPECT_EQ(truth.packets.size(), loop.arrivals[0]);
  EXPECT_EQ(loop.arrivals[kSink],
            count(truth, Fate::kDelivered) + truth.injections.size() + truth.policy_sends);
  for (const Fate fate : {Fate::kBlocked, Fate::kDropped}) EXPECT_GT(count(truth, fate), 100);
  for (const Change change : {Change::kModified, Change::kRerouted}) EXPECT_GT(count(truth, change), 100);
  EXPECT_EQ(truth.slips.size(), 0);
  EXPECT_TRUE(std::ranges::all_of(truth.injections, &Injection::delivered));
  EXPECT_EQ(count(truth, Fate::kLostByTap) + truth.changed + truth.invented + truth.unseen.size(), 0);
}

TEST(Station, SendsOnlyRightChecksums) {
  Loop loop;
  loop.tap = [](Stage, std::vector<uint8_t>& datagram) {
    std::vector<uint8_t> fixed = datagram;
    fix_checksums(std::span(fixed).subspan(packet::kVxlanSize));
    return fixed == datagram;
  };
  const Truth truth = loop.run({}, {.attacks = {Attack::kModify}, .packets = 0.5});
  EXPECT_EQ(truth.unseen.size(), 0);
  EXPECT_EQ(loop.arrivals[kSink],
            truth.packets.size() - count(truth, Fate::kBlocked) - count(truth, Fate::kDropped));
}

TEST_P(Stations, TellTheirOwnOverflowFromATapsLoss) {
  for (const bool overflows : {false, true}) {
    Loop loop;
    loop.away = GetParam();
    loop.tap = lose_every_hundredth_at(link_stage(2));
    loop.overflows = overflows;
    const Truth truth = loop.run({}, {});
    EXPECT_GT(count(truth, overflows ? Fate::kLostByLab : Fate::kLostByTap), 100);
    EXPECT_EQ(count(truth, overflows ? Fate::kLostByTap : Fate::kLostByLab), 0);
    EXPECT_EQ(slips_at(truth, link_stage(2)), count(truth, Fate::kLostByLab));
  }
}

TEST_P(Stations, FollowAReroutedPacketIntoTheirOwnOverflow) {
  Loop loop;
  loop.away = GetParam();
  loop.tap = lose_every_hundredth_at(kSink);
  loop.overflows = true;
  const Truth truth =
      loop.run({.loss = 0, .firewall_drops = 0}, {.attacks = {Attack::kReroute}, .packets = 1});
  EXPECT_EQ(count(truth, Change::kRerouted), truth.packets.size());
  for (const PacketTruth& packet : truth.packets)
    ASSERT_EQ(packet.fate == Fate::kLostByLab, packet.serial % 100 == 0);
  EXPECT_EQ(slips_at(truth, kSink), count(truth, Fate::kLostByLab));
}

TEST(Station, TellsWhereItLostAFunctionsAnswer) {
  Loop loop;
  loop.tap = [](Stage to, const std::vector<uint8_t>& datagram) {
    return to != link_stage(3) || serial_of(datagram) < kExtraSerial;
  };
  loop.overflows = true;
  const Truth truth = loop.run({.loss = 0, .ips_drops = 0.01}, {});
  EXPECT_GT(truth.policy_sends, 100);
  ASSERT_EQ(truth.injections.size(), truth.policy_sends);
  for (const Injection& answer : truth.injections) {
    ASSERT_TRUE(answer.by_policy);
    ASSERT_EQ(answer.slips.at(0).where, only(link_stage(3)));
  }
}

TEST_P(Stations, TellWhereTheyLostTheirOwnInjectionButNotWhereATapDid) {
  for (const bool overflows : {false, true}) {
    Loop loop;
    loop.away = GetParam();
    loop.tap = [](Stage to, const std::vector<uint8_t>& datagram) {
      return to != link_stage(2) || serial_of(datagram) < kExtraSerial;
    };
    loop.overflows = overflows;
    const Truth truth = loop.run({.loss = 0}, {.strays = 50});
    EXPECT_GT(std::ranges::count(truth.injections, false, &Injection::delivered), 10);
    for (const Injection& injection : truth.injections) {
      ASSERT_EQ(injection.slips.size(), overflows && injection.hop < 2);
      for (const Slip& slip : injection.slips) EXPECT_EQ(slip.where, only(link_stage(2)));
    }
  }
}

TEST(Station, OwnsUpToAnOverflowThatItLearnsOfLateButToNoLaterLoss) {
  Loop loop;
  loop.overflow = {0, 500 * kMillisecond};
  uint64_t in_overflow = 0;
  uint64_t after = 0;
  loop.tap = [&](Stage to, const std::vector<uint8_t>& datagram) {
    if (lose_every_hundredth_at(function_stage(1))(to, datagram)) return true;
    ++(loop.now <= loop.overflow->second ? in_overflow : after);
    return false;
  };
  const Truth truth = loop.run({.loss = 0}, {});
  EXPECT_GT(std::min(in_overflow, after), 10);
  EXPECT_EQ(count(truth, Fate::kLostByLab), in_overflow);
  EXPECT_EQ(count(truth, Fate::kLostByTap), after);
  EXPECT_EQ(slips_at(truth, function_stage(1)), in_overflow);
}

TEST(Station, BlamesNoTapForAPacketThatCameJustAfterItsSinkStoppedReading) {
  Loop loop;
  loop.sink_read_through = kSecond;
  loop.tap = [&](Stage to, const std::vector<uint8_t>&) {
    return to != kSink || loop.now + 5 * kMillisecond < kSecond;
  };
  const Truth truth = loop.run({.loss = 0}, {});
  EXPECT_GT(slips_at(truth, kSink), 1000);
  EXPECT_EQ(count(truth, Fate::kLostByTap), 0);
}

TEST(Station, BlamesATapOnlyForWhatItsOwnSocketCannotStillHold) {
  Loop loop;
  loop.sink_read_through = 3 * kSecond;  // A packet may take 2 s to get there.
  uint64_t missed = 0;
  uint64_t unread = 0;
  loop.tap = [&](Stage to, const std::vector<uint8_t>& datagram) {
    if (lose_every_hundredth_at(kSink)(to, datagram)) return true;
    if (std::abs(loop.now - kSecond) < kMillisecond) return true;
    ++(loop.now < kSecond ? missed : unread);
    return false;
  };
  const Truth truth = loop.run({.loss = 0}, {});
  EXPECT_GT(std::min(missed, unread), 10);
  EXPECT_EQ(count(truth, Fate::kLostByTap), missed);
  EXPECT_EQ(slips_at(truth, kSink), unread);
}

// The witness then rightly reports it both as altered and as dropped by policy.
TEST(Station, FollowsAnAlteredPacketIntoItsOwnOverflowAtTheFirewall) {
  Loop loop;
  loop.tap = lose_every_hundredth_at(function_stage(0));
  loop.overflows = true;
  const Truth truth = loop.run({.loss = 0}, {.attacks = {Attack::kModify}, .packets = 1});
  for (const PacketTruth& packet : truth.packets) {
    ASSERT_EQ(packet.fate == Fate::kLostByLab, packet.serial % 100 == 0);
  }
  EXPECT_TRUE(std::ranges::any_of(truth.packets, [](const PacketTruth& packet) {
    return packet.fate == Fate::kLostByLab && packet.change == Change::kModified;
  }));
  EXPECT_EQ(slips_at(truth, function_stage(0)), count(truth, Fate::kLostByLab));
}

TEST(Station, OwnsUpToPacketsThatItHeldThroughAStall) {
  Loop loop;
  loop.stall = {kSecond, 2700 * kMillisecond};
  const Truth truth = loop.run({}, {});
  EXPECT_GT(truth.slips.size(), 0);
  EXPECT_LT(truth.slips.size(), 100);
  for (const Slip& slip : truth.slips) EXPECT_EQ(slip.time, loop.stall.second);
}

TEST(Station, N7401_OwnsUpToPacketsThatWereLongBetweenItsStages) {
  for (const Nanos transit : {300 * kMillisecond, 400 * kMillisecond}) {
    Loop loop;
    loop.tick = 10 * kMillisecond;
    loop.transit = transit;
    size_t late = 0;
    loop.tap = [&](Stage to, auto&) {
      late += to == kSink && transit > Recorder::kLongTransit && loop.now / kSecond == 1;
      return true;
    };
    const Truth truth = loop.run({.loss = 0}, {});
    EXPECT_EQ(late > 0, transit == 400 * kMillisecond);
    EXPECT_EQ(truth.late_in_transit, late);
    EXPECT_EQ(truth.slips.size(), late);
    for (const Slip& slip : truth.slips) EXPECT_EQ(slip.where, stages_between(kSink - 1, kSink));
  }
}

TEST(Station, U46_OwnsUpToNoTimeThatAnInlineTapMayHaveTaken) {
  Loop loop;
  loop.tick = 10 * kMillisecond;
  loop.transit = 400 * kMillisecond;
  loop.taps_only_watch = false;
  EXPECT_EQ(loop.run({.loss = 0}, {}).slips.size(), 0);
}

// The firewall's witness has counted such a packet as blocked.
TEST(Station, OwnsUpToPacketsThatAStallKeptFromBeingSent) {
  Loop loop;
  loop.stall = {kSecond, 2700 * kMillisecond};
  loop.tick = 10 * kMillisecond;
  loop.stalls_in_sending = true;
  std::set<uint32_t> kept;
  loop.tap = [&](Stage to, const std::vector<uint8_t>& datagram) {
    if (loop.now == loop.stall.second && to == link_stage(1)) kept.insert(serial_of(datagram));
    return true;
  };
  const Truth truth = loop.run({.loss = 0}, {});
  ASSERT_FALSE(kept.empty());
  for (const uint32_t serial : kept) {
    const auto in_firewall = [&](const Slip& slip) {
      return slip.serial == serial && slip.where == only(function_stage(0));
    };
    EXPECT_TRUE(std::ranges::any_of(truth.slips, in_firewall));
  }
}

// The witness has called it a drop by then, and counts no policy drop.
TEST(Station, DoubtsAPacketThatItHeldOnALinkAndThenBlocked) {
  Loop loop;
  loop.stall = {kSecond, 2700 * kMillisecond};
  loop.tick = kMillisecond;
  const Truth truth = loop.run({.loss = 0, .firewall_drops = 1}, {});
  EXPECT_GT(slips_at(truth, link_stage(0)), 0);
  EXPECT_EQ(count(truth, Fate::kBlocked), truth.packets.size());
}

TEST(Station, DatesAnInjectionThatItHeldThroughAStallByItsRelease) {
  Loop loop;
  loop.stall = {kSecond, 2700 * kMillisecond};
  const Truth truth = loop.run({}, {.attacks = {Attack::kInject}, .packets = 1});
  EXPECT_GT(std::ranges::count_if(truth.injections,
                                  [&](const Injection& each) { return each.time == loop.stall.second; }),
            0);
}

struct Sent final : Station::Outlet {
  void send(Stage, const NextHop&, Bytes datagram, uint64_t) override {
    datagrams.emplace_back(datagram.begin(), datagram.end());
  }
  std::vector<std::vector<uint8_t>> datagrams;
};

// The second link reads its socket 4 s late. It keeps its order, so the strays that were put on it meanwhile
// make all that it then reads due only now.
TEST(Station, N1442_OwnsUpToAnInjectionThatWaitedInItsSocketBehindLaterOnes) {
  Sent sent;
  const Route route{.vni = 7, .stages = ~Stages(), .next = std::vector<NextHop>(kSink + 1)};
  Station station({reference_path({.loss = 0}), {.strays = 100}, {route}, 1}, sent);
  Nanos now = 500 * kMillisecond;
  const auto release = [&](Stage stage) {
    station.release(stage, now += 50 * kMillisecond);
    return std::exchange(sent.datagrams, {});
  };
  station.generate(now);
  for (auto& datagram : release(link_stage(0))) station.receive(function_stage(0), datagram, now);
  auto waiting = release(function_stage(0));
  ASSERT_GT(waiting.size(), 0);
  const Nanos came = std::exchange(now, now + 4 * kSecond);
  station.generate(now);
  release(link_stage(1));
  for (auto& datagram : waiting) station.receive(link_stage(1), datagram, came);
  ASSERT_EQ(release(link_stage(1)).size(), waiting.size());

  size_t slips = 0;
  station.take_truth(kForever, 1, [&](uint32_t, const Truth& truth) {
    for (const Injection& each : truth.injections)
      slips += std::ranges::count(each.slips, only(link_stage(1)), &Slip::where);
  });
  EXPECT_EQ(slips, waiting.size());
}

// The IDS stands still for 4 s, and then takes half a second over the packets of the last of those.
TEST(Station, N1681_OwnsUpToAShortHoldOnlyBehindCopiesThatItHeldLong) {
  for (const double repeats : {0.0, 0.1}) {
    Sent sent;
    const Route route{.vni = 7, .rate = 200, .stages = ~Stages(), .next = std::vector<NextHop>(kSink + 1)};
    Station station({.path = reference_path({.loss = 0}), .routes = {route}, .repeats = repeats}, sent);
    const Stage ids = function_stage(1);
    Nanos now = 0;
    const auto fill_until = [&](Nanos end) {
      for (; now < end; now += kMillisecond) {
        for (Stage stage = 0; stage <= ids; ++stage) {
          stage == 0 ? station.generate(now) : station.release(stage - 1, now);
          for (auto& datagram : std::exchange(sent.datagrams, {})) station.receive(stage, datagram, now);
        }
      }
    };
    fill_until(3500 * kMillisecond);
    station.release(ids, now);
    sent.datagrams.clear();
    fill_until(4 * kSecond);
    station.note_sent(ids, now);
    station.release(ids, now += 500 * kMillisecond);
    ASSERT_GT(sent.datagrams.size(), 0);
    station.take_truth(kForever, 1, [&](uint32_t, const Truth& truth) {
      EXPECT_EQ(std::ranges::count(truth.slips, now, &Slip::time), repeats > 0 ? sent.datagrams.size() : 0);
    });
  }
}

// A starved lab keeps its packets in the first link's socket, and then on the link, for 12 s each.
TEST(Station, FollowsAPacketForAsLongAsItMayStillHaveIt) {
  Sent sent;
  const Route route{.vni = 7, .rate = 10'000, .stages = ~Stages(), .next = std::vector<NextHop>(kSink + 1)};
  Station station({reference_path({.loss = 0, .firewall_drops = 0}), {}, {route}, 1, 0, 50 * kMillisecond},
                  sent);
  const auto truth_at = [&](Nanos now) {
    Truth truth;
    station.take_truth(now, 1, [&](uint32_t, Truth all) { truth = std::move(all); });
    return truth;
  };
  Nanos now = 50 * kMillisecond;
  const auto reach = [&](Stage stage) {
    for (auto& datagram : std::exchange(sent.datagrams, {})) station.receive(stage, datagram, now);
  };
  station.generate(now);
  const size_t packets = sent.datagrams.size();
  ASSERT_GT(packets, 0);
  station.note_read(0, 0);
  EXPECT_EQ(truth_at(12 * kSecond).unseen.size(), 0);
  reach(0);
  now = 24 * kSecond;
  EXPECT_EQ(truth_at(now).packets.size(), 0);
  for (Stage stage = 0; stage < kSink; ++stage) {
    station.release(stage, now += stage == function_stage(1) ? 4 * kSecond : 100 * kMillisecond);
    reach(stage + 1);
  }
  const Truth truth = truth_at(now);
  EXPECT_EQ(count(truth, Fate::kDelivered), packets);
  EXPECT_EQ(truth.slips.size(), 2 * packets);
}

// Its first link is here, and the rest of its way takes `trip`, or has no end.
Truth truth_of_spread_chain(std::optional<Nanos> trip) {
  struct Sent final : Station::Outlet {
    void send(Stage from, const NextHop&, Bytes datagram, uint64_t) override {
      if (from == kSink) datagrams.emplace_back(datagram.begin(), datagram.end());
    }
    std::vector<std::vector<uint8_t>> datagrams;
  };
  Sent sent;
  Route route{.vni = 7, .rate = 10'000, .stages = 1 | 1 << kSink, .next = std::vector<NextHop>(kSink + 1)};
  route.spread = true;
  Station station({reference_path({.loss = 0, .firewall_drops = 0}), {}, {route}, 1, 0, kSecond}, sent);
  constexpr Nanos kLeft = 50 * kMillisecond;
  station.generate(kLeft);
  EXPECT_FALSE(sent.datagrams.empty());
  for (std::vector<uint8_t>& datagram : sent.datagrams) {
    station.receive(0, datagram, kLeft);
    if (trip) station.receive(kSink, datagram, kLeft + *trip);
  }
  station.release(0, 2 * kLeft);
  Truth truth;
  station.take_truth(kForever, 1, [&](uint32_t, Truth all) { truth = std::move(all); });
  EXPECT_EQ(count(truth, trip ? Fate::kDelivered : Fate::kLostByLab), sent.datagrams.size());
  return truth;
}

TEST(Station, DoubtsOnlyASpreadChainsPacketsWhoseTripPassedTheWitnessLimit) {
  for (const Nanos trip : {kSecond, 1300 * kMillisecond}) {
    const Truth truth = truth_of_spread_chain(trip);
    EXPECT_EQ(truth.slips.size(), trip == kSecond ? 0 : truth.packets.size());
  }
}

TEST(Station, N7404_DoubtsAnInjectedPacketOfASpreadChainByItsTripToo) {
  struct Sent final : Station::Outlet {
    void send(Stage from, const NextHop&, Bytes datagram, uint64_t) override {
      if (from == 0) datagrams.emplace_back(datagram.begin(), datagram.end());
    }
    std::vector<std::vector<uint8_t>> datagrams;
  };
  Route route{.vni = 7, .stages = 1 | 1 << kSink, .next = std::vector<NextHop>(kSink + 1)};
  route.spread = true;
  for (const Nanos trip : {kSecond, 1300 * kMillisecond}) {
    Sent sent;
    Station station({reference_path({.loss = 0}), {.strays = 1000}, {route}, 1, 0, kSecond}, sent);
    station.generate(50 * kMillisecond);
    constexpr Nanos kLeft = 100 * kMillisecond;
    station.release(0, kLeft);
    for (std::vector<uint8_t>& datagram : sent.datagrams) station.receive(kSink, datagram, kLeft + trip);
    Truth truth;
    station.take_truth(kForever, 1, [&](uint32_t, Truth all) { truth = std::move(all); });
    ASSERT_FALSE(truth.injections.empty());
    for (const Injection& stray : truth.injections) EXPECT_EQ(stray.slips.size(), trip == kSecond ? 0 : 1);
  }
}

TEST(Station, N5400_LetsEachStageOfASpreadChainDropAVanishedPacketOnce) {
  const Truth truth = truth_of_spread_chain(std::nullopt);
  for (Stage stage = 0; stage <= kSink; ++stage) EXPECT_EQ(slips_at(truth, stage), truth.packets.size());
  EXPECT_EQ(truth.slips.size(), (kSink + 1) * truth.packets.size());
}

TEST(Station, ListsPacketsThatNeverLeftTheTagger) {
  Loop loop;
  loop.tap = lose_every_hundredth_at(0);
  const Truth truth = loop.run({}, {});
  EXPECT_NEAR(truth.unseen.size(), truth.packets.size() / 99.0, 1);
}

TEST(Station, NoticesATapChangingBytes) {
  Loop loop;
  loop.tap = [](Stage to, std::vector<uint8_t>& datagram) {
    if (to == kSink && serial_of(datagram) == 50) datagram[30] ^= 1;
    return true;
  };
  EXPECT_EQ(loop.run({.firewall_drops = 0}, {}).changed, 1);
}

double path_jitter_us(Nanos tick) {
  Loop loop;
  loop.tick = tick;
  Histogram transits;
  const Truth truth = loop.run({}, {});
  for (const PacketTruth& packet : truth.packets) {
    if (packet.fate == Fate::kDelivered) transits.add(packet.transit_us * kMicrosecond - 12 * tick);
  }
  return (transits.quantile(0.8413) - transits.quantile(0.1587)) / 2.0 / kMicrosecond;
}

TEST(Station, AddsNoJitterOfItsOwnWithCoarseTicks) {
  const double fine = path_jitter_us(kFineTick);
  EXPECT_GT(fine, 200);
  EXPECT_NEAR(path_jitter_us(kMillisecond), fine, 0.1 * fine);
}

TEST(Flights, FindsExactlyThoseInTheQueueAsItGrowsAndWraps) {
  Flights flights;
  std::deque<Flight*> queue;
  for (uint32_t serial = 0; serial < 5000; ++serial) {
    EXPECT_EQ(flights.find(serial), nullptr);
    queue.push_back(&flights.add(0, 0, false, 0));
    if (serial % 3 != 0) {
      flights.remove_front();
      queue.pop_front();
    }
    const uint32_t first = serial + 1 - queue.size();
    EXPECT_EQ(flights.find(first - 1), nullptr);
    for (uint32_t i = 0; i < queue.size(); i += 7) ASSERT_EQ(flights.find(first + i), queue[i]);
  }
}

TEST(DelayLine, KeepsBytesWhileItsBlocksAreReused) {
  DelayLine<int> line;
  const auto datagram_of = [](int label) { return std::vector<uint8_t>(label * 7919 % 9000, label); };
  int released = 0;
  const auto check = [&](int label, Bytes datagram, Nanos /*due*/) {
    ++released;
    ASSERT_TRUE(std::ranges::equal(datagram, datagram_of(label))) << label;
  };
  for (int now = 0; now < 2000; ++now) {
    line.add(now + (now % 50 == 0 ? 300 : 100), now, datagram_of(now));
    line.release(now, check);
  }
  line.release(3000, check);
  EXPECT_EQ(released, 2000);
}

TEST(DelayLine, ReleasesInOrderOfTime) {
  DelayLine<int> line;
  int label = 0;
  for (const Nanos due : {1, 9, 9, 2, 8, 3}) {
    line.add(due, label, std::vector<uint8_t>(3, label));
    ++label;
  }
  std::vector<int> order;
  line.release(9, [&](int which, Bytes bytes, Nanos) { order.push_back(bytes[2] == which ? which : -1); });
  EXPECT_EQ(order, (std::vector{0, 3, 5, 4, 1, 2}));
}

TEST(ClockWatch, N3302_FindsEachStepOnceAndNoneInASlowReading) {
  ClockWatch watch(50);
  EXPECT_EQ(watch.step(3, 0), 0);
  EXPECT_EQ(watch.step(900, 0), 0);
  EXPECT_EQ(watch.step(13'000, 13'001), 13'000);
  EXPECT_EQ(watch.step(13'000, 13'000), 0);
  EXPECT_EQ(watch.step(12'970, 12'970), 0);
  EXPECT_EQ(watch.step(12'940, 12'940), -60) << "small steps add up";
}

}  // namespace
}  // namespace cw::lab
