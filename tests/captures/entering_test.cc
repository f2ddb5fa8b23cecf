// A function holds what the capture before it has shown, and no sooner.

#include "lab/traffic/rewrite.h"
#include "permit/change.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;
using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

Connection ends(uint8_t proto, int number, const char* client = "10.0.0.5") {
  return lab::make_connection(proto, client, 30000 + number, "198.51.100.9", 443);
}

Trace with_new_ids(Trace trace) {
  for (size_t i = 0; i < trace.size(); ++i)
    trace[i].bytes = lab::with_ip_id(trace[i].bytes, 7919 * i + 40'000);
  return trace;
}

class Entering : public Captured {
 protected:
  Trace tag_beside_bulk(Trace trace) {
    std::ranges::copy(bulk(ends(packet::kTcp, 999))(), std::back_inserter(trace));
    sort_by_time(trace);
    return tag(trace);
  }

  // Forty short connections, each given its own offset. The 34th's SYN-ACK is `falsified` by so much.
  Verified through_randomizer(uint32_t offset, uint32_t falsified) {
    Trace sent;
    std::map<Frame, Frame> leaves_as;
    for (uint32_t number = 0; number < 40; ++number) {
      std::array next{1'000'003 * (number + 1), 7'000'019 * (number + 1)};
      const uint32_t shift = offset * (number + 1);
      for (const auto& [back, flags, size] : {std::tuple<int, int, int>(0, kTcpSyn, 0),
                                              {1, kTcpSyn | kTcpAck, 0},
                                              {0, kTcpAck, 0},
                                              {0, kTcpAck, 80},
                                              {1, kTcpAck, 200},
                                              {1, kTcpAck, 200},
                                              {0, kTcpAck, 0}}) {
        const Frame data = numbered_bytes(300 * sent.size(), size);
        lab::PacketSpec in{.connection = ends(packet::kTcp, number),
                           .payload = data,
                           .tcp_seq = next.at(back),
                           .tcp_ack = flags == kTcpSyn ? 0 : next.at(1 - back),
                           .tcp_flags = static_cast<uint8_t>(flags)};
        lab::PacketSpec out = in;
        out.connection = ends(packet::kTcp, 1000 + number, "203.0.113.1");
        (back != 0 ? out.tcp_ack : out.tcp_seq) += shift;
        if (back != 0) {
          std::swap(in, out);
          for (auto* each : {&in, &out}) each->connection = packet::reversed(each->connection);
        }
        if (number == 33 && flags == (kTcpSyn | kTcpAck)) out.tcp_seq += falsified;
        next.at(back) += (flags & kTcpSyn) != 0 ? 1 : size;
        sent.push_back({kStart + std::ssize(sent) * 20 * kMillisecond, lab::build_frame(in)});
        leaves_as[sent.back().bytes] = lab::build_frame(out);
      }
    }
    const Trace in = tag_beside_bulk(sent);
    const Trace out =
        each([&](const Frame& frame) { return leaves_as.try_emplace(frame, frame).first->second; })(in);
    verify_options_.allow = {"fw=nat,normalize"};
    return verify(out, {{"fw", in, out}});
  }
};

TEST_F(Entering, H826_ASequenceRandomizerIsNotAccused) {
  EXPECT_THAT(through_randomizer(54'321, 0).findings(), IsEmpty());
}

TEST_F(Entering, H829_AFalsifiedHandshakeAmongManyIsTold) {
  EXPECT_THAT(through_randomizer(0, 777).findings(), testing::Contains(testing::Key("modify at fw")));
}

TEST_F(Entering, H807_H808_DatagramsThatDifferOnlyInTheirIdsMayGetNewOnes) {
  verify_options_.allow = {"fw=normalize"};
  for (const Nanos period : {20 * kMillisecond, kSecond}) {
    Trace sent;
    const Frame data = numbered_bytes(0, 20);
    for (uint16_t id = 1; id * period < 8 * kSecond; ++id)
      sent.push_back({kStart + id * period,
                      lab::build_frame({.connection = ends(packet::kUdp, 0), .payload = data, .ip_id = id})});
    const Trace in = tag_beside_bulk(sent);
    const Trace out = with_new_ids(in);
    EXPECT_THAT(verify(out, {{"fw", in, out}}).findings(), IsEmpty()) << period;
  }
}

TEST_F(Entering, H809_H810_ADroppedDuplicateAckIsToldAtItsLinkAndNotVouchedFor) {
  verify_options_.allow = {"fw=normalize"};
  for (const Nanos apart : {50 * kMicrosecond, 700 * kMillisecond}) {
    Trace acks;
    for (uint16_t id = 1; id <= 3; ++id) {
      acks.push_back({kStart + kSecond + id * apart, lab::build_frame({.connection = ends(packet::kTcp, 0),
                                                                       .ip_id = id,
                                                                       .tcp_seq = 7,
                                                                       .tcp_ack = 900,
                                                                       .tcp_flags = kTcpAck})});
    }
    const Trace sent = tag_beside_bulk(acks);
    for (const Packet& ack : acks) {
      const ptrdiff_t victim = std::ranges::find(sent, ack.bytes, &Packet::bytes) - sent.begin();
      const auto without = [&](const Trace& trace) {
        return with_one(trace, [](const Trace&) { return Trace(); }, victim);
      };
      const Trace out = with_new_ids(sent);
      const Verified after = verify(without(out), {{"fw", sent, out}});
      EXPECT_THAT(after.findings(), ElementsAre(Pair("drop at fw>exit", 1)));
      EXPECT_THAT(after.of(sent[victim].block), AnyOf("tampered", "unknown"));
      EXPECT_THAT(verify(without(out), {{"fw", without(sent), without(out)}}).findings(),
                  ElementsAre(Pair("drop at tagger>fw", 1)));
    }
  }
}

TEST_F(Entering, H805_ANatIsNotBlamedForWhatTheLinkBeforeItAltered) {
  verify_options_.allow = {"nat=nat"};
  const Trace sent = tag_beside_bulk({});
  for (const size_t victim : {30, 31, 200}) {
    const Trace in = with_one(sent, each(lab::with_last_byte_flipped), victim);
    const Trace out = each(lab::masqueraded)(in);
    EXPECT_THAT(verify(out, {{"nat", in, out}}).findings(), ElementsAre(Pair("modify at tagger>nat", 1)));
  }
}

TEST_F(Entering, H819_NorForWhatAProxyBeforeItSends) {
  verify_options_.allow = {"nat=nat"};
  verify_options_.may_send = {"proxy"};
  const Trace sent = tag(call_traffic());
  Trace in = bulk(ends(packet::kTcp, 0))();
  in.insert(in.end(), sent.begin(), sent.end());
  sort_by_time(in);
  const Trace out = each(lab::masqueraded)(in);
  EXPECT_THAT(verify(out, {{"proxy", sent, in}, {"nat", in, out}}).findings(), IsEmpty());
}

TEST_F(Entering, H823_ANatThatMisdeliversADatagramWithNoLookalikeIsTold) {
  const Trace sent = tag(bulk(ends(packet::kUdp, 1), 100)());
  Trace out = each(lab::masqueraded)(sent);
  Connection astray = packet::parse(out[kVictim].bytes).connection;
  ++astray.dest[3];
  out[kVictim].bytes = lab::with_ends(out[kVictim].bytes, astray);
  verify_options_.allow = {"nat=nat"};
  EXPECT_THAT(verify(out, {{"nat", sent, out}}).findings(),
              testing::Contains(testing::Key(testing::EndsWith("at nat"))));
}

TEST_F(Entering, H830_ASnappedCaptureOfAShiftedStreamAccusesNobody) {
  const Trace sent = tag_beside_bulk(call_traffic());
  const Trace out = each([](const Frame& frame) {
    if (packet::parse(frame).connection.proto != packet::kTcp) return frame;
    return lab::rewritten(frame, [](Frame& bytes) {
      packet::store_be32(&bytes[lab::kIpAt + 24], packet::load_be32(&bytes[lab::kIpAt + 24]) + 4321);
    });
  })(sent);
  verify_options_.allow = {"box=normalize"};
  for (const size_t kept : {54, 128}) {
    for (const Trace& exit : {out, snapped(kept)(out)})
      EXPECT_EQ(verify(exit, {{"box", sent, snapped(kept)(out)}}).exit_code, 3) << kept;
  }
}

TEST_F(Entering, H831_ALostFrameExcusesAllThatANatsMergedFrameHeld) {
  const Trace sent = tag_beside_bulk({});
  const Trace out = each(lab::masqueraded)(sent);
  verify_options_.allow = {"nat=nat"};
  for (const bool says_when : {false, true}) {
    for (size_t lost = kVictim; lost < kVictim + 3; ++lost) {
      Trace exit = out;
      exit.erase(exit.begin() + lost)->lost_before = says_when;
      const Verified verified =
          verify_file(write_pcapng("lossy", exit, {1}, !says_when), {{"nat", sent, merged(3)(out)}});
      EXPECT_THAT(verified.findings(), IsEmpty()) << says_when << lost;
      EXPECT_EQ(verified.of(sent[lost].block), "unknown");
    }
  }
}

}  // namespace
}  // namespace cw::test
