#pragma once

#include "packet/bytes.h"
#include "packet/parser.h"

// The Internet checksum (RFC 1071). Sums are of words in the machine's order, and are carried unfolded.
namespace cw::packet {

// What data that holds its own right checksum folds to.
inline constexpr uint16_t kRightSum = 0xffff;

// Needs a multiple of kSumBlock bytes.
inline constexpr size_t kSumBlock = 32;
uint64_t sum_blocks(Bytes data);

inline uint64_t sum_words(Bytes data) {
  size_t at = data.size() >= 4 * kSumBlock ? data.size() / kSumBlock * kSumBlock : 0;
  uint64_t sum = at != 0 ? sum_blocks(data.first(at)) : 0;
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

// UDP says so with a field of 0.
inline bool lacks_checksum(const Parsed& packet) {
  return packet.checksum != 0 && packet.connection.proto == kUdp &&
         load<uint16_t>(&packet.body[packet.checksum]) == 0;
}

// Fills in a field of `covered`, given the sum of whatever else it covers.
inline void write_checksum(uint8_t* field, Bytes covered, uint64_t rest) {
  store<uint16_t>(field, 0);
  store<uint16_t>(field, ~fold(sum_words(covered) + rest));
}

inline bool has_right_ip_checksum(const Parsed& packet) {
  return packet.connection.family != 4 || fold(sum_words(packet.body.first(packet.transport))) == kRightSum;
}

// Needs a whole packet.
inline bool has_right_transport_checksum(const Parsed& packet) {
  return fold(sum_words(packet.body.subspan(packet.transport)) + sum_pseudo_header(packet)) == kRightSum;
}

// Makes one packet's IP and transport checksums right. `body` is where `packet.body` starts.
inline void write_checksums(const Parsed& packet, uint8_t* body) {
  if (packet.connection.family == 4) write_checksum(body + 10, packet.body.first(packet.transport), 0);
  if (packet.checksum == 0 || packet.cut) return;
  uint8_t* field = body + packet.checksum;
  write_checksum(field, packet.body.subspan(packet.transport), sum_pseudo_header(packet));
  if (lacks_checksum(packet)) store_be16(field, 0xffff);
}

}  // namespace cw::packet
