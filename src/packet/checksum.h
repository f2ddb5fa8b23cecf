#pragma once

#include "packet/bytes.h"
#include "packet/parser.h"

// The Internet checksum (RFC 1071). Sums are of words in the machine's order, and are carried unfolded.
namespace cw::packet {

// What data that holds its own right checksum folds to.
inline constexpr uint16_t kRightSum = 0xffff;

inline uint64_t sum_words(Bytes data) {
  uint64_t sum = 0;
  size_t at = 0;
  for (; at + 8 <= data.size(); at += 8)
    sum += uint64_t{load<uint32_t>(&data[at])} + load<uint32_t>(&data[at + 4]);
  if (at + 4 <= data.size()) {
    sum += load<uint32_t>(&data[at]);
    at += 4;
  }
  for (; at < data.size(); ++at) sum += data[at] << (at % 2 * 8);
  return sum;
}

// Adds the carries back in. Only 0 folds to 0.
constexpr uint16_t fold(uint64_t sum) { return sum == 0 ? 0 : (sum - 1) % 0xffff + 1; }

// The part of the transport checksum that comes from the IP header.
inline uint64_t sum_pseudo_header(const Parsed& packet) {
  const uint8_t proto = packet.connection.proto;
  if (proto == kIcmp) return 0;
  const uint64_t addresses =
      packet.connection.family == 4
          ? sum_words(packet.body.subspan(12, 8))
          : sum_words(packet.body.subspan(8, 16)) + sum_words(packet.body.subspan(packet.final_dest, 16));
  return addresses + __builtin_bswap32(proto + packet.body.size() - packet.transport);
}

}  // namespace cw::packet
