#pragma once

#include <gmock/gmock.h>

#include "decide/core.h"
#include "tests/decide/random.h"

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
  static Sighting packet(uint64_t name, Nanos at, uint8_t ttl = 0, Health health = Health::kHealthy) {
    return {{name, name, 0, kConnection}, at, at, 1, ttl, health};
  }
  void see(std::initializer_list<uint8_t> points, const Sighting& sighting) {
    for (const uint8_t point : points) add({point}, sighting);
  }
  void let_out(uint64_t name, Nanos at) { see({2, 3}, packet(name, at)); }
  void start_in_traffic() {
    for (uint8_t point = 0; point < kPoints; ++point) core.add({.source = {point}, .is_start = true});
  }
  // One that is unlike any other in each period.
  void others(Nanos from, Nanos to, Nanos period, uint8_t points = kPoints) {
    for (Nanos at = from; at < to; at += period) send(test::mix(at), at, points);
  }
  void reach(Nanos through) {
    for (uint8_t point = 0; point < kPoints; ++point) core.reach({point}, through);
    core.advance(out);
  }

  const Chain chain = plain_chain(std::vector<Rules>{{.may_drop = true}});
  Core core{chain, 0};
  Output out;
};

}  // namespace cw::decide
