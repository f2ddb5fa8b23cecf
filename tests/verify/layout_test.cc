#include "verify/layout.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

TEST(Layout, H210_APacketThatWasLedIntoAFunctionIsNamedByIt) {
  pb::Chain chain;
  chain.add_functions()->set_name("fw");
  chain.add_functions()->set_name("ips");
  chain.mutable_functions(1)->add_select("tcp");
  EXPECT_EQ(Layout(chain).where(Kind::kReroute, /*hop=*/4, /*last_hop=*/2), "ips");
}

}  // namespace
}  // namespace cw::verify
