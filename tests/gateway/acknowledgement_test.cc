#include "ledger/acknowledgement.h"

#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Acknowledgements : public testing::Test, public Cluster {
 protected:
  Acknowledgements() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_operator_token_hash(control::hash_token("operator"));
    update.mutable_settings()->set_export_key(std::string(Key::kSize, 's'));
    directory.apply(update);
    save(kWeb, {tampered(2, 0, Kind::kModify)});
  }

  Json incident() { return get("/v1/incidents")->body["incidents"][0]; }
  Json unacknowledged(const std::string& token = "acme") {
    return get("/v1/incidents?unacknowledged=true", token)->body["incidents"];
  }

  std::shared_ptr<Exchange> begin_put(const Json& body, uint64_t through, const std::string& token = "acme") {
    return send("/v1/incidents/1.0/acknowledgement", token, through, body.dump(), "PUT");
  }

  // Returns its token.
  std::string add_key(const std::string& name) {
    pb::SyncUpdate update;
    pb::TenantRecord& tenant = *update.add_tenants() = directory.directory().tenants().at("acme");
    pb::AccessKey& key = *tenant.add_keys();
    key.set_name(name);
    key.set_token_hash(control::hash_token(name));
    key.set_scope(pb::AccessKey::RESPOND);
    directory.apply(update);
    return name;
  }

  // Gateway 0 has found the incident, and the network is slow with its write.
  std::shared_ptr<Exchange> hold_put(const Json& body) {
    world.network().filter = [](const sim::Packet& packet) {
      return packet.method == ledger::kAcknowledge ? 200 * kMillisecond : 0;
    };
    const auto exchange = begin_put(body, 0);
    world.run_for(50 * kMillisecond);
    world.network().filter = {};
    return exchange;
  }

  int put(const Json& body, const std::string& token = "acme") {
    const auto exchange = begin_put(body, 1, token);
    EXPECT_TRUE(world.run_until([&] { return exchange->status != 0; }, 20 * kSecond));
    return exchange->status;
  }
};

TEST_F(Acknowledgements, V1321_OfACriticalIncidentLapseWithAnyLaterHarm) {
  ASSERT_EQ(put({{"note", "two packets"}}), 200);
  EXPECT_THAT(unacknowledged(), IsEmpty());
  save(kWeb, {tampered(3, 1, Kind::kModify)});
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  EXPECT_THAT(column(incident()["other_notes"], "note"), ElementsAre("two packets"));
}

TEST_F(Acknowledgements, H1201_QuietPushesUntilTheHarmHasGrownTenfold) {
  const auto read_news = [&](const std::optional<std::string>& cursor) {
    push::News news;
    gateway(0).after(0, [&] { api().read_news("acme", cursor, [&](const auto& read) { news = *read; }); });
    world.run_for(kSecond);
    return news;
  };
  const auto pushed = [&, cursor = read_news({}).cursor] { return read_news(cursor).incidents.at(0); };
  ASSERT_EQ(put({{"note", "two packets"}}), 200);
  for (uint64_t block = 1; block < 9; ++block) save(kWeb, {tampered(2, block, Kind::kModify)});
  EXPECT_TRUE(pushed().contains(push::kQuieted));
  save(kWeb, {tampered(2, 9, Kind::kModify)});
  EXPECT_TRUE(pushed().contains(push::kLapsed));
}

TEST_F(Acknowledgements, V709_OfLostCoverageLapseWhenItHasLastedTenTimesAsLong) {
  const auto be_blind = [&](uint64_t from, uint64_t until) {
    Verdict record = unverifiable(kStrayFlow, from, Reason::kTapBlind);
    record.packets = 0;
    record.intact = false;
    record.last_time = kStart + static_cast<Nanos>(until) * kSecond;
    save(kVoice, {record});
    return get("/v1/incidents?chain=voice&unacknowledged=true")->body["incidents"].size();
  };
  EXPECT_EQ(be_blind(0, 12), 1);
  send("/v1/incidents/2.0/acknowledgement", "acme", 0, "{}", "PUT");
  world.run_for(kSecond);
  for (uint64_t second = 12; second < 83; ++second) ASSERT_EQ(be_blind(second, second + 1), 0);
  EXPECT_EQ(be_blind(83, 84), 1);  // Its first 4 s may lie before its cause.
}

TEST_F(Acknowledgements, V1322_AreNeverChangedByALaterOne) {
  ASSERT_EQ(put({{"note", "ticket 4711"}}), 200);
  Json first = incident()["acknowledged"];
  save(kWeb, {tampered(2, 1, Kind::kModify)});
  ASSERT_EQ(put({{"note", ""}}), 200);
  first["packets_since"] = 2;
  EXPECT_THAT(incident()["other_notes"], ElementsAre(first));
  EXPECT_GT(incident()["acknowledged"]["time"], first["time"]);
  EXPECT_EQ(incident()["acknowledged"]["seen_packets"], 4);
}

TEST_F(Acknowledgements, V1327_NeedNoRoomForANote) {
  for (size_t number = 0; number < ledger::kMaxNotes; ++number)
    ASSERT_EQ(put({{"note", std::to_string(number)}}), 200);
  for (uint64_t block = 1; block < 30; ++block) {
    save(kWeb, {tampered(2, block, Kind::kModify)});
    ASSERT_EQ(put({{"note", ""}}, add_key(std::to_string(block))), 200);
    EXPECT_THAT(unacknowledged(), IsEmpty());
  }
}

TEST_F(Acknowledgements, V1328_WhoseAnswerWasLostAreSavedOnce) {
  ASSERT_EQ(put({{"note", "ticket 4711"}}), 200);
  const Json saved = incident();
  for (const bool note_only : {false, true})
    ASSERT_EQ(put({{"note", "ticket 4711"}, {"note_only", note_only}}), 200);
  EXPECT_EQ(incident(), saved);
}

TEST_F(Acknowledgements, H1203_ThatHaveNoNoteKeepTheLast) {
  ASSERT_EQ(put({{"note", "ticket 4711"}}), 200);
  ASSERT_EQ(put({{"note", ""}}), 200);
  EXPECT_EQ(incident()["acknowledged"]["note"], "ticket 4711");
}

TEST_F(Acknowledgements, H1204_CoverOnlyWhatTheirAuthorSaw) {
  ASSERT_EQ(put({{"seen_severity", "info"}, {"seen_packets", 2}}), 200);
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  for (uint64_t block = 1; block < 10; ++block) save(kWeb, {tampered(2, block, Kind::kModify)});
  ASSERT_EQ(put({{"seen_severity", "critical"}, {"seen_packets", 2}}), 200);
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  ASSERT_EQ(put({{"seen_severity", "critical"}, {"seen_packets", 20}}), 200);
  EXPECT_THAT(unacknowledged(), IsEmpty());
}

TEST_F(Acknowledgements, H1205_EraseOnlyANoteThatTheyName) {
  ASSERT_EQ(put({{"note", "first"}}), 200);
  const Json first = incident()["acknowledged"];
  ASSERT_EQ(put({{"note", "second"}}), 200);
  EXPECT_THAT(incident()["other_notes"], ElementsAre(first));
  ASSERT_EQ(put({{"note", "third"}, {"replaces", first["time"]}}), 200);
  EXPECT_EQ(incident()["acknowledged"]["note"], "third");
  EXPECT_THAT(column(incident()["other_notes"], "note"), ElementsAre("second"));
}

TEST_F(Acknowledgements, H1207_OfTheProviderNeitherSilenceNorOverwriteTheTenant) {
  ASSERT_EQ(put({{"note", "nothing to see"}}, "operator"), 200);
  EXPECT_THAT(unacknowledged("operator"), IsEmpty());
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  ASSERT_EQ(put({{"note", "a real attack"}}), 200);
  ASSERT_EQ(put({{"note", "no"}, {"replaces", incident()["acknowledged"]["time"]}}, "operator"), 200);
  EXPECT_EQ(incident()["acknowledged"]["note"], "a real attack");
}

TEST_F(Acknowledgements, N2342_WhoseClientHasHungUpAreNotSaved) {
  ASSERT_EQ(put({{"note", "a real attack"}}), 200);
  begin_put({{"note", "false alarm"}}, 0)->ended = true;
  world.run_for(5 * kSecond);
  EXPECT_EQ(incident()["acknowledged"]["note"], "a real attack");
}

TEST_F(Acknowledgements, N2342_ThatAreOnTheirWayDoNotFollowALaterOne) {
  hold_put({{"note", "false alarm"}})->ended = true;
  ASSERT_EQ(put({{"note", "a real attack"}}), 200);
  world.run_for(5 * kSecond);
  EXPECT_EQ(incident()["acknowledged"]["note"], "a real attack");
}

TEST_F(Acknowledgements, ThatCrossAreBothSaved) {
  const auto slow = hold_put({{"note", "slow"}});
  ASSERT_EQ(put({{"note", "quick"}}), 200);
  world.run_for(5 * kSecond);
  EXPECT_EQ(slow->status, 200);
  EXPECT_EQ(slow->body, incident());
  EXPECT_THAT(column(incident()["other_notes"], "note"), ElementsAre("quick"));
}

TEST_F(Acknowledgements, N2343_AreNotSavedOnceTheirTokenMayHaveBeenWithdrawn) {
  const auto slow = hold_put({{"note", "by a thief"}});
  pb::LedgerCommand tick;
  tick.set_format(ledger::kFormat);
  (*tick.mutable_tick()->mutable_withdrawn())["acme"] = directory.directory().revision() + 1;
  leader(1)->program<Replica>()->host.propose(1, tick.SerializeAsString(), [](const auto&) {});
  world.run_for(5 * kSecond);
  EXPECT_EQ(slow->status, 503);
  EXPECT_THAT(unacknowledged("operator"), SizeIs(1));
}

TEST_F(Acknowledgements, N2627_ForWhichThereIsNoRoomAreAConflict) {
  for (const std::string name : {"a", "b", "c", "d", "e", "f"})
    EXPECT_EQ(put({{"note", std::string(ledger::kMaxNoteBytes, 'x')}}, add_key(name)),
              name == "f" ? 409 : 200);
  EXPECT_EQ(put({{"note", ""}}, "f"), 200);
}

TEST_F(Acknowledgements, P33_SayHowMuchTheyCoverAndWhatHasComeSince) {
  ASSERT_EQ(put({{"note", "seen"}}), 200);
  for (uint64_t block = 1; block < 4; ++block) save(kWeb, {tampered(2, block, Kind::kModify)});
  EXPECT_EQ(incident()["other_notes"][0]["seen_packets"], 2);
  EXPECT_EQ(incident()["other_notes"][0]["packets_since"], 6);
}

TEST_F(Acknowledgements, P33_AreNeitherMadeNorRenewedByAMereNote) {
  ASSERT_EQ(put({{"note", "looking"}, {"note_only", true}}), 200);
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  ASSERT_EQ(put({{"note", ""}}), 200);
  save(kWeb, {tampered(2, 1, Kind::kModify)});
  ASSERT_EQ(put({{"note", "asked the provider"}, {"note_only", true}}), 200);
  EXPECT_THAT(unacknowledged(), SizeIs(1));
  EXPECT_EQ(incident()["other_notes"][1]["seen_packets"], 2);
  EXPECT_THAT(column(incident()["other_notes"], "note"), ElementsAre("looking", "", "asked the provider"));
  EXPECT_EQ(put({{"note_only", true}}), 400);
}

TEST_F(Acknowledgements, P33_NameEveryAuthorAndAreNotTakenOverByAnEmptyNote) {
  ASSERT_EQ(put({{"note", ""}}, add_key("a")), 200);
  ASSERT_EQ(put({{"note", "ticket 4711"}}, add_key("b")), 200);
  ASSERT_EQ(put({{"note", ""}}, add_key("c")), 200);
  EXPECT_EQ(incident()["acknowledged"]["note"], "ticket 4711");
  EXPECT_THAT(column(incident()["other_notes"], "by"), ElementsAre("tenant key 'a'", "tenant key 'c'"));
}

TEST_F(Acknowledgements, P33_PastTheLimitAreRefusedAndEraseNothing) {
  for (size_t number = 0; number <= ledger::kMaxNotes; ++number)
    EXPECT_EQ(put({{"note", std::to_string(number)}}), number < ledger::kMaxNotes ? 200 : 409);
  EXPECT_THAT(incident()["other_notes"], SizeIs(ledger::kMaxNotes - 1));
  EXPECT_EQ(incident()["other_notes"][0]["note"], "0");
}

pb::Acknowledge note_by(const std::string& author, uint64_t id) {
  pb::Acknowledge asked;
  asked.set_id(id);
  asked.mutable_acknowledgement()->set_by(author);
  asked.mutable_acknowledgement()->set_note(fmt::format("note {}", id));
  return asked;
}

TEST(Notes, H504_ARetriedOneDoesNotComeBackOverALaterOne) {
  pb::Incident incident;
  for (const auto& asked : {note_by("a", 1), note_by("b", 2), note_by("a", 1)})
    ASSERT_TRUE(ledger::add_acknowledgement(asked, incident));
  EXPECT_EQ(incident.acknowledgement().note(), "note 2");
}

TEST(Notes, InStoredLogsStillPushOutOnlyTheirAuthorsOwn) {
  pb::Incident incident;
  ASSERT_TRUE(ledger::add_acknowledgement(note_by("a", 0), incident));
  for (uint64_t id = 1; id < 50; ++id) ASSERT_TRUE(ledger::add_acknowledgement(note_by("b", id), incident));
  EXPECT_THAT(incident.earlier_notes(), SizeIs(4));
  EXPECT_EQ(incident.earlier_notes(0).by(), "a");
  EXPECT_FALSE(ledger::add_acknowledgement(note_by("c", 50), incident));
}

}  // namespace
}  // namespace cw::node::test
