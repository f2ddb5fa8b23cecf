// TCP offers the same bytes twice, and each capture may hold them in other frames.

#include "lab/traffic/random.h"
#include "lab/traffic/rewrite.h"
#include "tests/captures/changes.h"

namespace cw::test::resent_test {
namespace {

using packet::kTcp;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// `count` segments of a stream in one frame.
struct Send {
  Nanos after = 0;
  uint32_t first = 0;
  uint32_t count = 1;
  uint16_t id = 0;
  uint32_t ack = 0;
};

class Resent : public Captured {
 protected:
  // Among other traffic, which keeps the blocks short.
  Trace tag_sends(const Connection& connection, const std::vector<Send>& sends) {
    Trace input = call_traffic();
    for (const Send& send : sends) {
      const Frame data = numbered_bytes(send.first * kMss, send.count * kMss);
      frames_.push_back(lab::build_frame({.connection = connection,
                                          .payload = data,
                                          .ip_id = send.id,
                                          .tcp_seq = static_cast<uint32_t>(send.first * kMss),
                                          .tcp_ack = send.ack}));
      input.push_back({kStart + 3 * kSecond + send.after, frames_.back()});
    }
    sort_by_time(input);
    return tag(input);
  }

  size_t index_of(const Trace& trace, size_t send) const {
    return std::ranges::find(trace, frames_[send], &Packet::bytes) - trace.begin();
  }

  Trace without(Trace trace, size_t send) const {
    trace.erase(trace.begin() + static_cast<ptrdiff_t>(index_of(trace, send)));
    return trace;
  }

  static Trace of_tcp(const Trace& trace, const Change& change) {
    Trace tcp;
    Trace all;
    for (const Packet& packet : trace)
      (packet::parse(packet.bytes).connection.proto == kTcp ? tcp : all).push_back(packet);
    std::ranges::copy(change(tcp), std::back_inserter(all));
    sort_by_time(all);
    return all;
  }

  static Trace on_the_wire(const Trace& trace) { return of_tcp(trace, split(kMss)); }

 private:
  std::vector<Frame> frames_;
};

TEST_F(Resent, SegmentsThatAreMergedAreNotTakenForTheLostOnes) {
  const Nanos later = 2 * kSecond;
  const Trace sent =
      tag_sends(v4(kTcp), {{0, 1, 1, 101}, {0, 2, 1, 102}, {later, 1, 1, 103}, {later, 2, 1, 104}});
  const Change merge_the_last = [](Trace tcp) {
    const Packet both = then(merged(2), each(finished))({tcp.end() - 2, tcp.end()})[0];
    tcp.resize(tcp.size() - 1);
    tcp.back() = both;
    return tcp;
  };
  const Trace out = without(without(sent, 0), 1);
  verify_options_.may_drop = {"firewall"};
  EXPECT_EQ(verify(of_tcp(out, merge_the_last), {{"firewall", sent, out}}).exit_code, 0);
  verify_options_.may_drop.clear();
  EXPECT_THAT(verify(of_tcp(without(sent, 1), merge_the_last)).blocks(Outcome::kTampered),
              ElementsAre(sent[index_of(sent, 1)].block));
}

TEST_F(Resent, APartOfOnePacketIsNotTakenForTheWholeOfAnother) {
  const Trace sent = tag_sends(v6(kTcp), {{0, 0, 10}, {kSecond, 4, 1}});
  EXPECT_EQ(verify(on_the_wire(sent)).exit_code, 0);
}

TEST_F(Resent, ALostPacketIsNotMadeUpOfALaterOnesPart) {
  const Trace sent = tag_sends(v6(kTcp), {{0, 4, 1}, {450 * kMillisecond, 4, 3}});
  const Verified verified = verify(on_the_wire(without(sent, 0)));
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
  EXPECT_EQ(verified.of(sent[index_of(sent, 0)].block), "tampered");
}

TEST_F(Resent, TheIdsTellWhatTheClockCannot) {
  // The second's id would also fit the first, if that had been cut into shorter segments.
  const Trace sent = tag_sends(v4(kTcp), {{0, 0, 5, 100}, {0, 2, 3, 105}});
  const Change interleave = [](Trace tcp) {
    std::swap(tcp[1].bytes, tcp[5].bytes);
    return tcp;
  };
  EXPECT_EQ(verify(of_tcp(on_the_wire(sent), interleave)).exit_code, 0);
}

class BeforeANat : public Resent {
 protected:
  Verified through_nat(const Trace& in, const Change& inside = unchanged, const Change& after = unchanged) {
    if (verify_options_.allow.empty()) verify_options_.allow = {"nat=nat"};
    const Trace out = each(lab::masqueraded)(of_tcp(in, inside));
    return verify(of_tcp(out, after), {{"nat", in, out}});
  }

  // A fifth of the frames go back over bytes that were sent.
  Trace tag_many_resent(uint64_t seed) {
    lab::Random random(seed);
    std::vector<Send> sends;
    for (uint32_t next = 10; sends.size() < 400;) {
      const uint32_t first = random.bits() % 5 == 0 ? next - 1 - random.bits() % 7 : next;
      const uint32_t count = 1 + random.bits() % 7;
      sends.push_back({static_cast<Nanos>(sends.size()) * 300 * kMillisecond, first, count});
      next = std::max(next, first + count);
    }
    return tag_sends(v6(kTcp), sends);
  }

  Verified after_a_packet_of_its_own(uint64_t seed, const Change& harm = unchanged) {
    verify_options_.may_send = {"nat"};
    const Change with_its_own = [](Trace tcp) {
      tcp.push_back(made_up(kStart + kSecond, 1));
      return tcp;
    };
    return through_nat(tag_many_resent(seed), then(then(split(kMss), harm), with_its_own));
  }

  static Change without_the(size_t index) {
    return [=](Trace tcp) {
      tcp.erase(tcp.begin() + static_cast<ptrdiff_t>(index));
      return tcp;
    };
  }
};

TEST_F(BeforeANat, ACutIsNotLaidToIt) {
  const Trace sent = tag_sends(v4(kTcp), {{0, 0, 10, 100}, {100 * kMillisecond, 4, 1, 110}});
  const Trace in = on_the_wire(sent);
  EXPECT_EQ(through_nat(in).exit_code, 0);
  for (const Verified& verified :
       {through_nat(in, without_the(2)), through_nat(in, unchanged, without_the(2))})
    EXPECT_THAT(verified.blocks(Outcome::kTampered), ElementsAre(sent[index_of(sent, 0)].block));
}

TEST_F(BeforeANat, PiecesThatAreLeftToAnOffloadAreNotSpoilt) {
  Trace sent = tag_and_cross(bulk(v4(kTcp), 3 * kMss)());
  const Trace in = on_the_wire(sent);
  const Trace out = then(each(lab::masqueraded), each(offloaded))(in);
  verify_options_.allow = {"nat=nat"};
  EXPECT_EQ(verify(each(finished)(out), {{"nat", in, out}}).exit_code, 0);
}

TEST_F(BeforeANat, AFirewallMayBlockOneOfAPacketsSegments) {
  const Trace in = on_the_wire(tag_sends(v4(kTcp), {{0, 0, 10, 100}}));
  const Trace passed = of_tcp(in, without_the(2));
  const Trace out = each(lab::masqueraded)(passed);
  verify_options_.may_drop = {"firewall"};
  verify_options_.allow = {"nat=nat"};
  EXPECT_EQ(verify(out, {{"firewall", in, passed}, {"nat", passed, out}}).exit_code, 0);
}

TEST_F(BeforeANat, BytesAreInsideTwiceUnderOtherAcknowledgements) {
  const Trace sent = tag_sends(v4(kTcp), {{0, 0, 4, 100, 5}, {0, 1, 2, 104, 55}});
  EXPECT_THAT(through_nat(sent, split(kMss)).findings(), IsEmpty());
}

TEST_F(BeforeANat, APieceIsLikeASegmentThatWasSentAgain) {
  const Trace sent = tag_sends(v4(kTcp), {{0, 0, 4, 100}, {0, 2, 1, 104}});
  EXPECT_THAT(through_nat(sent, split(kMss)).findings(), IsEmpty());
}

TEST_F(BeforeANat, APieceIsLikeTheStartOfAFrameThatWasSentAgain) {
  const Trace sent = tag_sends(v4(kTcp), {{0, 0, 10, 100}, {0, 9, 3, 110}});
  EXPECT_THAT(through_nat(sent, split(3 * kMss)).findings(), IsEmpty());
}

TEST_F(BeforeANat, WithoutIdsAPieceIsLikeTheStartOfAFrameThatWasSentAgain) {
  const Trace sent = tag_sends(v6(kTcp), {{0, 0, 10}, {0, 9, 3}});
  EXPECT_THAT(through_nat(sent, split(3 * kMss)).findings(), IsEmpty());
}

TEST_F(BeforeANat, WithoutIdsManyFramesAreSentAgain) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const Trace sent = tag_many_resent(seed);
    EXPECT_THAT(through_nat(sent).findings(), IsEmpty()) << seed;
    EXPECT_THAT(through_nat(sent, split(kMss)).findings(), IsEmpty()) << seed;
  }
}

TEST_F(BeforeANat, ADropAfterAPacketOfItsOwnIsTold) {
  for (uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_EQ(after_a_packet_of_its_own(seed, without_the(300)).exit_code, 1) << seed;
}

TEST_F(BeforeANat, TheExitHoldsASegmentAsThePacketThatItLeftAs) {
  EXPECT_THAT(after_a_packet_of_its_own(1).findings(), IsEmpty());
}

TEST_F(BeforeANat, N461_ManyFramesAreSentAgainThroughANormalizer) {
  verify_options_.allow = {"nat=nat,normalize"};
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_THAT(through_nat(tag_many_resent(seed), split(kMss)).findings(), IsEmpty()) << seed;
}

TEST_F(BeforeANat, N461_ManyFramesAreSentAgainAfterANormalizersOwnSegment) {
  verify_options_.allow = {"nat=nat,normalize"};
  verify_options_.may_send = {"nat"};
  const Change with_its_own = [](Trace tcp) {
    Packet own = tcp[3];
    own.bytes[kIp + 40] ^= 1;
    own.bytes.back() ^= 1;
    own.bytes = finished(own.bytes);
    tcp.push_back(own);
    return tcp;
  };
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_THAT(through_nat(tag_many_resent(seed), then(split(kMss), with_its_own)).findings(), IsEmpty())
        << seed;
}

TEST_F(BeforeANat, N461_ManyFramesAreSentAgainAfterAResetThatAnswersNothing) {
  verify_options_.allow = {"nat=nat,reject"};
  verify_options_.may_send = {"nat"};
  const Change with_reset = [](Trace tcp) {
    tcp.push_back({tcp[3].time, lab::build_frame({.connection = v4(kTcp), .tcp_flags = packet::kTcpRst})});
    return tcp;
  };
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_THAT(through_nat(tag_many_resent(seed), then(split(kMss), with_reset)).findings(), IsEmpty())
        << seed;
}

TEST_F(BeforeANat, ANormalizersSegmentsAreFoundAfterItsClockStepsBack) {
  verify_options_.allow = {"nat=nat,normalize"};
  Trace input = bulk(v4(kTcp), 2 * kMss)();
  shift(input, 300, 5 * kSecond);
  const Change step_back = [](Trace tcp) {
    shift(tcp, 300, -5 * kSecond);
    return tcp;
  };
  EXPECT_THAT(through_nat(tag(input), then(step_back, split(kMss))).findings(), IsEmpty());
}

TEST_F(BeforeANat, N461_ManyFramesAreSentAgainAfterAPacketOfItsOwn) {
  for (uint64_t seed = 1; seed <= 24; ++seed)
    EXPECT_THAT(after_a_packet_of_its_own(seed).findings(), IsEmpty()) << seed;
}

}  // namespace
}  // namespace cw::test::resent_test
