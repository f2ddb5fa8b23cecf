#include "gateway/sign_in/id_token.h"

#include <cjose/cjose.h>
#include <gmock/gmock.h>

namespace cw::node::sign_in {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using Jwk = std::shared_ptr<cjose_jwk_t>;

Jwk new_key() { return {cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), cjose_jwk_release}; }

std::string sign(const json& claims, const Jwk& key, const char* algorithm = "ES256") {
  const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
  cjose_header_set(header.get(), "alg", algorithm, nullptr);
  const std::string text = claims.dump();
  const std::shared_ptr<cjose_jws_t> jws(
      cjose_jws_sign(key.get(), header.get(), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                     nullptr),
      cjose_jws_release);
  const char* token = "";
  EXPECT_TRUE(cjose_jws_export(jws.get(), &token, nullptr));
  return token;
}

class IdTokens : public testing::Test {
 protected:
  // The user and the scope, or the cause of the refusal.
  std::string read(const std::string& token) const {
    pb::SignIn settings;
    settings.set_issuer("https://id.example");
    settings.set_client_id("page");
    for (const auto& [scope, group] : {std::pair("admin", "bosses"), std::pair("read", "staff")}) {
      pb::SignIn::Grant& grant = *settings.add_grants();
      grant.set_scope(scope);
      grant.set_claim("groups");
      grant.set_value(group);
    }
    const std::shared_ptr<char> text(cjose_jwk_to_json(key.get(), true, nullptr), cjose_get_dealloc());
    const auto session = read_id_token(token, {{"keys", json::array({json::parse(text.get())})}}, settings,
                                       "once", 1000 * kSecond);
    return session ? session->user() + " " + pb::AccessKey::Scope_Name(session->scope())
                   : session.error().message;
  }

  std::string read_with(const char* claim, const json& value) const {
    json changed = claims;
    changed.merge_patch({{claim, value}});
    return read(sign(changed, key));
  }

  Jwk key = new_key();
  const json claims{{"iss", "https://id.example"},
                    {"aud", "page"},
                    {"sub", "u1"},
                    {"nonce", "once"},
                    {"exp", 1100},
                    {"groups", "staff"}};
};

TEST_F(IdTokens, GiveTheGreatestScopeThatIsGranted) {
  EXPECT_EQ(read(sign(claims, key)), "u1 READ");
  EXPECT_EQ(read_with("groups", json::array({"staff", "bosses"})), "u1 ADMIN");
  EXPECT_EQ(read_with("email", "unproven@example.org"), "u1 READ");
  EXPECT_THAT(read_with("groups", "staffers"), HasSubstr("no access"));
}

TEST_F(IdTokens, AreRefusedForAnyWrongClaim) {
  EXPECT_THAT(read_with("iss", "https://other.example"), HasSubstr("another issuer"));
  EXPECT_THAT(read_with("aud", "other"), HasSubstr("another client"));
  EXPECT_THAT(read_with("azp", "other"), HasSubstr("another client"));
  EXPECT_THAT(read_with("nonce", nullptr), HasSubstr("another sign-in"));
  EXPECT_THAT(read_with("exp", 900), HasSubstr("expired"));
  EXPECT_THAT(read_with("exp", nullptr), HasSubstr("malformed"));
  EXPECT_THAT(read_with("sub", 7), HasSubstr("malformed"));
}

TEST_F(IdTokens, H713_MustBeValidAlreadyAndIssuedToThisClient) {
  EXPECT_THAT(read_with("nbf", 1061), HasSubstr("not valid yet"));
  EXPECT_EQ(read_with("nbf", 1059), "u1 READ");
  EXPECT_EQ(read_with("aud", json::array({"page"})), "u1 READ");
  json shared = claims;
  shared["aud"] = json::array({"page", "other"});
  EXPECT_THAT(read(sign(shared, key)), HasSubstr("another client"));
  shared["azp"] = "page";
  EXPECT_EQ(read(sign(shared, key)), "u1 READ");
}

TEST_F(IdTokens, H712_MayHaveTheLongestSubjectThatTheStandardAllows) {
  const std::string longest(255, 'u');
  EXPECT_EQ(read_with("sub", longest), longest + " READ");
  EXPECT_THAT(read_with("sub", longest + "u"), HasSubstr("longer than 255"));
}

TEST_F(IdTokens, NeedTheSignatureOfAPublicKeyOfTheProviders) {
  const std::string good = sign(claims, key);
  const std::string payload = good.substr(good.find('.'), good.rfind('.') - good.find('.') + 1);
  for (const std::string& token : {sign(claims, new_key()), "eyJhbGciOiJub25lIn0" + payload,
                                   good.substr(0, good.size() - 8), std::string()})
    EXPECT_THAT(read(token), HasSubstr("none of the provider's keys"));
  key = {cjose_jwk_create_oct_random(256, nullptr), cjose_jwk_release};
  const std::string symmetric = sign(claims, key, "HS256");
  EXPECT_THAT(read(symmetric), HasSubstr("none of the provider's keys"));
  key = {cjose_jwk_create_RSA_random(2048, nullptr, 0, nullptr), cjose_jwk_release};
  EXPECT_THAT(read(symmetric), HasSubstr("none of the provider's keys"));
}

}  // namespace
}  // namespace cw::node::sign_in
