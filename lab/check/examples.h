#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace cw::lab {

// Keeps the first few of each kind, so that a common kind cannot crowd out a rare one. An example names its
// kind before its first colon.
inline void keep_example(std::vector<std::string>& kept, std::string example) {
  constexpr int kExamplesOfAKind = 4;
  const auto kind_of = [](std::string_view line) { return line.substr(0, line.find(':')); };
  if (std::ranges::count(kept, kind_of(example), kind_of) < kExamplesOfAKind)
    kept.push_back(std::move(example));
}

}  // namespace cw::lab
