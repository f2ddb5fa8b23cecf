#include <gtest/gtest.h>

#include "lab/traffic/random.h"
#include "tests/fuzz/targets.h"

namespace cw::test {

void PrintTo(const FuzzTarget& target, std::ostream* out) { *out << target.name; }

namespace {

void mutate(std::string& bytes, lab::Random& random) {
  if (bytes.empty()) return;
  const size_t at = random.below(bytes.size());
  switch (random.below(8)) {
    case 0:
      bytes.resize(at);
      break;
    case 1:
      bytes.erase(at, 1 + random.below(8));
      break;
    case 2:
      bytes.insert(at, 1 + random.below(9), '\xff');
      break;
    case 3:
      bytes[at] = random.bits();
      break;
    default:
      bytes[at] ^= 1 << random.below(8);
  }
}

class Mutation : public testing::TestWithParam<FuzzTarget> {};

TEST_P(Mutation, DamagedInputIsRefusedOrHandled) {
  lab::Random random(1);
  int refused = 0;
  for (const std::string& seed : GetParam().seeds()) {
    EXPECT_TRUE(GetParam().run(seed));
    for (int trial = 0; trial < 3000; ++trial) {
      std::string input = seed;
      for (uint64_t edits = 1 + random.below(3); edits > 0; --edits) mutate(input, random);
      if (!GetParam().run(input)) ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

INSTANTIATE_TEST_SUITE_P(All, Mutation, testing::ValuesIn(fuzz_targets().begin(), fuzz_targets().end()));

}  // namespace
}  // namespace cw::test
