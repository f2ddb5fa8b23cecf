#include "decide/core.h"

#include <gtest/gtest.h>

namespace cw::decide {
namespace {

TEST(Core, TellsOneDropAndVouchesForTheRest) {
  const Chain chain = plain_chain(std::vector<Rules>{{.may_drop = true}});
  Core core(chain, 0);
  for (uint8_t point = 0; point < 4; ++point) {
    for (uint64_t i = 1; i <= 100; ++i) {
      const Nanos at = i * 10 * kMillisecond + point;
      const Sighting sighting{{i, i, 0, 7}, at, at};
      if ((i != 20 || point < 3) && (i != 30 || point < 2)) core.add({point}, {&sighting, 1});
    }
    core.reach({point}, kForever);
  }
  Output out;
  core.advance(out);
  ASSERT_EQ(out.findings.size(), 1);
  EXPECT_EQ(out.findings[0].hop, 2);
  EXPECT_EQ(out.findings[0].packet, (Packet{{0}, 19, 7}));
  EXPECT_EQ(out.doubts, (std::vector<Doubt>{{{{0}, 19, 7}, Fate::kMissing, 2}}));
  EXPECT_EQ(out.blocked, (std::vector<Blocked>{{1, Packet{{0}, 29, 7}}}));
  EXPECT_EQ(core.decided({0}), 100);
  EXPECT_TRUE(core.idle());
  EXPECT_TRUE(Core::load(chain, core.now(), core.save()));
}

}  // namespace
}  // namespace cw::decide
