#include "control/chain_settings.h"
#include "control/instances.h"
#include "setup/chain_file.h"
#include "tests/control/fixture.h"

namespace cw::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kFile = R"([[chain]]
tenant = "acme"
name = "web"
vni = 100
tagger = "tagger-1"
tagger_at = ["edge:rx"]
exits = [{ name = "a", node = "exit-1", at = ["edge:tx mac 02:00:00:00:00:01"] }]
exit_routed = true
select = ["not vrrp"]
[[chain.function]]
name = "fw"
select = ["tcp"]
witnesses = [
  { name = "a", node = "witness-1", enters = ["fw:tx mac 02:00:00:00:00:02"], leaves = ["fw:rx"] },
  { name = "b", node = "witness-2", enters = ["fw2:tx mac 02:00:00:00:00:03"], leaves = ["fw2:rx"] },
]
[[chain.function]]
name = "ids"
witness = "witness-3"
enters = ["sensor:tx"]
mirror = true
)";

Result<pb::ApplySpecs> read(std::string text, std::string_view from = "", std::string_view to = "") {
  auto file = io::TomlReader::parse(text.replace(text.find(from), from.size(), to), "f");
  if (!file) return file.error();
  pb::ApplySpecs specs = node::read_specs(*file);
  if (const Status whole = file->finish(); !whole) return whole.error();
  return specs;
}

pb::Chain resolved(const pb::ChainSpec& spec) {
  pb::NodeSpec node;
  return *resolve(spec, [&](const std::string& name) {
    node.set_role(name[0] == 't'   ? pb::NodeSpec::TAGGER
                  : name[0] == 'w' ? pb::NodeSpec::WITNESS
                                   : pb::NodeSpec::EXIT);
    return &node;
  });
}

TEST(Networks, AListedChainReadsBackAsItWas) {
  const pb::Chain chain = resolved(read(kFile)->chains(0));
  pb::ApplySpecs listed;
  *listed.add_chains() = spec_of(chain);
  EXPECT_EQ(resolved(read(node::write_specs(listed))->chains(0)).DebugString(), chain.DebugString());
}

TEST(Networks, AMistakeIsRefusedWithItsLine) {
  for (const auto& [from, to, line, cause] : {
           std::array{"fw2:rx", "fw2:up", "f:15:", "instance 'b' of function 'fw': leaves"},
           {R"(name = "b", )", "", "f:15:", "name: is missing"},
           {R"(, leaves = ["fw2:rx"])", "", "f:15:", "both enters and leaves"},
           {R"(name = "b")", R"(name = "a")", "f:1:", "two instances are named 'a'"},
           {R"(name = "b")", R"(name = "b]")", "f:1:", "may not contain"},
           {"witness-2", "witness-1", "f:1:", "listed twice"},
           {"witness-2", "witness-3", "f:1:", "used twice"},
           {"exit_routed = true", R"(exit = "exit-2")", "f:1:", "give only one form"},
           {R"(tagger_at = ["edge:rx"])", "", "f:1:", "needs every tap in the kernel"},
           {R"(["tcp"])", R"(["tcp or udp"])", "f:12:", "is none of"},
           {"not vrrp", "not port 0", "f:9:", "from 1 to 65535"},
           {"mirror = true", "mirror = true\nmay_drop = true", "f:1:", "is on a mirror"},
           {"sensor:tx", "sensor:tx mac 02:00:00:00:00:09", "f:1:", "takes no mac"},
           {"not vrrp\"]\n[[chain.function]]", "port 80\"]\n[[chain.function]]\nallow = [\"nat\"]",
            "f:1:", "may change whether"},
           {"edge:rx", "edge:rx back", "f:1:", "each need a point without back"},
           {"edge:rx", R"(edge:rx", "far:rx back)", "f:1:", "the way back needs an exit"},
           {"sensor:tx", "sensor:tx back", "f:1:", "function 'ids' has a back point, and no tagger has"},
           {"fw2:rx", R"(fw2:rx", "fw3:rx back)", "f:1:", "with back in every enters and leaves"},
           {R"(select = ["tcp"])", R"(allow = ["send"])", "f:12:", "needs a selector"},
           {R"(select = ["tcp"])", R"(allow = ["nat prot 6"])", "f:12:", "is none of"},
           {R"(select = ["tcp"])", R"(allow = ["nat tcp", "nat"])", "f:12:", "narrows nothing"},
           {R"(select = ["tcp"])", R"(allow = ["nat", "drop port 80"])", "f:12:", "may change whether"},
       }) {
    const auto specs = read(kFile, from, to);
    ASSERT_FALSE(specs) << to;
    EXPECT_THAT(specs.error().message, testing::AllOf(testing::StartsWith(line), HasSubstr(cause)));
  }
}

TEST(Networks, EveryChangeIsDescribedAndOnlyThoseOfInstancesKeepTheLogs) {
  const pb::Chain before = resolved(read(kFile)->chains(0));
  for (const auto& [from, to, description, keeps_logs] : {
           std::tuple{R"("b", node = "witness-2)", R"("c", node = "witness-4)",
                      "instance 'c' of function 'fw' joined, instance 'b' of function 'fw' left", true},
           {R"("b", node)", R"("c", node)", "instance 'c' of function 'fw' got its name", true},
           {"fw2:rx", "fw3:rx", "instance 'b' of function 'fw' moved", false},
           {"witness-3", "witness-4", "function 'ids' moved", false},
           {"exit_routed = true", "", "the link to exit is no longer routed", false},
           {R"(select = ["tcp"])", "", "function 'fw' now gets all traffic", false},
           {R"(name = "fw")", "name = \"fw\"\nallow = [\"send tcp port 443\", \"trailer\"]",
            "function 'fw' may now send only for 'tcp port 443', function 'fw' may now add trailers", false},
           {"not vrrp", "vlan 7", "the chain now watches 'vlan 7'", false},
       }) {
    pb::Chain after = resolved(read(kFile, from, to)->chains(0));
    EXPECT_EQ(describe_change(before, after), description);
    pb::ChainRecord record;
    *record.mutable_chain() = before;
    number_instances(record, after);
    EXPECT_EQ(only_instances_differ(before, after), keeps_logs) << description;
  }
}

TEST(Networks, AnInstanceThatHasLeftKeepsItsNumberWhileItsLogMayBeRead) {
  pb::ChainRecord record;
  *record.mutable_chain() = *record.add_earlier() = resolved(read(kFile)->chains(0));
  record.mutable_chain()->mutable_functions(0)->clear_more_witnesses();
  for (const auto& [node, number] : {std::pair("witness-2", 1), {"witness-4", 2}}) {
    pb::Chain after = resolved(read(kFile, "witness-2", node)->chains(0));
    number_instances(record, after);
    EXPECT_EQ(after.functions(0).more_witnesses(0).instance(), number) << node;
  }
}

TEST(Networks, N2743_ATaggerKeepsItsNumberOnANewPath) {
  pb::ChainRecord record;
  pb::Chain after = *record.mutable_chain() = resolved(read(kFile)->chains(0));
  record.mutable_chain()->mutable_tagger()->set_instance(5);
  after.mutable_functions()->RemoveLast();
  number_instances(record, after);
  EXPECT_EQ(after.tagger().instance(), 5);
}

TEST(Networks, ChainsShareAPlainPointOnlyIfTheirSelectorsKeepThemApart) {
  fleet::Started fleet({.servers = 6}, 0);
  int chains = 0;
  const auto add = [&](const std::vector<std::string>& selectors) {
    pb::ChainSpec spec = fleet::watched(fleet::chain_spec(0, 0));
    spec.set_vni(++chains);
    spec.set_name(std::to_string(chains));
    spec.set_tagger_at(0, "trunk:rx");
    spec.mutable_select()->Add(selectors.begin(), selectors.end());
    const auto added = fleet.apply(spec);
    return added ? "" : added.error().message;
  };
  EXPECT_EQ(add({"vlan 7"}), "");
  EXPECT_EQ(add({"vlan 8 net 10.1.0.0/16", "not vrrp"}), "");
  EXPECT_EQ(add({"tcp vlan 8 net 10.2.0.0/16"}), "");
  EXPECT_THAT(add({"vlan 8 net 10.1.2.0/24"}),
              testing::ContainsRegex("trunk:rx vlan 8 net 10.1.2.0/24 .* chain '2'"));
  EXPECT_THAT(add({"net 10.3.0.0/16"}), HasSubstr("belongs to chain '1'"));
  EXPECT_THAT(add({"vlan 9", "udp"}), HasSubstr("belongs to chain '1'"));
}

TEST(Networks, APointMayNotNameAnotherChainsVni) {
  fleet::Started fleet({.servers = 6}, 0);
  pb::ChainSpec spec = fleet::watched(fleet::chain_spec(0, 0));
  spec.set_tagger_at(0, "tep:rx:6081");
  ASSERT_TRUE(fleet.apply(spec));
  spec.set_tagger_at(0, fmt::format("tep:rx:6081 vni {}", spec.vni()));
  spec.set_vni(spec.vni() + 1);
  spec.set_name("second");
  EXPECT_THAT(fleet.apply(spec).error().message, HasSubstr(spec.tagger_at(0) + " of tap"));
}

TEST(Networks, InstancesKeepTheirNumbersAndTheChainItsVersion) {
  fleet::Started fleet({.servers = 6}, 0);
  pb::ChainSpec spec = fleet::watched(fleet::chain_spec(0, 0));
  ASSERT_TRUE(fleet.apply(spec));
  const std::string point = spec.exit_at(0);
  spec.clear_exit();
  spec.clear_exit_at();
  const auto list = [&](const std::vector<int>& servers) {
    spec.clear_exits();
    for (const int server : servers) {
      pb::InstanceSpec& exit = *spec.add_exits();
      exit.set_name(std::to_string(server));
      exit.set_node(fleet::chain_spec(0, server).exit());
      exit.add_at(point);
    }
    EXPECT_TRUE(fleet.apply(spec));
    fleet.world().run_for(5 * kSecond);
    const pb::Chain& held = *fleet.held_by(spec.exits(0).node());
    EXPECT_EQ(held.version(), 1);
    std::vector<uint32_t> numbers;
    for (const pb::Tap* tap : taps_at(held, exit_stage(held))) numbers.push_back(tap->instance());
    return numbers;
  };
  EXPECT_THAT(list({1, 0}), ElementsAre(1, 0));
  EXPECT_THAT(list({2, 1}), ElementsAre(2, 1));
  EXPECT_THAT(list({3, 2}), ElementsAre(3, 2));  // These verifiers never catch up.
  EXPECT_EQ(fleet.held_by(spec.tagger())->instances_version(), 3);
  EXPECT_EQ(fleet.held_by(fleet::chain_spec(0, 0).exit()), nullptr);
}

}  // namespace
}  // namespace cw::control
