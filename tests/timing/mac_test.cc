#include "timing/mac.h"

#include <gtest/gtest.h>

#include <set>

namespace cw::timing {
namespace {

pb::Chain test_chain(ChainId id = 1, char key = 'k') {
  pb::Chain chain;
  chain.set_id(id);
  chain.set_key(std::string(Key::kSize, key));
  return chain;
}

Keys test_keys() { return Keys(test_chain()); }

Mac round_of(std::initializer_list<Mac> blocks) {
  RoundMac round;
  for (const Mac& block : blocks) round.add(block);
  return round.finish(test_keys());
}

TEST(Mac, BindsEveryInput) {
  const Keys& keys = test_keys();
  const std::vector<Mac> macs = {
      block_mac(keys, 1, 2, 3, 4, 5),
      block_mac(keys, 9, 2, 3, 4, 5),
      block_mac(keys, 1, 9, 3, 4, 5),
      block_mac(keys, 1, 2, 9, 4, 5),
      block_mac(keys, 1, 2, 3, 9, 5),
      block_mac(keys, 1, 2, 3, 4, 9),
      block_mac(keys, 1, 2, 3, 4, 5 + (uint64_t{1} << 63)),
      block_mac(keys, 1, 3, 2, 4, 5),
      block_mac(Keys(test_chain(2)), 1, 2, 3, 4, 5),
      block_mac(Keys(test_chain(1, 'x')), 1, 2, 3, 4, 5),
  };
  std::set<uint64_t> distinct;
  for (const Mac& mac : macs) distinct.insert(mac.words.begin(), mac.words.end());
  EXPECT_EQ(distinct.size(), 2 * macs.size());
  EXPECT_EQ(macs[0], block_mac(Keys(test_chain()), 1, 2, 3, 4, 5));
}

TEST(RoundMac, BindsItsBlocksInAnyOrder) {
  const Mac a = block_mac(test_keys(), 1, 2, 0, 1, 5);
  const Mac b = block_mac(test_keys(), 1, 3, 0, 1, 6);
  EXPECT_EQ(round_of({a, b}), round_of({b, a}));
  EXPECT_NE(round_of({a, b}), round_of({a}));
  EXPECT_NE(round_of({a, b, b}), round_of({a}));
  EXPECT_NE(round_of({a}), a);
}

}  // namespace
}  // namespace cw::timing
