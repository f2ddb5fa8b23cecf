#pragma once

#include <array>
#include <string_view>

namespace cw::verify::histories {

// The histories of the default sample on which the verifier still breaks a rule. docs/failures.md describes
// them under "Known wrong answers". Any other break fails the test, as these do when asked for by name.
inline constexpr auto kKnownFaults = std::to_array<std::string_view>(
    {"none"});

}  // namespace cw::verify::histories
