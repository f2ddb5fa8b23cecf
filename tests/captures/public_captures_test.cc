// The public captures in $CHAINWITNESS_CAPTURES or ../shared/captures. Without them these tests are skipped.

#include "tests/captures/fixture.h"

namespace cw::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

struct PublicCapture {
  const char* name;
  size_t packets;
  double modelled_coverage = 0;  // With the whole chain as one flow.
};

void PrintTo(const PublicCapture& capture, std::ostream* out) { *out << capture.name; }

class PublicCaptures : public CaptureTest, public testing::WithParamInterface<PublicCapture> {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    if (!std::filesystem::exists(file())) GTEST_SKIP() << file() << " is not here";
  }

  static std::string file() {
    const char* folder = std::getenv("CHAINWITNESS_CAPTURES");
    return fmt::format("{}/{}", folder != nullptr ? folder : CW_SOURCE_DIR "/../shared/captures",
                       GetParam().name);
  }

  auto by_connection(const Trace& trace) const {
    std::map<Connection, std::vector<std::pair<lab::Frame, uint32_t>>> frames;
    for (const Packet& packet : trace) {
      frames[packet::parse(packet.bytes, format_.link()).connection].emplace_back(packet.bytes,
                                                                                  packet.bytes_cut);
    }
    return frames;
  }
};

TEST_P(PublicCaptures, TagKeepsEveryByteAndEachConnectionsOrder) {
  const Trace input = read(file());
  const int link_type = format_.link_type;
  const Trace tagged = tag_file(file());
  EXPECT_EQ(format_.link_type, link_type);
  EXPECT_EQ(tagged.size(), GetParam().packets);
  EXPECT_TRUE(by_connection(tagged) == by_connection(input));
}

TEST_P(PublicCaptures, UntouchedIsNeverTampered) {
  for (const char* policy : {"auto", "chain", "connection"}) {
    SCOPED_TRACE(policy);
    tag_options_.flows = policy;
    const Trace tagged = tag_file(file());
    const Verified verified = verify(cross_reference_path(tagged));
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_EQ(verified.exit_code, verified.blocks(Outcome::kClean).empty() ? 3 : 0) << verified.error;
  }
}

TEST_P(PublicCaptures, CoverageIsWithinFivePointsOfTheModel) {
  if (GetParam().modelled_coverage == 0) GTEST_SKIP() << "too few packets to carry a MAC";
  const Trace tagged = tag_file(file());
  const double coverage = verify(cross_reference_path(tagged)).clean_share(tagged);
  fmt::print("{}: {:.1f}% of packets are in clean blocks\n", GetParam().name, 100 * coverage);
  EXPECT_GE(coverage, GetParam().modelled_coverage - 0.05);
}

TEST_P(PublicCaptures, AFlippedByteIsCaught) {
  const Trace exit = cross_reference_path(tag_file(file()));
  for (size_t fifth = 0; fifth <= 5; ++fifth) expect_flip_caught(exit, (exit.size() - 1) * fifth / 5);
}

TEST_P(PublicCaptures, AClockStepAnywhereIsNotTampering) {
  const Trace steady = cross_reference_path(tag_file(file()));
  for (size_t at = 1; at < steady.size(); at += steady.size() / 8 + 1) {
    for (const Nanos step : {-kSecond, 5 * kSecond}) {
      Trace exit = steady;
      shift(exit, at, step);
      EXPECT_THAT(verify(exit).findings(), IsEmpty()) << step << " ns at packet " << at;
    }
  }
}

TEST_P(PublicCaptures, SwappedNeighboursAreNotTampering) {
  Trace exit = cross_reference_path(tag_file(file()));
  for (size_t i = 1; i < exit.size(); i += 7) {
    std::swap(exit[i - 1], exit[i]);
    if (i % 2 == 0) std::swap(exit[i - 1].time, exit[i].time);
  }
  EXPECT_THAT(verify(exit).findings(), IsEmpty());
}

TEST_P(PublicCaptures, ADropOrAReplayIsCaught) {
  const Trace honest = cross_reference_path(tag_file(file()));
  for (size_t at = 0; at < honest.size(); at += honest.size() / 10 + 1) {
    Trace exit = honest;
    exit.erase(exit.begin() + at);
    const Verified dropped = verify(exit);
    EXPECT_THAT(dropped.findings(), ElementsAre(Pair("drop at tagger>exit", 1))) << "packet " << at;
    EXPECT_THAT(dropped.blocks(Outcome::kTampered), ElementsAre(honest[at].block)) << "packet " << at;
    exit.insert(exit.begin() + at, 2, honest[at]);
    EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1))) << "packet " << at;
  }
}

INSTANTIATE_TEST_SUITE_P(
    All, PublicCaptures,
    testing::Values(PublicCapture{"long_dns_server_nsd.pcapng", 6000, 0.99},
                    PublicCapture{"long_office_teams.pcap", 2817, 0.82},
                    PublicCapture{"long_web_http.pcap", 4631, 0.99},
                    PublicCapture{"long_mobile_voice_sll.pcap", 3203, 0.98},
                    PublicCapture{"long_whatsapp_video.pcap", 1567, 0.91},
                    PublicCapture{"long_sip_rtp_fax.pcap", 7217, 0.99}, PublicCapture{"tiny_geneve.pcap", 10},
                    PublicCapture{"tiny_ipv4_fragments_vlan.pcap", 8},
                    PublicCapture{"tiny_ipv6_ext_headers.pcapng", 6},
                    PublicCapture{"tiny_nanosecond_bigendian.pcap", 10}, PublicCapture{"tiny_sll2.pcap", 6},
                    PublicCapture{"tiny_snaplen96.pcap", 12}, PublicCapture{"tiny_vlan_qinq.pcapng", 9}));

}  // namespace
}  // namespace cw::test
