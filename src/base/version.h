#pragma once

#include <string_view>

#include "base/edition.h"

namespace cw {

std::string_view version();  // "0.2.0"

}  // namespace cw
