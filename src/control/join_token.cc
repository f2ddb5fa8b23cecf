#include "control/join_token.h"

#include <fmt/ranges.h>
#include <sodium.h>

#include <array>
#include <cassert>

#include "base/text.h"
#include "control/spec_rules.h"
#include "control/token.h"

namespace cw::control {
namespace {

constexpr std::string_view kJoinPrefix = "cwjoin";

const uint8_t* unsigned_bytes(const std::string& text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

struct SigningKeys {
  explicit SigningKeys(const std::string& token) {
    static_assert(crypto_sign_SEEDBYTES == crypto_hash_sha256_BYTES);
    crypto_sign_seed_keypair(open.data(), secret.data(), unsigned_bytes(hash_token(token)));
  }

  std::array<uint8_t, crypto_sign_PUBLICKEYBYTES> open{};
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
};

}  // namespace

JoinToken JoinToken::make(const pb::Identity& holder, std::string_view authority_hash) {
  assert(holder.server().find('/') == std::string::npos);
  std::vector<std::string_view> roles;
  roles.reserve(holder.nodes_size());
  for (const pb::Identity::Node& node : holder.nodes()) roles.push_back(role_name(node.role()));
  JoinToken token;
  token.server_ = holder.server();
  token.authority_hash_ = authority_hash;
  token.text_ = fmt::format("{}/{}/{}/{}/{}", kJoinPrefix, holder.server(), fmt::join(roles, ","),
                            format_hex(authority_hash), new_token());
  return token;
}

Result<JoinToken> JoinToken::parse(std::string_view text) {
  const std::vector<std::string_view> parts = split(text, '/');
  const Error malformed =
      fail(Code::kInvalid, "this is not a whole join token; `chainwitness server invite` makes one");
  if (parts.size() != 5 || parts[0] != kJoinPrefix || parts[4].size() != new_token().size()) return malformed;
  const Result<std::string> hash = parse_hex(parts[3]);
  const bool is_plain = std::ranges::all_of(text, [](unsigned char c) { return std::isgraph(c); });
  if (!hash || !check_token_hash(*hash) || !is_plain) return malformed;
  JoinToken token;
  token.text_ = text;
  token.server_ = parts[1];
  token.authority_hash_ = *hash;
  return token;
}

std::string JoinToken::key() const {
  const SigningKeys keys(text_);
  return {keys.open.begin(), keys.open.end()};
}

pb::JoinRequest JoinToken::request_for(const std::string& public_key_pem) const {
  std::array<uint8_t, crypto_sign_BYTES> signature{};
  crypto_sign_detached(signature.data(), nullptr, unsigned_bytes(public_key_pem), public_key_pem.size(),
                       SigningKeys(text_).secret.data());
  pb::JoinRequest request;
  request.set_server(server_);
  request.set_token_key(key());
  request.set_public_key(public_key_pem);
  request.set_signature(signature.data(), signature.size());
  return request;
}

bool is_signed(const pb::JoinRequest& request) {
  return request.token_key().size() == crypto_sign_PUBLICKEYBYTES &&
         request.signature().size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(unsigned_bytes(request.signature()),
                                     unsigned_bytes(request.public_key()), request.public_key().size(),
                                     unsigned_bytes(request.token_key())) == 0;
}

std::string hash_authority(std::string_view pem) {
  std::string packed(pem);
  std::erase_if(packed, [](unsigned char c) { return std::isspace(c); });
  return hash_token(packed);
}

}  // namespace cw::control
