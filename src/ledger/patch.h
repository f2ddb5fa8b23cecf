#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// A patch turns one string into another that has mostly the same bytes in the same places. It holds the new
// length, and for each eight bytes a mask and those that differ.
namespace cw::ledger {

// Never empty.
std::string make_patch(std::string_view old, std::string_view wanted);

// The size that it claims for its result.
uint64_t patched_size(std::string_view patch);

// Nothing if the patch is malformed, or keeps bytes that `old` does not have.
std::optional<std::string> apply_patch(std::string_view old, std::string_view patch);

}  // namespace cw::ledger
