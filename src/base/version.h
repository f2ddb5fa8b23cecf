#pragma once

#include <string_view>

namespace cw {

std::string_view version();  // "0.2.0"

}  // namespace cw
