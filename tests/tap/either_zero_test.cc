#include <gtest/gtest.h>

#include "lab/forward/stand_ins.h"
#include "tests/packet/frames.h"

namespace cw::tap {
namespace {

using test::Frame;

struct KeepingOutlet : Outlet {
  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes datagram) override {
    sent.emplace_back(datagram.begin(), datagram.end());
  }

  std::vector<Frame> sent;
};

// The datagram of a TCP segment with this checksum, in a tenant's tunnel to that port.
Frame tunnelled(uint16_t checksum, uint16_t port, uint32_t vni) {
  Frame inner = test::frame_of(test::v4(packet::kTcp));
  packet::store_be16(&inner[test::kIp + packet::kIpv4Size + 16], checksum);
  Frame datagram = lab::wrap(inner, lab::Wrapping::kVxlan);
  packet::store_be16(&datagram[test::kIp + packet::kIpv4Size + 2], port);
  lab::fix_checksums(datagram);
  datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
  packet::write_vxlan(datagram.data(), vni);
  return datagram;
}

TEST(EitherZero, AnInlineTapBehindOneInTheKernelLogsBothAlikeAndChangesNeither) {
  for (const uint16_t port : {4789, 4790}) {
    KeepingOutlet outlet;
    pb::Chain chain = lab::bench_chain(1, 7, 1);
    chain.mutable_tagger()->add_points("eth0:rx");
    const std::unique_ptr<Tap> exit = Tap::make({Role::kExit, chain.exit().node(), 1}, outlet);
    ASSERT_TRUE(exit->set_chain(chain, 0));
    std::vector<Frame> datagrams;
    for (const uint16_t checksum : {0, 0xffff, 1}) {
      const Arrival arrival{datagrams.emplace_back(tunnelled(checksum, port, chain.vni())), kSecond};
      exit->handle(Side::kIn, {&arrival, 1}, kSecond);
    }
    const Result<PullAnswer> answer =
        exit->pull({.session = 1, .subscribe = {{{chain.id()}}}}, 2 * kSecond, 2 * kSecond);
    const std::vector<Sighting>& logged = answer->news.at(0).runs.at(0).sightings;
    EXPECT_EQ(logged.at(0), logged.at(1)) << port;
    EXPECT_NE(logged.at(0).digest, logged.at(2).digest) << port;
    EXPECT_EQ(outlet.sent, datagrams);
  }
}

}  // namespace
}  // namespace cw::tap
