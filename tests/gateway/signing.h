#pragma once

#include <cjose/cjose.h>

#include <nlohmann/json.hpp>

// An identity provider's part.
namespace cw::node::sign_in {

using Jwk = std::shared_ptr<cjose_jwk_t>;

inline Jwk new_key() { return {cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), cjose_jwk_release}; }

inline std::string sign(const nlohmann::json& claims, const Jwk& key, const char* algorithm = "ES256") {
  const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
  cjose_header_set(header.get(), "alg", algorithm, nullptr);
  const std::string text = claims.dump();
  const std::shared_ptr<cjose_jws_t> jws(
      cjose_jws_sign(key.get(), header.get(), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                     nullptr),
      cjose_jws_release);
  const char* token = "";
  if (!cjose_jws_export(jws.get(), &token, nullptr)) throw std::logic_error("the key cannot sign");
  return token;
}

inline nlohmann::json key_set(const Jwk& key) {
  const std::shared_ptr<char> text(cjose_jwk_to_json(key.get(), true, nullptr), cjose_get_dealloc());
  return {{"keys", nlohmann::json::array({nlohmann::json::parse(text.get())})}};
}

}  // namespace cw::node::sign_in
