#pragma once

#include <array>
#include <vector>

#include "tap/records.h"

namespace cw::tap {

// The packets of one run, at 32 bytes each and 32 more for IPv6. Times are kept as microseconds from
// the run's first, so the caller remembers that one.
class PackedPackets {
 public:
  void add(const Sighting& sighting, uint32_t offset_us, const Connection& connection, bool returned);
  void clear();

  size_t size() const { return entries_.size(); }
  size_t bytes() const { return entries_.size() * sizeof(Entry) + wide_.size() * sizeof(WideAddresses); }

  std::vector<Sighting> sightings(Nanos first) const;
  std::vector<Detail> details(Nanos first) const;

 private:
  struct Entry {
    uint64_t digest : 56;
    uint64_t health : 7;
    uint64_t returned : 1;
    Tag tag;
    uint32_t offset_us;
    std::array<uint8_t, 4> src;  // Unused for IPv6, whose addresses are the next ones in `wide_`.
    std::array<uint8_t, 4> dest;
    uint16_t src_port;
    uint16_t dest_port;
    uint8_t proto;
    uint8_t family;

    Sighting sighting(Nanos first) const;
  };
  static_assert(sizeof(Entry) == 32);

  struct WideAddresses {
    std::array<uint8_t, 16> src;
    std::array<uint8_t, 16> dest;
  };

  std::vector<Entry> entries_;
  std::vector<WideAddresses> wide_;
};

}  // namespace cw::tap
