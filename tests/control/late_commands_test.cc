#include "base/text.h"
#include "control/audit.h"
#include "control/protocol.h"
#include "control/session.h"
#include "control/token.h"
#include "tests/control/operator_fixture.h"

namespace cw::fleet {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Call retention(std::string_view time, std::string_view query = "") {
  return {"PUT", fmt::format("retention{}", query), Json{{"retention", time}}.dump()};
}

Call new_key(std::string_view name) {
  return {"POST", "/v1/keys", Json{{"name", name}, {"scope", "admin"}}.dump()};
}

// A second gateway, whose messages can be held up.
class TwoGateways : public OperatorApi {
 protected:
  TwoGateways() { world_.run_for(2 * kSecond); }

  void delay(Method method, Nanos time) {
    world_.network().filter = [=, this](const sim::Packet& packet) {
      const bool is_its = packet.from == other_.address() || packet.to == other_.address();
      return is_its && packet.method == method ? time : 0;
    };
  }

  int status_at_other(const Call& call, std::string_view token = kOperatorToken) {
    return await(world_, begin_call(other_, call, token)).status;
  }

  std::string token_of(const Call& call, std::string_view token = kOperatorToken) {
    return json(call, token).at("tokens").at(0).at("token");
  }

  // Gives acme an identity provider, and returns a session of one of its admins.
  std::string sign_in(Nanos life = 3600 * kSecond) {
    pb::ControlCommand command;
    command.mutable_sign_in()->set_tenant("acme");
    pb::SignIn& provider = *command.mutable_sign_in()->mutable_provider();
    provider.set_secret("the client's secret");
    provider.set_session_key(session_key_);
    fleet_.must(command);
    world_.run_for(kSecond);
    pb::Session session;
    session.set_tenant("acme");
    session.set_user("ann");
    session.set_scope(pb::AccessKey::ADMIN);
    session.set_expires(gateway_.wall() + life);
    return control::session_token(session, provider);
  }

  const std::string session_key_ = std::string(Key::kSize, 'k');
  sim::World& world_ = fleet_.world();
  sim::Process& other_ = add_gateway(2);
};

TEST_F(TwoGateways, H1104_AChangeThatGotA503IsNotMadeLater) {
  delay(control::kCommand, 8 * kSecond);
  EXPECT_EQ(status_at_other(retention("2s")), 503);
  world_.run_for(20 * kSecond);
  EXPECT_EQ(json({"GET", "retention"})["retention"], "forever");
}

TEST_F(TwoGateways, H1104_AChangeWhoseGatewayDiedNeverFollowsALaterOne) {
  for (const Nanos lateness : {100 * kMillisecond, 490 * kMillisecond, 510 * kMillisecond, 2 * kSecond}) {
    delay(control::kCommand, lateness);
    begin_call(other_, retention("2s"));
    world_.run_for(50 * kMillisecond);
    other_.kill();
    EXPECT_EQ(send(retention("forever")).status, 200);
    other_.start();
    world_.run_for(5 * kSecond);
    EXPECT_EQ(json({"GET", "retention"})["retention"], "forever") << lateness;
  }
}

TEST_F(TwoGateways, H1104_NorDoesOneWhoseLeaderHasLedAgainSince) {
  const std::string first = fleet_.leader();
  const auto hand_over = [&](const std::string& to) {
    ASSERT_TRUE(fleet_.ledger(fleet_.leader()).host().transfer_leadership(0, fleet_.process(to).address()));
    ASSERT_LT(fleet_.time_until([&] { return fleet_.leader() == to; }, kSecond), kForever);
  };
  delay(control::kCommand, 2 * kSecond);
  begin_call(other_, retention("2s"));
  world_.run_for(50 * kMillisecond);
  other_.kill();
  hand_over(first == "ledger-0" ? "ledger-1" : "ledger-0");
  EXPECT_EQ(send(retention("forever")).status, 200);
  hand_over(first);
  world_.run_for(5 * kSecond);
  EXPECT_EQ(json({"GET", "retention"})["retention"], "forever");
}

TEST_F(TwoGateways, H1104_ARequestThatIsReadAfterItsClientHasGoneChangesNothing) {
  begin_call(other_, retention("2s"))->hung_up = true;
  world_.run_for(10 * kSecond);
  EXPECT_EQ(json({"GET", "retention"})["retention"], "forever");
}

TEST_F(TwoGateways, ConcurrentChangesEachTakeEffectOnceThoughMessagesAreLateAndRepeated) {
  world_.network().weather = {.jitter = 5 * kMillisecond, .repeated = 0.3, .late = 0.02, .lateness = kSecond};
  std::vector<std::shared_ptr<Reply>> replies(40);
  for (size_t i = 0; i < replies.size(); ++i)
    replies[i] = begin_call(i % 2 == 0 ? gateway_ : other_, {"POST", "chains/chain-0/rotate-key"});
  for (const auto& reply : replies) EXPECT_EQ(await(world_, reply).status, 200);
  world_.run_for(5 * kSecond);
  EXPECT_EQ(fleet_.state()->chain(1)->history_size(), 1 + replies.size());
}

TEST_F(TwoGateways, H702_WhatWasWithdrawnChangesNothingThroughAGatewayThatHasNotHeard) {
  const std::vector<std::pair<std::string, Call>> cases = {
      {token_of(new_key("leaked")), {"DELETE", "/v1/keys/leaked"}},
      {token_of(new_key("leaked"), "acme"), {"DELETE", "/v1/keys/leaked?tenant=acme"}},
      {sign_in(), {"DELETE", "/v1/sign-in?tenant=acme"}},
      {"acme", {"POST", "tenants/acme/rotate-token"}},
  };
  for (int made = 0; const auto& [token, withdrawal] : cases) {
    delay(control::kSync, 0);
    world_.run_for(5 * kSecond);
    delay(control::kSync, kForever);
    EXPECT_EQ(status_at_other(new_key(std::to_string(++made)), token), 200) << withdrawal.path;
    begin_call(gateway_, withdrawal);
    world_.run_for(300 * kMillisecond);
    EXPECT_EQ(status_at_other(new_key(std::to_string(++made)), token), 401) << withdrawal.path;
  }
}

TEST_F(TwoGateways, H622_OfTwoRotationsByOneTokenOnlyTheOneThatHoldsSucceeds) {
  const auto rotate = [](sim::Process& gateway, const char* to) {
    pb::OperatorToken body;
    body.set_sha256(control::hash_token(to));
    return begin_call(gateway, {"PUT", "token", node::to_json(body)});
  };
  const auto first = rotate(gateway_, "first");
  const auto second = rotate(other_, "second");
  const std::array statuses{await(world_, first).status, await(world_, second).status};
  EXPECT_THAT(statuses, testing::UnorderedElementsAre(200, 401));
  EXPECT_EQ(send({"GET", "status"}, "first").status, statuses[0]);
  EXPECT_EQ(send({"GET", "status"}, "second").status, statuses[1]);
}

TEST_F(TwoGateways, H1106_H711_AGatewayListsNoSettingsFromBeforeAConfirmedChange) {
  delay(control::kSync, kForever);
  EXPECT_EQ(send(new_key("pager")).status, 200);
  std::map<std::string, std::shared_ptr<Reply>> replies;
  for (const char* path : {"chains", "tenants", "retention", "/v1/keys", "/v1/destinations?tenant=acme",
                           "/v1/sign-in?tenant=acme"})
    replies[path] = begin_call(other_, {"GET", path});
  for (const auto& [path, reply] : replies) {
    EXPECT_EQ(await(world_, reply).status, 503) << path;
    EXPECT_EQ(send({"GET", path}).status, 200) << path;
  }
}

TEST_F(TwoGateways, H1105_AnEmptyTenantIsNeitherEverybodyNorTheProvider) {
  EXPECT_EQ(send(new_key("pager")).status, 200);
  for (const Call& call : {retention("1s", "?tenant="), Call{"DELETE", "/v1/keys/pager?tenant="},
                           Call{"DELETE", "chains/chain-0?tenant="}, Call{"GET", "chains?tenant="},
                           Call{"GET", "/v1/audit?tenant="}})
    EXPECT_EQ(send(call).status, 400) << call.path;
  EXPECT_EQ(json({"GET", "retention"})["retention"], "forever");
  EXPECT_EQ(json({"GET", "/v1/keys"})["keys"].size(), 1);
}

TEST_F(TwoGateways, H1107_ABackupHasNoSecretOfSigningInOrOfAWebhook) {
  sign_in();
  pb::ControlCommand command;
  command.mutable_push()->set_tenant("acme");
  command.mutable_push()->mutable_add()->set_secret("the webhook's secret");
  fleet_.must(command);
  command.mutable_push()->clear_tenant();  // The provider's.
  fleet_.must(command);
  raft::pb::Chunk chunk;
  ASSERT_TRUE(node::from_json(send({"GET", "backup/0/1/0"}).body, chunk) && chunk.last());
  const std::string rows = chunk.SerializeAsString();
  EXPECT_THAT(rows, HasSubstr(control::hash_token("acme")));
  EXPECT_THAT(rows, Not(testing::AnyOf(HasSubstr(session_key_), HasSubstr("'s secret"))));
}

TEST_F(TwoGateways, H1107_NoSessionMakesAKeyOfOverEightHours) {
  const std::string session = sign_in(kSecond * 86'400 * 3650);
  EXPECT_EQ(send({"POST", "/v1/keys", R"({"name": "long", "expires": "9h"})"}, session).status, 400);
  EXPECT_EQ(send({"POST", "/v1/keys", R"({"name": "short", "expires": "7h"})"}, session).status, 200);
}

TEST_F(TwoGateways, H1107_ARemovedGatewayKnowsNoKeyOfSessions) {
  const std::string session = sign_in();
  EXPECT_EQ(send({"GET", "/v1/keys"}, session).status, 200);
  EXPECT_EQ(send({"DELETE", "nodes/gateway-2"}).status, 200);
  EXPECT_EQ(send({"GET", "/v1/keys"}, session).status, 401);
}

TEST_F(OperatorApi, H710_TheClustersRetentionTimeIsInTheTrailOfEachTenantThatItGoverns) {
  const auto entries = [&] { return json({"GET", "/v1/audit"}, "acme")["entries"]; };
  send(retention("2s"));
  ASSERT_EQ(entries().size(), 1);
  EXPECT_EQ(entries()[0]["action"], "retention");
  send(retention("30d", "?tenant=acme"));
  send(retention("3s"));
  EXPECT_EQ(entries().size(), 2);
  send({"PUT", "retention", R"({"history": "2s"})"});
  EXPECT_EQ(entries().size(), 3);
}

TEST_F(OperatorApi, H722_AnEntryIsCutOnlyAtItsThousandBytes) {
  const auto details_of = [&](const char* suffix) {
    Json allowed;
    for (int i = 1; i <= 30; ++i) allowed.push_back(fmt::format("r{}.{}", i, suffix));
    EXPECT_EQ(send({"PUT", "tenants/acme/push", Json{{"allowed", allowed}}.dump()}).status, 200);
    return json({"GET", "/v1/audit"}, "acme")["entries"].back()["details"].get<std::string>();
  };
  EXPECT_THAT(details_of("test"), testing::AllOf(HasSubstr("r30.test"), Not(HasSubstr("..."))));
  EXPECT_THAT(details_of("with.a.much.longer.name.test"), testing::EndsWith(" ..."));
}

TEST(Trail, N2961_LeavesOutThePathAndQueryOfAWebhook) {
  for (const char* url : {"https://a.example:8443/T0KEN", "https://a.example:8443?key=T0KEN"}) {
    pb::ControlCommand command;
    command.mutable_push()->mutable_add()->set_url(url);
    control::describe_for_audit(command);
    EXPECT_THAT(command.author().details(), HasSubstr(R"("https://a.example:8443/...")"));
    EXPECT_EQ(command.push().add().url(), url);
  }
}

}  // namespace
}  // namespace cw::fleet
