#include <fstream>

#include "control/spec_rules.h"
#include "setup/chain_file.h"
#include "tests/control/operator_fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

const std::vector<Call>& every_endpoint() {
  static const std::vector<Call> calls = {
      {"GET", "status"},
      {"GET", "chains"},
      {"GET", "tenants"},
      {"GET", "retention"},
      {"GET", "nodes/exit-0"},
      {"POST", "apply", R"({"tenants": [{"name": "new"}]})"},
      {"POST", "chains/chain-0/rotate-key"},
      {"POST", "chains/chain-2/functions",
       R"({"name": "ids", "witness": "witness-1", "enters": ["a:tx"], "leaves": ["a:rx"]})"},
      {"DELETE", "chains/chain-2/functions/firewall"},
      {"DELETE", "chains/chain-1"},
      {"POST", "remove", R"({"chains": [{"tenant": "acme", "name": "chain-1"}]})"},
      {"POST", "tenants/acme/rotate-token"},
      {"DELETE", "tenants/new"},
      {"PUT", "retention", R"({"retention": "30d"})"},
      {"POST", "nodes/verifier-0/drain"},
      {"POST", "nodes/verifier-0/undrain"},
      {"DELETE", "nodes/exit-2"},
      {"POST", "servers/server-2/expel"},
      {"POST", "admit", R"({"server": "server-2", "enrolment": 1})"},
      {"PUT", "token", R"({"sha256": "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="})"},
  };
  return calls;
}

TEST_F(OperatorApi, TenantAndStrangerCanDoNothing) {
  const uint64_t revision = fleet_.state()->revision();
  for (const Call& call : every_endpoint()) {
    EXPECT_EQ(send(call, "acme").status, 403) << call.path;
    EXPECT_EQ(send(call, "guess").status, 401) << call.path;
    EXPECT_EQ(send(call, "").status, 401) << call.path;
  }
  EXPECT_EQ(fleet_.state()->revision(), revision);
}

TEST_F(OperatorApi, OperatorCanDoEverythingAndSeesNoKeyOrHash) {
  for (const Call& call : every_endpoint()) {
    const http::Response response = send(call);
    EXPECT_EQ(response.status, 200) << call.path << response.body;
    EXPECT_THAT(response.body, Not(::testing::ContainsRegex("\"key\"|hash")));
  }
  EXPECT_EQ(send({"GET", "status"}).status, 401);  // The last one changed the token.
}

TEST_F(OperatorApi, TokenIsShownOnceAndWorksAtOnce) {
  const Call apply{"POST", "apply", R"({"tenants": [{"name": "acme"}, {"name": "a/b <i>"}]})"};
  const Json tokens = json(apply)["tokens"];
  ASSERT_EQ(tokens.size(), 1);
  const std::string token = tokens[0]["token"];
  EXPECT_EQ(send({"GET", "status"}, token).status, 403);
  EXPECT_TRUE(json(apply)["tokens"].empty());

  const std::string fresh =
      json({"POST", "tenants/" + http::escape("a/b <i>") + "/rotate-token"})["tokens"][0]["token"];
  EXPECT_EQ(send({"GET", "status"}, token).status, 401);
  EXPECT_EQ(send({"GET", "status"}, fresh).status, 403);
}

TEST_F(OperatorApi, RemovesManyAtOnceAllOrNoneAndRepeatably) {
  const std::string chains =
      R"("chains": [{"tenant": "acme", "name": "chain-0"}, {"tenant": "acme", "name": "chain-1"},
                    {"tenant": "acme", "name": "chain-2"}])";
  EXPECT_EQ(send({"POST", "remove", "{" + chains + R"(, "tenants": ["acme"]})"}).status, 409);
  EXPECT_EQ(send({"POST", "remove", R"({"chains": [{"name": "chain-0"}]})"}).status, 400);
  EXPECT_EQ(json({"GET", "chains"})["chains"].size(), 3);

  EXPECT_EQ(json({"POST", "remove", "{" + chains + "}"})["removed"], 3);
  EXPECT_EQ(json({"GET", "chains"})["chains"].size(), 0);
  const Call both{"POST", "remove", "{" + chains + R"(, "tenants": ["acme", "never"]})"};
  EXPECT_EQ(json(both)["removed"], 1);
  EXPECT_EQ(json(both)["removed"], 0);
  EXPECT_EQ(send({"GET", "status"}, "acme").status, 401);
}

TEST_F(OperatorApi, BadRequestsNameTheirCause) {
  const std::vector<std::tuple<Call, int, std::string>> cases = {
      {{"POST", "apply", "{"}, 400, "bad JSON"},
      {{"POST", "apply", R"({"chians": []})"}, 400, "chians"},
      {{"POST", "apply", R"({"nodes": [{}]})"}, 400, "register themselves"},
      {{"DELETE", "chains/none"}, 404, "no chain 'none'"},
      {{"DELETE", "chains/chain-0?tenat=other"}, 400, "no parameter 'tenat'"},
      {{"DELETE", "chains/%ff"}, 400, "UTF-8"},
      {{"GET", "chains?after=x"}, 400, "after"},
      {{"GET", "chains?tenant=none"}, 404, "no tenant 'none'"},
      {{"DELETE", "tenants/acme"}, 409, "still has chains"},
      {{"PUT", "retention", R"({"retention": "0"})"}, 400, "forever"},
      {{"PUT", "token", "{}"}, 400, "hash is missing"},
      {{"DELETE", "nodes/witness-0"}, 409, "drain it first"},
      {{"POST", "servers/none/expel"}, 404, "no node is on"},
      {{"POST", "admit", R"({"server": "server-0"})"}, 404, "was expelled"},
      {{"POST", "nodes/none/drain"}, 404, "no node 'none'"},
  };
  for (const auto& [call, status, cause] : cases) {
    const http::Response response = send(call);
    EXPECT_EQ(response.status, status) << call.path;
    EXPECT_THAT(response.body, HasSubstr(cause));
  }
}

TEST_F(OperatorApi, InsertionIsAnsweredOnceInEffectOrNamesTheTapThatItWaitsFor) {
  const auto insert = [&](const std::string& witness) {
    const Json function{{"name", witness}, {"witness", witness}, {"enters", {"a:tx"}}, {"leaves", {"a:rx"}}};
    return json({"POST", "chains/chain-2/functions", function.dump()}).at("waiting_for");
  };
  EXPECT_EQ(insert("witness-1"), Json::array());
  EXPECT_EQ(fleet_.agent("witness-1").directory().find_chain(3)->chain().functions_size(), 2);
  fleet_.process("witness-2").kill();
  EXPECT_EQ(insert("witness-2"), Json({"witness-2"}));
}

TEST_F(OperatorApi, N1072_AnInlineChainIsAnsweredOnceItsTapsHaveSavedItOrNamesThem) {
  const auto add = [&](int number, int server) {
    pb::ApplySpecs specs;
    *specs.add_chains() = chain_spec(number, server);
    specs.set_wait(true);
    return json({"POST", "apply", node::to_json(specs)}).at("waiting_for");
  };
  EXPECT_EQ(add(3, 1), Json::array());
  for (const char* tap : {"tagger-1", "witness-1", "exit-1"})
    EXPECT_NE(fleet_.agent(tap).directory().find_chain(4), nullptr);
  fleet_.set_disk_full("witness-2", true);
  EXPECT_EQ(add(4, 2), Json({"exit-2", "witness-2"}));
}

TEST_F(OperatorApi, RemovalIsAnsweredOnceInEffectOrNamesTheTagger) {
  EXPECT_TRUE(json({"DELETE", "chains/chain-0"})["waiting_for"].empty());
  EXPECT_TRUE(fleet_.held_by("tagger-0")->removed());
  const std::string tagger = fleet_.state()->chain(2)->chain().tagger().node();
  fleet_.process(tagger).kill();
  EXPECT_EQ(
      json({"POST", "remove", R"({"chains": [{"tenant": "acme", "name": "chain-1"}]})"})["waiting_for"][0],
      tagger);
}

TEST_F(OperatorApi, K67_AnExpulsionNamesEveryNodeThatHasNotHeardAndGoesOnTrying) {
  const pb::NodeSpec stolen = fleet_.agent("verifier-1").self();
  const std::string follower = fleet_.leader() == "ledger-4" ? "ledger-3" : "ledger-4";
  for (const std::string& node : {std::string("exit-0"), follower})
    fleet_.world().network().isolate(fleet_.process(node).address());
  fleet_.set_disk_full("verifier-0", true);
  const Call expel{"POST", "servers/server-1/expel"};
  const Json unheard = json(expel).at("waiting_for");
  EXPECT_EQ(unheard, Json({"exit-0", "exit-2", follower, "verifier-0"}));
  for (const char* node : {"tagger-0", "witness-2", "gateway-0"})
    EXPECT_FALSE(fleet_.agent(node).directory().trust().admits(stolen)) << node;

  fleet_.world().network().heal();
  fleet_.set_disk_full("verifier-0", false);
  fleet_.process("exit-2").start();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_FALSE(fleet_.agent("exit-0").directory().trust().admits(stolen));
  EXPECT_EQ(json(expel).at("waiting_for"), Json::array());
}

TEST_F(OperatorApi, K67_ATokensEndNamesEveryGatewayThatHasNotHeard) {
  const Json first = json({"POST", "tenants/acme/rotate-token"});
  EXPECT_EQ(first.at("waiting_for"), Json::array());
  EXPECT_FALSE(fleet_.agent("gateway-0").directory().authenticate("acme", 0));

  json({"POST", "apply", R"({"tenants": [{"name": "a"}, {"name": "b"}]})"});
  fleet_.world().network().isolate(fleet_.process("gateway-0").address());
  for (const Call& call : {Call{"POST", "tenants/acme/rotate-token"},
                           {"DELETE", "tenants/a"},
                           {"POST", "remove", R"({"tenants": ["b"]})"},
                           every_endpoint().back()})
    EXPECT_EQ(json(call).at("waiting_for"), Json({"gateway-0"})) << call.path;
}

TEST_F(OperatorApi, ListsManyChainsInPages) {
  pb::ApplySpecs specs;
  for (int i = 0; i < 600; ++i) *specs.add_chains() = chain_spec(i, i % 3);
  *specs.mutable_chains(2) = watched(chain_spec(2, 0));
  const Json answer = json({"POST", "apply", node::to_json(specs)});
  EXPECT_EQ(answer["added"], 597);
  EXPECT_EQ(answer["unchanged"], 3);
  const Json first = json({"GET", "chains"});
  const Json second = json({"GET", fmt::format("chains?after={}", first["next"].get<int>())});
  EXPECT_EQ(first["chains"].size() + second["chains"].size(), 600);
  EXPECT_EQ(second["next"], 0);
}

TEST_F(OperatorApi, SaysSoWhenTheControllerIsOutOfReach) {
  for (const std::string& ledger : fleet_.ledgers()) fleet_.process(ledger).power_off();
  EXPECT_THAT(send({"POST", "chains/chain-0/rotate-key"}).body, HasSubstr("may or may not"));
  fleet_.world().run_for(kSecond);
  EXPECT_THAT(send({"GET", "chains"}).body, HasSubstr("cannot reach"));
}

Result<pb::ApplySpecs> read(const std::string& text) {
  auto file = io::TomlReader::parse(text, "chains.toml");
  if (!file) return file.error();
  pb::ApplySpecs specs = node::read_specs(*file);
  const Status finished = file->finish();
  return finished ? Result<pb::ApplySpecs>(specs) : finished.error();
}

TEST(ChainFile, ReadsWhatItWrote) {
  pb::ApplySpecs specs;
  specs.add_tenants()->set_name("sjø \"\\");
  pb::ChainSpec& chain = *specs.add_chains() = chain_spec(0, 0);
  chain.set_flows(pb::FLOWS_CHAIN);
  chain.set_max_delay_us(1234);
  chain.mutable_functions(0)->set_may_drop(true);
  chain.mutable_functions(0)->add_allow("nat");
  chain.mutable_functions(0)->add_instances("c:1");
  EXPECT_EQ(read(node::write_specs(specs))->DebugString(), specs.DebugString());

  chain.mutable_functions(0)->clear_instances();
  for (pb::FunctionSpec& function : *chain.mutable_functions()) {
    function.add_enters("fw0:tx");
    function.add_leaves("fw0:rx");
  }
  chain.add_tagger_at("eth1:rx:4789");
  chain.add_exit_at("eth1:tx:4789 from 10.0.0.4 to 10.0.0.5 mac 02:00:00:00:00:05");
  chain.clear_egress_address();
  EXPECT_EQ(read(node::write_specs(specs))->DebugString(), specs.DebugString());
}

TEST(ChainFile, SoDoTheClustersRefusals) {
  pb::ApplySpecs specs;
  for (const int number : {0, 1}) *specs.add_chains() = chain_spec(number, 0);
  const std::string path = ::testing::TempDir() + "refused-chains.toml";
  const std::string text = node::write_specs(specs);
  std::ofstream(path) << text;
  const auto line = 1 + std::ranges::count(text.substr(0, text.rfind("[[chain]]")), '\n');
  const Error refusal = control::about_chain(specs.chains(1), {Code::kInvalid, "there is no such tenant"});
  EXPECT_EQ(node::with_line(refusal, path).message, fmt::format("{}:{}: {}", path, line, refusal.message));
  EXPECT_EQ(node::with_line({Code::kUnavailable, "no leader"}, path).message, "no leader");
  std::filesystem::remove(path);
}

TEST(ChainFile, FaultsNameTheirLine) {
  pb::ApplySpecs specs;
  *specs.add_chains() = chain_spec(0, 0);
  const std::string text = node::write_specs(specs);
  EXPECT_THAT(read(text + "may_dorp = true\n").error().message,
              ::testing::ContainsRegex("toml:15:.*may_dorp"));
  specs.mutable_chains(0)->mutable_functions(0)->set_name("exit");
  EXPECT_THAT(read(node::write_specs(specs)).error().message,
              ::testing::ContainsRegex("toml:2:.*may not be"));
}

}  // namespace
}  // namespace cw::fleet
