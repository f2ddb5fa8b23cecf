#pragma once

#include <array>

#include "packet/parser.h"
#include "packet/sighting.h"

namespace cw::verify {

enum class Checksum : uint8_t {
  kRight,       // Or the packet needs none.
  kUnchecked,   // It covers bytes that the frame does not hold.
  kUnfinished,  // It is as it is before an offload fills it in.
  kWrong,
};

// What a system leaves in a checksum for its card. Linux leaves the pseudo-header's sum.
enum class Filler : uint8_t { kSum, kSumWithoutLength, kZero, kCount };

// The fields of one IP layer that no digest covers, and on which the packet's delivery depends.
struct Vitals {
  enum Field : uint8_t { kHeader, kTransport };

  static Vitals of(const packet::Parsed& layer);

  Health ttl = Health::kHealthy;
  std::array<Checksum, 2> checksums{};  // By Field.
  Filler filler = Filler::kSum;         // If the transport checksum is unfinished.
  bool omitted = false;                 // It is UDP without a checksum.
  uint8_t proto = 0;                    // 0 for a frame that is not IP.
  bool oversized = false;
  bool of_tunnel = false;
  uint32_t source = 0;  // A hash of its address.
};

// Longer than any packet that an ordinary Ethernet carries.
bool is_oversized(const packet::Parsed& packet);

// These need an IP packet.
size_t length_field(const packet::Parsed& packet);
size_t stated_size(const packet::Parsed& packet);

}  // namespace cw::verify
