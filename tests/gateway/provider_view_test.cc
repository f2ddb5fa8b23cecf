// What the provider sees across tenants: metrics by chain, and the taps of an incident.

#include "gateway/tenant/chain_metrics.h"
#include "gateway/tenant/incident_json.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

class ChainMetrics : public testing::Test, public Cluster {};

TEST_F(ChainMetrics, AreOfTheReadersOwnChains) {
  save(kWeb, {clean(2, 0), tampered(2, 1)});
  save(kSecret, {clean(2, 0)});
  const std::string text = get("/v1/chains?metrics=true")->text;
  for (const char* sample : {R"(clean_packets_total{tenant="acme",chain="web",chain_id="1"} 25)",
                             R"(dropped_packets_total{tenant="acme",chain="web",chain_id="1"} 2)",
                             R"(behind{tenant="acme",chain="voice",chain_id="2"} 1)"})
    EXPECT_THAT(text, testing::HasSubstr(fmt::format("\nchainwitness_chain_{}\n", sample)));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("zeta")));
  EXPECT_THAT(get("/v1/chains?metrics=true&limit=1")->text,
              testing::HasSubstr("\nchainwitness_more_chains 1\n"));
}

TEST(ChainMetricsText, EscapesNamesAndLeavesOutWhatIsUnknown) {
  const Json chain{
      {"id", 7}, {"tenant", "t"}, {"name", "a\"\\\n"}, {"recent", {{"coverage", nullptr}, {"watched", 1}}}};
  const std::string text = tenant::chain_metrics({{"more", false}, {"chains", Json::array({chain})}});
  EXPECT_THAT(text, testing::HasSubstr(R"(recent_watched{tenant="t",chain="a\"\\\n",chain_id="7"} 1)"));
  EXPECT_EQ(std::ranges::count(text, '{'), 1);
}

class IncidentTaps : public testing::Test {
 protected:
  IncidentTaps() {
    chain_.set_version(1);
    chain_.mutable_tagger()->set_node("host1");
    chain_.mutable_tagger()->add_points("vm:rx");
    chain_.mutable_exit()->set_node("host4");
    pb::Function& function = *chain_.add_functions();
    function.set_name("fw");
    function.mutable_witness()->set_name("a");
    function.mutable_witness()->set_node("host2");
    function.add_more_witnesses()->set_name("b");
    function.mutable_more_witnesses(0)->set_node("host3");
    incident_.set_first_time(100 * kSecond);
    incident_.add_findings()->set_where("tagger>fw[b]");
  }

  Json read(bool for_provider = true) const { return tenant::incident_json(chain_, incident_, for_provider); }

  pb::Chain chain_;
  pb::Incident incident_;
};

TEST_F(IncidentTaps, AreThoseAtBothEndsOfItsLink) {
  EXPECT_EQ(read()["taps"], Json::parse(R"([{"at": "tagger", "node": "host1", "points": ["vm:rx"]},
                                            {"at": "fw[b]", "node": "host3"}])"));
}

TEST_F(IncidentTaps, AreNotShownToTheTenant) { EXPECT_FALSE(read(false).contains("taps")); }

TEST_F(IncidentTaps, AreNotTakenFromLaterSettings) {
  chain_.set_version(2);
  chain_.set_changed_at(50 * kSecond);
  EXPECT_TRUE(read().contains("taps"));
  chain_.set_changed_at(200 * kSecond);
  EXPECT_FALSE(read().contains("taps"));
  EXPECT_FALSE(read().contains("settings_version"));
}

TEST_F(IncidentTaps, P30_ASummaryAllowsForASelectorWhereThereMayHaveBeenOne) {
  incident_.mutable_findings(0)->set_kind(static_cast<uint32_t>(Kind::kReroute));
  incident_.mutable_findings(0)->set_where("fw");
  const auto names_selector = [&] {
    return read()["summary"].get<std::string>().find("selector") != std::string::npos;
  };
  EXPECT_FALSE(names_selector());
  chain_.set_version(2);
  EXPECT_TRUE(names_selector());
  chain_.set_version(1);
  chain_.mutable_functions(0)->add_select("not udp port 6093");
  EXPECT_TRUE(names_selector());
}

}  // namespace
}  // namespace cw::node::test
