#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Causes : public testing::Test, public Cluster {
 protected:
  Json incidents(const std::string& query = "") {
    return get("/v1/incidents?limit=1000" + query)->body["incidents"];
  }

  int acknowledge(const Json& id, const std::string& note, const std::string& token = "acme") {
    const auto exchange = send(fmt::format("/v1/incidents/{}/acknowledgement", id.get<std::string>()), token,
                               1, Json{{"note", note}}.dump(), "PUT");
    EXPECT_TRUE(world.run_until([&] { return exchange->status != 0; }, 20 * kSecond));
    return exchange->status;
  }

  // Two packets of so many.
  void lose(uint64_t second, uint32_t packets) {
    Verdict verdict = tampered(2, second);
    verdict.packets = packets;
    save(kWeb, {verdict});
  }
};

TEST_F(Causes, OneDeedOnManyFlowsIsOneIncidentWhileItLasts) {
  for (uint64_t second = 0; second < 100; second += 20) {
    std::vector<Verdict> verdicts;
    for (uint64_t flow = 2; flow < 102; ++flow)
      verdicts.insert(verdicts.end(), {tampered(flow, second, Kind::kModify), clean(flow, second + 1)});
    save(kWeb, verdicts);
  }
  save(kWeb, {tampered(2, 120, Kind::kModify)});
  const Json all = incidents();
  EXPECT_THAT(
      column(all, "summary"),
      ElementsAre("1000 packets altered between firewall and ids (several connections)",
                  "2 packets altered between firewall and ids (UDP 192.0.2.2:1002 > 198.51.100.9:53)"));
  EXPECT_THAT(column(all, "blocks"), ElementsAre(500, 1));
  EXPECT_FALSE(all[0].contains("flow"));
  EXPECT_TRUE(all[1].contains("flow"));
}

TEST_F(Causes, N1561_ABlindTimeIsNotSummedUpAsNoPackets) {
  save(kWeb, {clean(3, 0)});
  Verdict verdict = unverifiable(2, 0, Reason::kTapBlind);
  verdict.intact = false;
  verdict.packets = 0;
  verdict.where = "ids";
  save(kWeb, {verdict});
  EXPECT_THAT(column(incidents(), "summary"),
              ElementsAre("an unknown number of packets unverifiable: tap_blind at ids, contents unknown"));
  verdict.block = verdict.packets = 1;
  save(kWeb, {verdict});
  EXPECT_THAT(column(incidents(), "summary"),
              ElementsAre("1 packet in 2 blocks unverifiable: tap_blind at ids, contents unknown"));
}

TEST_F(Causes, WhatASwitchDoesInItsOwnJobIsMinorAndHidesNothingElse) {
  Verdict verdict = tampered(2, 0);
  verdict.findings = {{.kind = Kind::kDrop, .packets = 5, .where = "ids>exit", .switched = true},
                      {.kind = Kind::kInject, .packets = 1, .where = "ids>exit", .switched = true},
                      {.kind = Kind::kInject, .packets = 1, .where = "ids>exit"}};
  save(kWeb, {verdict});
  const Json minor = incidents("&type=switched");
  EXPECT_THAT(column(minor, "severity"), ElementsAre("minor", "minor"));
  EXPECT_EQ(minor[0]["findings"][0]["switched"], true);
  EXPECT_EQ(minor[0]["chain_drop_rate"], 0);
  EXPECT_THAT(column(incidents("&severity=info"), "type"), ElementsAre("tampering"));
}

TEST_F(Causes, AnotherKindOrPlaceDoesNotHideInAnAcknowledgedOne) {
  save(kWeb, {tampered(2, 0)});
  ASSERT_EQ(acknowledge(incidents()[0]["id"], "congestion"), 200);
  Verdict three = tampered(2, 1);
  three.findings.push_back({Kind::kReroute, 1, "ids"});
  three.findings.push_back({Kind::kDrop, 1, "ids>exit"});
  save(kWeb, {three});
  EXPECT_THAT(column(incidents("&unacknowledged=true"), "type"), ElementsAre("tampering", "drop"));
  EXPECT_THAT(column(incidents(), "blocks"), ElementsAre(2, 1, 1));
}

TEST_F(Causes, AnAcknowledgementEndsWhenTheLossGrowsHeavyAndSoDoesTheIncidentWhenItEases) {
  lose(0, 2010);
  EXPECT_THAT(incidents("&severity=warning"), IsEmpty());
  ASSERT_EQ(acknowledge(incidents()[0]["id"], ""), 200);
  EXPECT_THAT(incidents("&unacknowledged=true"), IsEmpty());
  lose(1, 2);
  EXPECT_THAT(incidents("&severity=warning&unacknowledged=true"), SizeIs(1));
  for (uint64_t second = 10; second < 100; second += 10) lose(second, 100'000);
  EXPECT_THAT(column(incidents(), "severity"), ElementsAre("warning", "info"));
  EXPECT_THAT(column(incidents(), "blocks"), ElementsAre(2, 9));
}

TEST_F(Causes, NotesOutliveGrowthAndARestartOfEveryReplica) {
  save(kWeb, {tampered(2, 0)});
  save(kWeb, {tampered(2, 60)});
  const std::string note = "<b>é\"\n";
  for (const Json& id : column(incidents(), "id")) ASSERT_EQ(acknowledge(id, note), 200);
  save(kWeb, {tampered(3, 61)});
  for (int i = 0; i < kReplicas; ++i) replica(i).restart();
  world.run_for(10 * kSecond);
  save(kWeb, {tampered(4, 62)});
  EXPECT_THAT(column(incidents(), "blocks"), ElementsAre(1, 3));
  for (const Json& incident : incidents()) EXPECT_EQ(incident.at("acknowledged").at("note"), note);
}

TEST_F(Causes, OnlyATenantsOwnIncidentTakesANote) {
  save(kWeb, {tampered(2, 0)});
  const Json id = incidents()[0]["id"];
  EXPECT_EQ(acknowledge(id, "", "zeta"), 404);
  EXPECT_EQ(acknowledge("1.77", ""), 404);
  EXPECT_EQ(acknowledge("x", ""), 400);
  EXPECT_EQ(acknowledge(id, std::string(1001, 'x')), 400);
  EXPECT_THAT(incidents("&unacknowledged=true"), SizeIs(1));
}

}  // namespace
}  // namespace cw::node::test
