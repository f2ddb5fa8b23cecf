#pragma once

#include <array>
#include <string_view>

namespace cw::verify::histories {

// The histories of the default sample on which the verifier still breaks a rule. docs/failures.md describes
// them under "Known wrong answers". Any other break fails the test, as these do when asked for by name.
inline constexpr auto kKnownFaults = std::to_array<std::string_view>(
    {"1.3.0.239.397", "1.7.0.25.93.340", "2.0.1.18.49.188", "2.5.1.185.262.372", "3.7.2.201.230",
     "3.9.0.169.414", "4.11.2.100.298", "4.3.2.25.172.181", "4.3.2.28.175.287", "4.6.0.20.184",
     "4.6.1.23.175.264", "4.7.0.3.246", "4.8.1.73.143.176"});

}  // namespace cw::verify::histories
