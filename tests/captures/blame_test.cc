// What a function with permissions is blamed for, among packets that look alike or that it blocks.

#include "lab/traffic/random.h"
#include "lab/traffic/rewrite.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kAck = 0x10;

Connection from_port(uint8_t proto, uint16_t port) {
  Connection ends = v4(proto);
  ends.src_port = port;
  return ends;
}

Frame segment(const Connection& ends, uint32_t id, uint32_t seq, uint32_t ack, const Frame& data = {},
              uint8_t flags = kAck) {
  return lab::build_frame({.connection = ends,
                           .payload = data,
                           .ip_id = static_cast<uint16_t>(id),
                           .tcp_seq = seq,
                           .tcp_ack = ack,
                           .tcp_flags = flags});
}

void add_paced(Trace& trace, const std::vector<Frame>& frames, Nanos from, Nanos gap) {
  for (const Frame& frame : frames) trace.push_back({kStart + std::exchange(from, from + gap), frame});
  sort_by_time(trace);
}

Trace with_repeat(Trace trace, size_t index) {
  trace.insert(trace.begin() + index, trace[index]);
  return trace;
}

class Blame : public Captured {
 protected:
  Verified through(const Trace& in, const Trace& out) const {
    Verified verified = verify(out, {{"box", in, out}});
    EXPECT_EQ(verified.error, "");
    return verified;
  }
};

TEST_F(Blame, N2704_AFirewallsReplayAmongCopiesDoesNotCancelItsDrop) {
  Trace input;
  add_paced(input, std::vector(600, frame_of(v4(packet::kUdp))), 0, 20 * kMillisecond);
  const Trace sent = tag(input);
  Trace out = with_repeat(sent, 100);
  out.erase(out.begin() + 401);
  verify_options_.may_drop = {"box"};
  EXPECT_NE(through(sent, out).exit_code, 0);
}

TEST_F(Blame, N2423_ARandomizerMayBlockTheFirstSyns) {
  Trace input;
  for (uint32_t k = 0; k < 8; ++k) {
    const Connection client = from_port(packet::kTcp, 2000 + k);
    const Connection server = packet::reversed(client);
    const uint32_t seq = k * 1'000'003 + 8;
    const uint32_t ack = k * 7'000'003 + 10;
    std::vector talk{segment(client, 0, seq - 1, 0, {}, kSyn),
                     segment(server, 0, ack - 1, seq, {}, kSyn | kAck)};
    for (uint32_t n = 0; n < 5; ++n) {
      talk.push_back(segment(client, n + 1, seq + 100 * n, ack, numbered_bytes(seq + 100 * n, 100)));
      talk.push_back(segment(server, n + 1, ack, seq + 100 * (n + 1)));
    }
    if (k < 2) talk.resize(1);
    add_paced(input, talk, 700 * kMillisecond * k, kMillisecond);
  }
  const Trace sent = tag(input);
  Trace out(sent.begin() + 2, sent.end());
  for (size_t i = 0; i < out.size(); ++i) {
    const Connection ends = packet::parse(out[i].bytes).connection;
    const uint32_t offset = (ends.src_port + ends.dest_port) * 991;
    const bool is_clients = ends.src_port >= 2000;
    uint8_t* number = &out[i].bytes[kIp + packet::kIpv4Size + (is_clients ? 4 : 8)];
    packet::store_be32(number, packet::load_be32(number) + (is_clients ? offset : -offset));
    out[i].bytes = lab::with_ip_id(out[i].bytes, 77 * i + 654);
  }
  verify_options_.may_drop = {"box"};
  verify_options_.allow = {"box=normalize"};
  EXPECT_THAT(through(sent, out).findings(), IsEmpty());
}

TEST_F(Blame, H806_PolicyDropsAreNotTheNextNats) {
  std::vector<Frame> segments;
  std::vector<Frame> queries;
  for (uint32_t n = 0; n < 500; ++n) {
    const Frame data = numbered_bytes(size_t{300} * n, 300);
    segments.push_back(segment(v4(packet::kTcp), n + 1, 300 * n, 77, data));
    if (n < 4) queries.push_back(segment(from_port(packet::kUdp, 5000 + n), n, 0, 0, resized(data, 40)));
  }
  Trace input;
  add_paced(input, segments, 0, 10 * kMillisecond);
  add_paced(input, queries, 203 * kMillisecond, 1500 * kMillisecond);
  const Trace sent = tag(input);
  const auto from_net = [](uint8_t net) {
    return each([=](const Frame& frame) {
      return lab::rewritten(frame, [&](Frame& bytes) { bytes[kIp + 12] = net; });
    });
  };
  Trace passed = sent;
  std::erase_if(passed,
                [&](const Packet& each) { return each.bytes == queries[0] || each.bytes == queries[1]; });
  passed = from_net(10)(passed);
  const Trace left = from_net(203)(passed);
  verify_options_.may_drop = {"fw"};
  verify_options_.allow = {"fw=nat", "nat=nat"};
  const Verified verified = verify(left, {{"fw", sent, passed}, {"nat", passed, left}});
  EXPECT_EQ(verified.error, "");
  EXPECT_THAT(verified.findings(), IsEmpty());
}

TEST_F(Blame, H828_ARepeatedAckIsNotPutOnALaterConnection) {
  Trace input;
  for (uint32_t k = 0; k < 40; ++k) {
    const Connection ends = from_port(packet::kTcp, 42000 + k);
    const uint32_t seq = 100'000 * k;
    const uint32_t ack = 7000 * (k + 1);
    std::vector talk{segment(ends, 10 * k, seq, 0, {}, kSyn), segment(ends, 10 * k + 1, seq + 1, ack)};
    for (uint32_t n = 0; n < 8; ++n)
      talk.push_back(
          segment(ends, 10 * k + 2 + n, seq + 1 + 300 * n, ack, numbered_bytes(seq + 300 * n, 300)));
    add_paced(input, talk, 100 * kMillisecond * k, 10 * kMillisecond);
  }
  const Trace sent = tag(input);
  Trace out = sent;
  for (size_t i = 0; i < out.size(); ++i) {
    Connection ends = packet::parse(out[i].bytes).connection;
    ends.src[0] = 203;
    ends.src_port += 1000;
    out[i].bytes = lab::with_ip_id(lab::with_ends(out[i].bytes, ends), lab::scramble(1, i));
  }
  verify_options_.allow = {"box=nat,normalize"};
  const Verified verified = through(sent, with_repeat(out, 41));
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("inject at box", 1)));
  for (const Verdict& verdict : verified.verdicts) {
    for (const Finding& finding : verdict.findings)
      EXPECT_THAT(finding.connection->src_port, testing::AnyOf(42004, 43004));
  }
}

TEST_F(Blame, N2711_AReplayedKeepaliveCountsOnce) {
  const Frame keepalive = frame_of(from_port(packet::kUdp, 4500), 1);
  Trace input;
  for (int i = 0; i < 400; ++i) input.push_back(made_up(kStart + 10 * kMillisecond * i, i));
  add_paced(input, std::vector(8, keepalive), 103 * kMillisecond, 500 * kMillisecond);
  const Trace sent = tag(input);
  constexpr size_t kFifth = 215;
  ASSERT_EQ(sent[kFifth].bytes, keepalive);
  verify_options_.allow = {"box=nat"};
  EXPECT_THAT(through(sent, with_repeat(each(lab::masqueraded)(sent), kFifth)).findings(),
              ElementsAre(Pair("inject at box", 1)));
}

}  // namespace
}  // namespace cw::test
