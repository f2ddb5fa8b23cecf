// What a way of capturing does to honest traffic. It must raise no alarm, and hide no tampering.

#include <pcap/dlt.h>

#include "packet/bytes.h"
#include "packet/chatter.h"
#include "packet/segmenter.h"
#include "tests/packet/frames.h"
#include "tests/verify/captures/fixture.h"

namespace cw::test {
namespace {

using enum lab::Wrapping;
using packet::kTcp;
using packet::kUdp;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

using Change = std::function<Trace(Trace)>;

constexpr size_t kMss = 1200;
constexpr size_t kVictim = 301;

Trace call_traffic() { return call_and_queries(6 * kSecond, 100); }

Frame numbered_bytes(size_t from, size_t size) {
  Frame bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = (from + i) * 2654435761 >> 13;
  return bytes;
}

// One connection's packets of kMss bytes, in bursts of three.
std::function<Trace()> bulk(Connection connection, size_t size = kMss) {
  return [=] {
    Trace trace;
    for (uint32_t i = 0; i < 900; ++i) {
      const Frame data = numbered_bytes(i * size, size);
      trace.push_back({kStart + i / 3 * 20 * kMillisecond,
                       lab::build_frame({.connection = connection,
                                         .payload = data,
                                         .ip_id = static_cast<uint16_t>(i),
                                         .tcp_seq = static_cast<uint32_t>(0xfff80000 + i * size)})});
    }
    return trace;
  };
}

Change each(const std::function<Frame(Frame)>& change) {
  return [=](Trace trace) {
    for (Packet& packet : trace) packet.bytes = change(packet.bytes);
    return trace;
  };
}

Change each_into(const std::function<std::vector<Frame>(const Frame&)>& change) {
  return [=](const Trace& trace) {
    Trace changed;
    for (const Packet& packet : trace) {
      for (Frame& frame : change(packet.bytes)) changed.push_back({packet.time, std::move(frame)});
    }
    return changed;
  };
}

Change then(const Change& first, const Change& second) {
  return [=](Trace trace) { return second(first(std::move(trace))); };
}

Trace unchanged(Trace trace) { return trace; }

Change wrapped(lab::Wrapping wrapping, uint32_t id = 42) {
  return each([=](const Frame& frame) { return lab::wrap(frame, wrapping, id); });
}

Change header(size_t at, size_t count, const std::string& with) {
  return each([=](const Frame& frame) { return splice(frame, at, count, hex(with)); });
}

Change snapped(size_t size) {
  return [=](Trace trace) {
    for (Packet& packet : trace) {
      const size_t kept = std::min(size, packet.bytes.size());
      packet.bytes_cut += packet.bytes.size() - kept;
      packet.bytes.resize(kept);
    }
    return trace;
  };
}

Frame offloaded(Frame frame) {
  lab::leave_checksum_to_offload(frame);
  return frame;
}

// As GRO does it: a packet joins the one before if it follows on from it.
Change merged(size_t most) {
  return [=](const Trace& trace) {
    Trace out;
    for (const Packet& next : trace) {
      const packet::Parsed ours = packet::parse(next.bytes);
      const Bytes data = ours.body.subspan(ours.payload);
      Frame* last = out.empty() ? nullptr : &out.back().bytes;
      const size_t held = last == nullptr ? 0 : last->size() - kIp - ours.payload;
      const auto number = [&](const Frame& frame) {
        return ours.connection.proto == kTcp
                   ? packet::load_be32(&frame[kIp + ours.transport + 4])
                   : static_cast<uint32_t>(packet::load_be16(&frame[kIp + 4]) * data.size());
      };
      if (last == nullptr || held >= most * data.size() ||
          static_cast<uint32_t>(number(*last) + held) != number(next.bytes)) {
        out.push_back(next);
        continue;
      }
      last->insert(last->end(), data.begin(), data.end());
      const size_t size = last->size() - kIp;
      const bool ipv4 = ours.connection.family == 4;
      packet::store_be16(&(*last)[kIp + (ipv4 ? 2 : 4)], ipv4 ? size : size - packet::kIpv6Size);
      if (ours.connection.proto == kUdp)
        packet::store_be16(&(*last)[kIp + ours.transport + 4], size - ours.transport);
      lab::fix_checksums(*last);
      lab::leave_checksum_to_offload(*last);
    }
    return out;
  };
}

Change split(size_t size) {
  return each_into([=](const Frame& frame) {
    std::vector<Frame> pieces;
    const packet::Segmenter segmenter = packet::Segmenter::of(frame, size).value();
    for (size_t i = 0; i < segmenter.count(); ++i) {
      Frame& piece = pieces.emplace_back(frame.size());
      piece.resize(segmenter.write(i, piece).size());
    }
    return pieces;
  });
}

// Last fragment first. It keeps the packet's checksum, right or wrong.
Change fragmented(size_t size) {
  return each_into([=](const Frame& frame) {
    const packet::Parsed whole = packet::parse(frame);
    const size_t id_at = whole.connection.family == 4 ? 4 : whole.payload;
    std::vector<Frame> pieces = lab::build_fragments({.connection = whole.connection,
                                                      .payload = whole.body.subspan(whole.payload),
                                                      .ip_id = packet::load_be16(&whole.body[id_at])},
                                                     size);
    std::ranges::reverse(pieces);
    return pieces;
  });
}

std::string sll2(int interface) { return fmt::format("08000000{:08x}000100060200000000010000", interface); }

Change twice(const std::string& first, const std::string& second) {
  return each_into([=](const Frame& frame) {
    return std::vector{splice(frame, 0, kIp, hex(first)), splice(frame, 0, kIp, hex(second))};
  });
}

Change logged(const std::vector<int>& hooks) {
  return each_into([=](const Frame& frame) {
    std::vector<Frame> records;
    for (const int hook : hooks) {
      Frame& record = records.emplace_back(
          splice(frame, 0, kIp, hex(fmt::format("02000005080001000800{:02x}0000000900", hook))));
      packet::store<uint16_t>(&record[12], record.size() - 12);
    }
    return records;
  });
}

Change with_chatter(const Frame& chatter, uint8_t sender) {
  return [=](Trace trace) {
    Frame frame = chatter;
    frame[11] = frame.back() = sender;
    for (Nanos time = sender * kMillisecond; time < 6 * kSecond; time += kSecond)
      trace.push_back({kStart + time, frame});
    sort_by_time(trace);
    return trace;
  };
}

Frame lldp() { return hex("0180c200000e02000000000188cc02070402000000000104020501"); }

Trace without_chatter(Trace trace) {
  std::erase_if(trace, [](const Packet& each) {
    return chatter_of(packet::parse(each.bytes)) != packet::Chatter::kNone;
  });
  return trace;
}

Frame routed(Frame frame) {
  --frame[kIp + 8];
  lab::fix_checksums(frame);
  return frame;
}

// Like `mergecap -a` on the captures of two interfaces.
Trace joined(Trace trace) {
  std::ranges::stable_partition(trace, [](const Packet& packet) { return packet.bytes.size() > 100; });
  return trace;
}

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
  const Change finish = each([](Frame frame) {
    lab::fix_checksums(frame);
    return frame;
  });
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
      {"VxlanInnerChecksum", wrapped(kVxlan), inner_offload, then(unwrap, finish)},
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

class Captured : public CaptureTest {
 protected:
  Trace tag_and_cross(const Trace& input = call_traffic()) { return cross_reference_path(tag(input)); }
};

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
    Trace exit = honest;
    const Trace changed = change({exit[kVictim]});
    exit.insert(exit.erase(exit.begin() + kVictim), changed.begin(), changed.end());
    EXPECT_TRUE(verify(exit).blocks(Outcome::kTampered).contains(honest[kVictim].block)) << name;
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
  EXPECT_THAT(verify(out, {{"firewall", in, out}}).findings(),
              ElementsAre(Pair("inject at firewall>exit", 6)));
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
