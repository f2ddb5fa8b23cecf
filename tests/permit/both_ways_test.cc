// What a function does to one direction of a connection binds what it may do to the other.

#include <gtest/gtest.h>

#include "tests/permit/played_function.h"

namespace cw::packet::played {
namespace {

Frame acknowledgement(uint32_t number, uint8_t flags = kTcpAck) {
  return lab::build_frame(
      {.connection = reversed(kInner), .tcp_seq = 77, .tcp_ack = number, .tcp_flags = flags});
}

TEST(BothWays, H821_AnAcknowledgementLosesJustWhatTheSegmentsGained) {
  for (const uint32_t shift : {0, 300}) {
    for (const uint32_t taken_off : {0, 300, 5000}) {
      Function function(kNormalize);
      ASSERT_TRUE(is_allowed(function.pass(segment(kInner, 0, 10), segment(kInner, 0, 10, shift))));
      const Interior::Tie tie = function.pass(acknowledgement(9000), acknowledgement(9000 - taken_off));
      EXPECT_EQ(is_allowed(tie), shift == taken_off) << shift << ' ' << taken_off;
      EXPECT_FALSE(is_in_doubt(tie));
    }
  }
}

TEST(BothWays, AResetMayKeepItsNumbers) {
  Function function(kNormalize);
  function.pass(segment(kInner, 0, 10), segment(kInner, 0, 10, 300));
  const Frame refusal = acknowledgement(9000, kTcpAck | kTcpRst);
  EXPECT_TRUE(is_allowed(function.pass(refusal, refusal)));
}

TEST(BothWays, H822_AnErrorThatIsNotTranslatedBackIsInDoubt) {
  for (const Connection& outer : {kInner, kOuter}) {
    Function nat(kNat);
    nat.pass(segment(kInner, 0, 10), segment(outer, 0, 10));
    const Frame error = lab::icmp_error(segment(outer, 0, 10), "203.0.113.77");
    EXPECT_EQ(is_in_doubt(nat.pass(error, error)), outer != kInner);
  }
}

TEST(BothWays, H801_ANatThatMayFlushMayBeginToTranslate) {
  Function nat(kNat | kFlush);
  nat.pass(segment(kInner, 0, 10), segment(kInner, 0, 10));
  EXPECT_TRUE(is_in_doubt(nat.pass(segment(kInner, 10, 10), segment(kOuter, 10, 10))));
  EXPECT_TRUE(is_allowed(nat.pass(segment(kInner, 20, 10), segment(kOuter, 20, 10))));
}

TEST(BothWays, N2421_ButNotDivertAtTheEndThatItHadLeftAlone) {
  Function nat(kNat | kFlush);
  nat.pass(segment(kInner, 0, 10), segment(kOuter, 0, 10));
  Connection diverted = kOuter;
  ++diverted.dest[3];
  EXPECT_EQ(nat.pass(segment(kInner, 10, 10), segment(diverted, 10, 10)).kind, kUnknown);
}

TEST(BothWays, P18_ASecondBackendIsAFindingThatNamesFlush) {
  const auto to_backend = [](uint8_t last) {
    Connection ends = udp(kInner);
    ends.dest[3] = last;
    return ends;
  };
  Function nat(kNat);
  nat.pass(segment(udp(kInner), 0, 40), segment(to_backend(1), 0, 40));
  const Interior::Tie tie = nat.pass(segment(udp(kInner), 40, 40), segment(to_backend(2), 40, 40));
  EXPECT_EQ(tie.kind, kUnknown);
  EXPECT_EQ(tie.hint, kFlush);
}

TEST(BothWays, H802_TimestampRepliesGoBackByTheirIds) {
  const auto query = [](const char* client, uint8_t id, bool is_reply) {
    const Connection ends = make_connection(kIcmp, client, 0, "198.51.100.9", 0);
    const Frame echo =
        lab::build_frame({.connection = is_reply ? reversed(ends) : ends, .payload = stream(id, 12)});
    return lab::rewritten(echo, [&](Frame& bytes) {
      bytes[kIpAt + 20] = is_reply ? 14 : 13;
      store_be16(&bytes[kIpAt + 24], id);
    });
  };
  Function nat(kNat);
  const std::array clients{std::pair("10.0.0.5", 5), std::pair("10.0.0.6", 6)};
  for (const auto& [client, id] : clients)
    EXPECT_TRUE(is_allowed(nat.pass(query(client, id, false), query("203.0.113.1", id, false))));
  for (const auto& [client, id] : clients)
    EXPECT_TRUE(is_allowed(nat.pass(query("203.0.113.1", id, true), query(client, id, true))));
}

}  // namespace
}  // namespace cw::packet::played
