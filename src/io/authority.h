#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/result.h"

namespace cw::io {

// A cluster's certificate authority. Its keys are ECDSA on P-256, which browsers accept too.
//
// Certificates are valid from 1970, so that a wrong clock cannot cut a node off, and for 20 years from now.
class Authority {
 public:
  static Result<Authority> create();
  static Result<Authority> load(const std::string& certificate_pem, const std::string& key_pem);

  std::string certificate_pem() const;
  std::string key_pem() const;

  // A new certificate and its key, in one PEM text, for the nodes that clients reach at `host` or on
  // loopback.
  Result<std::string> issue(const std::string& host) const;

 private:
  Authority() = default;

  std::shared_ptr<X509> certificate_;
  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace cw::io
