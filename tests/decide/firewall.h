#pragma once

#include <gmock/gmock.h>

#include "decide/core.h"

namespace cw::decide {

inline constexpr uint8_t kPoints = 4;
inline constexpr uint32_t kConnection = 7;

// A chain of one firewall.
class Firewall : public testing::Test {
 protected:
  // Packet `name` is seen at the first `points` points.
  void send(uint64_t name, Nanos at, uint8_t points = kPoints, Nanos error = 0) {
    for (uint8_t point = 0; point < points; ++point)
      add({point}, {{name, name, 0, kConnection}, at, at + error});
  }
  void add(Source source, const Sighting& sighting) { core.add(source, {&sighting, 1}); }
  void reach(Nanos through) {
    for (uint8_t point = 0; point < kPoints; ++point) core.reach({point}, through);
    core.advance(out);
  }

  const Chain chain = plain_chain(std::vector<Rules>{{.may_drop = true}});
  Core core{chain, 0};
  Output out;
};

}  // namespace cw::decide
