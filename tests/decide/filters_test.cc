#include <random>

#include "decide/forgotten.h"
#include "tests/decide/firewall.h"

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

class BusyFirewall : public Firewall {
 protected:
  // The logs begin in traffic, so all that passes in the first 33 s is recalled. That fills so many lists.
  size_t forgeries_told_of_ten(int lists) {
    constexpr size_t kInAList = 1024;
    core = Core(chain, 0, {.recalled = kInAList});
    start_in_traffic();
    for (int second = 0; second < 120; ++second) {
      if (second >= 110) let_out(second, second * kSecond);
      others(second * kSecond, (second + 1) * kSecond, 33 * kSecond / (lists * static_cast<Nanos>(kInAList)));
      reach((second + 1) * kSecond - 1);
    }
    reach(kForever);
    return out.findings.size();
  }
};

TEST_F(BusyFirewall, N6500_IsToldOfItsForgeriesOnceItsStartIsLongPast) {
  EXPECT_EQ(forgeries_told_of_ten(200), 10);
}

TEST_F(BusyFirewall, N6501_EvenAtFiveMillionPacketsASecond) { EXPECT_EQ(forgeries_told_of_ten(600), 10); }

}  // namespace
}  // namespace cw::decide::filters_test
