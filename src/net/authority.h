#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

namespace cw::io {

inline constexpr Nanos kDefaultCertificateLife = kSecond * 3600 * 24 * 7;

// In PEM.
struct KeyPair {
  static KeyPair generate();
  static Result<KeyPair> load(const std::string& private_key);

  std::string private_key;
  std::string public_key;
};

// A cluster's certificate authority. Its keys are ECDSA on P-256, which browsers accept too.
//
// The dates of a certificate are for web clients. It is valid from 1970, and for its holder's life from now.
class Authority {
 public:
  static Result<Authority> create();
  static Result<Authority> load(const std::string& certificate_pem, const std::string& key_pem);

  std::string certificate_pem() const;
  std::string key_pem() const;

  // A certificate for the holder of that key, whom clients reach at its host or on loopback.
  Result<std::string> certify(const pb::Identity& holder, const std::string& public_key_pem) const;

  // The same with a new key, which follows it in one PEM text.
  Result<std::string> issue(const pb::Identity& holder) const;

  // For a host that runs no node, and so passes no gate.
  Result<std::string> issue(const std::string& host) const;

  bool has_issued(const std::string& certificate_pem) const;

  // For is_signed_by(). The text must be one that no certificate can begin with.
  std::string sign(std::string_view text) const;

 private:
  Authority() = default;

  std::shared_ptr<X509> certificate_;
  std::shared_ptr<EVP_PKEY> key_;
};

// Whether it is a public key of the kind that KeyPair::generate() makes.
bool is_node_key(const std::string& pem);

// Whether the text holds one certificate, and Authority::create() made that.
bool is_cluster_authority(const std::string& pem);

bool is_signed_by(const std::string& certificate_pem, std::string_view text, std::string_view signature);

}  // namespace cw::io
