#pragma once

#include <nlohmann/json.hpp>

namespace cw::cli {

// An hour's counts, or a month's: "50 packets: 25 clean, 0 tampered, 25 intact, 0 unknown".
std::string describe_counts(const nlohmann::json& counts);

}  // namespace cw::cli
