#pragma once

#include <algorithm>
#include <string_view>

namespace cw::node::tenant {

// The JSON library copies and compares values by recursion. Nothing that is read here nests half as deep.
inline constexpr size_t kMaxJsonDepth = 16;

// Bounds on what parsing a text would build, whether or not it is well formed.
struct JsonShape {
  size_t values = 1;
  size_t depth = 0;
};

inline JsonShape shape_of(std::string_view text) {
  JsonShape shape;
  size_t depth = 0;
  bool quoted = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"') quoted = !quoted;
    if (quoted && c == '\\') ++at;
    if (quoted) continue;
    const bool opens = c == '[' || c == '{';
    if (opens) shape.depth = std::max(shape.depth, ++depth);
    if (opens || c == ',') ++shape.values;
    if ((c == ']' || c == '}') && depth > 0) --depth;
  }
  return shape;
}

}  // namespace cw::node::tenant
