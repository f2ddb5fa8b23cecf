#pragma once

#include <bit>

#include "base/wire.h"

// The varints of Writer, for a page's times and differences. Their lengths are hard to foresee, so
// up to 8 bytes these take no branch on them.
namespace cw::ledger {

inline constexpr size_t kVarintRoom = 10;

// `out` must have kVarintRoom bytes. Returns the varint's end.
inline char* put_varint(char* out, uint64_t value) {
  for (; value >> 56 != 0; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  const size_t more = (std::bit_width(value | 1) - 1) / 7;
  value = (value & 0x0fff'ffff) | (value & 0x00ff'ffff'f000'0000) << 4;
  value = (value & 0x0000'3fff'0000'3fff) | (value & 0x0fff'c000'0fff'c000) << 2;
  value = (value & 0x007f'007f'007f'007f) | (value & 0x3f80'3f80'3f80'3f80) << 1;
  value |= 0x8080'8080'8080'8080 & ((uint64_t{1} << 8 * more) - 1);
  std::memcpy(out, &value, sizeof value);
  return out + more + 1;
}

inline char* put_zigzag(char* out, int64_t value) {
  return put_varint(out, (static_cast<uint64_t>(value) << 1) ^ (value >> 63));
}

}  // namespace cw::ledger
