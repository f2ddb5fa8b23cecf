#pragma once

#include <cstdint>
#include <string_view>

namespace cw {

std::string_view version();  // "0.2.0"

// Nodes of different editions refuse each other's connections, so no message is ever misread. Raise it in a
// release that changes a message, what a command does, or the form of group 0's state (control/upgrade.h).
inline constexpr uint32_t kEdition = 5;

}  // namespace cw
