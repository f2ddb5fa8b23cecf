#include "node/unmerger.h"

#include <gtest/gtest.h>

#include "lab/traffic/packet_builder.h"
#include "packet/checksum.h"

namespace cw::node {
namespace {

using Datagram = std::vector<uint8_t>;

Datagram make_tcp(size_t payload_size, bool offloaded) {
  const Datagram payload(payload_size, 'x');
  Datagram datagram =
      lab::build_frame({.connection = lab::make_connection(packet::kTcp, "192.0.2.1", 9, "192.0.2.2", 80),
                        .payload = payload});
  const packet::Parsed parsed = packet::parse(datagram);
  if (offloaded)
    packet::store(&datagram[packet::kEthernetSize + parsed.checksum],
                  packet::fold(packet::sum_pseudo_header(parsed)));
  datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
  packet::write_vxlan(datagram.data(), 100);
  return datagram;
}

std::vector<size_t> payloads_after_cut(Unmerger& unmerger, const Datagram& datagram) {
  std::vector<tap::Arrival> arrivals{{datagram}};
  unmerger.cut(arrivals);
  std::vector<size_t> sizes;
  for (const tap::Arrival& arrival : arrivals) {
    EXPECT_EQ(packet::read_vxlan(arrival.datagram), 100);
    const packet::Parsed parsed = packet::parse(arrival.datagram.subspan(packet::kVxlanSize));
    sizes.push_back(parsed.body.size() - parsed.payload);
  }
  return sizes;
}

TEST(Unmerger, CutsOnlyALongFrameThatWasLeftToAnOffload) {
  Unmerger unmerger;
  EXPECT_EQ(payloads_after_cut(unmerger, make_tcp(3000, true)), (std::vector<size_t>{1240, 1240, 520}));
  EXPECT_EQ(payloads_after_cut(unmerger, make_tcp(3000, false)), std::vector<size_t>{3000});
  EXPECT_EQ(payloads_after_cut(unmerger, make_tcp(1400, true)), std::vector<size_t>{1400});
}

TEST(Unmerger, CutsWhatAFunctionMergedAsItWentIn) {
  Unmerger unmerger;
  const Datagram first = make_tcp(500, false);
  unmerger.note(std::vector<tap::Arrival>{{first}});
  EXPECT_EQ(payloads_after_cut(unmerger, make_tcp(1100, true)), (std::vector<size_t>{500, 500, 100}));
}

}  // namespace
}  // namespace cw::node
