#include <gtest/gtest.h>

#include "lab/forward/stand_ins.h"
#include "lab/traffic/packet_builder.h"

namespace cw::tap {
namespace {

// A witness in the kernel, at the first of two functions.
class AWitness : public testing::Test, Outlet {
 protected:
  AWitness() {
    chain.clear_functions();
    for (const std::string name : {"fw", "ips"}) {
      pb::Function& function = *chain.add_functions();
      function.set_name(name);
      function.mutable_witness()->set_node(name);
      function.mutable_witness()->add_points("eth0:tx");
      function.mutable_witness()->add_return_points("eth1:rx");
    }
    tap = start(1, 0);
  }

  std::unique_ptr<Tap> make(uint64_t seed) { return Tap::make({Role::kWitness, "fw", seed}, *this); }

  std::unique_ptr<Tap> start(uint64_t seed, Nanos now) {
    std::unique_ptr<Tap> started = make(seed);
    EXPECT_TRUE(started->set_chain(chain, now));
    return started;
  }

  std::optional<LogStart> next_start(std::vector<Subscribe> subscribe = {}) {
    const Result<PullAnswer> answer = tap->pull(
        {.session = 1, .sequence = pulls++, .subscribe = std::move(subscribe)}, 9 * kSecond, 9 * kSecond);
    return answer->news.empty() ? std::nullopt : answer->news[0].start;
  }

  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes /*datagram*/) override {}

  pb::Chain chain = lab::bench_chain(1, 7, 1);
  std::unique_ptr<Tap> tap;
  uint64_t pulls = 0;
};

TEST_F(AWitness, N6200_DoubtsNoFunctionForACopyThatEnteredBeforeTheFirstFlags) {
  std::vector<uint8_t> plain(packet::kVxlanSize);
  packet::write_vxlan(plain.data(), chain.vni());
  const lab::PacketSpec spec{lab::make_connection(packet::kUdp, "192.0.2.7", 1, "198.51.100.9", 2)};
  std::ranges::copy(lab::build_frame(spec), std::back_inserter(plain));
  std::vector<uint8_t> flagged = plain;
  flagged[packet::kVxlanSize - 1] ^= 1;
  for (pb::Tap* end : {chain.mutable_tagger(), chain.mutable_exit()}) end->add_points("eth0:rx:4789");
  for (pb::Function& function : *chain.mutable_functions()) {
    function.mutable_witness()->set_points(0, "eth0:tx:4789");
    function.mutable_witness()->set_return_points(0, "eth1:rx:4789");
  }
  // The lapses after the plain copy enters or not, the flagged one enters, and a plain one leaves.
  const auto lapses = [&](bool may_drop, bool enters_plain) {
    chain.mutable_functions(0)->set_may_drop(may_drop);
    tap = start(1, 0);
    const auto pass = [&](Side side, Bytes datagram, Nanos time) {
      const Arrival arrival{datagram, time};
      tap->watch(side, {&arrival, 1}, time);
    };
    if (enters_plain) pass(Side::kIn, plain, kSecond);
    pass(Side::kIn, flagged, kSecond + kMicrosecond);
    pass(Side::kOut, plain, kSecond + 2 * kMicrosecond);
    return std::ranges::count(
        tap->pull({.session = 1, .subscribe = {{.key = {chain.id()}}}}, 2 * kSecond, 2 * kSecond)->lapses,
        Lapse::Kind::kUnchecked, &Lapse::kind);
  };
  for (const bool may_drop : {false, true}) {
    EXPECT_EQ(lapses(may_drop, true), 0) << may_drop;
    EXPECT_EQ(lapses(may_drop, false), 1) << may_drop;
  }
}

TEST_F(AWitness, H207_BeginsNewLogsAtAnotherFunction) {
  chain.mutable_functions(0)->mutable_witness()->Swap(chain.mutable_functions(1)->mutable_witness());
  chain.set_instances_version(1);
  ASSERT_TRUE(tap->set_chain(chain, kSecond));
  EXPECT_EQ(next_start({{{chain.id(), 1}}}).value_or(LogStart()).since, kSecond);
}

TEST_F(AWitness, H202_SaysThatItsLastLogHasBeenReadToItsEnd) {
  tap->remove_chain(chain.id(), kSecond);
  ASSERT_TRUE(next_start({{.key = {chain.id()}, .settings_version = 0}}));
  const LogStart end = next_start().value_or(LogStart());
  EXPECT_EQ(end.log, 0);
  EXPECT_TRUE(end.follows_end);
}

TEST_F(AWitness, N2004_HandsItsEarlierLogsToItsNextProcess) {
  const uint32_t first = chain.version();
  chain.set_version(first + 1);
  ASSERT_TRUE(tap->set_chain(chain, kSecond));
  const std::string saved = tap->save_logs({chain.id()}, 2 * kSecond);
  tap = start(2, 2 * kSecond);
  ASSERT_EQ(tap->continue_logs(saved, {chain.id()}, 2 * kSecond).size(), 1);
  EXPECT_EQ(
      next_start({{.key = {chain.id()}, .settings_version = first}}).value_or(LogStart()).settings_version,
      first);
  EXPECT_TRUE(next_start().value_or(LogStart()).continues);
}

TEST_F(AWitness, N3203_HandsOnTheLogOfAChainThatWaitsForItsLastVerdicts) {
  const Subscribe from_start{.key = {chain.id()}, .settings_version = chain.version()};
  const LogId log = next_start({from_start}).value_or(LogStart()).log;
  chain.set_removed(true);
  ASSERT_TRUE(tap->set_chain(chain, 9 * kSecond));
  const std::string saved = tap->save_logs({chain.id()}, 9 * kSecond);
  tap = start(2, 9 * kSecond);
  pulls = 0;
  ASSERT_EQ(tap->continue_logs(saved, {chain.id()}, 9 * kSecond).size(), 1);
  EXPECT_EQ(next_start({from_start}).value_or(LogStart()).log, log);
}

TEST_F(AWitness, N3380_HandsOnTheLogOfAChainThatItHasLeft) {
  const Subscribe from_start{.key = {chain.id()}, .settings_version = 0};
  const LogId log = next_start({from_start}).value_or(LogStart()).log;
  tap->add_lapse({Lapse::Kind::kUnlogged, Side::kIn, kSecond, kSecond, 1, chain.id()});
  tap->remove_chain(chain.id(), 9 * kSecond + kMillisecond);
  for (const uint64_t seed : {2, 3}) {
    const std::string saved = tap->save_logs({}, 20 * kSecond);
    tap = make(seed);
    tap->continue_logs(saved, {}, 20 * kSecond);
  }
  pulls = 0;
  EXPECT_EQ(next_start({from_start}).value_or(LogStart()).log, log);
  const LogStart end = next_start().value_or(LogStart());
  EXPECT_TRUE(end.follows_end);
  EXPECT_LE(end.since, 9 * kSecond + kMillisecond);
  EXPECT_EQ(tap->pull({.session = 2, .subscribe = {from_start}}, 21 * kSecond, 21 * kSecond)->lapses.size(),
            1);
}

TEST_F(AWitness, N3402_SaysThatALogContinuesAnotherOnlyIfNoVersionLayBetween) {
  for (const uint32_t version : {2, 3, 4}) {
    chain.set_version(version);
    chain.mutable_functions(0)->clear_allow();
    if (version != 3) chain.mutable_functions(0)->add_allow("drop tcp");  // It has a second leg.
    ASSERT_TRUE(tap->set_chain(chain, version * kSecond));
  }
  ASSERT_EQ(
      next_start({{.key = {chain.id(), 1}, .settings_version = 2}}).value_or(LogStart()).settings_version, 2);
  const LogStart next = next_start().value_or(LogStart());
  EXPECT_EQ(next.settings_version, 4);
  EXPECT_FALSE(next.continues);
}

TEST_F(AWitness, N2005_SaysThatItDiscardsTheChainsPacketsIfItIsInline) {
  chain.mutable_functions(0)->mutable_witness()->clear_points();
  chain.mutable_functions(0)->mutable_witness()->clear_return_points();
  chain.set_removed(true);
  tap = start(2, 0);
  chain.set_shut(true);
  ASSERT_TRUE(tap->set_chain(chain, kSecond));
  const Result<PullAnswer> answer =
      tap->pull({.session = 1, .subscribe = {{.key = {chain.id()}}}}, 2 * kSecond, 2 * kSecond);
  ASSERT_EQ(answer->lapses.size(), 1);
  EXPECT_EQ(answer->lapses[0].kind, Lapse::Kind::kRemoved);
  EXPECT_EQ(answer->lapses[0].from, kSecond);
}

TEST_F(AWitness, N2404_HandsOnBothNamesOfEachPacketAfterANewKey) {
  chain.set_version(chain.version() + 1);
  chain.set_former_key(chain.key());
  chain.set_key(Key{}.derive("next").to_bytes());
  ASSERT_TRUE(tap->set_chain(chain, kSecond));
  std::vector<uint8_t> datagram(100, 7);
  packet::write_vxlan(datagram.data(), chain.vni());
  const Arrival arrival{datagram, 2 * kSecond};
  tap->watch(Side::kIn, {&arrival, 1}, arrival.time);

  const std::string saved = tap->save_logs({chain.id()}, 3 * kSecond);
  tap = start(2, 3 * kSecond);
  ASSERT_EQ(tap->continue_logs(saved, {chain.id()}, 3 * kSecond).size(), 1);
  const LogId log =
      next_start({{.key = {chain.id()}, .settings_version = chain.version()}}).value_or(LogStart()).log;
  const Result<PullAnswer> answer = tap->pull(
      {.session = 1, .sequence = pulls++, .questions = {{{chain.id()}, log, 0}}}, 9 * kSecond, 9 * kSecond);
  ASSERT_EQ(answer->evidence.at(0).details.size(), 1);
  EXPECT_TRUE(answer->evidence[0].details[0].former);
}

}  // namespace
}  // namespace cw::tap
