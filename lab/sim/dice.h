#pragma once

#include <cstdint>
#include <random>

namespace cw::sim {

// Seeded choices that are the same with every standard library, which <random>'s distributions are not.
class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  int64_t between(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(below(most - least + 1));
  }
  bool chance(double share) { return share > 0 && static_cast<double>(next() >> 11) * 0x1p-53 < share; }

  template <typename List>
  auto& pick(List&& list) {
    return list[below(list.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace cw::sim
