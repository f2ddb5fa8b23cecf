#include "packet/either_zero.h"

#include <algorithm>
#include <cstring>

#include "packet/bytes.h"
#include "packet/layers.h"

namespace cw::packet {
namespace {

// For so short a pattern, glibc's memmem goes byte by byte.
bool has_two_ones(Bytes bytes) {
  const uint8_t* last = &bytes.back();
  for (const uint8_t* at = bytes.data();
       (at = static_cast<const uint8_t*>(std::memchr(at, 0xff, last - at))) != nullptr;) {
    if (*++at == 0xff) return true;
  }
  return false;
}

}  // namespace

const uint8_t* find_other_zero(const Parsed& packet) {
  constexpr size_t kLatestPlace = 400;
  const Bytes payload = packet.body.subspan(packet.payload);
  if (packet.connection.proto == kTcp || payload.size() < kIpv4Size + kTcpSize ||
      !has_two_ones(payload.first(std::min(payload.size(), kLatestPlace))))
    return nullptr;
  const Parsed known = layers_of(packet).back();
  const Parsed inner = search_inside(known).value_or(known);
  if (inner.connection.proto != kTcp || inner.checksum == 0) return nullptr;
  const uint8_t* checksum = &inner.body[inner.checksum];
  return load<uint16_t>(checksum) == 0xffff ? checksum : nullptr;
}

}  // namespace cw::packet
