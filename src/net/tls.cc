#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <map>
#include <mutex>
#include <set>
#include <system_error>
#include <vector>

namespace cw::io {
namespace {

std::string protocol_of(Edition edition) { return fmt::format("chainwitness/{}", edition); }

// As an ALPN list, the latest first. OpenSSL keeps pointers into it, so it lasts as long as the program.
const std::vector<unsigned char>& protocols(const Editions& editions) {
  static std::mutex mutex;
  static std::map<std::set<Edition>, std::vector<unsigned char>> lists;
  const std::lock_guard lock(mutex);
  const auto [found, is_new] = lists.try_emplace({editions.cluster, editions.own});
  for (auto edition = found->first.rbegin(); is_new && edition != found->first.rend(); ++edition) {
    const std::string name = protocol_of(*edition);
    found->second.push_back(name.size());
    found->second.insert(found->second.end(), name.begin(), name.end());
  }
  return found->second;
}

int choose_protocol(SSL* session, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  const auto& own = *static_cast<const std::vector<unsigned char>*>(SSL_get_app_data(session));
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size, own.data(),
                                            own.size(), offered, offered_size);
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

bool has_agreed_on(const SSL& session, Edition edition) {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(&session, &name, &size);
  return std::string_view(reinterpret_cast<const char*>(name), size) == protocol_of(edition);
}

std::string take_openssl_error() {
  const unsigned long code = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  if (ERR_GET_LIB(code) == ERR_LIB_SSL &&
      (ERR_GET_REASON(code) == SSL_R_NO_APPLICATION_PROTOCOL ||
       ERR_GET_REASON(code) == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL))
    return "it runs another release of ChainWitness, with no edition in common";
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

TlsSession TlsContext::accept(const Editions& editions) {
  if (followed_ && time_of(followed_->certificate) != written_at_) {
    // It fails while the key has yet to follow the certificate.
    if (auto renewed = for_web_server(*followed_)) *this = std::move(*renewed);
  }
  TlsSession session(SSL_new(context_.get()));
  SSL_set_app_data(session.get(), &protocols(editions));
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::connect(const Editions& editions) const {
  TlsSession session(SSL_new(context_.get()));
  const std::vector<unsigned char>& offer = protocols(editions);
  SSL_set_alpn_protos(session.get(), offer.data(), offer.size());
  SSL_set_connect_state(session.get());
  return session;
}

}  // namespace cw::io
