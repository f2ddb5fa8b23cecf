#include <gtest/gtest.h>

#include "lab/forward/stand_ins.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"
#include "tap/tagger_shared.h"
#include "timing/shape.h"

namespace cw::tap {
namespace {

class CountingOutlet : public Outlet {
 public:
  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes /*datagram*/) override { ++sent; }

  uint64_t sent = 0;
};

// A tagger that gets one packet in each of its turns.
class EntryTapTest : public ::testing::Test {
 protected:
  EntryTapTest() { EXPECT_TRUE(tap->set_chain(chain, now)); }

  void turn(Nanos length, Nanos waited = 0) {
    now += length;
    const auto port = static_cast<uint16_t>(++offered);
    lab::Frame datagram =
        lab::build_frame({.connection = lab::make_connection(17, "192.0.2.1", port, "192.0.2.2", 53)});
    datagram.insert(datagram.begin(), packet::kVxlanSize, 0);
    packet::write_vxlan(datagram.data(), chain.vni());
    const Arrival arrival{datagram, now - waited};
    tap->handle(Side::kIn, {&arrival, 1}, now);
  }

  void turn_for(Nanos time, Nanos length, Nanos waited = 0) {
    for (const Nanos end = now + time; now < end;) turn(length, waited);
  }

  void report_usual_noise() {
    EXPECT_TRUE(
        tap->pull({.session = UINT32_MAX, .noise = {{chain.id(), noise_with_functions(200)}}}, now, now));
  }

  timing::Plan last_plan() {
    const Result<PullAnswer> answer =
        tap->pull({.session = offered, .subscribe = {{{chain.id()}}}}, now, now);
    timing::Plan plan;
    for (const tap::Run& run : answer->news.at(0).runs) {
      if (run.manifest.round) plan = run.manifest.round->plan;
    }
    return plan;
  }

  CountingOutlet outlet;
  std::unique_ptr<Tap> tap = Tap::make({Role::kTagger, "tagger", 1}, outlet);
  pb::Chain chain = lab::bench_chain(1, 7, 1);
  Nanos now = kSecond;
  uint64_t offered = 0;
};

TEST_F(EntryTapTest, HoldsLongUntilItHearsOfThePathsNoise) {
  turn_for(2 * kSecond, 100 * kMicrosecond);
  EXPECT_GT(last_plan().period_us, 2000);
  report_usual_noise();
  turn_for(2 * kSecond, 100 * kMicrosecond);
  EXPECT_LT(last_plan().period_us, 1000);
}

TEST_F(EntryTapTest, PlansForItsOwnLatenessWhenTurnsAreSlow) {
  report_usual_noise();
  turn_for(2 * kSecond, 100 * kMicrosecond);
  const uint32_t prompt = last_plan().noise_us;
  turn_for(4 * kSecond, 700 * kMicrosecond);
  EXPECT_GT(last_plan().noise_us, prompt * 5 / 4);
}

// So much lateness makes the path rough, and a rough path's plan states only the noise of its calm spells.
TEST_F(EntryTapTest, LeavesRoomForVerySlowTurnsAndSendsMoreCarriers) {
  constexpr Nanos kSlowTurn = 900 * kMicrosecond;
  turn_for(2 * kSecond, 100 * kMicrosecond);
  const timing::Plan prompt = last_plan();
  turn_for(4 * kSecond, kSlowTurn);
  const timing::Plan slow = last_plan();
  const Nanos hold = timing::Shape(slow.period_us, slow.noise_us).longest_hold();
  EXPECT_LE(hold + kSlowTurn * 3 / 4, chain.max_delay_us() * kMicrosecond);
  EXPECT_GT(slow.carriers, prompt.carriers * 5 / 4);
}

TEST_F(EntryTapTest, DelaysNothingWhilePacketsQueueForIt) {
  turn_for(2 * kSecond, kMillisecond, 5 * kMillisecond);
  EXPECT_EQ(tap->stats().delayed, 0);
  EXPECT_EQ(outlet.sent, offered);
  turn_for(2 * kSecond, kMillisecond);
  EXPECT_GT(tap->stats().delayed, 0);
}

TEST_F(EntryTapTest, CountsAHoldFromThePacketsArrival) {
  constexpr Nanos kWait = 1500 * kMicrosecond;
  for (int packet = 0; packet < 500; ++packet) {
    turn(4 * kMillisecond, kWait);
    const Nanos limit = now - kWait + chain.max_delay_us() * kMicrosecond;
    while (outlet.sent < offered) tap->handle(Side::kIn, {}, now = tap->next_deadline());
    ASSERT_LE(now, limit);
  }
  EXPECT_GT(tap->stats().delayed, 0);
}

TEST_F(EntryTapTest, NewSettingsLoseNoHeldPacket) {
  while (outlet.sent == offered) turn(100 * kMicrosecond);
  chain.set_version(2);
  ASSERT_TRUE(tap->set_chain(chain, now));
  EXPECT_EQ(outlet.sent, offered);
}

}  // namespace
}  // namespace cw::tap
