#include "setup/invited_nodes.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "setup/settings.h"

namespace cw::node {
namespace {

using testing::UnorderedElementsAre;

class InvitedNodes : public testing::Test {
 protected:
  void add(const std::string& name, Role role, uint16_t port, uint32_t capacity_pps = 0) {
    NodeSettings node = make_node(name, role, "10.0.0.1", port);
    node.server = "s1";
    node.capacity_pps = capacity_pps;
    known_.push_back(node.spec());
  }

  void add_listed_server() {
    add("in", Role::kTagger, 7100);
    add("fw", Role::kWitness, 7200);
    add("judge", Role::kVerifier, 7450, 500);
  }

  std::vector<std::string> invite(const std::string& request) {
    pb::InviteRequest asked;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(request, &asked));
    const auto holder = invited_holder("s1", known_, asked);
    if (!holder) return {holder.error().message};
    std::vector<std::string> nodes;
    for (const pb::Identity::Node& node : holder->nodes())
      nodes.push_back(
          fmt::format("{} {}:{} {}", node.name(), holder->host(), node.port(), node.capacity_pps()));
    return nodes;
  }

  std::vector<pb::NodeSpec> known_;
};

TEST_F(InvitedNodes, OfANewServerAreOneOfEachRole) {
  EXPECT_THAT(invite("capacity_pps: 7"), UnorderedElementsAre("tagger-s1 s1:7100 0", "witness-s1 s1:7200 0",
                                                              "exit-s1 s1:7300 0", "verifier-s1 s1:7400 7"));
}

TEST_F(InvitedNodes, V501_OfAKnownServerAreThoseThatItHas) {
  add_listed_server();
  for (const char* request : {"", "nodes { role: 'tagger' } nodes { name: 'judge' role: 'verifier' }"}) {
    EXPECT_THAT(invite(request),
                UnorderedElementsAre("in 10.0.0.1:7100 0", "fw 10.0.0.1:7200 0", "judge 10.0.0.1:7450 500"));
  }
}

TEST_F(InvitedNodes, V501_AreAddedToThoseOnPortsThatAreFree) {
  add_listed_server();
  EXPECT_THAT(invite("nodes { name: 'ids' role: 'witness' } nodes { role: 'exit' }"),
              UnorderedElementsAre("in 10.0.0.1:7100 0", "fw 10.0.0.1:7200 0", "judge 10.0.0.1:7450 500",
                                   "ids 10.0.0.1:7203 0", "exit-s1 10.0.0.1:7300 0"));
}

TEST_F(InvitedNodes, V501_ChangeOnlyInWhatIsAsked) {
  add_listed_server();
  EXPECT_THAT(invite("host: 'new' capacity_pps: 900 nodes { name: 'fw' role: 'witness' port: 7230 }"),
              UnorderedElementsAre("in new:7100 0", "fw new:7230 0", "judge new:7450 900"));
}

TEST_F(InvitedNodes, MayNotTakeAPresentNodesPort) {
  add_listed_server();
  EXPECT_THAT(invite("nodes { name: 'ids' role: 'witness' port: 7200 }"),
              testing::ElementsAre(testing::HasSubstr("both use")));
}

}  // namespace
}  // namespace cw::node
