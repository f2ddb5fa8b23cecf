#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "io/credentials.h"

namespace cw::io {

struct SslFree {
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
};
using TlsSession = std::unique_ptr<SSL, SslFree>;

// The certificates and rules from which connections' TLS sessions are made.
class TlsContext {
 public:
  // TLS 1.3, in which both ends must hold a certificate from the cluster's authority and speak the same
  // version of the framing.
  static Result<TlsContext> between_nodes(const Credentials& credentials);

  static Result<TlsContext> for_web_server(const Credentials& credentials);

  // With an empty path, trusts the system's authorities.
  static Result<TlsContext> for_web_client(const std::filesystem::path& authority);

  TlsSession accept() const;

  // If `host` is given, the server's certificate must name it.
  TlsSession connect(const std::string& host = {}) const;

 private:
  TlsContext();

  Status identify(const Credentials& credentials);
  Status trust(const std::filesystem::path& authority);

  std::unique_ptr<SSL_CTX, SslFree> context_;
};

// Takes the cause of this thread's last OpenSSL failure.
std::string take_openssl_error();

}  // namespace cw::io
