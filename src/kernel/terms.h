#pragma once

#include <optional>

#include "base/permissions.h"
#include "kernel/programs/terms_layout.h"

namespace cw::kernel {

// For a tap whose function has these permissions, if it has one. They fit every packet that the chain
// selects, or that the function may change into such a one. Nothing if they would fit all.
std::optional<Terms> selector_terms(const pb::Chain& settings, Permissions allowed, bool back);

}  // namespace cw::kernel
