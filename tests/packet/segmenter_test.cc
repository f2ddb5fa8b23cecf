#include "packet/segmenter.h"

#include <gtest/gtest.h>

#include <functional>

#include "tests/packet/frames.h"

namespace cw::test {
namespace {

using namespace packet;

constexpr size_t kMss = 1000;
constexpr uint8_t kAck = 0x10;

std::vector<Frame> cut(const Frame& frame, size_t size,
                       Segmenter::Layer layer = Segmenter::Layer::kInnermost) {
  std::vector<Frame> pieces;
  const std::optional<Segmenter> segmenter = Segmenter::of(frame, size, layer);
  for (size_t i = 0; segmenter && i < segmenter->count(); ++i) {
    Frame out(frame.size());
    out.resize(segmenter->write(i, out).size());
    pieces.push_back(out);
  }
  return pieces;
}

Frame in_vxlan(const Frame& inner, uint16_t id) {
  Frame frame = lab::wrap(inner, lab::Wrapping::kVxlan);
  frame[kIp + 5] = id;
  lab::fix_checksums(frame);
  return frame;
}

TEST(Segmenter, GivesThePacketsThatTheBuilderMakes) {
  using Wrapper = std::function<Frame(const Frame&, uint16_t)>;
  const std::pair<const char*, Wrapper> wrappers[] = {
      {"plain", [](const Frame& frame, uint16_t) { return frame; }},
      {"VXLAN", in_vxlan},
      {"VXLAN without a checksum",
       [](const Frame& frame, uint16_t id) { return splice(in_vxlan(frame, id), kIp + 26, 2, {0, 0}); }},
      {"PPPoE", [](const Frame& frame, uint16_t) { return lab::wrap(frame, lab::Wrapping::kPppoe); }},
  };
  for (const auto& [name, wrapped] : wrappers) {
    for (const Connection& connection : {v4(kTcp), v6(kTcp), v4(kUdp), v6(kUdp)}) {
      for (const size_t size : {1, 1000, 1001, 3000, 3333}) {
        const Frame data = payload(size);
        const lab::PacketSpec whole{.connection = connection,
                                    .payload = data,
                                    .ip_id = 0xfffe,
                                    .tcp_seq = 0xffffff00,
                                    .tcp_flags = kAck | kTcpCwr | kTcpPsh | kTcpFin};
        std::vector<Frame> expected;
        for (size_t at = 0; at < size; at += kMss) {
          lab::PacketSpec piece = whole;
          piece.payload = whole.payload.subspan(at, std::min(kMss, size - at));
          piece.ip_id += at / kMss;
          piece.tcp_seq += at;
          piece.tcp_flags = kAck | (at == 0 ? kTcpCwr : 0) | (at + kMss >= size ? kTcpPsh | kTcpFin : 0);
          expected.push_back(wrapped(lab::build_frame(piece), at / kMss));
        }
        Frame merged = lab::build_frame(whole);
        lab::leave_checksum_to_offload(merged);
        EXPECT_EQ(cut(wrapped(merged, 0), kMss), expected)
            << name << " " << format_connection(connection) << " " << size;
      }
    }
  }
}

TEST(Segmenter, CutsATrainOfVxlanDatagrams) {
  const Frame first = in_vxlan(frame_of(v4(kTcp), 100), 0);
  const Frame last = in_vxlan(frame_of(v6(kUdp), 7), 1);
  const size_t headers = kIp + kIpv4Size + kUdpSize;
  Frame datagrams(first.begin() + headers, first.end());
  datagrams.insert(datagrams.end(), last.begin() + headers, last.end());
  const Frame train = lab::build_frame({.connection = parse(first).connection, .payload = datagrams});
  EXPECT_EQ(cut(train, first.size() - headers, Segmenter::Layer::kOutermost), (std::vector{first, last}));
}

TEST(Segmenter, RefusesWhatNoOffloadMakes) {
  const Frame tcp = frame_of(v4(kTcp), 3000);
  EXPECT_FALSE(Segmenter::of(tcp, 0));
  for (const Frame& frame :
       {resized(tcp, 2000), frame_of(v4(kIcmp), 3000), arp(), Frame(), lab::wrap(tcp, lab::Wrapping::kErspan),
        lab::build_fragments({.connection = v4(kUdp), .payload = payload(4000)}, 2000)[0]})
    EXPECT_FALSE(Segmenter::of(frame, kMss)) << frame.size();
}

TEST(FinishChecksums, FillsInEachLayer) {
  Frame inner = frame_of(v6(kTcp));
  const Frame right = in_vxlan(inner, 0);
  lab::leave_checksum_to_offload(inner);
  Frame frame = in_vxlan(inner, 0);
  lab::leave_checksum_to_offload(frame);
  finish_checksums(frame);
  EXPECT_EQ(frame, right);
}

}  // namespace
}  // namespace cw::test
