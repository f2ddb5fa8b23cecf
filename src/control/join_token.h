#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "control.pb.h"

namespace cw::control {

// "cwjoin/SERVER/ROLES/AUTHORITY'S HASH/SECRET". The whole text is the seed of an Ed25519 key, with which a
// server signs its own public key. So the token is never sent, a request that is overheard serves no other
// key, and a token that is edited is another token.
class JoinToken {
 public:
  static JoinToken make(const pb::Identity& holder, std::string_view authority_hash);
  static Result<JoinToken> parse(std::string_view text);  // The error does not quote the text.

  const std::string& text() const { return text_; }
  const std::string& server() const { return server_; }
  const std::string& authority_hash() const { return authority_hash_; }

  // All that the cluster keeps of it.
  std::string key() const;

  pb::JoinRequest request_for(const std::string& public_key_pem) const;

 private:
  JoinToken() = default;

  std::string text_;
  std::string server_;
  std::string authority_hash_;
};

// Whether the holder of the token whose key it names has signed it.
bool is_signed(const pb::JoinRequest& request);

// Of a certificate in PEM, whatever its white space.
std::string hash_authority(std::string_view pem);

}  // namespace cw::control
