#include "tests/fuzz/outside_services.h"

#include "gateway/sign_in/id_token.h"
#include "gateway/sign_in/provider.h"
#include "push/batch.h"
#include "tests/fuzz/targets.h"
#include "tests/gateway/signing.h"

namespace cw::test {
namespace {

using namespace node::sign_in;

std::vector<std::string> three_parts(std::string_view input) {
  const std::vector<std::string_view> lines = split(input, '\n');
  std::vector<std::string> parts(lines.begin(), lines.end());
  parts.resize(3);
  return parts;
}

const Jwk& providers_key() {
  static const Jwk key = new_key();
  return key;
}

Result<pb::Session> read_token(const std::string& token, const nlohmann::json& keys) {
  pb::SignIn settings;
  settings.set_issuer("https://id.example");
  settings.set_client_id("page");
  pb::SignIn::Grant& grant = *settings.add_grants();
  grant.set_scope("respond");
  grant.set_claim("groups");
  grant.set_value("staff");
  return read_id_token(token, keys, settings, "once", 1000 * kSecond);
}

}  // namespace

std::vector<std::string> push_seeds() {
  return {"https://Hooks.example.com:8443/a%20b?c=d\n*.example.com:8443\nticket \"4711\"",
          "syslog+tls://[fd00::1]\n[fd00::/64]:6514\né"};
}

bool run_push(std::string_view input) {
  const std::vector<std::string> parts = three_parts(input);
  const std::string frame = push::syslog_frame(
      {{"type", "drop"}, {"severity", "warning"}, {"acknowledged", {{"note", parts[2]}}}}, kSecond);
  require(std::stoul(frame) == frame.size() - frame.find(' ') - 1 && frame.size() <= 8200,
          "a syslog frame states its length, and fits");
  const auto receiver = push::Receiver::parse(parts[0]);
  const auto allowance = push::Allowance::parse({parts[1]});
  if (!receiver) return false;
  require((receiver->address.host + receiver->target).find_first_of(std::string_view(" \r\0", 3)) ==
              std::string::npos,
          "a URL adds nothing to a request");
  return allowance && allowance->admits(receiver->address);
}

std::vector<std::string> sign_in_seeds() {
  const nlohmann::json claims{{"iss", "https://id.example"},
                              {"aud", {"page"}},
                              {"sub", "u1"},
                              {"nonce", "once"},
                              {"exp", 1100},
                              {"email", "a@example.org"},
                              {"email_verified", true},
                              {"groups", {"staff"}}};
  // These two are fixed, so that the mutation test tries the same inputs each time.
  const char* keys = R"({"keys":[{"kty":"EC","x":"ROUeTsZ88IZM2yFfwmwut1wECd6WdYV012aeA0LjSl4")"
                     R"(,"y":"6FabfR4SwRJMQ_Sof9UQUzumSwXP1bh7TVpz8hHv0jE","crv":"P-256"}]})";
  const char* token =
      "eyJhbGciOiJFUzI1NiJ9.eyJpc3MiOiJodHRwczovL2lkLmV4YW1wbGUiLCJhdWQiOiJwYWdlIiwic3V"
      "iIjoidTEiLCJub25jZSI6Im9uY2UiLCJleHAiOjExMDAsImdyb3VwcyI6InN0YWZmIn0.qbnFTrZGoJF"
      "qWwzOkR5REHY6YY01Z-FONpoPpUiMDEO5CMKqvUfRKXaSVjSW3is1LdDtwpQXbYXnjaVJ66_csQ";
  return {fmt::format("{}\n{}\n{}", claims.dump(), keys, token)};
}

bool run_sign_in(std::string_view input) {
  const std::vector<std::string> parts = three_parts(input);
  const auto by_claims = read_token(sign(parse_object(parts[0]), providers_key()), key_set(providers_key()));
  require(!by_claims || (by_claims->scope() == pb::AccessKey::RESPOND && !by_claims->user().empty()),
          "a user has a name, and the scope that is granted");
  return read_token(parts[2], parse_object(parts[1])) && by_claims;
}

}  // namespace cw::test
