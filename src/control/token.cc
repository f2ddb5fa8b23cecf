#include "control/token.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <array>

namespace cw::control {

std::string hash_token(std::string_view token) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(token.data()), token.size());
  return {hash.begin(), hash.end()};
}

Status check_token_hash(std::string_view hash) {
  if (hash.size() != crypto_hash_sha256_BYTES) return fail(Code::kInvalid, "a token's hash is missing");
  return {};
}

std::string new_token() {
  std::array<uint8_t, 32> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("cw_{:02x}", fmt::join(bytes, ""));
}

}  // namespace cw::control
