#pragma once

#include <array>
#include <cstring>

#include "base/connection.h"
#include "base/key.h"
#include "packet/bytes.h"
#include "packet/sighting.h"

namespace cw::packet {

// Tags that a kernel program can work out in a few nanoseconds, as kernel/programs/shed.h does. Like a
// FieldCode's, each is a fixed mix of a keyed linear function of the connection. It leaves out the VLAN.
class TagHash {
 public:
  // For 1, the ports, the family and protocol, and each word of the two addresses in turns.
  using Factors = std::array<uint64_t, 11>;

  explicit TagHash(const Key& chain_key) {
    for (size_t index = 0; index < factors_.size(); ++index) {
      const Key key = chain_key.derive("tag hash " + std::to_string(index));
      std::memcpy(&factors_[index], key.bytes.data(), sizeof factors_[index]);
    }
  }

  Tag operator()(const Connection& connection) const {
    uint64_t sum = factors_[0] + factors_[1] * (uint32_t{connection.src_port} << 16 | connection.dest_port) +
                   factors_[2] * (uint32_t{connection.family} << 8 | connection.proto);
    for (size_t word = 0; word < (connection.family == 6 ? 4 : 1); ++word) {
      sum += factors_[3 + 2 * word] * load<uint32_t>(&connection.src[4 * word]) +
             factors_[4 + 2 * word] * load<uint32_t>(&connection.dest[4 * word]);
    }
    return (sum ^ sum >> 32) * 0x9e3779b97f4a7c15 >> 32;
  }

  const Factors& factors() const { return factors_; }

 private:
  Factors factors_{};
};

}  // namespace cw::packet
