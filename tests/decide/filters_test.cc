#include <gtest/gtest.h>

#include <random>

#include "decide/forgotten.h"

namespace cw::decide::filters_test {
namespace {

TEST(Filters, FindTheSameNamesAtOnceAsOneByOne) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    Forgotten forgotten;
    std::vector<uint64_t> names(3000);
    std::ranges::generate(names, std::ref(random));
    for (Nanos until = 1; until <= 5; ++until) {
      forgotten.open(200, static_cast<double>(1 + random() % 24));
      while (forgotten.is_open()) forgotten.add(names[random() % names.size()], until);
    }
    const auto time = static_cast<Nanos>(1 + seed % 5);
    std::vector<uint32_t> had;
    for (uint32_t index = 0; index < names.size(); ++index) {
      if (forgotten.may_have(names[index], time)) had.push_back(index);
    }
    EXPECT_GT(had.size(), 150);
    EXPECT_EQ(forgotten.find_in_filters(names, time), had) << seed;
  }
}

}  // namespace
}  // namespace cw::decide::filters_test
