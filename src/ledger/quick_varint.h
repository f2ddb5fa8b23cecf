#pragma once

#include <bit>

#include "base/wire.h"

// The varints of Writer and Reader, for a page's times and differences. Their lengths are hard to foresee, so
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

[[gnu::always_inline]] inline uint64_t take_varint(Reader& in) {
  uint64_t value = in.left() >= sizeof(uint64_t) ? Reader(in).fixed(sizeof(uint64_t)) : ~uint64_t{0};
  const uint64_t ends = ~value & 0x8080'8080'8080'8080;
  if (ends == 0) return in.varint();
  in.take(std::countr_zero(ends) / 8 + 1);
  value &= ends ^ (ends - 1);
  value = (value & 0x007f'007f'007f'007f) | (value >> 1 & 0x3f80'3f80'3f80'3f80);
  value = (value & 0x0000'3fff'0000'3fff) | (value >> 2 & 0x0fff'c000'0fff'c000);
  return (value & 0x0fff'ffff) | (value >> 4 & 0x00ff'ffff'f000'0000);
}

[[gnu::always_inline]] inline int64_t take_zigzag(Reader& in) {
  const uint64_t value = take_varint(in);
  return static_cast<int64_t>((value >> 1) ^ -(value & 1));
}

}  // namespace cw::ledger
