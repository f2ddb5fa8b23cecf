#include "control/session.h"

#include "base/key.h"
#include "base/text.h"

namespace cw::control {
namespace {

constexpr std::string_view kPrefix = "cws_";

std::optional<Key> mac_of(const std::string& session, const pb::SignIn& settings) {
  const auto key = Key::from_bytes(settings.session_key());
  return key ? std::optional(key->derive(session)) : std::nullopt;
}

}  // namespace

std::string session_token(const pb::Session& session, const pb::SignIn& settings) {
  const std::string bytes = session.SerializeAsString();
  return fmt::format("{}{}{}", kPrefix, mac_of(bytes, settings).value_or(Key()).to_hex(), format_hex(bytes));
}

std::optional<pb::Session> open_session(
    std::string_view token, const std::function<const pb::SignIn*(const std::string&)>& settings_of) {
  if (!token.starts_with(kPrefix)) return std::nullopt;
  const auto raw = parse_hex(token.substr(kPrefix.size()));
  pb::Session session;
  if (!raw || raw->size() <= Key::kSize || !session.ParseFromString(raw->substr(Key::kSize)))
    return std::nullopt;
  const pb::SignIn* settings = settings_of(session.tenant());
  if (settings == nullptr ||
      mac_of(raw->substr(Key::kSize), *settings) != *Key::from_bytes(raw->substr(0, Key::kSize)))
    return std::nullopt;
  return session;
}

}  // namespace cw::control
