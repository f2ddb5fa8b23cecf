// A program must shed no packet that the process would log.
#include "tap/namer.h"
#include "tests/kernel/watcher_fixture.h"

namespace cw::kernel::shed_shares_test {
namespace {

using testing::IsEmpty;

class SharesInAProgram : public WatcherTest {
 protected:
  static constexpr uint16_t kPorts = 40;

  static lab::PacketSpec spec(uint8_t proto, bool is_ipv6, uint16_t port) {
    static const Packet payload(64, 'x');
    return {.connection = is_ipv6
                              ? lab::make_connection(proto, "2001:db8:1:2:3::1", 9, "2001:db8:4::5:2", port)
                              : lab::make_connection(proto, "192.0.2.1", 9, "192.0.2.2", port),
            .payload = payload};
  }

  static std::vector<Packet> usual_frames() {
    std::vector<Packet> frames;
    for (uint16_t port = 1; port <= kPorts; ++port)
      frames.push_back(
          lab::build_frame(spec(port % 2 == 0 ? packet::kTcp : packet::kUdp, port % 4 < 2, port)));
    return frames;
  }

  Tag tag_of(const Packet& frame) {
    const Packet datagram = in_vxlan(frame, 1);
    packet::Digested named;
    namer.finish(datagram, namer.begin(datagram, named), false, named);
    return named.tag;
  }

  void shed(const ShedShare& wanted) {
    share = wanted;
    watcher->set_share(1, {share, namer.key_print(), namer.tag_hash->factors()});
  }

  // Those outside the share are read, and each of the others is told in a lapse with it.
  void expect_only_the_share_shed(const std::vector<Packet>& frames) {
    std::vector<Packet> logged;
    for (const Packet& frame : frames) {
      if (!share.has(tag_of(frame))) logged.push_back(in_vxlan(frame, 1));
    }
    ASSERT_THAT(logged.size(), testing::AllOf(testing::Gt(0), testing::Lt(frames.size())));
    drain_until(
        [&] { return sink.got[0].size() + sink.got[1].size() + shed_packets() >= 2 * frames.size(); });
    for (const std::vector<Packet>& side : sink.got) EXPECT_EQ(in_hex(side), in_hex(logged));
    EXPECT_EQ(shed_packets(), 2 * (frames.size() - logged.size()));
    sink = {};
  }

  uint64_t shed_packets() const {
    uint64_t packets = 0;
    for (const tap::Lapse& lapse : sink.lapses) {
      if (lapse.kind == tap::Lapse::Kind::kShed && lapse.shed == share) packets += lapse.packets;
    }
    return packets;
  }

  tap::Namer namer{Key{}.derive("chain"), false, {}, tap::kSheddingEdition};
  ShedShare share;
};

TEST_F(SharesInAProgram, Q10_ItShedsJustWhatTheProcessWould) {
  watcher->set_chain(chain(1));
  const std::vector<Packet> frames = usual_frames();
  ShedShare named;
  for (const Packet& frame : std::span(frames).first(ShedShare::kMostNamed)) named.add(tag_of(frame));
  for (const ShedShare& each : {ShedShare{128}, named, ShedShare{200}}) {
    shed(each);
    for (const Packet& frame : frames) send(frame);
    expect_only_the_share_shed(frames);
  }
}

TEST_F(SharesInAProgram, SoItDoesInATunnelAndInATrain) {
  watch_tunnel(1);
  shed({128});
  std::vector<Packet> frames = usual_frames();
  for (const Packet& frame : frames) send(udp_frame(in_vxlan(frame, 1)));
  expect_only_the_share_shed(frames);

  std::erase_if(frames, [size = frames[0].size()](const Packet& frame) { return frame.size() != size; });
  Packet train;
  for (const Packet& frame : frames) std::ranges::copy(in_vxlan(frame, 1), std::back_inserter(train));
  send_train(train, static_cast<int>(train.size() / frames.size()));
  expect_only_the_share_shed(frames);
}

TEST_F(SharesInAProgram, ItCountsEachSegmentOfAMergedFrame) {
  watcher->set_chain(chain(1));
  shed(ShedShare::all());
  send(unfinished(stream_frame(0, 4500, 7)), merged_tcp(1000));
  drain_until([&] { return shed_packets() >= 10; });
  EXPECT_EQ(shed_packets(), 10);
  EXPECT_THAT(sink.got, testing::Each(IsEmpty()));
}

TEST_F(SharesInAProgram, ItLeavesUnusualFramesToTheProcess) {
  watcher->set_chain(chain(1));
  shed(ShedShare::all());
  std::vector<Packet> frames = lab::build_fragments(spec(packet::kUdp, false, 1), 32);
  std::ranges::copy(lab::build_fragments(spec(packet::kUdp, true, 1), 32), std::back_inserter(frames));
  frames.push_back(lab::build_frame(spec(packet::kIcmp, false, 0)));
  using enum lab::Wrapping;
  for (const lab::Wrapping wrapping : {kMpls, kPppoe, kVxlan, kGeneve, kErspan})
    frames.push_back(lab::wrap(numbered_frame(1), wrapping));
  for (const Packet& frame : frames) send(frame);
  drain_until([&] { return sink.got[1].size() + shed_packets() >= frames.size(); });
  EXPECT_EQ(shed_packets(), 0);
}

}  // namespace
}  // namespace cw::kernel::shed_shares_test
