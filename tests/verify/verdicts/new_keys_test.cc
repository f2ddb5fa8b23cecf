// A firewall shifts a connection's sequence numbers, and the chain gets a new key.
#include "lab/traffic/packet_builder.h"
#include "permit/change.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::new_keys_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint32_t kShift = 77'777;
constexpr Nanos kNewKey = 3 * kSecond;
constexpr uint32_t kNever = UINT32_MAX;

const Connection kDownload = make_connection(packet::kTcp, "fd00::1", 4000, "fd00::2", 80);

// The client's SYN, and then its bare acknowledgements. They have no IP id to tell them apart.
PlayedChain::Datagram segment(uint32_t nth, uint32_t shift = 0) {
  const Frame frame = build_frame({.connection = kDownload,
                                   .tcp_seq = (nth == 0 ? 999 : 1000) + shift,
                                   .tcp_ack = 2896 * nth,
                                   .tcp_flags = nth == 0 ? packet::kTcpSyn : packet::kTcpAck});
  PlayedChain::Datagram datagram(packet::kVxlanSize + frame.size());
  packet::write_vxlan(datagram.data(), 1);
  std::ranges::copy(frame, datagram.begin() + packet::kVxlanSize);
  return datagram;
}

struct Download {
  bool may_drop = false;
  Nanos delay = 20 * kMillisecond;  // Of the firewall.
  Nanos gap = 10 * kMillisecond;
  Nanos time = 10 * kSecond;
  bool others_are_quick = false;
  bool has_new_key = true;

  // What the firewall does to one segment.
  uint32_t dropped = kNever;
  uint32_t moved = kNever;
  uint32_t doubled = kNever;
};

struct Result {
  PlayedChain::Counts findings;
  size_t late_doubts = 0;  // Blocks of unknown contents, from 5 s after the key on.
};

Result play(const Download& download, uint64_t seed = 1) {
  PlayedChain chain(seed, {"normalize"},
                    [&](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(download.may_drop); });
  Random random(seed);
  uint32_t next = 0;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    if (datagram != segment(next)) {
      chain.deliver(hop, datagram, download.others_are_quick ? PlayedChain::kHopTime : download.delay);
      return true;
    }
    const uint32_t nth = next++;
    if (nth != download.dropped)
      chain.deliver(hop, segment(nth, kShift + (nth == download.moved ? 100 : 0)), download.delay);
    if (nth == download.doubled) chain.deliver(hop, segment(nth, kShift), download.delay + 5 * kSecond);
    return true;
  };
  const Nanos settled = chain.tap(0).steady_wall() + kNewKey + 5 * kSecond;
  const uint32_t segments = download.time / download.gap;
  for (uint32_t nth = 0; nth < segments; ++nth)
    chain.world.after(nth * download.gap, [&, nth] { chain.send(segment(nth)); });
  if (download.has_new_key) chain.world.after(kNewKey, [&] { chain.rotate_key(random); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 50, download.time + kSecond);
  EXPECT_EQ(next, segments);

  Result result{chain.findings()};
  for (const Verdict& verdict : chain.saved().verdicts) {
    result.late_doubts +=
        verdict.outcome == Outcome::kUnverifiable && !verdict.intact && verdict.first_time > settled;
  }
  return result;
}

TEST(NewKeys, AShifterOfAcknowledgementsIsNotAccusedOfDrops) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_THAT(play({}, seed).findings, IsEmpty()) << seed;
    EXPECT_THAT(play({.delay = 3 * kMillisecond, .gap = kMillisecond}, seed).findings, IsEmpty()) << seed;
  }
}

TEST(NewKeys, ADownloadThatEndsMuchLaterIsNoInjection) {
  const Download slow{
      .may_drop = true, .delay = 350 * kMillisecond, .gap = 100 * kMillisecond, .time = 39 * kSecond};
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_THAT(play(slow, seed).findings, IsEmpty()) << seed;
}

TEST(NewKeys, ASlowShifterIsSoonVerifiedAgain) {
  const Download slow{
      .may_drop = true, .delay = 700 * kMillisecond, .gap = 100 * kMillisecond, .time = 20 * kSecond};
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_EQ(play(slow, seed).late_doubts, 0) << seed;
}

// A NAT gives one connection port 81. After a new permission it gives it `port`.
uint64_t clean_after_a_new_permission(uint16_t port) {
  PlayedChain chain(1, {"nat"});
  Random random(1);
  bool is_changed = false;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    chain.deliver(hop, PlayedChain::packet(PlayedChain::serial(datagram), is_changed ? port : 81));
    return true;
  };
  const Nanos changed = chain.tap(0).steady_wall() + kNewKey;
  chain.world.after(kNewKey, [&] {
    chain.allow("reject");
    chain.rotate_key(random);
  });
  chain.world.after(kNewKey + kSecond, [&] { is_changed = true; });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 5000); }, kSecond / 200, 15 * kSecond);
  const PlayedChain::Counts findings = chain.findings();
  EXPECT_TRUE(port != 81 || findings.empty());
  uint64_t clean = 0;
  for (const Verdict& verdict : chain.saved().verdicts) {
    if (verdict.flow == kStrayFlow || verdict.last_time < changed + 2 * kSecond) continue;
    if (verdict.outcome == Outcome::kClean || verdict.intact) clean += verdict.packets;
  }
  return clean;
}

TEST(NewKeys, ANewPermissionDoesNotFreeANatToStopOrToRedirect) {
  EXPECT_GT(clean_after_a_new_permission(81), 1500);
  EXPECT_EQ(clean_after_a_new_permission(5000), 0);
  EXPECT_EQ(clean_after_a_new_permission(9), 0);
}

// The connection pauses across a new permission, and the firewall then shifts it by `shift`.
bool is_vouched_for_after_a_new_permission(uint32_t shift) {
  PlayedChain chain(1, {"normalize"});
  Random random(1);
  uint32_t nth = 0;
  chain.play = [&](size_t hop, const PlayedChain::Datagram&) {
    if (hop == PlayedChain::kFirewall) chain.deliver(hop, segment(nth, nth < 5 ? kShift : shift));
    return hop == PlayedChain::kFirewall;
  };
  for (; nth < 5; ++nth) {
    chain.send(segment(nth));
    chain.world.run_for(100 * kMillisecond);
  }
  chain.allow("reject");
  chain.rotate_key(random);
  chain.world.run_for(40 * kSecond);
  const Nanos sent = chain.tap(0).steady_wall();
  chain.send(segment(nth));
  EXPECT_TRUE(chain.findings().empty() || shift != kShift);
  const Verdict block = chain.block_of(80, sent);
  return block.outcome == Outcome::kClean || block.intact;
}

TEST(NewKeys, U47_ANewPermissionDoesNotFreeAFirewallToShiftByAnotherOffset) {
  EXPECT_TRUE(is_vouched_for_after_a_new_permission(kShift));
  EXPECT_FALSE(is_vouched_for_after_a_new_permission(kShift + 100));
  EXPECT_FALSE(is_vouched_for_after_a_new_permission(0));
}

TEST(NewKeys, N752_SoIsOneThatOtherPacketsOvertake) {
  Download slow{.may_drop = true,
                .delay = 700 * kMillisecond,
                .gap = 100 * kMillisecond,
                .time = 20 * kSecond,
                .others_are_quick = true};
  EXPECT_EQ(play(slow).late_doubts, 0);
  slow.has_new_key = false;
  EXPECT_EQ(play(slow).late_doubts, 0);
}

TEST(NewKeys, AShifterIsStillToldWhatItDoesAfterOne) {
  EXPECT_THAT(play({.dropped = 700}).findings, ElementsAre(Pair("drop firewall", 1)));
  for (const bool may_drop : {false, true}) {
    EXPECT_THAT(play({.may_drop = may_drop, .moved = 700}).findings, ElementsAre(Pair("modify firewall", 1)));
    // This one enters before the key.
    EXPECT_THAT(play({.may_drop = may_drop, .doubled = 299}).findings,
                ElementsAre(Pair("inject firewall", 1)));
  }
}

}  // namespace
}  // namespace cw::lab::new_keys_test
