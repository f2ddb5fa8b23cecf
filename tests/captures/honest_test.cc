// Honest traffic that looks tampered with. Each case has a twin with one payload byte flipped.

#include "packet/bytes.h"
#include "tests/captures/fixture.h"
#include "tests/packet/frames.h"

namespace cw::test {
namespace {

using testing::IsEmpty;

class Honest : public CaptureTest {
 protected:
  Trace tag_and_cross(const Trace& input = call_and_queries()) {
    tagged_ = tag(input);
    return cross_reference_path(tagged_);
  }

  // The least clean share leaves room for the rare block whose timing is not confirmed.
  Verified expect_honest(const Trace& exit, double least_clean = 0.95,
                         const std::vector<FunctionTraces>& functions = {}) {
    const Verified verified = verify(exit, functions);
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_GE(verified.clean_share(tagged_), least_clean);
    EXPECT_EQ(verified.exit_code, verified.blocks(Outcome::kClean).empty() ? 3 : 0) << verified.error;
    expect_flip_caught(exit, exit.size() / 2, functions);
    return verified;
  }

  Trace tagged_;
};

TEST_F(Honest, Untouched) { expect_honest(tag_and_cross()); }

TEST_F(Honest, ChecksumFilledInByOffload) {
  Trace input = call_and_queries();
  for (Packet& packet : input) packet::store_be16(&packet.bytes[kIp + 26], 0x1234);
  Trace exit = tag_and_cross(input);
  for (Packet& packet : exit) lab::fix_checksums(packet.bytes);
  expect_honest(exit);
}

TEST_F(Honest, TtlLowerAndDscpAndEcnChanged) {
  Trace exit = tag_and_cross();
  for (Packet& packet : exit) {
    packet.bytes[kIp + 1] = 0xbb;
    packet.bytes[kIp + 8] -= 3;
    lab::fix_checksums(packet.bytes);
  }
  expect_honest(exit);
}

TEST_F(Honest, VlanTagStrippedAndFramePadded) {
  Trace input = call_and_queries();
  for (Packet& packet : input) packet.bytes.insert(packet.bytes.begin() + 12, {0x81, 0, 0, 7});
  Trace exit = tag_and_cross(input);
  for (Packet& packet : exit) {
    packet.bytes.erase(packet.bytes.begin() + 12, packet.bytes.begin() + 16);
    packet.bytes.resize(std::max<size_t>(60, packet.bytes.size()), 0xee);
  }
  expect_honest(exit);
}

TEST_F(Honest, FragmentsOutOfOrder) {
  Trace input = call_and_queries();
  const lab::Frame payload(4000, 7);
  for (uint16_t id = 0; id < 40; ++id) {
    for (lab::Frame& piece :
         lab::build_fragments({.connection = call(), .payload = payload, .ip_id = id}, 1480)) {
      input.push_back({kStart + id * 290 * kMillisecond, std::move(piece)});
    }
  }
  sort_by_time(input);
  Trace exit = tag_and_cross(input);
  std::vector<Packet*> pieces;
  for (Packet& packet : exit) {
    if (packet::parse(packet.bytes).fragment) pieces.push_back(&packet);
  }
  for (size_t i = 0; i < pieces.size(); i += 3) {
    std::swap(*pieces[i], *pieces[i + 2]);
    std::swap(pieces[i]->time, pieces[i + 2]->time);
  }
  expect_honest(exit);
  expect_flip_caught(exit, pieces[60] - exit.data());
}

TEST_F(Honest, NeighboursSwapAlsoAcrossBlocks) {
  tag_options_.flows = "chain";
  Trace exit = tag_and_cross();
  for (size_t i = 1; i < exit.size(); ++i) {
    if (exit[i].block == exit[i - 1].block && i % 50 != 0) continue;
    std::swap(exit[i - 1], exit[i]);
    exit[i].time = exit[i - 1].time;
    i += 2;
  }
  expect_honest(exit);
}

TEST_F(Honest, NeighboursSwapAndKeepTheirTimes) {
  Trace exit = tag_and_cross();
  for (size_t i = 1; i < exit.size(); i += 40) std::swap(exit[i - 1], exit[i]);
  expect_honest(exit);
}

TEST_F(Honest, SendersOwnIdenticalRepeats) {
  Trace input = call_and_queries();
  for (size_t i = 0, size = input.size(); i < size - 250; i += 10) {
    input.push_back({input[i].time + (i % 20 == 0 ? 0 : kSecond), input[i].bytes});
  }
  sort_by_time(input);
  const Trace exit = tag_and_cross(input);
  expect_honest(exit);
  for (size_t i = 1000; i < 1020; ++i) expect_flip_caught(exit, i);
}

TEST_F(Honest, ConnectionReusedASecondLater) {
  tag_options_.flows = "connection";
  Trace input = call_and_queries();
  for (uint64_t second = 0; second < 12; ++second)
    input.push_back(made_up(kStart + second * kSecond, second));
  sort_by_time(input);
  expect_honest(tag_and_cross(input));
}

TEST_F(Honest, FirewallDropsByPolicyAndIpsSendsResets) {
  const Trace in = tag_and_cross();
  Trace filtered;
  Trace exit;
  for (size_t i = 0; i < in.size(); ++i) {
    if (i % 100 == 7) continue;
    filtered.push_back(in[i]);
    exit.push_back(i % 500 == 9 ? made_up(in[i].time, i) : in[i]);
  }
  verify_options_.may_drop = {"firewall", "ips"};
  verify_options_.may_send = {"ips"};
  const Verified verified = expect_honest(exit, 0.95, {{"firewall", in, filtered}, {"ips", filtered, exit}});
  size_t drops = 0;
  size_t sends = 0;
  for (const Verdict& verdict : verified.verdicts) {
    drops += verdict.policy_drops;
    sends += verdict.policy_sends;
  }
  EXPECT_EQ(sends, (in.size() + 490) / 500);
  EXPECT_EQ(drops, in.size() - filtered.size() + sends);
}

TEST_F(Honest, ClockIsOff) {
  const Trace on_time = tag_and_cross();
  for (const Nanos error : {37 * kSecond, -37 * kSecond, -kStart, kStart}) {
    Trace exit = on_time;
    shift(exit, 0, error);
    expect_honest(exit);
  }
}

TEST_F(Honest, ClockDrifts) {
  Trace exit = tag_and_cross(call_and_queries(200 * kSecond, 20));
  for (Packet& packet : exit) packet.time += (packet.time - kStart) / 10'000;
  expect_honest(exit);
}

TEST_F(Honest, ClockSteps) {
  const Trace steady = tag_and_cross();
  for (const Nanos step : {-kSecond, 5 * kSecond, -kStart, kStart}) {
    for (const size_t at : {size_t{1}, steady.size() / 2, steady.size() - 1}) {
      SCOPED_TRACE(fmt::format("{} ns at packet {}", step, at));
      Trace exit = steady;
      shift(exit, at, step);
      expect_honest(exit, 0.75);
    }
  }
}

TEST_F(Honest, EveryCaptureHasItsOwnSteppingClock) {
  Trace exit = tag_and_cross();
  Trace entry = tagged_;
  FunctionTraces ids{"ids", exit, exit};
  shift(entry, 300, -kSecond);
  shift(ids.in, 0, 37 * kSecond);
  shift(ids.in, 700, 5 * kSecond);
  shift(ids.out, 705, -kSecond);
  shift(exit, 0, -3600 * kSecond);
  verify_options_.entry = write("entry", entry);
  expect_honest(exit, 0.95, {ids});
}

TEST_F(Honest, TimesRoundedOrInBatches) {
  const Trace exact = tag_and_cross();
  for (const Nanos unit : {kMillisecond, 10 * kMillisecond, kSecond}) {
    Trace exit = exact;
    for (Packet& packet : exit) packet.time -= packet.time % unit;
    expect_honest(exit, 0);
  }
}

TEST_F(Honest, ClockStepsOnAChainOfNothingButKeepAlives) {
  Trace input;
  for (int second = 0; second < 30; ++second) input.push_back(made_up(kStart + second * kSecond, 0));
  const Trace steady = tag_and_cross(input);
  for (const Nanos step : {-kSecond, 5 * kSecond}) {
    Trace exit = steady;
    shift(exit, 10, step);
    EXPECT_THAT(verify(exit).findings(), IsEmpty()) << step;
  }
}

TEST_F(Honest, PathStalls) {
  const Trace flowing = tag_and_cross();
  for (const Nanos stall : {kSecond, 5 * kSecond}) {
    Trace exit = flowing;
    const Nanos resumes = exit[900].time + stall;
    for (Packet& packet : std::span(exit).subspan(900)) packet.time = std::max(packet.time, resumes);
    expect_honest(exit, 0.3);
  }
}

}  // namespace
}  // namespace cw::test
