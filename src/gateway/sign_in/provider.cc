#include "gateway/sign_in/provider.h"

#include <curl/curl.h>
#include <netdb.h>
#include <sodium.h>

#include "base/text.h"
#include "control/token.h"
#include "gateway/sign_in/id_token.h"
#include "gateway/tenant/json_shape.h"
#include "net/http.h"
#include "push/receiver.h"

namespace cw::node::sign_in {
namespace {

using http::escape;
using nlohmann::json;

constexpr long kRequestMs = 4'000;
constexpr size_t kMaxAnswerBytes = 256 << 10;

struct Exchange {
  const push::Allowance& allowance;
  HostPort host;
  std::string answer;
};

curl_socket_t open_if_allowed(void* data, curlsocktype /*purpose*/, curl_sockaddr* to) {
  const auto& exchange = *static_cast<Exchange*>(data);
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(&to->addr, to->addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  const auto address = parse_ip(text.data());
  if (!address || !exchange.allowance.admits(exchange.host, *address)) return CURL_SOCKET_BAD;
  return socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol);
}

size_t take_bytes(const char* bytes, size_t /*one*/, size_t size, void* data) {
  return static_cast<Exchange*>(data)->answer.append(bytes, size).size() <= kMaxAnswerBytes ? size : 0;
}

std::string challenge_of(const std::string& verifier) {
  const std::string hash = control::hash_token(verifier);
  std::array<char, 64> text{};
  return sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const uint8_t*>(hash.data()),
                           hash.size(), sodium_base64_VARIANT_URLSAFE_NO_PADDING);
}

std::string text_of(const json& object, const char* member) {
  return object.contains(member) && object[member].is_string() ? object[member] : "";
}

}  // namespace

json parse_object(const std::string& text) {
  json parsed =
      json::parse(tenant::shape_of(text).depth <= tenant::kMaxJsonDepth ? text : "", nullptr, false);
  return parsed.is_object() ? parsed : json::object();
}

Result<json> Provider::begin(const Attempt& attempt) const {
  const auto found = discover();
  if (!found) return found.error();
  const std::string page = text_of(*found, "authorization_endpoint");
  if (!page.starts_with("https://"))
    return fail(Code::kInvalid, "the provider has no https page to sign in at");
  const json scopes = found->value("scopes_supported", json::array());
  const bool has_groups = std::find(scopes.begin(), scopes.end(), "groups") != scopes.end();
  const std::string url = fmt::format(
      "{}{}response_type=code&scope=openid+email+profile{}&client_id={}&redirect_uri={}&state={}&nonce={}"
      "&code_challenge={}&code_challenge_method=S256",
      page, page.find('?') == std::string::npos ? '?' : '&', has_groups ? "+groups" : "",
      escape(settings_.client_id()), escape(attempt.redirect_uri), derive("state", attempt),
      derive("nonce", attempt), challenge_of(derive("verifier", attempt)));
  return json{{"url", url}, {"state", derive("state", attempt)}, {"secret", attempt.secret}};
}

Result<pb::Session> Provider::finish(const Attempt& attempt, const std::string& code, Nanos wall) const {
  const auto found = discover();
  if (!found) return found.error();
  const auto tokens =
      fetch(text_of(*found, "token_endpoint"),
            fmt::format("grant_type=authorization_code&code={}&redirect_uri={}&client_id={}&code_verifier={}",
                        escape(code), escape(attempt.redirect_uri), escape(settings_.client_id()),
                        derive("verifier", attempt)));
  const auto keys = tokens ? fetch(text_of(*found, "jwks_uri")) : tokens;
  if (!keys) return keys.error();
  return read_id_token(text_of(*tokens, "id_token"), *keys, settings_, derive("nonce", attempt), wall);
}

Result<json> Provider::discover() const {
  const std::string& issuer = settings_.issuer();
  auto found = fetch(issuer + (issuer.ends_with('/') ? "" : "/") + ".well-known/openid-configuration");
  if (found && text_of(*found, "issuer") != issuer)
    return fail(Code::kInvalid, "the provider at {} does not call itself exactly that", issuer);
  return found;
}

// A form is posted, with the client's secret.
Result<json> Provider::fetch(const std::string& url, const std::string& form) const {
  const auto place = push::Receiver::parse(url);
  if (!place || place->protocol != push::Receiver::Protocol::kWebhook)
    return fail(Code::kInvalid, "the provider's addresses must be https URLs");
  const std::string host = format_host_port(place->address);
  if (!allowance_.admits(place->address))
    return fail(Code::kInvalid, "the operator does not allow calls to {}; see `chainwitness push allow`",
                host);

  Exchange exchange{allowance_, place->address};
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(), curl_easy_cleanup);
  const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(curl.get(), option, value); };
  set(CURLOPT_URL, fmt::format("https://{}{}", host, place->target).c_str());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, kRequestMs);
  set(CURLOPT_OPENSOCKETFUNCTION, open_if_allowed);
  set(CURLOPT_OPENSOCKETDATA, &exchange);
  set(CURLOPT_WRITEFUNCTION, take_bytes);
  set(CURLOPT_WRITEDATA, &exchange);
  if (std::string pem = settings_.ca(); !pem.empty()) {
    curl_blob authorities{pem.data(), pem.size(), CURL_BLOB_COPY};
    set(CURLOPT_CAINFO_BLOB, &authorities);
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (!form.empty()) set(CURLOPT_POSTFIELDS, form.c_str());
  if (!form.empty() && !settings_.secret().empty()) {
    set(CURLOPT_USERNAME, escape(settings_.client_id()).c_str());
    set(CURLOPT_PASSWORD, escape(settings_.secret()).c_str());
  }
  if (const CURLcode code = curl_easy_perform(curl.get()); code != CURLE_OK)
    return fail(Code::kUnavailable, "cannot ask the provider at {}: {}", host, curl_easy_strerror(code));
  long status = 0;
  curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &status);
  json answer = parse_object(exchange.answer);
  if (status == 200) return answer;
  return fail(status >= 500 ? Code::kUnavailable : Code::kInvalid, "the provider at {} answered {}", host,
              trim(fmt::format("{} {:.64}", status, text_of(answer, "error"))));
}

std::string Provider::derive(const char* what, const Attempt& attempt) const {
  return format_hex(
      control::hash_token(fmt::format("{} {} {}", what, settings_.session_key(), attempt.secret)));
}

}  // namespace cw::node::sign_in
