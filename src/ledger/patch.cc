#include "ledger/patch.h"

#include "base/wire.h"

namespace cw::ledger {

std::string make_patch(std::string_view old, std::string_view wanted) {
  std::string patch;
  Writer(patch).varint(wanted.size());
  size_t mask = 0;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (i % 8 == 0) {
      mask = patch.size();
      patch.push_back(0);
    }
    if (i < old.size() && old[i] == wanted[i]) continue;
    patch[mask] = static_cast<char>(patch[mask] | 1 << i % 8);
    patch.push_back(wanted[i]);
  }
  return patch;
}

uint64_t patched_size(std::string_view patch) { return Reader(patch).varint(); }

std::optional<std::string> apply_patch(std::string_view old, std::string_view patch) {
  Reader in(patch);
  const uint64_t size = in.varint();
  std::string patched;
  uint64_t mask = 0;
  for (size_t i = 0; i < size && in.ok(); ++i) {
    if (i % 8 == 0) mask = in.fixed(1);
    const bool differs = (mask >> i % 8 & 1) != 0;
    if (!differs && i >= old.size()) return std::nullopt;
    patched.push_back(differs ? static_cast<char>(in.fixed(1)) : old[i]);
  }
  return in.ok() && in.done() ? std::optional(std::move(patched)) : std::nullopt;
}

}  // namespace cw::ledger
