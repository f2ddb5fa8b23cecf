#pragma once

#include "control/edit.h"

namespace cw::control {

inline constexpr int kMaxKeys = 100;  // Of a tenant, or of the provider.

// A withdrawal counts as that of its owner's token, so the verdict groups hear of it too.
Status change_key(Edit edit, const pb::KeyChange& change);
Status change_sign_in(Edit edit, const pb::SignInChange& change);

}  // namespace cw::control
