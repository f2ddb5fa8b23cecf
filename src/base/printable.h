#pragma once

#include <string>
#include <string_view>

namespace cw {

// Text that cannot steer a terminal, begin a line or turn the direction of writing. Each character that could
// is written as JSON would escape it, so JSON keeps its meaning. A byte that is not UTF-8 becomes U+FFFD.
std::string printable(std::string_view text);

// The same, for text whose line feeds are the program's own.
std::string printable_lines(std::string_view text);

}  // namespace cw
