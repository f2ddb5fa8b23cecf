// What a way of capturing does to honest traffic. It must raise no alarm, and hide no tampering.

#include <pcap/dlt.h>

#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using enum lab::Wrapping;
using packet::kTcp;
using packet::kUdp;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

struct Row {
  const char* name;
  Change at_exit;               // From the packets on the wire to the exit's capture.
  Change at_entry = unchanged;  // The same for the capture that is tagged.
  Change undo_entry = unchanged;
  std::function<Trace()> traffic = call_traffic;
  int exit_link = DLT_EN10MB;
  int entry_link = DLT_EN10MB;
  double least_clean = 0.7;  // 0 where the capture spoils the timing; below 0 where it lacks bytes.
};

void PrintTo(const Row& row, std::ostream* out) { *out << row.name; }

std::vector<Row> rows() {
  const Change unwrap = header(0, 50, "");
  const Change inner_offload = then(each(offloaded), wrapped(kVxlan));
  const Change next_tunnel = each([](const Frame& frame) {
    return lab::wrap(frame, kGeneve, 7, lab::make_connection(0, "2001:db8::1", 9, "2001:db8::2", 0));
  });
  const auto tcp = bulk(v4(kTcp));
  const auto udp = bulk(v4(kUdp));
  const auto same = [](const Change& change, const std::function<Trace()>& traffic, const char* name,
                       double least_clean = 0) {
    return Row{.name = name, .at_exit = change, .traffic = traffic, .least_clean = least_clean};
  };
  return {
      {"ChecksumOffload", each(offloaded)},
      {"MplsSwap", wrapped(kMpls, 2), wrapped(kMpls, 1), header(12, 6, "0800")},
      {"MplsPopped", unchanged, wrapped(kMpls), header(12, 6, "0800")},
      {"PppoeAtTheExit", wrapped(kPppoe)},
      {"VxlanAtTheEntry", unchanged, wrapped(kVxlan), unwrap},
      {"VxlanAtTheExit", wrapped(kVxlan)},
      {"VxlanInnerChecksum", wrapped(kVxlan), inner_offload, then(unwrap, each(finished))},
      {"AnotherTunnel", next_tunnel, wrapped(kVxlan), unwrap},
      {"Erspan", wrapped(kErspan)},
      {"Retagged", header(12, 0, "88a8000581000009"), header(12, 0, "81000007"), header(12, 4, "")},
      {"SwitchTagAndTrailer", then(header(12, 0, "892600010002"), each([](const Frame& frame) {
                                     return resized(frame, frame.size() + 12, 0xee);
                                   }))},
      {.name = "DsaTag", .at_exit = header(12, 0, "dada000040080000"), .exit_link = DLT_DSA_TAG_EDSA},
      {.name = "RawIp", .at_exit = header(0, kIp, ""), .exit_link = DLT_RAW},
      {.name = "Bond", .at_exit = twice(sll2(2), sll2(5)), .exit_link = DLT_LINUX_SLL2},
      {.name = "NflogAtTwoHooks",
       .at_exit = logged({2, 4}),
       .at_entry = logged({0}),
       .undo_entry = header(0, 16, "0200000000020200000000010800"),
       .exit_link = DLT_NFLOG,
       .entry_link = DLT_NFLOG},
      {"Lldp", with_chatter(lldp(), 3), with_chatter(lldp(), 1), without_chatter},
      {"ArpAcrossARouter", then(each(routed), with_chatter(arp(), 3)), with_chatter(arp(), 1),
       without_chatter},
      {"FilesJoined", joined},
      same(merged(3), tcp, "TcpMerged"),
      same(then(merged(2), wrapped(kVxlan)), bulk(v6(kTcp)), "TcpMergedOnIpv6InVxlan"),
      same(split(500), tcp, "TcpSplit", 0.7),
      same(then(merged(3), split(1000)), bulk(v6(kTcp)), "TcpCutElsewhere"),
      same(merged(3), udp, "UdpMerged"),
      same(split(1000), bulk(v4(kUdp), 2500), "UdpSplit", 0.7),
      same(fragmented(512), udp, "Fragments", 0.7),
      same(fragmented(1232), bulk(v6(kUdp), 3000), "Ipv6Fragments", 0.7),
      {"TunnelInFragments", then(wrapped(kVxlan), fragmented(1200)), wrapped(kVxlan), unwrap, tcp},
      same(snapped(50), call_traffic, "SnappedAtTheExit", -1),
      same(then(merged(3), snapped(1300)), tcp, "MergedAndSnapped", -1),
      {.name = "CookedBond",
       .at_exit = twice("00000001000602000000000100000800", "00000001000602000000000100000800"),
       .exit_link = DLT_LINUX_SLL,
       .least_clean = -1},
  };
}

class Artefact : public CaptureTest, public testing::WithParamInterface<Row> {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    format_.link_type = GetParam().entry_link;
    tagged_ = tag(GetParam().at_entry(GetParam().traffic()));
    wire_ = GetParam().undo_entry(cross_reference_path(tagged_));
    format_.link_type = GetParam().exit_link;
  }

  Verified capture_and_verify(const Trace& wire) const { return verify(GetParam().at_exit(wire)); }

  Trace tagged_;
  Trace wire_;
};

TEST_P(Artefact, RaisesNoAlarm) {
  const Trace exit = GetParam().at_exit(wire_);
  for (const Verified& verified : {verify(exit), verify(exit, {{"ids", exit, exit}})}) {
    ASSERT_EQ(verified.error, "");
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_GE(verified.clean_share(tagged_), GetParam().least_clean);
    for (const Verdict& verdict : verified.verdicts)
      EXPECT_EQ(verdict.outcome == Outcome::kClean || verdict.intact, GetParam().least_clean >= 0);
  }
}

TEST_P(Artefact, HidesNoChange) {
  Frame& frame = wire_[kVictim].bytes;
  frame[kIp + packet::parse(frame).payload + 3] ^= 1;
  lab::fix_checksums(frame);
  const Verified verified = capture_and_verify(wire_);
  EXPECT_TRUE(verified.blocks(Outcome::kTampered).contains(wire_[kVictim].block));
  EXPECT_LE(verified.blocks(Outcome::kTampered).size(), 2);
}

TEST_P(Artefact, HidesNoDrop) {
  const std::string block = wire_[kVictim].block;
  wire_.erase(wire_.begin() + kVictim);
  const Verified verified = capture_and_verify(wire_);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
  EXPECT_THAT(verified.blocks(Outcome::kTampered), ElementsAre(block));
}

TEST_P(Artefact, HidesNoReplay) {
  wire_.insert(wire_.begin() + kVictim, wire_[kVictim]);
  EXPECT_THAT(capture_and_verify(wire_).findings(), ElementsAre(testing::Key("inject at tagger>exit")));
}

INSTANTIATE_TEST_SUITE_P(Of, Artefact, testing::ValuesIn(rows()), testing::PrintToStringParamName());

TEST_F(Captured, BytesThatNoCaptureHoldsAreNeverVouchedFor) {
  Trace input = call_traffic();
  input[kVictim] = snapped(45)({input[kVictim]})[0];
  const Trace exit = tag_and_cross(input);
  const Verified exact = verify(exit);
  EXPECT_EQ(exact.exit_code, 3);
  EXPECT_EQ(std::ranges::count(exact.verdicts, Reason::kNotCaptured, &Verdict::reason), 1);
  EXPECT_FALSE(exact.blocks(Outcome::kClean).contains(exit[kVictim].block));
  verify_options_.entry.clear();
  EXPECT_FALSE(verify(exit).blocks(Outcome::kClean).contains(exit[kVictim].block));
}

TEST_F(Captured, ASnappedFileThatLostItsWireSizesIsKnownByItsSnapLength) {
  format_.snap_size = 60;
  EXPECT_EQ(verify(tag_and_cross(each([](const Frame& frame) { return resized(frame, 60); })(bulk(call())())))
                .exit_code,
            3);
}

TEST_F(Captured, AnySnapLengthAtEitherEnd) {
  const Trace whole = bulk(v4(kTcp), 100)();
  for (const size_t size : {34, 38, 51, 52, 54, 96}) {
    Trace exit = tag_and_cross(snapped(size)(whole));
    for (size_t i = 0; i < exit.size(); ++i) exit[i] = {exit[i].time, whole[i].bytes};
    for (const Trace& captured : {exit, snapped(64)(exit)}) {
      const Verified verified = verify(captured);
      EXPECT_THAT(verified.findings(), IsEmpty()) << size;
      EXPECT_THAT(verified.blocks(Outcome::kClean), IsEmpty()) << size;
    }
  }
}

// One packet that differs as a whole capture might is no habit of the capture's.
TEST_F(Captured, OnePacketChangedLikeAnArtefactIsTampering) {
  const std::pair<const char*, Change> changes[] = {
      {"checksum", each(offloaded)},
      {"wrapped", wrapped(kVxlan)},
      {"mirrored", wrapped(kErspan)},
      {"truncated", each([](const Frame& frame) { return resized(frame, 50); })},
      {"datagram split", split(8)},
  };
  const Trace honest = tag_and_cross();
  for (const auto& [name, change] : changes) {
    EXPECT_TRUE(verify(with_one(honest, change)).blocks(Outcome::kTampered).contains(honest[kVictim].block))
        << name;
  }
}

TEST_F(Captured, ATunnelThatBothEndsHaveIsCovered) {
  const Trace honest = tag_and_cross(wrapped(kVxlan)(call_traffic()));
  for (const size_t at : {kIp + 4, kIp + 15, kIp + 19, kIp + 20, kIp + 34, kIp + 36}) {
    Trace exit = honest;
    exit[kVictim].bytes[at] ^= 1;
    lab::fix_checksums(exit[kVictim].bytes);
    EXPECT_THAT(verify(exit).blocks(Outcome::kTampered), ElementsAre(honest[kVictim].block)) << at;
  }
}

TEST_F(Captured, EveryCoveredByteOfAPieceCounts) {
  Trace input = bulk(v4(kTcp), 24)();
  input.resize(60);
  const Trace honest = split(16)(tag_and_cross(input));
  const std::set<size_t> uncovered{1, 8, 10, 11, 36, 37};
  for (size_t at = 0; at < honest[41].bytes.size() - kIp; ++at) {
    Trace exit = honest;
    exit[41].bytes[kIp + at] ^= 0x20;
    lab::fix_checksums(exit[41].bytes);
    EXPECT_EQ(verify(exit).findings().empty(), uncovered.contains(at)) << at;
  }
}

TEST_F(Captured, ALostPieceIsADropAndAnExtraOneAnInjection) {
  const Trace honest = fragmented(512)(tag_and_cross(bulk(v4(kUdp))()));
  Trace exit = honest;
  exit.erase(exit.begin() + kVictim);
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
  exit.insert(exit.begin() + kVictim, 2, honest[kVictim]);
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Captured, APieceSentAheadOfItsWholePacketIsAnInjection) {
  Trace exit = tag_and_cross(bulk(v4(kTcp))());
  exit.insert(exit.begin() + kVictim, split(100)({exit[kVictim]})[0]);
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Captured, OnlyALinkMayAppearToJoinFragments) {
  const Trace whole = bulk(v4(kUdp))();
  const Trace in = tag_and_cross(fragmented(1000)(whole));
  Trace out = whole;
  for (size_t i = 0; i < out.size(); ++i) out[i].time = in[2 * i + 1].time;
  EXPECT_THAT(verify(out).findings(), IsEmpty());
  EXPECT_EQ(verify(out, {{"firewall", in, out}}).exit_code, 1);
}

TEST_F(Captured, AReplayByAnotherInterfaceIsNoSecondSighting) {
  const Trace wire = tag_and_cross();
  format_.link_type = DLT_LINUX_SLL2;
  for (Trace exit : {header(0, kIp, sll2(2))(wire), twice(sll2(2), sll2(5))(wire)}) {
    exit.insert(exit.begin() + 300, header(0, 20, sll2(9))({exit[300]})[0]);
    EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
  }
}

TEST_F(Captured, ChatterThatCrossesIsTraffic) {
  const Trace honest = tag_and_cross(with_chatter(lldp(), 1)(call_traffic()));
  const size_t first =
      std::ranges::find(honest, lldp().size(), [](const Packet& each) { return each.bytes.size(); }) -
      honest.begin();
  expect_flip_caught(honest, first);
  Trace exit = honest;
  exit.erase(exit.begin() + first);
  EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
}

TEST_F(Captured, AFunctionsChatterIsNoInjectionUnlessItLeavesTheChain) {
  const Trace in = tag_and_cross();
  const Trace out = with_chatter(arp(), 3)(in);
  EXPECT_THAT(verify(in, {{"firewall", out, out}}).findings(), IsEmpty());
  EXPECT_THAT(verify(out, {{"firewall", in, out}}).findings(), ElementsAre(Pair("inject at firewall", 6)));
}

TEST_F(Captured, AFunctionsOwnPacketsAreKnownInALaterSnappedCapture) {
  const Trace in = tag_and_cross();
  Trace out = in;
  out.insert(out.begin() + kVictim, made_up(out[kVictim].time, 1));
  verify_options_.may_send = {"ips"};
  EXPECT_THAT(verify(snapped(50)(out), {{"ips", in, out}}).findings(), IsEmpty());
}

TEST_F(Captured, ALossThatThePcapngCountsIsUnknown) {
  Trace exit = tag_and_cross();
  const std::string block = exit[kVictim].block;
  exit.erase(exit.begin() + kVictim, exit.begin() + kVictim + 10);
  const Verified at_the_end = verify_file(write_pcapng("exit", exit, {1}, 10));
  EXPECT_THAT(at_the_end.findings(), IsEmpty());
  EXPECT_FALSE(at_the_end.blocks(Outcome::kClean).contains(block));
  EXPECT_EQ(at_the_end.exit_code, 3);

  exit[kVictim].lost_before = 10;
  exit.erase(exit.begin() + 700);
  EXPECT_THAT(verify_file(write_pcapng("exit", exit, {1}, 10)).findings(),
              ElementsAre(Pair("drop at tagger>exit", 1)));
}

TEST_F(Captured, ALossCountExcusesNoMoreThanItsNumber) {
  Trace exit = tag_and_cross();
  exit.erase(exit.begin() + kVictim, exit.begin() + kVictim + 10);
  EXPECT_THAT(verify_file(write_pcapng("exit", exit, {1}, 7)).findings(),
              ElementsAre(Pair("drop at tagger>exit", 3)));
}

TEST_F(Captured, WhatAFunctionsCaptureSaysItMissedIsNoReroute) {
  const Trace exit = tag_and_cross();
  Trace seen = exit;
  seen.erase(seen.begin() + kVictim, seen.begin() + kVictim + 10);
  verify_options_.functions = {fmt::format("ids={0},{0}", write_pcapng("ids", seen, {1}, 10))};
  const Verified verified = verify(exit);
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_FALSE(verified.blocks(Outcome::kClean).contains(exit[kVictim].block));
}

TEST_F(Captured, MixedLinkTypesAreTaggedAndVerified) {
  const Trace plain = call_traffic();
  Trace input = plain;
  for (Packet& packet : input) {
    if (packet.bytes.size() < 100)
      packet = {.time = packet.time, .bytes = splice(packet.bytes, 0, kIp, {}), .interface = 1};
  }
  Trace exit = tag_file(write_pcapng("input", input, {1, 101}));
  EXPECT_EQ(verify_file(path("tagged")).exit_code, 0);
  for (size_t i = 0; i < exit.size(); ++i) exit[i].bytes = plain[i].bytes;
  EXPECT_EQ(verify(exit).exit_code, 0);
  expect_flip_caught(exit, kVictim);
}

TEST_F(Captured, WhatCannotBeComparedIsRefusedWithItsCause) {
  const Trace wire = tag_and_cross(bulk(v4(kTcp))());
  EXPECT_THAT(verify(snapped(64)(wrapped(kErspan)(wire))).error, HasSubstr("larger snap length"));
  EXPECT_THAT(verify(fragmented(1200)(wrapped(kVxlan)(wire))).error, HasSubstr("fragments of a tunnel"));
  format_.link_type = DLT_IEEE802_11;
  EXPECT_THAT(verify(wire).error, HasSubstr("link type 105"));
  format_.link_type = DLT_LINUX_SLL2;
  const Trace doubled = tag(twice(sll2(2), sll2(5))(wire));
  EXPECT_THAT(verify(doubled).findings(), IsEmpty());
  EXPECT_THAT(verify(header(0, kIp, sll2(2))(wire)).error, HasSubstr("several interfaces"));
}

TEST_F(Captured, FindingsNameTheInnerConnection) {
  for (const lab::Wrapping wrapping : {kMpls, kPppoe, kGeneve, kVxlan}) {
    Trace exit = tag_and_cross(wrapped(wrapping)(bulk(call(), 50)()));
    exit.erase(exit.begin() + kVictim);
    std::vector<Finding> findings;
    for (const Verdict& verdict : verify(exit).verdicts)
      std::ranges::copy(verdict.findings, std::back_inserter(findings));
    EXPECT_THAT(findings, ElementsAre(testing::Field(&Finding::connection, call())));
  }
}

TEST_F(Captured, LooksInsideAServiceHeaderAndVxlanOnAnyPort) {
  const Trace exit = tag_and_cross(bulk(call(), 50)());
  const Connection balancer = lab::make_connection(packet::kUdp, "203.0.113.7", 9, "203.0.113.8", 2001);
  for (const auto& wrap : {
           each([](const Frame& frame) { return splice(frame, 12, 2, hex("894f0fc2020100004dff")); }),
           each([&](const Frame& frame) {
             return lab::build_frame(
                 {.connection = balancer, .payload = splice(frame, 0, 0, hex("0800000000032100"))});
           }),
       })
    EXPECT_THAT(verify(wrap(exit)).verdicts,
                testing::Contains(testing::Field(&Verdict::outcome, Outcome::kClean)));
}

TEST_F(Captured, TwoVlansConnectionsStayApart) {
  Trace input = bulk(call(), 50)();
  for (size_t i = 0; i < input.size(); ++i)
    input[i].bytes = splice(input[i].bytes, 12, 0, hex(i % 2 == 0 ? "81000007" : "81000008"));
  tag_options_.flows = "connection";
  Trace exit = tag_and_cross(input);
  EXPECT_NE(exit[300].block, exit[301].block);
  for (Packet& packet : exit) packet.bytes[15] += 100;
  exit.erase(exit.begin() + 300, exit.begin() + 302);
  std::set<Connection> named;
  for (const Verdict& verdict : verify(exit).verdicts) {
    for (const Finding& finding : verdict.findings) named.insert(finding.connection.value());
  }
  EXPECT_THAT(named, ElementsAre(in_vlans(call(), {7}), in_vlans(call(), {8})));
}

}  // namespace
}  // namespace cw::test
