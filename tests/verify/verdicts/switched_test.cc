// A link that is declared switched refuses connections and copies packets. Neither is excused.
#include "tests/verify/verdicts/played_chain.h"
#include "verify/recover/shape.h"

namespace cw::lab::switched_test {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint16_t kLive = 20000;
constexpr uint16_t kRefused = 25;

uint16_t port_of(const Datagram& datagram) {
  return packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)).connection.dest_port;
}

// Such as "drop dpi>exit 25 switched".
PlayedChain::Counts labelled_findings(PlayedChain& chain) {
  chain.findings();
  PlayedChain::Counts counts;
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings) {
      EXPECT_EQ(verdict.outcome, Outcome::kTampered);
      counts[fmt::format("{} {}{}", finding.where, finding.connection.value_or(Connection()).dest_port,
                         finding.switched ? " switched" : "")] += finding.packets;
    }
  }
  return counts;
}

// The last link is switched. One packet in `gap` is for the port that `hop` refuses, and that hop also aims
// at four packets of a live connection.
PlayedChain::Counts refuse(size_t hop, uint32_t gap, pb::FlowPolicy flows, bool kills_verifier = false) {
  PlayedChain chain(1, {}, [&](pb::Chain& settings) {
    settings.set_exit_switched(true);
    settings.set_flows(flows);
  });
  chain.play = [&](size_t at, const Datagram& datagram) {
    return at == hop && (port_of(datagram) == kRefused || PlayedChain::serial(datagram) % 500 == 101);
  };
  Nanos worst_lag = 0;
  chain.every(100 * kMillisecond, 4 * kSecond, [&] { worst_lag = std::max(worst_lag, chain.lag()); });
  if (kills_verifier) {
    chain.world.after(2 * kSecond, [&] { chain.verifier->kill(); });
    chain.world.after(2200 * kMillisecond, [&] { chain.verifier->start(); });
  }
  chain.send([&](uint32_t nth) { return PlayedChain::packet(nth, nth % gap == 0 ? kRefused : kLive); },
             2 * kMillisecond, 4 * kSecond);
  EXPECT_TRUE(kills_verifier || worst_lag < 2 * kSecond) << worst_lag;
  return labelled_findings(chain);
}

TEST(Switched, ARefusedConnectionIsLabelledAndAnAimedDropIsNot) {
  for (const pb::FlowPolicy flows : {pb::FLOWS_AUTO, pb::FLOWS_CONNECTION, pb::FLOWS_CHAIN}) {
    for (const uint32_t gap : {10, 400}) {
      SCOPED_TRACE(fmt::format("policy {}, one in {}", static_cast<int>(flows), gap));
      EXPECT_THAT(refuse(PlayedChain::kLastLink, gap, flows),
                  ElementsAre(Pair("dpi>exit 20000", 4), Pair("dpi>exit 25 switched", 2000 / gap)));
    }
  }
}

TEST(Switched, TheNextOwnerLabelsAlike) {
  EXPECT_THAT(refuse(PlayedChain::kLastLink, 10, pb::FLOWS_AUTO, true),
              ElementsAre(Pair("dpi>exit 20000", 4), Pair("dpi>exit 25 switched", 200)));
}

TEST(Switched, NoOtherHopGetsTheLabel) {
  EXPECT_THAT(refuse(4, 400, pb::FLOWS_AUTO), ElementsAre(Pair("ids>dpi 20000", 4), Pair("ids>dpi 25", 5)));
  EXPECT_THAT(refuse(5, 400, pb::FLOWS_AUTO), ElementsAre(Pair("dpi 20000", 4), Pair("dpi 25", 5)));
}

TEST(Switched, N5301_OnlyTheDirectionThatIsDeclaredHasTheShorterLimit) {
  pb::Chain chain;
  pb::Function& function = *chain.add_functions();
  for (pb::Tap* tap : {chain.mutable_tagger(), function.mutable_witness(), chain.mutable_exit()}) {
    for (const char* point : {"a:rx", "b:rx back"}) tap->add_points(point);
  }
  EXPECT_THAT(recover::shape_of(chain).back().switched, ElementsAre());
  function.set_switched(true);
  EXPECT_THAT(recover::shape_of(chain).back().switched, ElementsAre(4));
  chain.set_exit_switched(true);
  EXPECT_THAT(recover::shape_of(chain).back().switched, ElementsAre(2, 4));
}

}  // namespace
}  // namespace cw::lab::switched_test
