#include "packet/checksum.h"

#include <cstring>

namespace cw::packet {

// Each lane adds up two words, and then takes the higher ones out of its sum again.
[[gnu::target_clones("avx2", "default")]] uint64_t sum_lanes(const uint8_t* data, size_t size) {
  using Lanes [[gnu::vector_size(kSumBlock)]] = uint64_t;
  Lanes pairs{};
  Lanes highs{};
  for (size_t at = 0; at < size; at += kSumBlock) {
    Lanes block;
    std::memcpy(&block, data + at, sizeof block);
    pairs += block;
    highs += block >> 32;
  }
  const Lanes sums = pairs - (highs << 32) + highs;
  return sums[0] + sums[1] + sums[2] + sums[3];
}

uint64_t sum_blocks(Bytes data) { return sum_lanes(data.data(), data.size()); }

}  // namespace cw::packet
