#pragma once

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <ranges>

namespace cw::decide::test {

inline uint64_t mix(uint64_t a, uint64_t b = 0) {
  a = (a ^ b * 0xd1b54a32d192ed03) + 0x9e3779b97f4a7c15;
  a = (a ^ a >> 30) * 0xbf58476d1ce4e5b9;
  a = (a ^ a >> 27) * 0x94d049bb133111eb;
  return a ^ a >> 31;
}

// Gives the same numbers on every machine, so that a seed names a history.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix(seed)) {}

  uint64_t bits() { return mix(state_ += 0x632be59bd9b4e019); }
  double unit() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool odds(double p) { return unit() < p; }
  int64_t in(int64_t low, int64_t high) { return low + static_cast<int64_t>(bits() % (high - low + 1)); }
  int pick(int low, int high) { return static_cast<int>(in(low, high)); }
  // Each order of magnitude is as likely.
  int64_t spread(int64_t low, int64_t high) {
    return static_cast<int64_t>(low * std::pow(static_cast<double>(high) / low, unit()));
  }

 private:
  uint64_t state_;
};

// The seeds that a test plays: `usual` of them from 0, unless CW_FIRST_SEED and CW_SEEDS say otherwise.
inline auto seeds(uint64_t usual) {
  const auto setting = [](const char* name, uint64_t otherwise) {
    const char* text = std::getenv(name);
    return text == nullptr ? otherwise : std::strtoull(text, nullptr, 10);
  };
  const uint64_t first = setting("CW_FIRST_SEED", 0);
  return std::views::iota(first, first + setting("CW_SEEDS", usual));
}

}  // namespace cw::decide::test
