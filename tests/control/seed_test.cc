#include "control/seed.h"

#include <gtest/gtest.h>

#include "control/machine.h"
#include "control/token.h"
#include "lab/fleet/fleet.h"

namespace cw::fleet {
namespace {

TEST(Seed, TooLargeForOneEntryFoundsTheWholeCluster) {
  constexpr int kServers = 13'000;
  const std::string padding(50, 'x');
  pb::ApplySpecs specs;
  specs.add_tenants()->set_name("acme");
  specs.mutable_tenants(0)->set_token_hash(control::hash_token("acme"));
  for (int i = 0; i < kServers; ++i) {
    for (const auto role : {pb::NodeSpec::TAGGER, pb::NodeSpec::WITNESS, pb::NodeSpec::EXIT}) {
      pb::NodeSpec& node = *specs.add_nodes() = node_spec(role, i, padding + std::to_string(i));
      node.set_rpc_address(padding + node.rpc_address());
      node.set_packet_address(padding + node.packet_address());
    }
    *specs.add_chains() = chain_spec(i, i);
  }
  const pb::NodeSpec ledger = *specs.add_nodes() = node_spec(pb::NodeSpec::LEDGER, 0, "store");
  sim::World world(1);
  sim::Process& process = world.add(ledger.rpc_address());
  const pb::ControlCommand seed = control::seed_command(*control::make_seed(specs, kOperatorToken, 1, 1), 0,
                                                        [&] { return process.random(); });
  ASSERT_GT(seed.ByteSizeLong(), raft::kMaxCommandBytes);
  ASSERT_TRUE(control::found_groups(process.disk(), ledger.name(), seed));

  raft::Host host(
      process, process.disk(),
      {.address = ledger.rpc_address(), .make_machine = [](raft::GroupId, const raft::View& saved) {
         return std::make_unique<control::Machine>(saved, control::Machine::Hooks{[](const auto&) {}});
       }});
  world.run_for(3 * kSecond);
  const control::ClusterState& state = *control::state_on(host);
  EXPECT_EQ(state.nodes().size(), 3 * kServers + 1);
  std::set<std::string> keys;
  for (const pb::ChainRecord& record : state.chains()) keys.insert(record.chain().key());
  EXPECT_EQ(keys.size(), kServers);
}

}  // namespace
}  // namespace cw::fleet
