#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

// The parsers of untrusted bytes, for libFuzzer (tools/fuzz) and for the mutation test.
namespace cw::test {

struct FuzzTarget {
  std::string_view name;
  std::vector<std::string> (*seeds)();  // Inputs that it accepts.

  // Returns whether the input was accepted. Aborts if a property that must always hold does not.
  bool (*run)(std::string_view input);
};

std::span<const FuzzTarget> fuzz_targets();

// Aborts unless it holds.
void require(bool holds, std::string_view property);

}  // namespace cw::test
