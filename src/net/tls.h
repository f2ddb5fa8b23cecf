#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "base/edition.h"
#include "base/result.h"
#include "net/credentials.h"

namespace cw::io {

struct SslFree {
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
};
using TlsSession = std::unique_ptr<SSL, SslFree>;

// The certificates and rules from which connections' TLS sessions are made.
class TlsContext {
 public:
  // TLS 1.3, in which both ends must hold a certificate from the cluster's authority and have an edition in
  // common, from the cluster's to their own. Dates are not checked: the Gate judges a certificate's age.
  static Result<TlsContext> between_nodes(const Credentials& credentials);

  // It takes up a new certificate as soon as the file changes.
  static Result<TlsContext> for_web_server(const Credentials& credentials);

  TlsSession accept(const Editions& editions = program_editions());

  const X509* certificate() const;

  TlsSession connect(const Editions& editions = program_editions()) const;

 private:
  TlsContext();

  Status identify(const Credentials& credentials);
  Status trust(const std::filesystem::path& authority);

  std::unique_ptr<SSL_CTX, SslFree> context_;
  std::optional<Credentials> followed_;         // A web server's,
  std::filesystem::file_time_type written_at_;  // and when its certificate was written.
};

// Whether the ends of an open session between nodes have agreed on that edition. They take the latest they
// can.
bool has_agreed_on(const SSL& session, Edition edition);

// Takes the cause of this thread's last OpenSSL failure.
std::string take_openssl_error();

}  // namespace cw::io
