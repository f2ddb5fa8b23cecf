#include <gtest/gtest.h>

#include "lab/forward/stand_ins.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"

namespace cw::tap {
namespace {

struct Egress : Outlet {
  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes /*datagram*/) override { ++sent; }
  int sent = 0;
};

TEST(Exit, ForwardsTheLastPacketsOfARemovedChainButNoneOfAnEvictedOne) {
  for (const bool evicted : {false, true}) {
    Egress egress;
    const auto exit = Tap::make({Role::kExit, "exit", 1}, egress);
    pb::Chain chain = lab::bench_chain(1, 7, 1);
    chain.set_removed(true);
    chain.set_evicted(evicted);
    ASSERT_TRUE(exit->set_chain(chain, kSecond));
    lab::Frame datagram =
        lab::build_frame({.connection = lab::make_connection(17, "192.0.2.1", 1024, "192.0.2.2", 53)});
    datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(datagram.data(), chain.vni());
    const Arrival arrival{datagram, 2 * kSecond};
    exit->handle(Side::kIn, {&arrival, 1}, 2 * kSecond);
    EXPECT_EQ(egress.sent, evicted ? 0 : 1);
  }
}

}  // namespace
}  // namespace cw::tap
