// Whether an answer that looks whole is so.

#include <gtest/gtest-spi.h>

#include <sstream>

#include "base/text.h"
#include "gateway/tenant/export_format.h"
#include "gateway/tenant/limits.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Claims : public testing::Test, public Cluster {
 protected:
  Claims() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_export_key(std::string(Key::kSize, 's'));
    directory.apply(update);
    claim(kWeb);
    claim(kVoice);
  }

  Nanos wall() { return gateway(0).wall(); }

  static Verdict at(Nanos time, Verdict verdict) {
    verdict.first_time = verdict.last_time = time / kMicrosecond * kMicrosecond;
    return verdict;
  }

  tenant::ExportSummary exported(const std::string& query) {
    const auto answer = send("/v1/chains/web/export?" + query);
    EXPECT_TRUE(world.run_until([&] { return answer->ended; }, 10 * kSecond));
    std::istringstream in(answer->text);
    const auto next = [&](std::string& line) { return static_cast<bool>(std::getline(in, line)); };
    return *tenant::check_export(next, std::nullopt);
  }

  std::vector<std::string> shortfalls(const std::string& query) { return exported(query).shortfalls(); }

  void save_a_minute_ago(const std::vector<Verdict>& verdicts) {
    save(kWeb, verdicts);
    world.run_for(60 * kSecond);
  }

  void expire_all() {
    retention = 20 * kSecond;
    world.run_for(70 * kSecond);
    retention = 0;
  }

  void cut_ledgers_off(bool cut) {
    world.network().filter = [cut](const sim::Packet& packet) {
      return cut && packet.from == "gateway:0" ? kForever : 0;
    };
  }
};

TEST_F(Claims, AnExportIsNotWholeWhileABlockOfItsPeriodMayBeOpen) {
  const std::string period = "until=" + format_time(wall() - 1400 * kMillisecond);
  EXPECT_THAT(shortfalls(period), ElementsAre(HasSubstr("no verdict yet")));
  world.run_for(2 * kSecond);
  EXPECT_THAT(shortfalls(period), IsEmpty());
}

TEST_F(Claims, N72_NoStepOfTheTaggersClockMakesAnExportWholeThatLacksABlockOfItsPeriod) {
  uint64_t block = 0;
  for (const Nanos step : {3600 * kSecond, -40 * kSecond}) {
    world.run_for(100 * kSecond);
    const Nanos happened = wall();
    const std::string period =
        fmt::format("since={}&until={}", format_time(happened - kSecond), format_time(happened + kSecond));
    save(kWeb, {at(happened + step, clean(2, block++))});
    EXPECT_THAT(shortfalls(period), SizeIs(1));
    save(kWeb, {at(happened + step, tampered(2, block++))});
    world.run_for(10 * kSecond);
    EXPECT_THAT(shortfalls(period), IsEmpty());
    EXPECT_EQ(exported(period).tampered, 1);
  }
}

TEST_F(Claims, AnExportIsWholeOnlyAsFarAsTheLedgersClockHasGot) {
  gateway(0).step_wall(40 * kSecond);
  EXPECT_THAT(shortfalls("until=" + format_time(wall() - 10 * kSecond)), SizeIs(1));
  EXPECT_THAT(shortfalls("until=" + format_time(wall() - 50 * kSecond)), IsEmpty());
  EXPECT_THAT(shortfalls("until=10s"), IsEmpty());
}

TEST_F(Claims, ExpiryIsToldOfEveryPeriodThatItTouchesAndOfNoOther) {
  const Nanos old = wall();
  save(kWeb, {at(old, tampered(2, 0))});
  expire_all();
  Verdict long_gap = at(wall(), unverifiable(kPoolFlow, 1));
  long_gap.first_time = old;
  save(kWeb, {at(wall(), clean(2, 1)), long_gap});
  const std::string then =
      fmt::format("since={}&until={}", format_time(old - kSecond), format_time(old + kSecond));
  EXPECT_THAT(shortfalls(then), ElementsAre(HasSubstr("expired")));
  EXPECT_THAT(shortfalls("since=10s"), IsEmpty());
  for (const std::string path : {"/v1/chains/web/verdicts?", "/v1/incidents?"}) {
    EXPECT_EQ(get(path + then)->body["expired"], true);
    EXPECT_EQ(get(path + "since=10s")->body["expired"], false);
  }
  EXPECT_EQ(get("/v1/chains/web/flows")->body["expired"], true);
}

TEST_F(Claims, ADurationCountsBackOnTheLedgersClock) {
  constexpr Nanos kSkew = -300 * kSecond;
  save(kWeb, {at(wall() + kSkew, tampered(2, 0))});
  world.run_for(90 * kSecond);
  save(kWeb, {at(wall() + kSkew, tampered(3, 0))});
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=1m")->body["verdicts"], SizeIs(1));
  EXPECT_THAT(get("/v1/incidents?since=1m")->body["incidents"], SizeIs(1));
  EXPECT_THAT(get("/v1/incidents?until=1m&last=5")->body["incidents"], SizeIs(1));

  const auto verdicts = send("/v1/chains/web/verdicts?since=1m&follow=true");
  const auto incidents = send("/v1/incidents?since=1m&follow=true");
  world.run_for(2 * kSecond);
  save(kWeb, {at(wall() + kSkew, tampered(4, 0))});
  world.run_for(kSecond);
  EXPECT_THAT(verdicts->lines_with("sequence"), SizeIs(2));
  EXPECT_THAT(incidents->lines_with("id"), SizeIs(2));
}

TEST_F(Claims, APeriodThatEndsBeforeItBeginsIsRefused) {
  for (const std::string path : {"/v1/chains/web/verdicts", "/v1/incidents"})
    EXPECT_EQ(get(path + "?since=1m&until=1h")->status, 400);
}

TEST_F(Claims, AFindingThatNamesNoConnectionMayBeOfAny) {
  Verdict many = tampered(kPoolFlow, 0);
  many.findings.push_back({Kind::kModify, 44, "ids"});
  Verdict own = clean(2, 0);
  own.connection = connection_of(2);
  save(kWeb, {many, tampered(kPoolFlow, 1), own});
  const auto sequences = [&](const std::string& rest, const char* member) {
    return column(get("/v1/chains/web/" + rest)->body[member], "sequence");
  };
  EXPECT_THAT(sequences("verdicts?ip=192.0.2.2", "verdicts"), ElementsAre(0, 2));
  EXPECT_THAT(sequences("verdicts?pool=true", "verdicts"), ElementsAre(0, 1));
  EXPECT_THAT(
      sequences("connection?src_ip=192.0.2.2&src_port=1002&dest_ip=198.51.100.9&dest_port=53&proto=UDP",
                "findings"),
      ElementsAre(0));
}

TEST_F(Claims, ARestoresLossIsToldWhateverTheFilter) {
  Verdict record = at(wall(), unverifiable(kPoolFlow, 0, Reason::kVerdictsLost));
  record.open_ended = true;
  save(kWeb, {record});
  for (const std::string path :
       {"/v1/chains/web/verdicts?flow=0000000000000bad-2", "/v1/incidents?type=tampering"}) {
    EXPECT_EQ(get(path)->body["lost"], true);
    EXPECT_FALSE(get(path + "&since=" + format_time(record.last_time + kSecond))->body.contains("lost"));
  }
}

TEST_F(Claims, ReadsFailWhileNoGroupAnswers) {
  cut_ledgers_off(true);
  EXPECT_EQ(get("/v1/incidents")->status, 503);
  EXPECT_EQ(get("/v1/chains")->status, 503);
}

TEST_F(Claims, AStreamOpenedInAnOutageGivesNewsAndNoHistory) {
  save_a_minute_ago({at(wall(), own_incident(2, 0)), at(wall(), own_incident(3, 0))});
  cut_ledgers_off(true);
  const auto none = send("/v1/incidents?follow=true&last=0");
  const auto one = send("/v1/incidents?follow=true&last=1");
  const auto two = send("/v1/incidents?follow=true&last=2");
  world.run_for(kSecond);
  EXPECT_THAT(none->lines_with("status"), testing::Not(IsEmpty()));
  world.run_for(3 * kSecond);
  save(kWeb, {at(wall(), own_incident(4, 0))});
  cut_ledgers_off(false);
  world.run_for(10 * kSecond);
  EXPECT_THAT(column(none->lines_with("id"), "id"), ElementsAre("1.2"));
  EXPECT_THAT(column(one->lines_with("id"), "id"), ElementsAre("1.1", "1.2"));
  EXPECT_THAT(column(two->lines_with("id"), "id"), ElementsAre("1.0", "1.1", "1.2"));
}

TEST_F(Claims, AStreamThatFindsItsLastOnesLateGivesAllSinceItWasAsked) {
  save_a_minute_ago({at(wall(), own_incident(2, 0))});
  cut_ledgers_off(true);
  const auto stream = send("/v1/incidents?follow=true&last=1");
  world.run_for(4 * kSecond);
  save(kWeb, {at(wall(), own_incident(3, 0)), at(wall(), own_incident(4, 0))});
  save(kWeb, {at(wall() - 50 * kSecond, own_incident(5, 0))});  // An older one that is saved late hides none.
  cut_ledgers_off(false);
  world.run_for(10 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"),
              testing::UnorderedElementsAre("1.0", "1.1", "1.2", "1.3"));
}

TEST_F(Claims, AStreamWhoseFirstReadIsSlowGivesAllSinceItWasAsked) {
  save_a_minute_ago({at(wall(), own_incident(2, 0))});
  world.network().filter = [](const sim::Packet& packet) {
    return packet.from == "gateway:0" ? 1200 * kMillisecond : 0;
  };
  const auto stream = send("/v1/incidents?follow=true&last=1");
  world.run_for(700 * kMillisecond);
  cut_ledgers_off(false);
  save(kWeb, {at(wall(), own_incident(3, 0)), at(wall(), own_incident(4, 0))});
  world.run_for(10 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"), ElementsAre("1.0", "1.1", "1.2"));
}

TEST_F(Claims, AReaderThatHasWaitedGetsAllSinceItFirstTried) {
  save_a_minute_ago({at(wall(), own_incident(2, 0))});
  std::vector<Verdict> news(2'500);
  for (uint64_t i = 0; i < news.size(); ++i)
    news[i] =
        at(wall() + (i % 2 == 0 ? 0 : 31 * kSecond), own_incident(3, 2 * i));  // Or they would be folded.
  save(kWeb, news);
  save(kVoice, {at(wall(), own_incident(2, 0))});
  world.run_for(10 * kSecond);
  for (const std::string last : {"0", "2"}) {
    const auto stream = send("/v1/incidents?follow=true&waited=20s&last=" + last);
    world.run_for(5 * kSecond);
    EXPECT_EQ(stream->lines_with("id").size(), news.size() + (last == "0" ? 1 : 2)) << last;
  }
  EXPECT_EQ(get("/v1/incidents?waited=20s")->status, 400);
}

TEST_F(Claims, AReaderFromAnOutageHasNoCursorAndGetsNewsElsewhere) {
  save_a_minute_ago({at(wall(), own_incident(2, 0))});
  gateway(0).step_wall(600 * kSecond);
  cut_ledgers_off(true);
  const auto first = send("/v1/incidents?follow=true&last=0");
  world.run_for(8 * kSecond);
  EXPECT_FALSE(first->lines_with("status").back()["status"].contains("cursor"));
  first->ended = true;
  save(kWeb, {own_incident(3, 0)});
  world.run_for(8 * kSecond);
  const auto second = send("/v1/incidents?follow=true&last=0&waited=16s", "acme", 1);
  world.run_for(3 * kSecond);
  save(kWeb, {own_incident(4, 0)});
  world.run_for(3 * kSecond);
  EXPECT_THAT(column(second->lines_with("id"), "id"), ElementsAre("1.1", "1.2"));
  EXPECT_TRUE(second->lines_with("status").back()["status"].contains("cursor"));
}

TEST_F(Claims, AnEarlierReleasesCursorFromAnOutageSkipsNothing) {
  save(kWeb, {own_incident(2, 0)});
  EXPECT_THAT(get("/v1/incidents?cursor=0_1-t1900000000000")->body["incidents"], SizeIs(1));
}

TEST_F(Claims, AStreamOpenedInAnOutageGivesNewsThatAnUnseenClockDated) {
  save(kWeb, {at(wall(), own_incident(2, 0))});
  world.run_for(20 * kSecond);
  cut_ledgers_off(true);
  const auto stream = send("/v1/incidents?follow=true&last=0");
  world.run_for(8 * kSecond);
  save(kWeb, {at(wall() - 3600 * kSecond, own_incident(3, 0))});
  cut_ledgers_off(false);
  world.run_for(10 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"), ElementsAre("1.1"));
}

TEST_F(Claims, AStreamOpenedInAnOutageGivesNewsFromBeforeAStepForward) {
  constexpr Nanos kSkew = -3600 * kSecond;
  save(kWeb, {at(wall() + kSkew, own_incident(2, 0))});
  world.run_for(20 * kSecond);
  cut_ledgers_off(true);
  const auto stream = send("/v1/incidents?follow=true&last=0");
  world.run_for(8 * kSecond);
  save(kWeb, {at(wall() + kSkew, own_incident(3, 0))});
  cut_ledgers_off(false);
  world.run_for(10 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"), ElementsAre("1.1"));
}

TEST_F(Claims, ARestoresLossIsToldOnAFastTaggersClock) {
  constexpr Nanos kSkew = 300 * kSecond;
  world.run_for(700 * kSecond);
  const Nanos restored = wall() / kSecond * kSecond;
  const auto gap = [](Reason reason, Nanos first, Nanos last) {
    return Verdict{.log = kLog, .first_time = first, .last_time = last, .reason = reason, .open_ended = true};
  };
  save(kWeb, {at(restored - 900 * kSecond, clean(2, 0)), gap(Reason::kVerdictsLost, restored, restored),
              gap(Reason::kSettingsChanged, restored + kSkew - 20 * kSecond, restored + kSkew)});
  world.run_for(20 * kSecond);
  save(kWeb, {at(wall() + kSkew, clean(3, 0))});
  for (const std::string path :
       {"/v1/chains/web/verdicts?verdict=tampered", "/v1/incidents?type=tampering"}) {
    EXPECT_EQ(get(path + "&since=1m")->body["lost"], true);
    EXPECT_FALSE(get(path + "&since=10s")->body.contains("lost"));
  }
  EXPECT_THAT(shortfalls("since=1m"), ElementsAre(HasSubstr("restored")));
  EXPECT_THAT(shortfalls("since=10s"), IsEmpty());
  EXPECT_THAT(shortfalls("until=10m"), IsEmpty());
}

TEST_F(Claims, AStreamFindsItsLastIncidentsHoweverFarBack) {
  save(kWeb, {own_incident(2, 0, Kind::kModify)});
  std::vector<Verdict> verdicts;
  for (uint64_t block = 1; block < 12'000; ++block) verdicts.push_back(own_incident(2, 2 * block));
  save(kWeb, verdicts);
  get("/v1/incidents?last=0");  // The gateway finds the leaders.
  world.network().filter = [](const sim::Packet& packet) {
    return packet.from == "gateway:0" ? 600 * kMillisecond : 0;
  };
  ASSERT_THAT(get("/v1/incidents?last=1&type=tampering")->body["incidents"], IsEmpty());
  const auto stream = send("/v1/incidents?last=1&type=tampering&follow=true");
  world.run_for(15 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"), ElementsAre("1.0"));
}

TEST_F(Claims, AReaderOfIncidentsByNameStaysWithTheName) {
  const std::string cursor = get("/v1/incidents?chain=web&last=0")->body["cursor"];
  const auto stream = send("/v1/incidents?chain=web&follow=true");
  save(kWeb, {own_incident(2, 0)});
  constexpr ChainId kHeir = 9;
  directory.add_chain(kHeir, "acme", "web", group_of(kHeir));
  save(kHeir, {own_incident(2, 1)});
  save(kVoice, {own_incident(2, 2)});
  world.run_for(2 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "id"), ElementsAre("1.0", "9.0"));
  EXPECT_THAT(column(get("/v1/incidents?chain=web&cursor=" + cursor)->body["incidents"], "id"),
              ElementsAre("1.0", "9.0"));
  EXPECT_THAT(column(get("/v1/incidents?chain=web")->body["incidents"], "id"), ElementsAre("9.0"));
}

TEST_F(Claims, AChangeOfSettingsIsFoundByItsOwnTimeAndId) {
  pb::SyncUpdate update;
  pb::SettingsChange& change =
      *(*update.add_chains() = *directory.directory().find_chain(kWeb)).add_history();
  change.set_revision(100);
  change.set_time(kStart + 999);
  update.set_revision(change.revision());
  directory.apply(update);
  world.run_for(6 * kSecond);
  save(kWeb, {own_incident(2, 5)});
  for (const std::string& query : {"until=" + format_time(change.time()), std::string("id=1.settings.100")})
    EXPECT_THAT(column(get("/v1/incidents?" + query)->body["incidents"], "id"),
                ElementsAre("1.settings.100"));
}

TEST_F(Claims, RetiredChainsDoNotCountAsFollowed) {
  pb::SyncUpdate update;
  for (ChainId id = 10; id < 10 + tenant::kMaxFollowedChainsPerTenant / 10; ++id) {
    pb::ChainRecord& record = *update.add_chains() = *directory.directory().find_chain(kWeb);
    record.mutable_chain()->set_id(id);
    record.mutable_chain()->set_name(std::to_string(id));
    record.set_retired(true);
  }
  directory.apply(update);
  for (int i = 0; i < 11; ++i) EXPECT_EQ(get("/v1/incidents?follow=true&last=0")->status, 200);
}

TEST_F(Claims, UnreadExportsHoldFewPagesAndOnlyTheirOwnTenantsTurn) {
  save(kWeb, {clean(2, 0)});
  std::vector<std::shared_ptr<Exchange>> exports(tenant::kExportsAtOnce + tenant::kExportsWaiting + 1);
  for (auto& exchange : exports) {
    exchange = send("/v1/chains/web/export");
    exchange->reading = false;
    world.run_for(kMillisecond);
  }
  world.run_for(kSecond);
  EXPECT_EQ(std::ranges::count(exports, 200, &Exchange::status), tenant::kExportsAtOnce);
  EXPECT_EQ(exports.back()->status, 429);
  EXPECT_EQ(get("/v1/chains/web/export", "zeta")->status, 200);
  for (auto& exchange : exports) exchange->start_reading();
  world.run_for(5 * kSecond);
  EXPECT_TRUE(std::ranges::all_of(exports, &Exchange::ended));
}

TEST_F(Claims, ABodyThatIsNoListOfChainsIsNotParsed) {
  std::string body = R"({"chains":[{"name":"web"}],"more":[)";
  for (size_t i = 0; i < 500'000; ++i) body += R"({"":{}},)";
  const auto answer = send("/v1/follow", "acme", 0, body + "0]}");
  world.run_for(kSecond);
  EXPECT_EQ(answer->status, 400);
}

TEST_F(Claims, TheLedgerRemembersWhenItSavedTampering) {
  const auto age = [&](Kind kind) { return leader(1)->program<Replica>()->service.finding_age(1, kind); };
  save(kWeb, {own_incident(2, 0, Kind::kInject)});
  for (int i = 0; i < kReplicas; ++i) replica(i).kill();
  world.run_for(100 * kSecond);
  for (int i = 0; i < kReplicas; ++i) replica(i).set_machine(i + 1);  // They have rebooted.
  for (int i = 0; i < kReplicas; ++i) replica(i).start();
  world.run_for(15 * kSecond);
  EXPECT_THAT(age(Kind::kInject), testing::Optional(testing::Lt(20 * kSecond)));
  EXPECT_EQ(age(Kind::kModify), std::nullopt);
  world.run_for(60 * kSecond);
  EXPECT_THAT(age(Kind::kInject), testing::Optional(testing::Ge(60 * kSecond)));
}

TEST_F(Claims, AStatusGivesAnAgeForTheChainsThatAreNotBehind) {
  sink().release(kVoice);
  const auto stream = send("/v1/follow", "acme", 0, R"({"chains": [{"name": "web"}, {"name": "voice"}]})");
  world.run_for(4 * kSecond);
  const Json status = stream->lines_with("status").back()["status"];
  EXPECT_EQ(status["behind_chains"], Json({"voice"}));
  EXPECT_LT(status.value("others_age_ms", 9999), 1970);
}

TEST_F(Claims, Open_K94_APausedGatewaysReaderIsToldThatItIsBehind) {
  const auto stream = send("/v1/chains/web/verdicts?follow=true");
  world.run_for(kSecond);
  gateway(0).pause();
  world.run_for(3 * kSecond);
  const Json behind = stream->lines_with("status").back()["status"]["freshness"]["behind"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(behind, true), "");
}

TEST_F(Claims, ACursorDoesNotCountOtherTenantsIncidents) {
  for (uint64_t block = 0; block < 1234; block += 2) save(kSecret, {own_incident(2, block)});
  save(kWeb, {own_incident(2, 0)});
  const std::string cursor = get("/v1/incidents")->body["cursor"];
  EXPECT_THAT(cursor, testing::Not(HasSubstr("1-618")));
  save(kWeb, {own_incident(3, 0)});
  EXPECT_THAT(get("/v1/incidents?cursor=" + cursor)->body["incidents"], SizeIs(1));

  world.run_for(6 * kSecond);
  for (const std::string guess : {"cursor=0_1-617", "cursor=0_1-9999", "last=5&before=0_1-618"})
    EXPECT_THAT(get("/v1/incidents?" + guess)->body.dump(), HasSubstr("not one that this cluster gave"));
  EXPECT_THAT(get("/v1/incidents?chain=voice&cursor=0_1-618")->body["cursor"], HasSubstr("1-618"))
      << "a made-up position gets no seal";
  std::string edited = cursor;
  edited.back() = edited.back() == '0' ? '1' : '0';
  EXPECT_EQ(get("/v1/incidents?cursor=" + edited)->status, 400);
}

class WrongSpell : public Claims, public testing::WithParamInterface<std::tuple<int, bool, bool>> {};

TEST_P(WrongSpell, AnExportAroundItHoldsItsVerdictsAndIsWhole) {
  const auto [skew, earlier, later] = GetParam();
  world.run_for(30 * kSecond);
  const Nanos start = wall();
  const auto around = [&](int seconds) {
    return fmt::format("since={}&until={}", format_time(start - seconds * kSecond),
                       format_time(start + seconds * kSecond));
  };
  if (earlier) save(kWeb, {at(wall(), clean(2, 0))});
  world.run_for(10 * kSecond);
  save(kWeb, {at(wall() + skew * kSecond, own_incident(3, 0, Kind::kModify))});
  world.run_for(20 * kSecond);
  if (later) save(kWeb, {at(wall(), clean(4, 0))});
  world.run_for(400 * kSecond);
  for (const int seconds : {12, 100, 400}) {
    EXPECT_EQ(exported(around(seconds)).tampered, 1);
    EXPECT_THAT(shortfalls(around(seconds)), IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Claims, WrongSpell,
                         testing::Combine(testing::Values(-300, 300), testing::Bool(), testing::Bool()));

TEST_F(Claims, ADurationFindsMisdatedVerdictsOnceTheChainHasNoVerifier) {
  constexpr Nanos kSkew = -300 * kSecond;
  world.run_for(6 * kSecond);
  save(kWeb, {at(wall() + kSkew, own_incident(2, 0))});
  sink().release(kWeb);
  leader(1)->restart();
  world.run_for(10 * kSecond);
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=1m")->body["verdicts"], SizeIs(1));
  EXPECT_THAT(get("/v1/incidents?since=1m")->body["incidents"], SizeIs(1));
}

// One clock is wrong, by each amount, while the chain has its verifier or afterwards.
TEST_F(Claims, NoWrongClockHidesTheRecentFindingOfAChainWithNoVerifier) {
  const auto step = [&](std::string_view who, Nanos by) {
    if (who.ends_with("verifier")) verifier().step_wall(by);
    if (who.ends_with("gateway")) gateway(0).step_wall(by);
    for (int i = 0; who.starts_with("ledgers") && i < kReplicas; ++i) replica(i).step_wall(by);
  };
  const auto elect = [&] {
    leader(1)->restart();
    world.run_for(10 * kSecond);
  };
  uint64_t block = 0;
  for (const std::string_view who :
       {"ledgers", "verifier", "gateway", "ledgers and verifier", "ledgers and gateway"}) {
    for (const Nanos error : {3600 * kSecond, -3600 * kSecond}) {
      for (const bool early : {false, true}) {
        SCOPED_TRACE(fmt::format("{} {} {}", who, error, early));
        claim(kWeb);
        const Nanos began = wall();
        if (early) step(who, error);
        elect();
        save(kWeb, {at(began, own_incident(2, block += 2))});
        sink().release(kWeb);
        step(who, early ? -error : error);
        elect();
        for (const auto& [path, member] :
             {std::pair("chains/web/verdicts", "verdicts"), {"incidents", "incidents"}}) {
          const Json found = get(fmt::format("/v1/{}?since=1m&until=5s", path))->body[member];
          EXPECT_THAT(column(found, "last_time"), testing::Contains(format_time(at(began, {}).last_time)));
        }
        if (!early) step(who, -error);
        elect();
      }
    }
  }
}

TEST_F(Claims, AVerifierThatHasNotHeardTheTaggerHidesNothing) {
  constexpr Nanos kSkew = -3600 * kSecond;
  world.run_for(70 * kSecond);
  save(kWeb, {at(wall() + kSkew, own_incident(2, 0))});
  verifier().restart();
  claim(kWeb);
  world.run_for(10 * kSecond);
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=1m")->body["verdicts"], SizeIs(1));
  EXPECT_THAT(get("/v1/incidents?since=1m")->body["incidents"], SizeIs(1));
}

// No tick sees the wrong clock, as in an outage. Only the dates of the list show it.
TEST_F(Claims, ADurationFindsWhatAnUnseenClockDated) {
  save(kWeb, {at(wall(), own_incident(2, 0))});
  save(kWeb, {at(wall() - 3600 * kSecond, own_incident(3, 0))});
  save(kWeb, {at(wall(), own_incident(4, 0))});
  world.run_for(20 * kSecond);
  ASSERT_THAT(get("/v1/chains/web/verdicts")->body["verdicts"], SizeIs(3));
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=5m")->body["verdicts"], SizeIs(3));
}

TEST_F(Claims, APeriodHoldsWhatCameBeforeAStepBack) {
  constexpr Nanos kSkew = 3600 * kSecond;
  save(kWeb, {at(wall() + kSkew, own_incident(2, 0))});
  world.run_for(30 * kSecond);
  ASSERT_THAT(get("/v1/chains/web/verdicts?since=5m")->body["verdicts"], SizeIs(1));
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=5m&until=5s")->body["verdicts"], SizeIs(1));
}

TEST_F(Claims, TwoWrongClocksDoNotHideTheFindingOfAChainWithNoVerifier) {
  save(kWeb, {at(wall(), own_incident(2, 0))});
  sink().release(kWeb);
  gateway(0).step_wall(3600 * kSecond);
  for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(3600 * kSecond);
  leader(1)->restart();
  world.run_for(10 * kSecond);
  ASSERT_THAT(get("/v1/chains/web/verdicts")->body["verdicts"], SizeIs(1));
  EXPECT_THAT(get("/v1/chains/web/verdicts?since=5m")->body["verdicts"], SizeIs(1));
}

TEST_F(Claims, ADurationReachesBackAcrossAStep) {
  constexpr Nanos kSkew = -600 * kSecond;
  save(kWeb, {at(wall() + kSkew, own_incident(2, 0))});
  world.run_for(100 * kSecond);
  save(kWeb, {at(wall() + kSkew, own_incident(3, 0))});
  for (const size_t count : {1, 1, 1, 0}) {
    EXPECT_THAT(get("/v1/chains/web/verdicts?since=1m")->body["verdicts"], SizeIs(count));
    EXPECT_THAT(get("/v1/incidents?since=1m")->body["incidents"], SizeIs(count));
    world.run_for(25 * kSecond);
  }
}

// The first block ends before a step forward, and the second after a step back that is not yet reported.
TEST_F(Claims, AStreamWithADurationSkipsNothingAtAStep) {
  save(kWeb, {at(wall(), own_incident(2, 0))});
  world.run_for(90 * kSecond);
  const auto verdicts = send("/v1/chains/web/verdicts?since=1m&follow=true");
  const auto incidents = send("/v1/incidents?since=1m&follow=true");
  world.run_for(10 * kSecond);
  const Nanos before = wall();
  save(kWeb, {at(before, own_incident(3, 0)), at(before - 600 * kSecond, own_incident(4, 0, Kind::kModify))});
  world.run_for(2 * kSecond);
  EXPECT_THAT(column(verdicts->lines_with("sequence"), "sequence"), ElementsAre(1, 2));
  EXPECT_THAT(incidents->lines_with("id"), SizeIs(2));
}

TEST_F(Claims, ADateFindsItsVerdictsIfEitherTheTaggersClockOrTheLedgersWasRight) {
  uint64_t flow = 2;
  for (const auto& [tagger, ledgers] : {std::pair(3600, 0), {-3600, 0}, {0, 3600}, {0, -3600}}) {
    for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(ledgers * kSecond);
    world.run_for(20 * kSecond);
    const std::string period =
        fmt::format("since={}&until={}", format_time(wall() - kSecond), format_time(wall() + kSecond));
    save(kWeb, {at(wall() + tagger * kSecond, own_incident(flow++, 0))});
    world.run_for(20 * kSecond);
    for (int i = 0; i < kReplicas; ++i) replica(i).step_wall(-ledgers * kSecond);
    EXPECT_EQ(exported(period).tampered, 1) << tagger << " " << ledgers;
    EXPECT_THAT(get("/v1/incidents?" + period)->body["incidents"], SizeIs(1));
  }
}

// The newest match lies behind more rows than one group can search in the time that an answer has.
TEST_F(Claims, TheLastIncidentIsNotTakenFromAFastGroupWhileASlowOneSearches) {
  save(kVoice, {own_incident(2, 0, Kind::kModify)});
  save(kWeb, {own_incident(2, 2, Kind::kModify)});
  std::vector<Verdict> verdicts;
  for (uint64_t block = 4; block < 18'000; block += 2) verdicts.push_back(own_incident(2, block));
  save(kWeb, verdicts);
  world.run_for(5 * kSecond);  // Both matches are now history, and not news, to a reader.
  world.network().filter = [](const sim::Packet& packet) {
    return packet.to == "gateway:0" ? 350 * kMillisecond : 0;
  };
  const auto stream = send("/v1/incidents?type=tampering&last=1&follow=true");
  Json answer = get("/v1/incidents?type=tampering&last=1")->body;
  EXPECT_THAT(answer["incidents"], IsEmpty());
  while (answer["incidents"].empty())
    answer =
        get("/v1/incidents?type=tampering&last=1&before=" + answer.at("earlier").get<std::string>())->body;
  EXPECT_THAT(column(answer["incidents"], "chain"), ElementsAre("web"));
  world.run_for(5 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "chain"), ElementsAre("web"));
}

// A late stream gives the last one from over 2 s before it was asked, and all since. It gives no older one.
TEST_F(Claims, ALateStreamGivesTheSlowGroupsFreshIncidentAndOnlyOneOldOne) {
  uint64_t flow = 2;
  for (const Nanos pause : {57 * kSecond, 3 * kSecond, 0 * kSecond}) {
    save(kVoice, {at(wall(), own_incident(flow++, 0, Kind::kModify))});
    world.run_for(pause);
  }
  save(kWeb, {own_incident(2, 2, Kind::kModify)});
  std::vector<Verdict> verdicts;
  for (uint64_t block = 4; block < 18'000; block += 2) verdicts.push_back(own_incident(2, block));
  save(kWeb, verdicts);
  world.network().filter = [](const sim::Packet& packet) {
    return packet.to == "gateway:0" ? 350 * kMillisecond : 0;
  };
  restart_gateway();  // Its search for the leaders makes the stream late.
  const auto stream = send("/v1/incidents?type=tampering&last=1&follow=true");
  world.run_for(15 * kSecond);
  EXPECT_THAT(column(stream->lines_with("id"), "chain"),
              testing::AllOf(testing::Contains("web").Times(1), SizeIs(testing::Le(3))));
}

TEST(CheckExport, RefusesAHeaderThatNestsDeeply) {
  std::istringstream in(R"({"export":)" + std::string(500'000, '[') + std::string(500'000, ']') + "}");
  EXPECT_FALSE(
      tenant::check_export([&](std::string& line) { return !!std::getline(in, line); }, std::nullopt));
}

}  // namespace
}  // namespace cw::node::test
