#include "ledger/patch.h"

#include <bit>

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
  if (!in.ok() || size > 8 * in.left()) return std::nullopt;
  std::string patched(old.substr(0, size));
  patched.resize(size);
  size_t next = patch.size() - in.left();
  size_t added = 0;  // Every byte past the old end must be given.
  for (size_t first = 0; first < size; first += 8) {
    if (next == patch.size()) return std::nullopt;
    for (unsigned mask = static_cast<uint8_t>(patch[next++]); mask != 0; mask &= mask - 1) {
      const size_t place = first + std::countr_zero(mask);
      if (place >= size) break;
      if (next == patch.size()) return std::nullopt;
      patched[place] = patch[next++];
      added += place >= old.size() ? 1 : 0;
    }
  }
  return next == patch.size() && old.size() + added >= size ? std::optional(std::move(patched))
                                                            : std::nullopt;
}

}  // namespace cw::ledger
