#include "access/identity.h"
#include "access/node_gate.h"
#include "ledger/command.h"
#include "net/certificate.h"
#include "raft/framing.h"
#include "setup/certificates.h"
#include "setup/gateway_list.h"
#include "tap/pull.h"
#include "tests/access/guarded_cluster.h"
#include "verify/service.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

using Access = GuardedCluster;

std::string command_to_group_0(const pb::ControlCommand& command) {
  return raft::framing::request(command.SerializeAsString(), control::kControlGroup);
}

TEST_F(Access, EachCallIsHeldToTheRolesInTheCallersCertificate) {
  ASSERT_NO_FATAL_FAILURE(start());
  const std::set<Method> reads{ledger::kReadVerdicts,  ledger::kReadFlows,     ledger::kPoll,
                               ledger::kReadSummaries, ledger::kReadIncidents, control::kStatus,
                               control::kCommand};
  const std::set<Method> ledgers_own{raft::kDeliverMethod, control::kPresence, control::kRelay,
                                     ledger::kReadClock};
  const std::set<Method> writes{ledger::kWrite, ledger::kReport, kReadMachineTime};
  const std::map<std::string, std::vector<std::set<Method>>> refused{
      {"witness-1", {reads, ledgers_own, writes, {raft::kFindLeaderMethod}}},
      {"verifier-1", {reads, ledgers_own}},
      {"gateway-1", {ledgers_own, writes}}};
  for (const auto& [node, kinds] : refused) {
    Caller caller(settings_, node);
    for (const std::set<Method>& methods : kinds) {
      for (const Method method : methods)
        EXPECT_THAT(caller.call(at("ledger-1"), method), IsDenied("may not")) << node << " " << int{method};
    }
  }
  EXPECT_THAT(Caller(settings_, "verifier-2").call(at("verifier-1"), verify::kExplain), IsDenied("may not"));
  Caller gateway(settings_, "gateway-1");
  EXPECT_THAT(gateway.call(at("exit-1"), tap::kPull), IsDenied("may not"));

  pb::ControlCommand move;
  move.mutable_decisions()->add_moves()->set_chain(1);
  EXPECT_THAT(gateway.call(at("ledger-1"), control::kCommand, command_to_group_0(move)),
              IsDenied("only a ledger"));
  EXPECT_TRUE(gateway.call_leader(control::kControlGroup, control::kStatus, ""));
}

TEST_F(Access, ANodeSyncsOnlyAsItselfAndGetsOnlyItsOwnKeys) {
  ASSERT_NO_FATAL_FAILURE(start());
  Caller edge(settings_, "tagger-1");
  const auto sync_as = [&](const std::string& node, const std::function<void(pb::NodeSpec&)>& change = {}) {
    pb::NodeSpec spec = at(node).spec();
    if (change) change(spec);
    return edge.sync(at("ledger-1"), spec);
  };
  for (const char* other : {"tagger-2", "witness-1", "verifier-2", "ledger-2", "gateway-1"})
    EXPECT_THAT(sync_as(other), IsDenied("may not run")) << other;
  EXPECT_THAT(sync_as("verifier-1", [](auto& spec) { spec.set_name("verifier-new"); }),
              IsDenied("may not run"));
  EXPECT_THAT(sync_as("exit-1", [](auto& spec) { spec.set_role(pb::NodeSpec::GATEWAY); }),
              IsDenied("may not run"));
  EXPECT_THAT(sync_as("verifier-1", [](auto& spec) { spec.set_host("edge-2"); }), IsDenied("is for server"));
  EXPECT_THAT(sync_as("exit-1", [](auto& spec) { spec.set_rpc_address("127.0.0.2:7000"); }),
              IsDenied("is for server"));
  EXPECT_THAT(sync_as("verifier-1", [](auto& spec) { spec.set_capacity_pps(UINT32_MAX); }),
              IsDenied("capacity_pps"));

  Result<pb::SyncUpdate> own;
  ASSERT_TRUE(soon([&] { return (own = sync_as("tagger-1")) && !own->redirected(); }));
  ASSERT_EQ(own->chains_size(), 1);
  EXPECT_EQ(own->chains(0).chain().name(), "chain-1");
  EXPECT_FALSE(own->has_settings());
}

// The replica would take the sync for the senior's own server's, and give it that server's keys.
TEST_F(Access, OnlyItsOwnServerSyncsThroughANode) {
  ASSERT_NO_FATAL_FAILURE(start());
  const auto sync = [&](Caller& caller, const std::string& through, const std::string& as) {
    pb::SyncRequest request;
    request.set_format(control::kFormat);
    request.set_at_once(true);
    request.set_edition(kEdition);
    request.set_junior(true);
    *request.mutable_node() = at(as).spec();
    const auto answer = caller.call(at(through), control::kJuniorSync, request.SerializeAsString());
    return answer ? parse_message<pb::SyncUpdate>(*answer) : answer.error();
  };
  Caller edge(settings_, "tagger-1");
  for (const char* other : {"verifier-2", "tagger-2", "witness-1"})
    EXPECT_THAT(sync(edge, other, "exit-2"), IsDenied("may not")) << other;
  Result<pb::SyncUpdate> answer;
  const auto is_final = [&] { return !answer || !answer->redirected(); };
  ASSERT_TRUE(soon([&] { return answer = sync(edge, "verifier-1", "exit-2"), is_final(); }));
  EXPECT_THAT(answer, IsDenied("may not run"));
  ASSERT_TRUE(soon([&] { return (answer = sync(edge, "verifier-1", "exit-1")) && is_final(); }));
  ASSERT_EQ(answer->chains_size(), 1);
  EXPECT_EQ(answer->chains(0).chain().name(), "chain-1");
}

TEST(Seniors, AreTheVerifiersAndThenTheEarlierTapsOfTheCertificate) {
  std::vector<pb::NodeSpec> nodes;
  for (const Role role :
       {Role::kLedger, Role::kTagger, Role::kWitness, Role::kWitness, Role::kExit, Role::kVerifier})
    nodes.push_back(make_node(fmt::format("n{}", nodes.size()), role, "edge", 100 + nodes.size()).spec());
  const pb::Identity server = identity_for(nodes, 0, kSecond);
  EXPECT_THAT(seniors_of(server, nodes[1]), ElementsAre("edge:105"));
  EXPECT_THAT(seniors_of(server, nodes[4]), ElementsAre("edge:105", "edge:101", "edge:102"));
  EXPECT_THAT(seniors_of(server, nodes[0]), ElementsAre());
  EXPECT_THAT(seniors_of(server, nodes[5]), ElementsAre());
  nodes[1].set_rpc_address("edge:105");
  EXPECT_THAT(seniors_of(server, nodes[1]), ElementsAre());
}

TEST_F(Access, OnlyAChainsVerifierWritesItsVerdicts) {
  ASSERT_NO_FATAL_FAILURE(start());
  const auto write = [&](const std::string& node, const std::vector<pb::LedgerCommand::Write>& writes) {
    pb::LedgerCommand command;
    command.set_owner(7);
    command.mutable_writes()->Assign(writes.begin(), writes.end());
    const auto answer = Caller(settings_, node).call_leader(1, ledger::kWrite, ledger::pack_command(command));
    EXPECT_TRUE(answer || answer.error().code != Code::kUnavailable) << answer.error().message;
    return answer ? *parse_message<pb::LedgerResult>(*answer) : pb::LedgerResult();
  };
  const auto claim = [](ChainId chain, uint64_t assignment) {
    pb::LedgerCommand::Write made;
    made.set_serial(1);
    made.mutable_claim()->set_chain(chain);
    made.mutable_claim()->set_assignment(assignment);
    return made;
  };
  const auto refusals = [](const pb::LedgerResult& result) {
    std::vector<std::string> all;
    for (const auto& outcome : result.writes()) all.push_back(outcome.refusal());
    return all;
  };
  const auto not_its = HasSubstr("is not this verifier's");

  // The controller may have moved either chain, but never to the other's edge while the spare is up.
  pb::LedgerResult own;
  uint64_t assignment = 0;
  ASSERT_TRUE(soon([&] {
    assignment = assignment % 8 + 1;
    own =
        write("verifier-2", {claim(1, assignment), claim(2, assignment), claim(3, 1), claim(2, UINT32_MAX)});
    return HasFailure() || (own.writes_size() == 4 && own.writes(1).refusal().empty());
  }));
  ASSERT_FALSE(HasFailure());
  EXPECT_THAT(refusals(own), ElementsAre(not_its, "", not_its, not_its));

  // Another server knows the owner's number, the epoch and the place in the list.
  pb::LedgerCommand::Write append;
  append.set_serial(2);
  append.mutable_append()->set_chain(2);
  append.mutable_append()->set_epoch(own.writes(1).epoch());
  append.mutable_append()->set_first_sequence(own.writes(1).next_sequence());
  EXPECT_THAT(refusals(write("verifier-1", {append, claim(2, assignment)})), ElementsAre(not_its, not_its));

  // Its own verifier is held to the limits.
  EXPECT_THAT(refusals(write("verifier-2", {claim(2, assignment), claim(2, assignment)})),
              testing::Contains(HasSubstr("two writes")));
  EXPECT_THAT(refusals(write("verifier-2", std::vector(ledger::kMaxWrites + 1, claim(2, assignment)))),
              ElementsAre());
}

TEST_F(Access, NoServerReportsFreshnessUnderAnothersOwner) {
  ASSERT_NO_FATAL_FAILURE(start());
  const auto roster_known_after = [&](const std::string& node, uint64_t serial) {
    pb::FreshnessReport report;
    report.set_owner(7);
    report.set_serial(serial);
    report.set_roster_version(serial);
    report.mutable_roster();
    const auto answer = Caller(settings_, node).call_leader(1, ledger::kReport, report.SerializeAsString());
    return answer ? parse_message<pb::FreshnessReply>(*answer)->roster_version() : 0;
  };
  // Under one owner, the later serial would stand and the earlier be passed over.
  EXPECT_EQ(roster_known_after("verifier-1", 9), 9);
  EXPECT_EQ(roster_known_after("verifier-2", 5), 5);
}

TEST_F(Access, AnEdgeServerCannotPassForASpareByKeepingItsTapsBack) {
  ASSERT_NO_FATAL_FAILURE(start());
  for (const Role role : {Role::kExit, Role::kVerifier}) {
    settings_.nodes.push_back(
        make_node(fmt::format("{}-9", role_name(role)), role, "127.0.0.1", default_port(role, 100)));
    settings_.nodes.back().server = "edge-9";
  }
  ASSERT_TRUE(set_up(settings_));
  Caller edge(settings_, "verifier-9");
  const auto joins = [&](const std::string& node) { return edge.sync(at("ledger-1"), at(node).spec()); };
  EXPECT_THAT(joins("verifier-9").error().message, HasSubstr("once a tap of its server has"));
  EXPECT_TRUE(soon([&] { return joins("exit-9") && joins("verifier-9"); }));
}

TEST_F(Access, OnlyAChainsVerifierReadsItsLogs) {
  ASSERT_NO_FATAL_FAILURE(start());
  Caller edge(settings_, "verifier-1");
  tap::Pull pull{.session = 1, .subscribe = {{.key = {1}}, {.key = {2}}}};
  EXPECT_THAT(edge.call(at("tagger-2"), tap::kPull, tap::encode(pull)), IsDenied("verifies none"));

  std::set<ChainId> heard_of;
  ASSERT_TRUE(soon([&] {
    ++pull.session;
    const auto bytes = edge.call(at("witness-1"), tap::kPull, tap::encode(pull));
    const auto answer = bytes ? tap::decode_pull_answer(*bytes) : bytes.error();
    for (size_t i = 0; answer && i < answer->news.size(); ++i) heard_of.insert(answer->news[i].key.chain);
    return !heard_of.empty();
  }));
  EXPECT_THAT(heard_of, ElementsAre(1));
}

TEST_F(Access, AnExpelledServerIsRefusedUntilItIsAdmittedWithANewKey) {
  ASSERT_NO_FATAL_FAILURE(start());
  const fs::path copy = folder_.path() / "copy.pem";
  fs::copy_file(settings_.data.identity("verifier-1"), copy);
  const io::Credentials taken{settings_.data.authority(), copy, copy};
  Caller of_ledger(settings_, taken);
  Caller of_tap(settings_, taken);
  auto pull_again = [&, session = uint64_t{0}]() mutable {
    return of_tap.call(at("witness-1"), tap::kPull, tap::encode(tap::Pull{.session = ++session}));
  };
  ASSERT_TRUE(of_ledger.call(at("ledger-1"), raft::kFindLeaderMethod, raft::framing::request({}, 1)));
  ASSERT_TRUE(soon([&] { return static_cast<bool>(pull_again()); }));
  const uint32_t version = chain(1).version();

  const auto expelled = operate("POST", "servers/edge-1/expel");
  ASSERT_TRUE(expelled) << expelled.error().message;
  EXPECT_EQ(chain(1).version(), version + 1);
  for (Caller* caller : {&of_ledger, &of_tap})
    EXPECT_TRUE(caller->eventually([](const io::Traffic& traffic) { return traffic.connections == 0; }));
  EXPECT_THAT(of_ledger.sync(at("ledger-1"), at("tagger-1").spec()), IsDenied("expelled"));
  EXPECT_THAT(of_ledger.call(at("ledger-1"), control::kRenew), IsDenied("expelled"));
  EXPECT_THAT(pull_again(), IsDenied("expelled"));
  EXPECT_TRUE(soon([&] { return chain(1).verifier() == "verifier-3" && !is_up("verifier-1"); }));
  // The tagger's sync was waiting when the key changed.
  constexpr size_t kCacheHeaderBytes = 8;
  const auto cached = parse_message<pb::SyncUpdate>(
      io::read_file(settings_.data.cache("tagger-1"))->substr(kCacheHeaderBytes));
  EXPECT_EQ(cached->chains(0).chain().version(), version);

  // The witness remembers it with the rest of the cluster down.
  for (const char* ledger : {"ledger-1", "ledger-2", "ledger-3"}) cluster_->kill(ledger);
  cluster_->kill("witness-1");
  cluster_->restart("witness-1");
  Result<std::string> answer;
  EXPECT_TRUE(soon([&] { return (answer = pull_again()) || answer.error().code != Code::kUnavailable; }));
  EXPECT_THAT(answer, IsDenied("expelled"));
  for (const char* ledger : {"ledger-1", "ledger-2", "ledger-3"}) cluster_->restart(ledger);
  ASSERT_TRUE(soon([&] { return is_up("verifier-2"); }));
  EXPECT_THAT(Caller(settings_, taken).sync(at("ledger-2"), at("tagger-1").spec()), IsDenied("expelled"));

  const Result<pb::Admission> admission = enrol_again(settings_, "edge-1");
  ASSERT_TRUE(soon([&] { return static_cast<bool>(operate("POST", "admit", &*admission)); }));
  for (const char* node : {"tagger-1", "exit-1", "verifier-1"}) {
    cluster_->kill(node);
    cluster_->restart(node);
  }
  EXPECT_TRUE(cluster_->wait_ready(kPatience));
  EXPECT_THAT(Caller(settings_, taken).sync(at("ledger-2"), at("tagger-1").spec()), IsDenied("expelled"));
}

TEST_F(Access, ARemovedNodeDoesNotRejoinAndTheRestOfItsServerGoesOn) {
  ASSERT_NO_FATAL_FAILURE(start());
  ASSERT_TRUE(operate("POST", "nodes/verifier-1/drain"));
  const uint32_t version = chain(1).version();
  ASSERT_TRUE(soon([&] { return static_cast<bool>(operate("DELETE", "nodes/verifier-1")); }));
  EXPECT_EQ(chain(1).version(), version + 1);

  cluster_->kill("verifier-1");
  cluster_->restart("verifier-1");
  EXPECT_TRUE(soon([&] {
    const auto log = io::read_file(settings_.data.log("verifier-1"));
    return log && log->find("refuses this node", log->rfind("is running")) != std::string::npos;
  }));
  EXPECT_THAT(operate<pb::ClusterStatus>("GET", "nodes/verifier-1").error().message, HasSubstr("no node"));
  EXPECT_TRUE(soon([&] {
    return static_cast<bool>(Caller(settings_, "exit-1").sync(at("ledger-1"), at("exit-1").spec()));
  }));

  EXPECT_THAT(operate("DELETE", "nodes/gateway-1").error().message, HasSubstr("no gateway would be left"));
  EXPECT_THAT(operate("POST", "servers/none/expel").error().message, HasSubstr("no node is on"));
}

TEST_F(Access, H610_ARemovedGatewayIsNotListedAndServesNobodyThoughItsServerHasAnother) {
  NodeSettings& second = *std::ranges::find(settings_.nodes, "verifier-3", &NodeSettings::name);
  second.name = "gateway-2";
  second.role = Role::kGateway;
  second.server = "gateway-1";
  second.api_port = second.port + 2;
  ASSERT_NO_FATAL_FAILURE(start());
  const auto client = http::Client::open({{second.api_url()},
                                          *io::read_trimmed(settings_.data.operator_token()),
                                          settings_.data.authority(),
                                          kPatience});
  const auto read = [&] { return (*client)->request("GET", "/v1/chains/chain-1/verdicts")->status; };
  ASSERT_TRUE(soon([&] { return read() == 200; }));

  ASSERT_TRUE(
      bar_gateways(settings_.data, *operate<pb::ClusterStatus>("GET", "status"), "gateway-1", "gateway-2"));
  EXPECT_THAT(*io::read_words(settings_.data.gateways()), testing::ElementsAre(at("gateway-1").api_url()));
  ASSERT_TRUE(soon([&] { return static_cast<bool>(operate("DELETE", "nodes/gateway-2")); }));
  ASSERT_TRUE(soon([&] {
    return io::read_file(settings_.data.log("gateway-2"))->find("refuses this node") != std::string::npos;
  }));
  EXPECT_EQ(read(), 503);
}

TEST_F(Access, CertificatesRenewThemselvesAndAnExpiredOneIsRefused) {
  settings_.certificate_life = 30 * kSecond;
  NodeSettings& gateway = settings_.nodes.back();
  gateway.api_certificate = gateway.api_key = settings_.data.identity(gateway.name);
  ASSERT_NO_FATAL_FAILURE(start());
  const auto held_by = [&](const std::string& node) {
    return io::read_certificate(settings_.data.identity(node))->identity;
  };
  const pb::Identity first = held_by("tagger-1");
  const fs::path copy = folder_.path() / "copy.pem";
  fs::copy_file(settings_.data.identity("tagger-1"), copy);
  std::map<std::string, pid_t> pids;
  for (const NodeSettings& node : settings_.nodes) pids[node.name] = cluster_->pid(node.name);

  // By then, every first certificate has expired too, for the gateway's clients as well.
  Caller old(settings_, {settings_.data.authority(), copy, copy});
  Result<pb::SyncUpdate> answer;
  const auto is_denied = [&] {
    answer = old.sync(at("ledger-1"), at("tagger-1").spec());
    return !answer && answer.error().code == Code::kDenied;
  };
  ASSERT_TRUE(soon(is_denied) || soon(is_denied));
  EXPECT_THAT(answer, IsDenied("has expired"));

  EXPECT_TRUE(cluster_->wait_ready(kPatience));
  EXPECT_TRUE(soon([&] { return is_up("verifier-1"); }));
  for (const NodeSettings& node : settings_.nodes) {
    EXPECT_EQ(cluster_->pid(node.name), pids[node.name]);
    EXPECT_GT(held_by(node.name).issued(), first.issued()) << node.name;
  }
  EXPECT_EQ(held_by("tagger-1").enrolment(), first.enrolment());
  EXPECT_EQ(held_by("tagger-1").nodes_size(), 3);
}

// Two runtimes, of which only the caller has a gate.
TEST(Dialling, ARequestGoesOnlyToTheNamedHostInTheRoleThatServesIt) {
  const io::TempFolder folder;
  const auto authority = io::Authority::create();
  ASSERT_TRUE(io::write_file(folder.path() / "ca", authority->certificate_pem()));
  const auto credentials = [&](Role role, const std::string& host) {
    const pb::NodeSpec spec = make_node("node", role, host, 7000).spec();
    const fs::path file = folder.path() / fmt::format("{}-{}", role_name(role), host);
    EXPECT_TRUE(io::write_file(file, *authority->issue(identity_for({&spec, 1}, 0, kSecond))));
    return io::Credentials{folder.path() / "ca", file, file};
  };
  const auto pull_from = [&](Role role, const std::string& host, Method method = tap::kPull) {
    io::EventLoop loop;
    const auto callee = io::NetRuntime::open(loop, {"127.0.0.1:0", credentials(role, host)});
    const auto caller =
        io::NetRuntime::open(loop, {.credentials = credentials(Role::kVerifier, "127.0.0.1")});
    control::Directory directory;
    directory.renew_trust(kForever);
    NodeGate gate(**caller, directory);
    std::string outcome;
    (*callee)->serve(method, [&](const std::string&, const Runtime::Reply& reply) {
      outcome = "seen; ";
      reply(std::string("answered"));
    });
    (*caller)->call(fmt::format("127.0.0.1:{}", (*callee)->port()), method, "", kPatience,
                    [&](const Result<std::string>& answer) {
                      outcome += answer ? *answer : answer.error().message;
                      loop.stop();
                    });
    loop.run();
    return outcome;
  };
  EXPECT_EQ(pull_from(Role::kExit, "127.0.0.1"), "seen; answered");
  EXPECT_THAT(pull_from(Role::kExit, "edge.example"),
              testing::MatchesRegex("cannot reach.*is for edge.example"));
  EXPECT_THAT(pull_from(Role::kVerifier, "127.0.0.1"), testing::MatchesRegex("cannot reach.*may not take.*"));
  EXPECT_THAT(pull_from(Role::kExit, "127.0.0.1", 9), testing::MatchesRegex("cannot reach.*no rule.*"));
}

}  // namespace
}  // namespace cw::node
