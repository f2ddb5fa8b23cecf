#include "tests/kernel/watcher_fixture.h"

// One Watcher hands over to the next.
namespace cw::kernel::handover_test {
namespace {

using tap::Side;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class HandoverTest : public WatcherTest {
 protected:
  void watch(const pb::Chain& settings) { watcher->set_chain(chains.emplace_back(settings)); }

  // The successor has its chains in another order, and so in other slots.
  void start_successor() {
    old = std::exchange(watcher, std::move(*Watcher::open({.role = tap::Role::kWitness,
                                                           .node = "w",
                                                           .ring_bytes = 1 << 22,
                                                           .succeeds = true,
                                                           .adds_clsact = true})));
    std::ranges::reverse(chains);
    for (const pb::Chain& settings : chains) watcher->set_chain(settings);
  }

  std::set<ChainId> finish() {
    handed = std::exchange(old, nullptr)->drain_last(sink);
    return watcher->inherit(handed);
  }

  std::set<ChainId> reload(Nanos audit_due = kLongAgo) {
    start_successor();
    watcher->take_over(old->give_up(audit_due));
    return finish();
  }

  void watch_tunnels() {
    for (const ChainId id : {1, 2}) watch(chain(id, {"a:tx:4789"}, {"a:rx:4790"}));
  }

  std::vector<pb::Chain> chains;
  Watcher::HandedOver handed;
  std::unique_ptr<Watcher> old;
  const Packet datagram = in_vxlan(numbered_frame(1, 1400), 1);
  const std::vector<Packet> pieces = lab::build_fragments(
      {.connection = lab::make_connection(packet::kUdp, "192.0.2.8", 9, "192.0.2.9", 4789),
       .payload = datagram},
      600);
};

TEST_F(HandoverTest, Q13_ADatagramWhoseFragmentsLieOnBothSidesOfItIsLoggedOnce) {
  watch_tunnels();
  for (const size_t first : {0, 2}) {
    sink = {};
    start_successor();
    const Nanos began = io::monotonic_now();
    send(pieces[first]);
    watcher->take_over(old->give_up());
    for (const size_t piece : {size_t{1}, 2 - first}) send(pieces[piece]);
    if (io::monotonic_now() > began + Reassembler::kLongestWait)
      GTEST_SKIP() << "the CPU has stalled for a second";
    std::this_thread::sleep_for(std::chrono::nanoseconds(Reassembler::kLongestWait));  // As for a slow lock.
    EXPECT_THAT(finish(), ElementsAre(1, 2));
    drain();
    EXPECT_THAT(sink.got[0], ElementsAre(datagram));
    EXPECT_THAT(sink.lapses, IsEmpty());
  }
}

TEST_F(HandoverTest, Q13_OneThatStaysIncompleteIsOnlyItsOwnChainsDoubt) {
  watch_tunnels();
  send(pieces[0]);
  EXPECT_THAT(reload(), ElementsAre(1, 2));
  drain_slowly_until([&] { return !sink.lapses.empty(); });
  EXPECT_THAT(sink.lapses, Each(Field(&tap::Lapse::chain, 1)));
}

TEST_F(HandoverTest, Q13_ASuccessorThatTakesNoFragmentsStillGetsTheChainsThatHaveNoTunnel) {
  watch_tunnels();
  add_pair("c", "d");
  watch(chain(3, {"c:tx"}, {"d:rx"}));
  send(pieces[1]);
  reload();
  EXPECT_THAT(handed.chains, ElementsAre(testing::Key(3)));
}

TEST_F(HandoverTest, N7551_AChainWithABlindPointKeepsItsLogAndOwnsUpToThatTime) {
  watch(chain(1, {"a:tx", "missing:tx"}));
  drain();
  const Nanos before = io::monotonic_now();
  EXPECT_THAT(reload(), ElementsAre(1));
  const Nanos after = io::monotonic_now();
  drain();
  EXPECT_TRUE(unwatched(1, Side::kIn, before, after));
}

TEST_F(HandoverTest, R811_AnAuditThatIsLateCostsOnlyItsTime) {
  watch(chain(1));
  const Nanos due = io::monotonic_now();
  drain_slowly_until([&] { return watcher->audited_through() >= due; });
  EXPECT_THAT(reload(due), ElementsAre(1));
  EXPECT_THAT(sink.lapses, IsEmpty());

  start_successor();
  const Nanos unaudited = io::monotonic_now();
  watcher->take_over(old->give_up(/*audit_due=*/kForever));
  const Nanos attached = io::monotonic_now();
  EXPECT_THAT(finish(), ElementsAre(1));
  for (const Side side : {Side::kIn, Side::kOut}) EXPECT_TRUE(unwatched(1, side, unaudited, attached));
}

// The audit may look just before the new second program comes, and next after the old one has gone.
TEST_F(HandoverTest, N7550_ATaggersTwoSecondProgramsHideNoStranger) {
  const Tcx hook{index_of("b"), Point::Direction::kRx};
  if (hook.list().revision == 0) GTEST_SKIP() << "this kernel has no tcx";
  pb::Chain settings;
  settings.set_id(1);
  settings.mutable_tagger()->set_node("t");
  settings.mutable_tagger()->add_points("b:rx");
  const auto open_tagger = [&](bool succeeds) {
    std::unique_ptr<Watcher> tagger =
        std::move(*Watcher::open({.role = tap::Role::kTagger, .node = "t", .succeeds = succeeds}));
    tagger->set_chain(settings);
    return tagger;
  };
  old = open_tagger(false);
  watcher = open_tagger(true);
  watcher->take_over(old->give_up());
  watcher->inherit(old->drain_last(sink));
  const Tcx::List before = hook.list();
  old.reset();
  drain();
  Tcx::List after = hook.list();
  ASSERT_EQ(after.programs.size(), 2);
  ASSERT_EQ(after.revision, before.revision + 2);
  EXPECT_FALSE(after.hides_changes_since(before));
  ++after.revision;
  EXPECT_TRUE(after.hides_changes_since(before));
}

}  // namespace
}  // namespace cw::kernel::handover_test
