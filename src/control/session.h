#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "keys.pb.h"

// The token of a user who has signed in. It says who they are, under a MAC, so the cluster keeps nothing for
// it.
namespace cw::control {

inline constexpr Nanos kSessionLife = kSecond * 3600 * 8;

std::string session_token(const pb::Session& session, const pb::SignIn& settings);

// Nothing unless the token was made under its tenant's present settings. `settings_of` gives those, or null.
std::optional<pb::Session> open_session(
    std::string_view token, const std::function<const pb::SignIn*(const std::string& tenant)>& settings_of);

}  // namespace cw::control
