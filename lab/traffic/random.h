#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

namespace cw::lab {

// Mixes two numbers into one that looks random. It derives seeds, and makes choices that every machine
// must make alike.
constexpr uint64_t scramble(uint64_t a, uint64_t b = 0) {
  uint64_t x = a * 0x9e3779b97f4a7c15 + b * 0xd6e8feb86659fd93 + 0x2545f4914f6cdd1d;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Maps random bits to (0, 1).
constexpr double unit_interval(uint64_t bits) { return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52; }

// A small, fast, seeded generator. Unlike <random>'s distributions, its draws are the same with every
// standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(scramble(seed)) {}

  uint64_t bits() { return scramble(++state_); }
  uint64_t below(uint64_t limit) { return bits() % limit; }
  double uniform() { return unit_interval(bits()); }
  double between(double low, double high) { return low + (high - low) * uniform(); }
  bool chance(double odds) { return odds > 0 && uniform() < odds; }
  double exponential(double mean) { return -mean * std::log(uniform()); }
  double pareto(double least, double shape) { return least * std::pow(uniform(), -1 / shape); }
  double normal() {
    const double radius = std::sqrt(exponential(2));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

 private:
  uint64_t state_;
};

}  // namespace cw::lab
