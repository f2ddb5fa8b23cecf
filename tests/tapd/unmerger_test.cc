#include "tapd/unmerger.h"

#include <gtest/gtest.h>

#include "lab/traffic/packet_builder.h"
#include "packet/checksum.h"
#include "tests/os/own_network.h"

namespace cw::node {
namespace {

using Datagram = std::vector<uint8_t>;

using Sizes = std::vector<size_t>;

enum Checksum : uint8_t { kRight, kOffloaded, kBoth };

// The bytes of one stream from `from` on.
Datagram make(uint8_t proto, uint32_t from, size_t size, Checksum checksum, uint32_t vni = 100) {
  Datagram payload(size);
  for (size_t i = 0; i < size; ++i) payload[i] = (from + i) * (from + i) / 5;
  Datagram datagram =
      lab::build_frame({.connection = lab::make_connection(proto, "192.0.2.1", 9, "192.0.2.2", 80),
                        .payload = payload,
                        .tcp_seq = from});
  const packet::Parsed parsed = packet::parse(datagram);
  if (checksum != kRight) lab::leave_checksum_to_offload(datagram);
  if (checksum == kBoth) {
    uint8_t* last = &datagram[datagram.size() - 2];
    packet::store<uint16_t>(last, 0);
    const uint64_t sum = packet::sum_words(parsed.body.subspan(parsed.transport)) + sum_pseudo_header(parsed);
    packet::store<uint16_t>(last, ~packet::fold(sum));
  }
  datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
  packet::write_vxlan(datagram.data(), vni);
  return datagram;
}

Datagram tcp(uint32_t from, size_t size, Checksum checksum = kRight, uint32_t vni = 100) {
  return make(packet::kTcp, from, size, checksum, vni);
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
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 3000, kOffloaded)), (Sizes{1240, 1240, 520}));
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 3000)), Sizes{3000});
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1400, kOffloaded)), Sizes{1400});
}

TEST(Unmerger, LeavesASoundFrameWhoseChecksumOnlyLooksUnfinished) {
  Unmerger unmerger;
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 8960, kBoth)), Sizes{8960});
}

TEST(Unmerger, U45_AChecksumThatFitsBothWaysIsReadAsItsSendersOthers) {
  Unmerger unmerger;
  payloads_after_cut(unmerger, tcp(0, 2376, kOffloaded));
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(2376, 2376, kBoth)), (Sizes{1240, 1136}));
  payloads_after_cut(unmerger, tcp(0, 8960));
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(8960, 8960, kBoth)), Sizes{8960});
}

TEST(Unmerger, N2180_AFrameIsMergedIfItIsOverItsSendersMtu) {
  Unmerger unmerger;
  for (const uint16_t mss : {1410, 1460}) {
    Datagram syn = tcp(0, 4);
    uint8_t* header = &syn[syn.size() - 4 - packet::kTcpSize];
    packet::store_be16(header + 12, 0x6002);
    packet::store_be16(header + packet::kTcpSize, 0x0204);
    packet::store_be16(header + packet::kTcpSize + 2, mss);
    payloads_after_cut(unmerger, syn);
    EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1448, kOffloaded)),
              (mss == 1410 ? Sizes{1240, 208} : Sizes{1448}));
  }
}

TEST(Unmerger, N2180_OrIfItIsLongerThanTheLinkThatItCameBy) {
  const io::OwnNetwork network;
  if (!network.entered()) GTEST_SKIP() << "making a network namespace needs root";
  for (const int mtu : {1500, 1550}) {
    io::OwnNetwork::run(fmt::format("ip link set dev lo mtu {}", mtu));
    Unmerger unmerger;
    Datagram frame = tcp(0, 1448, kOffloaded);
    const io::Origin origin{*io::Endpoint::resolve("127.0.0.1:9"), 1};
    unmerger.note_link({frame, kSecond, &origin});
    EXPECT_EQ(payloads_after_cut(unmerger, frame), (mtu == 1500 ? Sizes{1240, 208} : Sizes{1448}));
  }
}

TEST(Unmerger, N2180_AMergedFrameFitsATunnelThoughNoSynWasSeen) {
  Unmerger unmerger([](uint32_t /*vni*/, Nanos /*now*/) { return 1472; });
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1448, kOffloaded)), (Sizes{1240, 208}));
}

TEST(Unmerger, N2180_NoFrameThatFitsOrIsFinishedIsCutForALinksSake) {
  for (const size_t data : {1300, 1410, 1459}) {
    Unmerger unmerger([&](uint32_t /*vni*/, Nanos /*now*/) { return tcp(0, data).size(); });
    EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, data, kOffloaded)), Sizes{data});
    EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, data + 1, kOffloaded)), (Sizes{1240, data + 1 - 1240}));
    EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, data + 1)), Sizes{data + 1});
  }
}

TEST(Unmerger, CutsWhatAFunctionMergedAsItWentIn) {
  for (const uint8_t proto : {packet::kTcp, packet::kUdp}) {
    for (const size_t size : {500, 20, 2}) {
      for (const Checksum checksum : {kOffloaded, kBoth}) {
        if (checksum == kBoth && proto == packet::kUdp) continue;  // That changes the data.
        Unmerger unmerger;
        const Sizes sizes{size, size, size, size - size / 4};
        for (size_t part = 0; part < sizes.size(); ++part)
          unmerger.note({make(proto, 7 + part * size, sizes[part], kRight)});
        EXPECT_EQ(payloads_after_cut(unmerger, make(proto, 7, 3 * size + sizes[3], checksum)), sizes);
      }
    }
  }
}

TEST(Unmerger, MakesNoMorePacketsThanWentIn) {
  Unmerger unmerger;
  unmerger.note({tcp(0, 1400, kBoth)});
  unmerger.note({tcp(0, 1)});
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1400, kBoth)), Sizes{1400});
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1400, kOffloaded)), Sizes{1400});

  for (uint32_t from = 5000; from < 5100; ++from) unmerger.note({tcp(from, 1)});
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(5000, 100, kOffloaded)), Sizes(100, 1));
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(5000, 100, kOffloaded)), Sizes{100});
}

TEST(Unmerger, AnotherChainsPacketsChangeNoCut) {
  Unmerger unmerger;
  for (const uint32_t from : {0, 500}) unmerger.note({tcp(from, 500)});
  for (uint32_t each = 0; each <= Unmerger::kMostNoted; ++each) unmerger.note({tcp(0, 300, kRight, 101)});
  EXPECT_EQ(payloads_after_cut(unmerger, tcp(0, 1000, kOffloaded)), (Sizes{500, 500}));
}

}  // namespace
}  // namespace cw::node
