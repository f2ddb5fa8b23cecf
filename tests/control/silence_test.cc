#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

// The simulated verifiers have no ledger client, so this reports for those of the servers from `first` on.
void run_reporting(Started& fleet, int first, int end, Nanos time) {
  constexpr Nanos kStep = 250 * kMillisecond;
  for (; time > 0; time -= kStep) {
    for (int server = first; server < end; ++server) {
      const uint32_t group = fleet.state()->chain(server + 1)->group();
      for (const std::string& ledger : fleet.ledgers())
        fleet.ledger(ledger).silence_watch().hear(group, fmt::format("server-{}", server));
    }
    fleet.world().run_for(kStep);
  }
}

TEST(Silence, OfManyIsActedOnSoonerIfTheirVerdictLeadersMissThemToo) {
  Started fleet({.servers = 14}, 14);
  run_reporting(fleet, 0, 14, 3 * kSecond);
  for (int i = 0; i < 6; ++i) fleet.process(fmt::format("verifier-{}", i)).power_off();
  run_reporting(fleet, 6, 14, 3 * kSecond);
  for (int i = 0; i < 6; ++i) EXPECT_EQ(fleet.chains_on(fmt::format("verifier-{}", i)), 0);
}

TEST(Silence, IsNotConfirmedSoonByALeaderThatTheyHaveYetToFind) {
  Started fleet({.servers = 14}, 14);
  for (int i = 0; i < 6; ++i) fleet.process(fmt::format("verifier-{}", i)).pause();
  run_reporting(fleet, 6, 14, 3 * kSecond);
  EXPECT_EQ(fleet.assignments(), 14);
}

TEST(Silence, IsNotConfirmedByALeaderThatHearsFewServers) {
  Started fleet({.servers = 14}, 14);
  run_reporting(fleet, 0, 14, 3 * kSecond);
  for (int i = 0; i < 6; ++i) fleet.process(fmt::format("verifier-{}", i)).power_off();
  run_reporting(fleet, 12, 14, 3 * kSecond);
  EXPECT_EQ(fleet.assignments(), 14);
}

TEST(Silence, OfVerifiersThatAreConnectingForTheirFirstChainsCostsNoneUntilTheyHaveHadTime) {
  constexpr int kServers = 600;
  Started fleet({.servers = kServers}, 0);
  const auto add_a_chain_each = [&](int first) {
    pb::ControlCommand command;
    for (int i = 0; i < kServers; ++i) *command.mutable_apply()->add_chains() = chain_spec(first + i, i);
    fleet.must(command);
    fleet.world().run_for(300 * kMillisecond);
  };
  add_a_chain_each(0);
  fleet.process("verifier-0").pause();
  fleet.process("verifier-1").power_off();
  run_reporting(fleet, 2, kServers, 3 * kSecond);
  add_a_chain_each(kServers);
  fleet.process("verifier-0").resume();
  run_reporting(fleet, 2, kServers, 3 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 2);
  EXPECT_EQ(fleet.chains_on("verifier-1"), 0);
  EXPECT_EQ(fleet.assignments(), 2 * kServers + 1);
}

TEST(Silence, N1745_TheLastOfACrowdKeepsItsChainsWhenTheOthersAreBack) {
  constexpr int kServers = 1000;
  constexpr int kSilent = 800;
  Started fleet({.servers = kServers}, kServers);
  fleet.world().run_for(10 * kSecond);
  for (int i = 0; i < kSilent; ++i) fleet.process(fmt::format("verifier-{}", i)).pause();
  fleet.world().run_for(4500 * kMillisecond);
  for (int i = 2; i < kSilent; ++i) fleet.process(fmt::format("verifier-{}", i)).resume();
  fleet.world().run_for(2500 * kMillisecond);
  fleet.process("verifier-0").resume();
  fleet.world().run_for(2 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 1);
  EXPECT_EQ(fleet.chains_on("verifier-1"), 0);
  EXPECT_EQ(fleet.assignments(), kServers + 1);
  EXPECT_EQ(fleet.status()->nodes_size(), fleet.state()->nodes().size());  // Over several turns.
}

TEST(Silence, TowardGroupZeroAloneCostsNoChainForAWhile) {
  Started fleet({}, 3);
  fleet.process("verifier-0").pause();
  run_reporting(fleet, 0, 3, 15 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 1);
  run_reporting(fleet, 0, 3, 6 * kSecond);
  EXPECT_EQ(fleet.chains_on("verifier-0"), 0);
}

}  // namespace
}  // namespace cw::fleet
