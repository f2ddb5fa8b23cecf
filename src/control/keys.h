#pragma once

#include "control/edit.h"

namespace cw::control {

inline constexpr int kMaxKeys = 100;  // Of a tenant, or of the provider.

// Whether it has neither ended nor expired. A gateway has checked that, but only by its own copy of the
// state.
bool is_valid(const ClusterState& state, const pb::Credential& credential, Nanos wall);

// Replaces the key of every tenant's sessions, for when someone else may have those.
void end_sessions(Edit edit);

// A withdrawal counts as that of its owner's token, so the verdict groups hear of it too.
Status change_key(Edit edit, const pb::KeyChange& change);
Status change_sign_in(Edit edit, const pb::SignInChange& change);

}  // namespace cw::control
