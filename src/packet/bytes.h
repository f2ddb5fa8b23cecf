#pragma once

#include <cstdint>
#include <cstring>

// Fields at any alignment. The caller checks the bounds.
namespace cw::packet {

// In the machine's own order, which is little-endian.
template <typename T>
T load(const uint8_t* at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  return value;
}

template <typename T>
void store(uint8_t* at, T value) {
  std::memcpy(at, &value, sizeof value);
}

inline uint16_t load_be16(const uint8_t* at) { return __builtin_bswap16(load<uint16_t>(at)); }
inline uint32_t load_be32(const uint8_t* at) { return __builtin_bswap32(load<uint32_t>(at)); }
inline void store_be16(uint8_t* at, uint16_t value) { store(at, __builtin_bswap16(value)); }
inline void store_be32(uint8_t* at, uint32_t value) { store(at, __builtin_bswap32(value)); }

}  // namespace cw::packet
