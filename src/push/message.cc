#include "push/message.h"

#include <sodium.h>

#include "base/text.h"
#include "ledger/severity.h"

namespace cw::push {
namespace {

constexpr size_t kMaxSyslogJson = 7900;
constexpr size_t kCutSummary = 800;  // A byte takes six at most in JSON.
constexpr int kAuditFacility = 13;
constexpr auto kSyslogSeverities = std::to_array({7, 6, 4, 2});  // By ledger::Severity.

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());  // NOLINT(*-stringview-data-usage)
}

std::string base64(std::string_view raw) {
  std::string text(sodium_base64_encoded_len(raw.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes_of(raw), raw.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string hmac(std::string_view secret, std::string_view text) {
  std::string mac(crypto_auth_hmacsha256_BYTES, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, bytes_of(secret), secret.size());
  crypto_auth_hmacsha256_update(&state, bytes_of(text), text.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(mac.data()));
  return mac;
}

std::string in_ascii(const Json& json) { return json.dump(-1, ' ', true, Json::error_handler_t::replace); }

}  // namespace

http::Fields webhook_headers(std::string_view secret, std::string_view body, Nanos wall) {
  const std::string id = "msg_" + format_hex(hmac(secret, body).substr(0, 16));
  const std::string time = std::to_string(wall / kSecond);
  return {{"webhook-id", id},
          {"webhook-timestamp", time},
          {"webhook-signature", "v1," + base64(hmac(secret, fmt::format("{}.{}.{}", id, time, body)))}};
}

std::string format_secret(std::string_view secret) { return "whsec_" + base64(secret); }

std::string syslog_frame(Json incident, Nanos wall) {
  std::string text = in_ascii(incident);
  if (text.size() > kMaxSyslogJson) {
    for (const char* bulky : {"findings", "change", "other_notes"}) incident.erase(bulky);
    if (incident.contains("acknowledged")) incident["acknowledged"].erase("note");
    incident["summary"] = incident.value("summary", "").substr(0, kCutSummary);
    incident["shortened"] = true;
    text = in_ascii(incident);
  }
  const auto severity = static_cast<size_t>(*ledger::parse_severity(incident.value("severity", "")));
  const std::string message =
      fmt::format("<{}>1 {} - chainwitness - {} - {}", 8 * kAuditFacility + kSyslogSeverities.at(severity),
                  format_time(wall), incident.value("type", "-"), text);
  return fmt::format("{} {}", message.size(), message);
}

}  // namespace cw::push
