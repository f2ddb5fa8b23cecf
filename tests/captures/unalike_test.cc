// Honest captures that differ too much for a plain comparison. They are reconciled, unknown or refused, and
// never accused.

#include <pcap/dlt.h>

#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using enum lab::Wrapping;
using packet::kTcp;
using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

Change cut_to(size_t size) {
  return each([=](const Frame& frame) { return resized(frame, std::min(size, frame.size())); });
}

Change on_interfaces(const std::function<int(const Frame&)>& count) {
  return each_into([=](const Frame& frame) {
    std::vector<Frame> sightings(count(frame));
    for (int i = 0; i < count(frame); ++i) sightings[i] = splice(frame, 0, kIp, hex(sll2(2 + i)));
    return sightings;
  });
}

Frame in_ip(const Frame& frame) {
  return lab::build_frame({.connection = without_ports(v4(4)), .payload = Bytes(frame).subspan(kIp)});
}

Frame on_a_route(const Frame& frame) {
  return with_extension(frame, 43, resized(hex("0004040101"), 40, 0x20));
}

// As capture threads write: each its own packets, in turns.
Trace in_turns(Trace trace) {
  std::ranges::stable_sort(trace, {}, [](const Packet& packet) {
    return std::pair(packet.time / (200 * kMillisecond), packet.bytes.size());
  });
  return trace;
}

class Unalike : public Captured {
 protected:
  static void expect_exit_code(const Verified& verified, int code) {
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_EQ(verified.exit_code, code) << verified.error;
  }
};

TEST_F(Unalike, BothDirectionsCrossARouter) {
  const auto is_answer = [](const Packet& packet) { return packet.bytes.size() < 100; };
  const Trace wire = call_traffic();
  Trace input = wire;
  for (Packet& packet : input) packet.bytes = is_answer(packet) ? routed(packet.bytes) : packet.bytes;
  Trace exit = tag_and_cross(input);
  for (size_t i = 0; i < exit.size(); ++i)
    exit[i].bytes = is_answer(wire[i]) ? wire[i].bytes : routed(wire[i].bytes);
  expect_exit_code(verify(with_chatter(arp(), 3)(exit)), 0);
}

TEST_F(Unalike, PacketsPassManyDevicesAndSomeOneMore) {
  const Trace wire = tag_and_cross();
  format_.link_type = DLT_LINUX_SLL2;
  expect_exit_code(verify(on_interfaces([](const Frame&) { return 12; })(wire)), 0);
  expect_exit_code(verify(on_interfaces([](const Frame& frame) { return frame.size() < 100 ? 2 : 3; })(wire)),
                   0);
}

TEST_F(Unalike, AMirrorPortCopiesBothDirections) {
  const Verified verified =
      verify(each_into([](const Frame& frame) { return std::vector{frame, frame}; })(tag_and_cross()));
  expect_exit_code(verified, 3);
  EXPECT_THAT(verified.warnings, HasSubstr("holds each packet several times"));
}

TEST_F(Unalike, AMirrorCutsBeforeItWraps) {
  expect_exit_code(verify(then(cut_to(128), wrapped(kVxlan))(tag_and_cross())), 3);
}

TEST_F(Unalike, TheEntryWasCutAtALengthThatItDoesNotState) {
  const Trace whole = call_traffic();
  Trace exit = tag_file(write_pcapng("input", cut_to(128)(whole)));
  for (size_t i = 0; i < exit.size(); ++i) exit[i].bytes = whole[i].bytes;
  expect_exit_code(verify(exit), 3);
}

TEST_F(Unalike, TheFramesThatACaptureMissedWereMerged) {
  Trace exit = merged(3)(tag_and_cross(bulk(v4(kTcp))()));
  exit.erase(exit.begin() + 100, exit.begin() + 105);
  expect_exit_code(verify_file(write_pcapng("exit", exit, {1}, 5)), 3);
  EXPECT_EQ(verify_file(write_pcapng("exit", exit, {1}, 4)).exit_code, 1);
}

TEST_F(Unalike, WithoutAnEntryTheExitIsOutOfOrder) {
  const Trace wire = tag_and_cross();
  verify_options_.entry.clear();
  EXPECT_GT(verify(in_turns(wire)).clean_share(wire), 0.7);
  for (const Trace& exit : {in_turns(wire), joined(wire)}) expect_exit_code(verify(exit), 3);
}

TEST_F(Unalike, AFileOutOfOrderIsCutOff) {
  const Trace wire = tag_and_cross();
  for (const Trace& exit : {in_turns(wire), joined(wire)}) {
    const std::string file = write("exit", exit);
    std::filesystem::resize_file(file, std::filesystem::file_size(file) / 10 * 8 + 1);
    expect_exit_code(verify_file(file), 3);
  }
}

TEST_F(Unalike, BigTcpHasAnOptionThatItsSegmentsDoNot) {
  const Trace wire = tag_and_cross(bulk(v6(kTcp), 30'000)());
  Trace exit;
  for (size_t i = 0; i < wire.size(); i += 3) {
    Frame frame = with_extension(wire[i].bytes, 0, hex("0000c20400015fac"));
    packet::store_be16(&frame[kIp + 4], 0);
    for (const size_t next : {i + 1, i + 2})
      frame.insert(frame.end(), wire[next].bytes.end() - 30'000, wire[next].bytes.end());
    exit.push_back({wire[i + 2].time, frame});
  }
  const Verified verified = verify(exit);
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_EQ(verified.error, "");
}

TEST_F(Unalike, AFormThatOnlyOneHasIsRefused) {
  const Trace wire = tag_and_cross();
  EXPECT_THAT(verify(each(in_ip)(wire)).error, HasSubstr("IP-in-IP"));
  EXPECT_THAT(verify(header(12, 0, "8905000000000001")(wire)).error, HasSubstr("unknown tag"));
  EXPECT_THAT(verify(header(14, 0, "00070800")(wire)).error, HasSubstr("unknown tag"));

  const Trace sent = tag_and_cross(each(on_a_route)(bulk(v6(kTcp), 50)()));
  EXPECT_THAT(verify(header(kIp + 43, 1, "00")(sent)).error, HasSubstr("IPv6 route"));
}

TEST_F(Unalike, SegmentsMergedOnOneDeviceAndSplitOnAnotherAreRefused) {
  const Trace wire = tag_and_cross(bulk(v4(kTcp))());
  Trace exit = header(0, kIp, sll2(2))(merged(3)(wire));
  std::ranges::copy(header(0, kIp, sll2(5))(wire), std::back_inserter(exit));
  sort_by_time(exit);
  format_.link_type = DLT_LINUX_SLL2;
  EXPECT_THAT(verify(exit).error, HasSubstr("capture on one device"));
}

TEST_F(Unalike, AFormOnSomeFramesOfOneIsUnknown) {
  const Change tagged = header(12, 0, "8905000000000001");
  const Trace wire = call_traffic();
  for (const Change& form : {tagged, header(14, 0, "00070800"), Change(each(in_ip))}) {
    Trace formed = wire;
    for (size_t i = 0; i < wire.size(); i += 10) formed[i] = form({wire[i]})[0];
    for (const bool at_entry : {false, true}) {
      const Trace sent = tag_and_cross(at_entry ? formed : wire);
      Trace exit = sent;
      for (size_t i = 0; i < exit.size(); ++i) exit[i].bytes = (at_entry ? wire : formed)[i].bytes;
      const Verified verified = verify(exit);
      expect_exit_code(verified, 3);
      EXPECT_EQ(verified.of(sent[300].block), "unknown");
      exit[300].bytes.back() ^= 1;
      EXPECT_EQ(verify(exit).of(sent[300].block), "tampered");
    }
  }
  const Trace sent = tag_and_cross();
  EXPECT_EQ(verify(with_one(sent, each(in_ip))).of(sent[kVictim].block), "tampered");
}

TEST_F(Unalike, SomePacketsPassTheEndOfTheirRoute) {
  Trace input = bulk(v6(kTcp), 50)();
  for (size_t i = 0; i < input.size(); i += 10) input[i].bytes = on_a_route(input[i].bytes);
  Trace exit = tag_and_cross(input);
  for (size_t i = 0; i < exit.size(); i += 10) exit[i].bytes[kIp + 43] = 0;
  expect_exit_code(verify(exit), 3);
}

TEST_F(Unalike, AClockStepAmongManyIdenticalPacketsIsNoDrop) {
  Trace input;
  for (int i = 0; i < 12'000; ++i) input.push_back(made_up(kStart + i * 20 * kMillisecond, 0));
  const Trace wire = tag_and_cross(input);
  Trace exit = wire;
  shift(exit, 100, 5 * kSecond);
  EXPECT_THAT(verify(exit).findings(), IsEmpty());

  exit = wire;
  exit.erase(exit.begin() + 100, exit.begin() + 350);
  const Verified verified = verify(exit);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", 250)));
  EXPECT_THAT(verified.of(wire[200].block), AnyOf("tampered", "unknown"));
}

TEST_F(Unalike, WithoutAnEntryTheClockStepsInARunAfterASilence) {
  Trace input = call_traffic();
  shift(input, 600, 10 * kSecond);
  const Trace wire = tag_and_cross(input);
  verify_options_.entry.clear();
  for (const size_t at : {1, 4, 601, 604}) {
    Trace exit = wire;
    shift(exit, at, 2 * kSecond);
    expect_exit_code(verify(exit), 3);
  }
}

TEST_F(Unalike, WithoutAnEntryTheClockStepsInARecutCapture) {
  const Trace wire = split(1000)(tag_and_cross(bulk(v4(kTcp), 3000)()));
  verify_options_.entry.clear();
  for (const size_t at : {size_t{1}, wire.size() / 2, wire.size() - 2}) {
    Trace exit = wire;
    shift(exit, at, 5 * kSecond);
    EXPECT_THAT(verify(exit).findings(), IsEmpty()) << at;
  }
}

TEST_F(Unalike, WithoutAnEntryAnInjectionInASilenceIsFoundBesideAStep) {
  Trace input = call_traffic();
  shift(input, 600, 10 * kSecond);
  Trace exit = tag_and_cross(input);
  verify_options_.entry.clear();
  exit.insert(exit.begin() + 600, made_up(exit[599].time + 5 * kSecond, 1));
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
  shift(exit, 600, 2 * kSecond);
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Unalike, WithoutAnEntryARunsLastPacketIsKnownFarAheadOfItsTime) {
  Trace input;
  for (int i = 0; i < 6000; ++i) input.push_back(made_up(kStart + i * 100 * kMicrosecond, i));
  const Trace sent = tag(input);
  const Trace in(sent.begin(), sent.end() - 1);
  Trace out = in;
  shift(out, 0, 200 * kMillisecond);
  Trace exit = out;
  exit.push_back(sent.back());
  sort_by_time(exit);
  verify_options_.entry.clear();
  EXPECT_THAT(verify(exit, {{"ids", sent, sent}, {"dpi", in, out}}).findings(),
              ElementsAre(Pair("reroute at dpi", 1)));
}

TEST_F(Unalike, AFileThatIsOutOfOrderAndSteppedIsRefused) {
  Trace wire = tag_and_cross();
  shift(wire, 500, -2 * kSecond);
  EXPECT_THAT(verify(joined(wire)).error, HasSubstr("its clock also steps back"));
}

TEST_F(Unalike, AReplayAtTheEndOfAJoinedPartIsNoStep) {
  Trace wire = tag_and_cross();
  wire.push_back(*std::ranges::find_if(wire, [](const Packet& packet) { return packet.bytes.size() > 100; }));
  wire.back().time += 20 * kSecond;
  EXPECT_THAT(verify(joined(wire)).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

}  // namespace
}  // namespace cw::test
