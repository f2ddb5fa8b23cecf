#include "gateway/sign_in/provider.h"

#include <gmock/gmock.h>

#include "tests/gateway/signing.h"

namespace cw::node::sign_in::provider_test {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

// Signs a user in at a scripted provider.
class Providers : public testing::Test {
 protected:
  Providers() {
    settings_.set_issuer("https://127.0.0.1");
    settings_.set_client_id("page");
    settings_.set_secret("hush");
    settings_.set_session_key("key");
    pb::SignIn::Grant& grant = *settings_.add_grants();
    grant.set_scope("read");
    grant.set_claim("groups");
    grant.set_value("staff");
  }

  json answer(const Query& query) {
    if (query.target == "/token") {
      form_ = query.form;
      return {{"id_token", sign(claims_, key_)}, {"access_token", "bearer"}};
    }
    if (query.target == "/keys") return key_set(key_);
    if (query.target == "/user") return query.token == "bearer" ? user_info_ : json::object();
    const std::string& at = settings_.issuer();
    return {{"issuer", at},
            {"authorization_endpoint", at + "/page"},
            {"token_endpoint", at + "/token"},
            {"jwks_uri", at + "/keys"},
            {"userinfo_endpoint", at + "/user"}};
  }

  // Returns the cause of a refusal.
  std::string sign_in() {
    const Provider provider(
        settings_, *push::Allowance::parse({"127.0.0.0/8"}),
        [&](const Query& query, const Fetched& done) {
          done(http::Response{.status = 200, .body = answer(query).dump()});
        },
        [](const auto& work, const auto& done) {
          work();
          done();
        });
    const Attempt attempt{.secret = "mine", .redirect_uri = "https://gateway.example/"};
    provider.begin(attempt, [&](const Result<json>& step) {
      const std::string url = step->at("url");
      const size_t at = url.find("nonce=") + 6;
      claims_["nonce"] = url.substr(at, url.find('&', at) - at);
    });
    std::string cause = "no answer";
    provider.finish("acme", attempt, "code", 0,
                    [&](const Result<json>& session) { cause = session ? "" : session.error().message; });
    return cause;
  }

  pb::SignIn settings_;
  Jwk key_ = new_key();
  json claims_{
      {"iss", "https://127.0.0.1"}, {"aud", "page"}, {"sub", "u1"}, {"exp", 100}, {"groups", "staff"}};
  json user_info_ = json::object();
  std::string form_;
};

TEST_F(Providers, P21_TheFormNamesOnlyAClientWithNoSecret) {
  EXPECT_EQ(sign_in(), "");
  EXPECT_THAT(form_, Not(HasSubstr("client_id")));
  settings_.clear_secret();
  EXPECT_EQ(sign_in(), "");
  EXPECT_THAT(form_, HasSubstr("client_id=page"));
}

TEST_F(Providers, P22_AClaimMayComeFromUserInfo) {
  claims_.erase("groups");
  EXPECT_THAT(sign_in(), HasSubstr("no access"));
  user_info_ = {{"sub", "u1"}, {"groups", {"staff"}}};
  EXPECT_EQ(sign_in(), "");
}

TEST_F(Providers, P22_AClaimMayBeABooleanOrANumberAndANullOneIsAbsent) {
  claims_["azp"] = claims_["nbf"] = nullptr;
  for (const json& value : {json(true), json(42)}) {
    settings_.mutable_grants(0)->set_value(value.dump());
    claims_["groups"] = false;
    EXPECT_THAT(sign_in(), HasSubstr("no access"));
    claims_["groups"] = value;
    EXPECT_EQ(sign_in(), "");
  }
}

}  // namespace
}  // namespace cw::node::sign_in::provider_test
