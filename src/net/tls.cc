#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>
#include <vector>

#include "base/version.h"

namespace cw::io {
namespace {

// The one protocol that a node speaks, as an ALPN list.
const std::vector<unsigned char>& protocols() {
  static const std::vector<unsigned char> list = [] {
    const std::string name = fmt::format("chainwitness/{}", kEdition);
    const std::string entry = static_cast<char>(name.size()) + name;
    return std::vector<unsigned char>(entry.begin(), entry.end());
  }();
  return list;
}

int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                            protocols().data(), protocols().size(), offered, offered_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

Error unusable(std::string_view what, const std::filesystem::path& path) {
  return fail(Code::kInvalid, "cannot use {} as {}: {}", path.string(), what, take_openssl_error());
}

std::filesystem::file_time_type time_of(const std::filesystem::path& path) {
  std::error_code ignored;
  return last_write_time(path, ignored);
}

}  // namespace

void SslFree::operator()(SSL* session) const { SSL_free(session); }
void SslFree::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }

std::string take_openssl_error() {
  const unsigned long code = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  if (ERR_GET_LIB(code) == ERR_LIB_SSL &&
      (ERR_GET_REASON(code) == SSL_R_NO_APPLICATION_PROTOCOL ||
       ERR_GET_REASON(code) == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL))
    return "it runs another release of ChainWitness";
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "unknown OpenSSL error";
}

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);  // One read for many records, and not two for each.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // Both of our protocols frame their messages, so they notice a cut themselves.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
}

Status TlsContext::identify(const Credentials& credentials) {
  if (SSL_CTX_use_certificate_chain_file(context_.get(), credentials.certificate.c_str()) != 1) {
    return unusable("a certificate", credentials.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context_.get(), credentials.key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable("the certificate's key", credentials.key);
  }
  return {};
}

Status TlsContext::trust(const std::filesystem::path& authority) {
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (SSL_CTX_load_verify_file(context_.get(), authority.c_str()) != 1) {
    return unusable("a certificate authority", authority);
  }
  return {};
}

Result<TlsContext> TlsContext::between_nodes(const Credentials& credentials) {
  TlsContext tls;
  if (Status done = tls.identify(credentials); !done) return done.error();
  if (Status done = tls.trust(credentials.authority); !done) return done.error();
  SSL_CTX* context = tls.context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // A machine's own settings may put P-384 first. That makes a handshake six times dearer, and with P-256
  // keys no stronger.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
  SSL_CTX_set_alpn_protos(context, protocols().data(), protocols().size());
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  return tls;
}

Result<TlsContext> TlsContext::for_web_server(const Credentials& credentials) {
  TlsContext tls;
  tls.followed_ = credentials;
  tls.written_at_ = time_of(credentials.certificate);
  if (Status done = tls.identify(credentials); !done) return done.error();
  return tls;
}

const X509* TlsContext::certificate() const { return SSL_CTX_get0_certificate(context_.get()); }

TlsSession TlsContext::accept() {
  if (followed_ && time_of(followed_->certificate) != written_at_) {
    // It fails while the key has yet to follow the certificate.
    if (auto renewed = for_web_server(*followed_)) *this = std::move(*renewed);
  }
  TlsSession session(SSL_new(context_.get()));
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::connect() const {
  TlsSession session(SSL_new(context_.get()));
  SSL_set_connect_state(session.get());
  return session;
}

}  // namespace cw::io
