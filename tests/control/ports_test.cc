#include "control/ports.h"

#include <fmt/ranges.h>

#include "control/commands.h"
#include "join.pb.h"
#include "survey.pb.h"
#include "tap/pull.h"
#include "tests/control/operator_fixture.h"

// Ports are rows, in a simulated fleet with a real gateway.
namespace cw::fleet::ports_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Its guests may be on servers 0 and 1.
pb::ChainSpec with_guests(int number) {
  pb::ChainSpec spec = chain_spec(number, 0);
  spec.clear_functions();
  spec.clear_tagger();
  for (const int server : {0, 1}) {
    pb::InstanceSpec& tagger = *spec.add_taggers();
    tagger.set_name(std::to_string(server));
    tagger.set_node(fmt::format("tagger-{}", server));
    tagger.add_at("ports/web:rx");
  }
  spec.add_exit_at(fmt::format("out{}:tx", number));
  return spec;
}

class Ports : public OperatorApi {
 protected:
  Ports() { EXPECT_TRUE(fleet_.apply(with_guests(3))); }

  const pb::ChainRecord& record() { return *fleet_.state()->chain(kChain); }

  std::string path(int id, int server, int chain = 3) {
    return fmt::format("chains/chain-{}/ports/p{}/{}", chain, id,
                       fleet_.state()->node(fmt::format("tagger-{}", server))->spec().host());
  }

  static std::string body(int guest) {
    return fmt::format(R"({{"interface": "vm", "macs": ["02:00:00:00:{:02X}:{:02X}"]}})", guest >> 8,
                       guest & 255);
  }

  // The nodes that the answer waits for, or the cause of the refusal.
  std::string outcome(const Call& call) {
    const Json answer = json(call);
    return answer.value("error", answer.value("waiting_for", Json()).dump());
  }

  std::string put(int id, int server = 0) { return outcome({"PUT", path(id, server), body(id)}); }

  const pb::Chain& copy_at(const std::string& node) {
    return fleet_.agent(node).directory().find_chain(kChain)->chain();
  }

  std::vector<std::string> rows_at(const std::string& node) {
    std::vector<std::string> ids;
    for (const pb::Port& port : copy_at(node).ports()) ids.push_back(port.id());
    return ids;
  }

  Json apply(const pb::ChainSpec& spec, const std::string& version) {
    pb::ApplySpecs specs;
    *specs.add_chains() = spec;
    specs.set_if_version(version);
    return json({"POST", "apply", node::to_json(specs)});
  }

  static constexpr ChainId kChain = 4;
};

// The command line of 0.7.0 sends every field.
TEST_F(Ports, N8044_AnEmptyVersionChecksNothing) {
  EXPECT_EQ(json({"POST", "apply", R"({"tenants": [{"name": "new"}], "if_version": ""})"}).value("error", ""),
            "");
}

// A gateway of 0.7.0 refuses one that it does not know.
TEST(AnInvitation, N8043_NamesNoLaterFieldUnlessThatIsSet) {
  EXPECT_THAT(node::to_json(pb::InviteRequest()), testing::Not(HasSubstr("capacity_pps")));
}

TEST_F(Ports, UnderChurnEachServerHasItsOwnRowsAndTheSettingsStay) {
  const pb::ChainRecord before = record();
  const size_t trail = json({"GET", "/v1/audit"})["entries"].size();
  for (int id = 100; id < 400; ++id) {
    const Nanos began = fleet_.world().now();
    ASSERT_EQ(put(id, id % 2), "[]");
    ASSERT_EQ(outcome({"DELETE", path(id - 2, id % 2)}), "[]");
    ASSERT_THAT(rows_at(fmt::format("tagger-{}", id % 2)), ElementsAre(fmt::format("p{}", id)));
    ASSERT_LT(fleet_.world().now() - began, kSecond);
    fleet_.world().run_for(began + kSecond - fleet_.world().now());
  }
  EXPECT_EQ(record().chain().SerializeAsString(), before.chain().SerializeAsString());
  EXPECT_EQ(record().history_size(), before.history_size());
  EXPECT_THAT(record().earlier(), IsEmpty());
  EXPECT_EQ(json({"GET", "/v1/audit"})["entries"].size(), trail);
  EXPECT_THAT(rows_at(record().verifier()), IsEmpty());
  EXPECT_THAT(fleet_.agent(record().verifier()).directory().find_chain(kChain)->ports(), IsEmpty());
}

TEST_F(Ports, CostLedgerNodesNoSyncsThoughTheyHearOfOtherChangesAtOnce) {
  int syncs = 0;
  const std::string ledger = fleet_.ledgers()[fleet_.ledgers()[0] == fleet_.leader() ? 1 : 0];
  fleet_.world().network().filter = [&, from = fleet_.process(ledger).address()](const sim::Packet& packet) {
    syncs += packet.from == from && !packet.is_reply && packet.method == control::kSync ? 1 : 0;
    return Nanos{0};
  };
  for (int id = 0; id < 100; ++id) {
    begin_call(gateway_, {"PUT", path(id, 0), body(id)});
    fleet_.world().run_for(20 * kMillisecond);
  }
  fleet_.world().network().filter = {};
  EXPECT_GT(record().ports_size(), 90);
  EXPECT_LE(syncs, 6);

  EXPECT_TRUE(fleet_.apply(with_guests(4)));
  fleet_.world().run_for(20 * kMillisecond);
  EXPECT_NE(fleet_.agent(ledger).directory().find_chain(kChain + 1), nullptr);
}

TEST_F(Ports, WorkersDoNotOverwriteEachOtherAndNewSettingsKeepTheRows) {
  std::vector<std::shared_ptr<Reply>> replies;
  for (const int id : {3, 1, 2}) replies.push_back(begin_call(gateway_, {"PUT", path(id, 0), body(id)}));
  for (const auto& reply : replies) EXPECT_EQ(await(fleet_.world(), reply).status, 200);
  pb::ChainSpec spec = with_guests(3);
  spec.set_mac_bits(64);
  EXPECT_EQ(apply(spec, "")["changed"], 1);
  EXPECT_THAT(rows_at("tagger-0"), ElementsAre("p1", "p2", "p3"));
}

TEST_F(Ports, APutAndItsRepeatWaitForTheTapsOfItsServerAlone) {
  fleet_.world().network().isolate(fleet_.process("tagger-1").address());
  EXPECT_EQ(put(1, 0), "[]");
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(put(1, 1), R"(["tagger-1"])");
  fleet_.world().network().heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_EQ(json({"PUT", path(1, 1), body(1)})["unchanged"], 1);
  EXPECT_THAT(rows_at("tagger-1"), ElementsAre("p1"));
}

TEST_F(Ports, ATapThatRestartsDistrustsItsRowsOnlyUntilTheClusterAnswers) {
  EXPECT_EQ(put(1), "[]");
  sim::Process& tap = fleet_.process("tagger-0");
  tap.kill();
  fleet_.world().network().isolate(tap.address());
  tap.start();
  fleet_.world().run_for(kSecond);
  EXPECT_TRUE(copy_at("tagger-0").ports_unconfirmed());
  fleet_.world().network().heal();
  tap.kill();
  tap.start();
  fleet_.world().run_for(kSecond);
  EXPECT_FALSE(copy_at("tagger-0").ports_unconfirmed());
  EXPECT_THAT(rows_at("tagger-0"), ElementsAre("p1"));
}

class MovingPorts : public Ports {
 protected:
  void move(const std::string& tap, const std::string& host) {
    pb::ControlCommand command;
    pb::NodeSpec& node = *command.mutable_apply()->add_nodes() = fleet_.state()->node(tap)->spec();
    node.set_host(host);
    fleet_.process(tap).kill();  // It would register as before.
    fleet_.must(command);
  }

  std::vector<std::string> rows() {
    std::vector<std::string> texts;
    for (const pb::Port& row : record().ports())
      texts.push_back(fmt::format("{} {} {}", row.server(), row.id(), row.set()));
    return texts;
  }

  std::string warnings() { return fmt::format("{}", fmt::join(fleet_.status()->risks(), "\n")); }

  static pb::ChainSpec with_sets(const std::vector<std::string>& sets) {
    pb::ChainSpec spec = with_guests(3);
    for (pb::InstanceSpec& tagger : *spec.mutable_taggers()) {
      tagger.clear_at();
      for (const std::string& set : sets) tagger.add_at(fmt::format("ports/{}:rx", set));
    }
    return spec;
  }
};

TEST_F(MovingPorts, V504_FollowTheirTapsOneByOne) {
  pb::ChainSpec spec = with_guests(3);
  spec.add_exit_at("ports/web:tx back");
  spec.mutable_taggers(0)->add_at("out3:rx back");
  ASSERT_TRUE(fleet_.apply(spec));
  EXPECT_EQ(put(1, 0), "[]");
  EXPECT_EQ(put(2, 1), "[]");
  move("tagger-0", "new");
  EXPECT_THAT(rows(), ElementsAre("new p1 web", "server-0 p1 web", "server-1 p2 web"));
  move("exit-0", "new");
  EXPECT_THAT(rows(), ElementsAre("new p1 web", "server-1 p2 web"));
  EXPECT_THAT(warnings(), testing::Not(HasSubstr("ports")));
}

TEST_F(MovingPorts, V504_FollowASetThatIsRenamed) {
  EXPECT_EQ(put(1), "[]");
  const Result<pb::ControlResult> unclear = fleet_.apply(with_sets({"a", "b"}));
  ASSERT_FALSE(unclear);
  EXPECT_THAT(unclear.error().message, HasSubstr("which set takes its place"));
  ASSERT_TRUE(fleet_.apply(with_sets({"a"})));
  fleet_.world().run_for(kSecond);
  ASSERT_EQ(copy_at("tagger-0").ports_size(), 1);
  EXPECT_EQ(copy_at("tagger-0").ports(0).set(), "a");
}

TEST_F(MovingPorts, V504_AreNamedByTheStatusIfTheyReachNoTap) {
  EXPECT_EQ(put(1, 1), "[]");
  pb::ChainSpec spec = with_guests(3);
  spec.mutable_taggers()->RemoveLast();
  ASSERT_TRUE(fleet_.apply(spec));
  EXPECT_THAT(warnings(), HasSubstr("ports that reach no tap, such as 'p1' on server-1"));
}

void bind(pb::SavedBindings& bindings, ChainId chain, const std::string& name) {
  pb::SavedBindings::Binding& binding = *bindings.add_bindings();
  binding.set_chain(chain);
  binding.set_name(name);
  binding.set_guest("guest1");
}

TEST_F(Ports, N4605_ATapWithAnEmptyDiskGetsBackItsOwnPointsGuestsAndNoOthers) {
  fleet_.world().run_for(10 * kSecond);
  pb::SavedBindings& own = fleet_.bindings("exit-0");
  bind(own, kChain, "out3");
  const std::string honest = own.SerializeAsString();
  bind(own, kChain, "out3");
  bind(own, kChain, "other");
  bind(own, 999, "out3");
  bind(fleet_.bindings("exit-1"), kChain, "out3");
  const uint64_t revision = record().revision();
  fleet_.world().run_for(10 * kSecond);
  for (const char* tap : {"exit-0", "exit-1"}) {
    fleet_.process(tap).kill();
    fleet_.cache(tap).clear();
    fleet_.process(tap).start();
  }
  fleet_.world().run_for(10 * kSecond);
  EXPECT_EQ(own.SerializeAsString(), honest);
  EXPECT_THAT(fleet_.bindings("exit-1").bindings(), IsEmpty());
  EXPECT_EQ(record().revision(), revision);
  const uint64_t settled = fleet_.state()->revision();
  fleet_.world().run_for(30 * kSecond);
  EXPECT_EQ(fleet_.state()->revision(), settled);
}

TEST_F(Ports, N4605_ApplyAnswersOnlyOnceTheClusterHasTheNewGuests) {
  const int events = fleet_.chain_events("exit-0");
  pb::ApplySpecs specs;
  *specs.add_chains() = with_guests(4);
  specs.set_wait(true);
  const auto reply = begin_call(gateway_, {"POST", "apply", node::to_json(specs)});
  ASSERT_TRUE(fleet_.world().run_until([&] { return fleet_.chain_events("exit-0") > events; }, kSecond));
  bind(fleet_.bindings("exit-0"), kChain + 1, "out4");
  EXPECT_EQ(await(fleet_.world(), reply).status, 200);
  EXPECT_EQ(fleet_.state()->node("exit-0")->bindings().bindings_size(), 1);
}

TEST_F(Ports, N4605_GuestsThatKeepChangingCutNoTapOff) {
  bind(fleet_.bindings("tagger-0"), kChain, "vm");
  const auto reply = begin_call(gateway_, {"PUT", path(1, 0), body(1)});
  for (int step = 0; step < 20'000; ++step) {
    fleet_.bindings("tagger-0").mutable_bindings(0)->set_index(step);
    fleet_.world().run_for(100 * kMicrosecond);
  }
  ASSERT_TRUE(reply->closed());
  EXPECT_THAT(rows_at("tagger-0"), ElementsAre("p1"));
}

TEST_F(Ports, AReaderCanWaitUntilOneIsWatched) {
  EXPECT_EQ(put(1), "[]");
  EXPECT_EQ(json({"GET", path(1, 0)})["state"], "pending");
  pb::PortStates states;
  pb::PortStates::Entry& entry = *states.add_ports();
  *entry.mutable_port() = copy_at("tagger-0").ports(0);
  entry.set_state(pb::PortStates::ABSENT);
  fleet_.process("tagger-0").serve(tap::kPortStates, [&](const std::string&, const Runtime::Reply& reply) {
    reply(states.SerializeAsString());
  });
  EXPECT_EQ(json({"GET", path(1, 0) + "?wait=2s"})["state"], "absent");
  const auto reply = begin_call(gateway_, {"GET", path(1, 0) + "?wait=60s"});
  fleet_.world().run_for(5 * kSecond);
  EXPECT_FALSE(reply->closed());
  entry.set_state(pb::PortStates::WATCHED);
  EXPECT_EQ(Json::parse(await(fleet_.world(), reply).body)["state"], "watched");
  EXPECT_EQ(json({"GET", "chains/chain-3/ports"})["ports"][0]["state"], "watched");
  EXPECT_EQ(send({"GET", path(2, 0)}).status, 404);
  EXPECT_EQ(send({"GET", path(1, 0) + "?wait=61s"}).status, 400);
}

TEST_F(Ports, AGuestIsInOneRowThoughItsNameMayBeInMany) {
  EXPECT_TRUE(fleet_.apply(with_guests(4)));
  EXPECT_EQ(put(1), "[]");
  EXPECT_THAT(outcome({"PUT", path(2, 0), body(1)}), HasSubstr("is port 'p1' of chain 'chain-3'"));
  EXPECT_THAT(outcome({"PUT", path(1, 0, 4), body(1)}), HasSubstr("is port 'p1' of chain 'chain-3'"));
  EXPECT_EQ(outcome({"PUT", path(1, 0, 4), body(2)}), "[]");
}

TEST_F(Ports, N4601_RowsThatATapDeviceCouldNotTellApartAreRefused) {
  EXPECT_EQ(put(1), "[]");
  for (const char* given :
       {R"({"interface": "vm", "macs": ["06:00:00:00:00:01"]})",
        R"({"interface": "vm", "macs": ["02:00:00:00:00:02"], "host_mac": "fe:00:00:00:00:01"})"})
    EXPECT_THAT(outcome({"PUT", path(2, 0), given}), HasSubstr("is port 'p1'"));
}

TEST_F(Ports, N4603_APointAndAnotherChainsPortCannotBeGivenOneInterface) {
  const auto with_point = [](const char* point) {
    pb::ChainSpec spec = with_guests(4);
    spec.mutable_taggers(0)->set_at(0, point);
    return spec;
  };
  EXPECT_EQ(put(1), "[]");
  EXPECT_THAT(apply(with_point("vm:rx"), "").value("error", ""), HasSubstr("interface of port 'p1'"));
  EXPECT_EQ(outcome({"DELETE", path(1, 0)}), "[]");
  EXPECT_TRUE(fleet_.apply(with_point("vm:rx reserved")));
  EXPECT_THAT(put(1), HasSubstr("reserved for chain 'chain-4'"));
  EXPECT_EQ(put(1, 1), "[]");

  // A name that is not reserved may go to another guest, and its chain can still be applied.
  EXPECT_TRUE(fleet_.apply(with_point("vm:rx")));
  EXPECT_EQ(put(1), "[]");
  EXPECT_TRUE(fleet_.apply(with_point("vm:rx")));
}

TEST_F(Ports, BadRowsAreRefused) {
  for (const auto& [given, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"({"interface": "vm"})", "needs 1 to 16 macs"},
           {R"({"interface": "a:b", "macs": ["02:00:00:00:00:01"]})", "cannot be the name"},
           {R"({"interface": "vm", "macs": ["ff:ff:ff:ff:ff:ff"]})", "of one interface"},
           {R"({"interface": "vm", "macs": ["02:00:00:00:00:01"], "host_mac": "x"})",
            "not an Ethernet address"},
           {R"({"interface": "vm", "macs": ["02:00:00:00:00:01"], "set": "db"})", "one of its own: web"},
           {R"({"id": "other"})", "another port than the path"}})
    EXPECT_THAT(outcome({"PUT", path(1, 0), given}), HasSubstr(cause));
  EXPECT_THAT(put(1, 2), HasSubstr("no tap on server"));
  EXPECT_THAT(outcome({"PUT", path(1, 0, 2), body(1)}), HasSubstr("no set of ports"));
  EXPECT_THAT(record().ports(), IsEmpty());
}

TEST_F(Ports, AStagedChainKeepsItsRowsAsItGoesLive) {
  pb::ChainSpec spec = with_guests(4);
  spec.set_staged(true);
  EXPECT_TRUE(fleet_.apply(spec));
  EXPECT_EQ(outcome({"PUT", path(1, 0, 4), body(1)}), "[]");
  EXPECT_TRUE(fleet_.apply(with_guests(4)));
  EXPECT_EQ(fleet_.state()->chain(kChain + 2)->ports_size(), 1);
}

TEST_F(Ports, OfTwoChangesFromOneVersionTheSecondIsRefused) {
  pb::ChainSpec spec = with_guests(3);
  spec.mutable_taggers()->RemoveLast();
  EXPECT_EQ(apply(spec, "1")["changed"], 1);
  EXPECT_THAT(apply(with_guests(3), "1")["error"].get<std::string>(), HasSubstr("its version is 1.1"));
  EXPECT_EQ(json({"GET", "chains"})["chains"][3]["full_version"], "1.1");
  EXPECT_EQ(apply(with_guests(3), "1.1")["changed"], 1);
  EXPECT_EQ(apply(with_guests(4), "0")["added"], 1);
  EXPECT_TRUE(apply(with_guests(4), "0").contains("error"));
}

TEST(PortsOfAnOldLog, AreRefusedAsTheyWereThen) {
  control::ClusterState state;
  pb::ControlCommand command;
  pb::ControlResult result;
  pb::Chain chain;
  for (const char* point : {"ports/web:rx", "vm:rx reserved"}) {
    chain.mutable_tagger()->clear_points();
    chain.mutable_tagger()->add_points(point);
    command.set_edition(control::kEditionOfPorts - 1);
    EXPECT_FALSE(control::admit_sets({state, command, result}, chain));
    command.set_edition(control::kEditionOfPorts);
    EXPECT_TRUE(control::admit_sets({state, command, result}, chain));
  }
}

}  // namespace
}  // namespace cw::fleet::ports_test
