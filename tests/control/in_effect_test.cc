#include "control/unheard.h"
#include "tap/pull.h"
#include "tests/control/operator_fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;

// In the kernel, with its tagger at that point.
pb::ChainSpec watching(int number, const std::string& point, const std::string& tenant = "acme") {
  pb::ChainSpec spec = watched(chain_spec(number, 0));
  spec.set_tenant(tenant);
  spec.set_tagger_at(0, point);
  return spec;
}

class InEffect : public OperatorApi {
 protected:
  // The nodes that the answer names, or the cause of the refusal.
  std::string apply(std::initializer_list<pb::ChainSpec> chains, bool wait = false) {
    pb::ApplySpecs specs;
    specs.add_tenants()->set_name("bolt");
    specs.mutable_chains()->Assign(chains.begin(), chains.end());
    specs.set_wait(wait);
    return outcome({"POST", "apply", node::to_json(specs)});
  }

  std::string outcome(const Call& call) {
    const Json answer = json(call);
    return answer.value("error", answer.value("waiting_for", Json()).dump());
  }

  void isolate(const std::string& node) { fleet_.world().network().isolate(fleet_.process(node).address()); }

  void heal() {
    fleet_.world().network().heal();
    fleet_.world().run_for(15 * kSecond);
  }
};

TEST_F(InEffect, H601_ARepeatWaitsAsTheFirstTryDid) {
  isolate("exit-0");
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(apply({chain_spec(3, 0)}, true), R"(["exit-0"])");
  EXPECT_EQ(apply({chain_spec(3, 0)}), "[]");
  heal();
  EXPECT_EQ(apply({chain_spec(3, 0)}, true), "[]");
}

TEST_F(InEffect, H611_AChangeWaitsForTheTapsThatTheChainHadAlready) {
  pb::ChainSpec spec = chain_spec(0, 0);
  spec.set_egress_address("elsewhere:4789");
  isolate("exit-0");
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(apply({spec}), R"(["exit-0"])");
  heal();
  isolate("witness-0");
  EXPECT_EQ(apply({spec}), "[]");
  EXPECT_EQ(outcome({"POST", "chains/chain-0/rotate-key"}), R"(["witness-0"])");
}

TEST_F(InEffect, H611_AndForATapThatItLeaves) {
  pb::ChainSpec spec = watched(chain_spec(2, 0));
  spec.clear_functions();
  isolate("witness-0");
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(apply({spec}), R"(["witness-0"])");
  heal();
  EXPECT_EQ(apply({spec}), "[]");
}

TEST_F(InEffect, H612_AnExpelledTapIsNeverReadyAndIsNotAwaitedToLeave) {
  pb::ChainSpec spec = watched(chain_spec(3, 1));
  EXPECT_EQ(apply({spec}, true), "[]");
  EXPECT_EQ(send({"POST", "servers/server-1/expel"}).status, 200);
  EXPECT_THAT(apply({chain_spec(4, 1)}), HasSubstr("'server-1', which was expelled"));
  EXPECT_THAT(apply({watched(chain_spec(2, 1))}), HasSubstr("'server-1', which was expelled"));
  EXPECT_EQ(apply({spec}, true), R"(["exit-1","tagger-1","witness-1"])");
  EXPECT_EQ(apply({watched(chain_spec(3, 0))}), "[]");
}

TEST_F(InEffect, N2044_ADrainedTapKeepsItsChainsAndTakesNoOther) {
  fleet_.drain("tagger-0");
  EXPECT_THAT(apply({chain_spec(3, 0)}), HasSubstr("tap 'tagger-0' is drained"));
  EXPECT_EQ(apply({watching(2, "eth1:rx")}), "[]");
  EXPECT_EQ(outcome({"POST", "nodes/tagger-0/undrain"}), "[]");
  EXPECT_EQ(apply({chain_spec(3, 0)}), "[]");
}

TEST_F(InEffect, K67_ACutOffTapComesToRefuseAnExpelledServer) {
  const pb::Identity stolen = identity_of(fleet_.agent("verifier-1").self(), gateway_.wall());
  isolate("witness-0");
  EXPECT_EQ(send({"POST", "servers/server-1/expel"}).status, 200);
  fleet_.world().run_for(120 * kSecond);
  node::NodeGate gate(fleet_.process("witness-0"), fleet_.agent("witness-0").directory());
  gate.inspect(tap::kPull, [](auto&&...) { ADD_FAILURE() << "the pull got past the gate"; });
  std::string refusal;
  gate.pass(stolen, tap::kPull, "", [&](const auto& answer) { refusal = answer.error().message; }, {});
  EXPECT_THAT(refusal, HasSubstr("cannot tell who is expelled"));
}

// No verifier of this fleet ever catches up.
TEST_F(InEffect, N2963_AFormerTapWithUnreadLogsIsRemovedOnlyIfItIsDown) {
  fleet_.add(node_spec(pb::NodeSpec::WITNESS, 9, "server-9"));
  fleet_.world().run_for(3 * kSecond);
  pb::ChainSpec spec = watched(chain_spec(3, 0));
  spec.mutable_functions(0)->set_witness("witness-9");
  ASSERT_EQ(apply({spec}), "[]");
  ASSERT_EQ(apply({watched(chain_spec(3, 0))}), "[]");
  EXPECT_THAT(outcome({"DELETE", "nodes/witness-9"}), HasSubstr("still to be read"));
  fleet_.process("witness-9").kill();
  fleet_.world().run_for(6 * kSecond);
  EXPECT_EQ(send({"DELETE", "nodes/witness-9"}).status, 200);
}

TEST_F(InEffect, H613_ARemovalWaitsForEveryTagger) {
  pb::ChainSpec spec = watched(chain_spec(3, 0));
  for (const char* node : {"tagger-0", "tagger-1"}) {
    pb::InstanceSpec& tagger = *spec.add_taggers();
    tagger.set_name(node);
    tagger.set_node(node);
    *tagger.mutable_at() = spec.tagger_at();
  }
  spec.clear_tagger();
  spec.clear_tagger_at();
  ASSERT_EQ(apply({spec}, true), "[]");
  isolate("tagger-1");
  EXPECT_EQ(outcome({"DELETE", "chains/chain-3"}), R"(["tagger-1"])");
  fleet_.world().run_for(15 * kSecond);
  const Call again{"POST", "remove", R"({"chains": [{"tenant": "acme", "name": "chain-3"}]})"};
  EXPECT_EQ(outcome(again), R"(["tagger-1"])");
  EXPECT_THAT(json({"GET", "chains?removed=true"})["chains"].back()["waiting_for"].dump(),
              HasSubstr("tagger-1"));
  heal();
  EXPECT_EQ(outcome(again), "[]");
}

TEST_F(InEffect, H602_OneCommandCannotHandAPointToAnotherTenant) {
  ASSERT_EQ(apply({watching(2, "eth1:rx")}), "[]");
  const std::initializer_list<pb::ChainSpec> both = {watching(2, "eth2:rx"), watching(3, "eth1:rx", "bolt")};
  EXPECT_THAT(apply(both), HasSubstr("only once tap 'tagger-0' has given it up"));
  EXPECT_EQ(apply({watching(2, "eth2:rx")}), "[]");
  EXPECT_EQ(apply(both), "[]");
  EXPECT_EQ(apply({watching(2, "eth3:rx"), watching(4, "eth2:rx")}), "[]");
}

TEST_F(InEffect, H618_ATunnelIsHeldUntilItsTapHasHeard) {
  pb::ChainSpec spec = watching(2, "eth1:rx:4789");
  ASSERT_EQ(apply({spec}), "[]");
  isolate("tagger-0");
  spec.set_vni(50);
  apply({spec});
  for (const char* point : {"eth1:rx:4789 vni 3", "eth1:rx"})
    EXPECT_THAT(apply({watching(3, point, "bolt")}), HasSubstr("after tap 'tagger-0' has heard")) << point;
  EXPECT_EQ(apply({watching(3, "eth1:rx:4789 vni 51", "bolt")}), "[]");
  heal();
  EXPECT_EQ(apply({watching(3, "eth1:rx:4789 vni 3", "bolt")}), "[]");
}

TEST_F(InEffect, N2340_ATunnelIsHeldOnEveryInterfaceOfItsServer) {
  pb::ChainSpec spec = watching(2, "eth1:rx:4789");
  ASSERT_EQ(apply({spec}), "[]");
  isolate("tagger-0");
  spec.set_vni(50);
  pb::ChainSpec next = watching(3, "eth2:tx:4789 vni 3", "bolt");
  EXPECT_THAT(apply({spec, next}), HasSubstr("only once tap 'tagger-0' has given it up"));
  apply({spec});
  EXPECT_THAT(apply({next}), HasSubstr("after tap 'tagger-0' has heard"));
  next.set_tagger("tagger-1");
  EXPECT_EQ(apply({next}), "[]");
}

TEST_F(InEffect, H619_ADeadTapHoldsOnlyItsOwnPoints) {
  pb::ChainSpec spec = watching(2, "eth1:rx");
  spec.mutable_functions(0)->set_enters(0, "fw0:tx");
  ASSERT_EQ(apply({spec}), "[]");
  fleet_.process("witness-0").kill();
  apply({watching(2, "eth2:rx")});
  fleet_.world().run_for(10 * kSecond);
  pb::ChainSpec next = watching(3, "eth1:rx", "bolt");
  EXPECT_EQ(apply({next}), "[]");
  next.mutable_functions(0)->set_enters(0, "fw0:tx");
  EXPECT_THAT(apply({next}), HasSubstr("after tap 'witness-0' has heard"));
}

TEST_F(InEffect, H624_ATapIsNotReadyForAChainWhoseNextHopItCannotFind) {
  const control::ClusterState& state = *fleet_.state();
  control::Roster roster;
  pb::SyncRequest sync;
  sync.set_revision(state.revision());
  for (const std::string tap : {"tagger-0", "witness-0", "exit-0"}) {
    sync.mutable_node()->set_name(tap);
    if (tap == "exit-0") sync.mutable_report()->add_stranded(1);
    roster.hear(state, sync, 0);
  }
  pb::Audience audience;
  audience.add_chains(3);
  EXPECT_THAT(control::unheard(state, roster, audience), testing::IsEmpty());
  audience.add_chains(1);
  EXPECT_THAT(control::unheard(state, roster, audience), testing::ElementsAre("exit-0"));
}

}  // namespace
}  // namespace cw::fleet
