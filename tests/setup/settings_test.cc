#include <gmock/gmock.h>

#include "os/files.h"
#include "os/temp_folder.h"
#include "setup/settings_file.h"

namespace cw::node {
namespace {

using testing::HasSubstr;

class SettingsTest : public testing::Test {
 protected:
  Result<Settings> read(std::string_view text) {
    EXPECT_TRUE(io::write_file(folder_.path() / "cluster.toml", text, io::Sync::kNo));
    return read_settings(folder_.path() / "cluster.toml");
  }

  std::string fault_in(std::string_view text) {
    const auto settings = read(text);
    return settings ? "" : settings.error().message;
  }

  io::TempFolder folder_;
};

TEST_F(SettingsTest, TheDefaultIsAWholeClusterInItsOwnFolder) {
  const auto settings = read(default_settings_text(9000));
  ASSERT_TRUE(settings) << settings.error().message;
  EXPECT_EQ(settings->nodes.size(), 13);
  EXPECT_EQ(settings->find("ledger-5")->port, 9412);
  EXPECT_EQ(settings->find("gateway-1")->api_url(), "http://127.0.0.1:9502");
  EXPECT_TRUE(equivalent(settings->data.root, folder_.path()));
  EXPECT_EQ(settings->chains.size(), 1);
}

TEST_F(SettingsTest, ATildeIsNotTakenForAFoldersName) {
  EXPECT_THAT(fault_in("\ndata_dir = \"~/data\"\n[[node]]\nrole = \"ledger\"\n"),
              testing::AllOf(HasSubstr(":2:"), HasSubstr("write the whole path")));
}

TEST_F(SettingsTest, SeveralMachinesWithNoSpareGetOneBesideEachLedgerNode) {
  const std::string text = R"(node = [
    {role = "exit", host = "edge"},
    {role = "verifier", host = "edge"},
    {role = "ledger", host = "store", zone = "east"},
  )";
  const auto settings = read(text + "]");
  ASSERT_TRUE(settings) << settings.error().message;
  ASSERT_EQ(settings->nodes.size(), 4);
  EXPECT_EQ(settings->find("ledger-spare")->spec().host(), "store");
  EXPECT_EQ(settings->find("ledger-spare")->spec().zone(), "east");
  EXPECT_EQ(read(text + R"({name = "own", role = "verifier", host = "pool"}])")->nodes.size(), 4);

  const auto identity = settings->data.identity("ledger-spare");
  std::filesystem::create_directories(identity.parent_path());
  ASSERT_TRUE(io::write_file(identity, ""));
  EXPECT_EQ(read(text + R"({name = "own", role = "verifier", host = "pool"}])")->nodes.size(), 5) << "N2844";
}

TEST_F(SettingsTest, ThePackagedExampleIsSound) {
  const auto settings = read_settings(CW_SOURCE_DIR "/packaging/fleet.toml");
  ASSERT_TRUE(settings) << settings.error().message;
  EXPECT_EQ(settings->find("edge-tagger")->spec().packet_address(), "edge.example:4789");
}

TEST_F(SettingsTest, CrlfAndAByteOrderMarkChangeNothing) {
  std::string saved = "\xEF\xBB\xBF";
  for (const char c : default_settings_text(9000)) saved += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(read(saved)->nodes, read(default_settings_text(9000))->nodes);
}

TEST_F(SettingsTest, AGatewayOffLoopbackListensEverywhereWithTls) {
  const auto settings = read(R"(node = [{role = "gateway", host = "2001:db8::1"}])");
  EXPECT_EQ(settings->nodes[0].listen, "::");
  EXPECT_EQ(settings->nodes[0].api_url(), "https://[2001:db8::1]:7602");
}

TEST_F(SettingsTest, ACountShiftsEveryPort) {
  const auto settings =
      read(R"(node = [{role = "exit", name = "x", count = 2, port = 100, packet_port = 200}])");
  EXPECT_EQ(settings->find("x-2")->metrics_port, 104);
  EXPECT_EQ(settings->find("x-2")->packet_port, 203);
}

TEST_F(SettingsTest, WrittenNodesReadBackTheSame) {
  NodeSettings odd = make_node("w", Role::kWitness, "edge", 4000);
  odd.server = "rack \"7\"";
  odd.return_port = 4790;
  odd.capacity_pps = 5;
  const std::vector nodes{odd, make_node("g", Role::kGateway, "edge", 5000)};
  const auto settings = read(format_nodes(nodes, {"a:1"}));
  EXPECT_EQ(settings->nodes, nodes);
  EXPECT_THAT(settings->control, testing::ElementsAre("a:1"));
}

TEST_F(SettingsTest, EachFaultIsNamed) {
  const std::pair<const char*, const char*> cases[] = {
      {"replicsa = 3", "cluster.toml:1: unknown key \"replicsa\""},
      {"[[node]]\nrole = 'exit'\nprot = 1", "cluster.toml:3: unknown key \"prot\""},
      {"[[node]]\nrole = 'exti'", "\"exti\" is not a role"},
      {"[[node]]\nname = 'a'", "role: is missing"},
      {"", "has no [[node]]"},
      {"node = [{role = 'exit', name = '../a'}]", "cannot name a node"},
      {"node = [{role = 'exit', host = 'a:7'}]", "\"a:7\" is not a host"},
      {"node = [{role = 'exit', host = '0.0.0.0'}]", "belongs in `listen`"},
      {"node = [{role = 'exit'}, {role = 'exit'}]", "two nodes are named exit"},
      {"node = [{role = 'exit'}, {role = 'exit', name = 'b'}]", "exit and b both use TCP port 7300"},
      {"node = [{role = 'exit', port = 65530, count = 3}]", "count: expected a whole number from 1 to 2"},
      {"node = [{role = 'gateway', api_key = 'k'}]", "go together"},
      {"control = ['a']\nnode = [{role = 'exit'}]", "'a' is not an address"},
  };
  for (const auto& [text, fault] : cases) EXPECT_THAT(fault_in(text), HasSubstr(fault)) << text;
}

}  // namespace
}  // namespace cw::node
