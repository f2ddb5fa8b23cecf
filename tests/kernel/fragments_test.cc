#include "tests/kernel/watcher_fixture.h"

// VXLAN datagrams that pass a point in IP fragments.
namespace cw::kernel {
namespace {

using tap::Lapse;
using testing::ElementsAre;
using testing::IsEmpty;

class FragmentsTest : public WatcherTest {
 protected:
  void SetUp() override {
    WatcherTest::SetUp();
    if (IsSkipped() || HasFailure()) return;
    watch();
  }

  // Only what `a` sends is watched, so a frame is in the ring once it has been sent.
  void watch() {
    for (const ChainId id : {1, 2}) {
      watcher->set_chain(chain(id,
                               {"a:tx:4789 from 192.0.2.8 from 2001:db8::8 to 192.0.2.9 to 2001:db8::9 "
                                "mac 02:00:00:00:00:09"},
                               {"a:rx:4790"}));
    }
  }

  static std::vector<Packet> pieces_of(const Packet& datagram, size_t size = 600, bool ipv6 = false,
                                       uint16_t id = 1) {
    std::vector<Packet> pieces = lab::build_fragments(
        {.connection = ipv6 ? lab::make_connection(packet::kUdp, "2001:db8::8", 9, "2001:db8::9", 4789)
                            : lab::make_connection(packet::kUdp, "192.0.2.8", 9, "192.0.2.9", 4789),
         .payload = datagram,
         .ip_id = id},
        size);
    for (Packet& piece : pieces) std::ranges::copy(MacAddress{2, 0, 0, 0, 0, 9}, piece.begin());
    return pieces;
  }

  void send_all(const std::vector<Packet>& frames) {
    for (const Packet& frame : frames) send(frame);
    drain();
  }

  std::set<ChainId> doubted() const {
    std::set<ChainId> chains;
    for (const Lapse& lapse : sink.lapses) {
      EXPECT_EQ(lapse.kind, Lapse::Kind::kDoubt);
      chains.insert(lapse.chain);
    }
    return chains;
  }

  const Packet datagram = in_vxlan(numbered_frame(1, 1400), 1);
  const std::vector<Packet> pieces = pieces_of(datagram);
};

TEST_F(FragmentsTest, AreJoinedInAnyOrderAndExcuseNothing) {
  for (const bool ipv6 : {false, true}) {
    const std::vector<Packet> parts = pieces_of(datagram, 600, ipv6);
    send_all(parts);
    send_all({parts[2], parts[1], parts[1], parts[0]});
  }
  EXPECT_THAT(sink.got[0], ElementsAre(datagram, datagram, datagram, datagram));
  EXPECT_EQ(sink.story, "iiii");
}

TEST_F(FragmentsTest, ThoseOfNoChainLeaveNoTrace) {
  send_all(pieces_of(in_vxlan(numbered_frame(1, 1400), 3)));
  EXPECT_EQ(sink.story, "");
}

TEST_F(FragmentsTest, AFirstOneThatEndsBeforeTheVniPutsEveryChainOfItsPortInDoubt) {
  send_all(pieces_of(in_vxlan(numbered_frame(1), 1), 8));
  EXPECT_THAT(doubted(), ElementsAre(1, 2));
}

TEST_F(FragmentsTest, ThoseThatAReceiverMayJoinOtherwiseAreNotLogged) {
  Packet misaddressed = pieces[1];
  misaddressed[5] = 1;
  Packet spoilt = pieces[1];
  spoilt[packet::kEthernetSize + 10] ^= 1;
  const Packet overlapping = pieces_of(datagram, 304)[1];
  for (const Packet& odd : {misaddressed, spoilt, overlapping}) {
    start();
    watch();
    sink = {};
    send_all({pieces[0], odd, pieces[1], pieces[2]});
    EXPECT_THAT(sink.times, IsEmpty());
    EXPECT_THAT(doubted(), ElementsAre(1));
  }
}

TEST_F(FragmentsTest, ADatagramThatStaysIncompleteIsADoubt) {
  send(pieces[0]);
  drain_until([&] { return !sink.lapses.empty(); });
  EXPECT_THAT(doubted(), ElementsAre(1));
}

// The receiver still has the link's own middle piece, and takes it for the real one.
TEST_F(FragmentsTest, AnEarlierFragmentWithTheSameIdPutsADatagramInDoubt) {
  send_all({pieces[1], pieces_of(datagram, 600, false, 2)[0]});
  drain_until([&] { return !sink.lapses.empty(); });
  sink = {};
  send_all(pieces);
  EXPECT_THAT(sink.got[0], ElementsAre(datagram));
  EXPECT_THAT(doubted(), ElementsAre(1));
}

TEST_F(FragmentsTest, EachDatagramIsLoggedOrCountedWhenTheRingOverflows) {
  start(1 << 16);
  watch();
  for (uint16_t id = 0; id < 100; ++id) {
    for (const Packet& piece : pieces_of(datagram, 600, false, id)) send(piece);
  }
  drain();
  EXPECT_LT(sink.times.size(), 100);
  EXPECT_EQ(sink.times.size() + sink.unlogged(1), 100);
  EXPECT_EQ(sink.unlogged(2), 0);
}

}  // namespace
}  // namespace cw::kernel
