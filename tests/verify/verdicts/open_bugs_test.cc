// Answers that are known to fall short. journal/bugs has an entry for each.
#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "lab/traffic/rewrite.h"
#include "packet/digester.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::open_bugs_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kMarked = 777'777;
constexpr uint16_t kPort = 20000;

class Played : public testing::Test {
 protected:
  explicit Played(const std::vector<std::string>& allowed = {}) : chain(1, allowed) {}

  void run(Nanos time) {
    chain.send([this](uint32_t) { return PlayedChain::packet(++sent_); }, 2 * kMillisecond, time);
  }

  // Has `deed` deal with the marked packet, each time that it enters that hop.
  void at_hop(size_t where, const std::function<void(const Datagram&)>& deed) {
    chain.play = [=](size_t hop, const Datagram& datagram) {
      if (hop != where || PlayedChain::serial(datagram) != kMarked) return false;
      deed(datagram);
      return true;
    };
  }

  // Sends it among others, and returns when.
  Nanos send_marked(Nanos then = 8 * kSecond) {
    run(2 * kSecond);
    const Nanos sent = chain.tap(0).steady_wall();
    chain.send(PlayedChain::packet(kMarked));
    run(then);
    return sent;
  }

  Finding only_finding() {
    std::vector<Finding> all;
    chain.findings();
    for (const Verdict& verdict : chain.saved().verdicts)
      std::ranges::copy(verdict.findings, std::back_inserter(all));
    EXPECT_EQ(all.size(), 1);
    return all.at(0);
  }

  PlayedChain chain;

 private:
  uint32_t sent_ = 0;
};

TEST_F(Played, Open_K2_TheBlockOfABlockedCopyThatIsLedRoundIsNotVouchedFor) {
  int copies = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall || PlayedChain::serial(datagram) != kMarked || ++copies > 1)
      return false;
    chain.deliver(2, datagram, kSecond);
    return true;
  };
  chain.world.after(2 * kSecond + kMillisecond, [&] { chain.send(PlayedChain::packet(kMarked)); });
  const Nanos sent = send_marked();
  EXPECT_THAT(chain.findings(), Not(IsEmpty()));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(vouches(chain.block_of(kPort, sent))), "");
}

TEST_F(Played, Open_K3_TheBlockOfABlockedPacketThatIsLedRoundIsNotVouchedFor) {
  at_hop(PlayedChain::kFirewall, [&](const Datagram& datagram) { chain.deliver(2, datagram, 2 * kSecond); });
  const Nanos sent = send_marked();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute firewall", 1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(vouches(chain.block_of(kPort, sent))), "");
}

TEST_F(Played, Open_K3_TheBlockOfAPacketThatIsLetGoLateAndDroppedIsNotVouchedFor) {
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (PlayedChain::serial(datagram) != kMarked) return false;
    if (hop == PlayedChain::kFirewall) chain.deliver(hop, datagram, 2 * kSecond);
    return hop == PlayedChain::kFirewall || hop == 4;
  };
  const Nanos sent = send_marked();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop ids>dpi", 1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(vouches(chain.block_of(kPort, sent))), "");
}

TEST_F(Played, K47_BothHalvesOfAChangedPortAllowAModification) {
  at_hop(2, [&](const Datagram&) { chain.deliver(2, PlayedChain::packet(kMarked, kPort + 1)); });
  send_marked();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1), Pair("inject firewall>ids", 1)));
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings)
      EXPECT_TRUE(allows(finding, Kind::kModify, "firewall>ids"));
  }
}

TEST_F(Played, Open_K47_AChangedPortReadsAsOneModification) {
  at_hop(2, [&](const Datagram&) { chain.deliver(2, PlayedChain::packet(kMarked, kPort + 1)); });
  send_marked();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify firewall>ids", 1))), "");
}

TEST_F(Played, K51_AModificationOnTheFirstLinkIsToldThoughTheTaggerRestarts) {
  at_hop(0, [&](const Datagram&) {
    chain.deliver(0, PlayedChain::packet(kMarked + 1));
    chain.world.after(300 * kMillisecond, [&] { chain.tap(0).restart(); });
  });
  send_marked();
  EXPECT_THAT(chain.findings(), Not(IsEmpty()));
}

TEST_F(Played, K89_ADropAmongCopiesDelaysNoVerdict) {
  int copies = 0;
  at_hop(2, [&](const Datagram& datagram) {
    if (++copies != 100) chain.deliver(2, datagram);
  });
  Nanos worst = 0;
  chain.every(100 * kMillisecond, 10 * kSecond, [&] { worst = std::max(worst, chain.lag()); });
  chain.every(20 * kMillisecond, 10 * kSecond, [&] { chain.send(PlayedChain::packet(kMarked, 4500)); });
  run(10 * kSecond);
  EXPECT_LT(worst, 2 * kSecond);
}

// A link holds a packet for 20 s. Meanwhile one verifier skips the logs, and another takes its place.
class HeldAcrossASkip : public Played {
 protected:
  explicit HeldAcrossASkip(bool passes_too = false) {
    at_hop(2, [this, passes_too](const Datagram& datagram) {
      if (passes_too) chain.deliver(2, datagram);
      chain.deliver(2, datagram, 20 * kSecond);
      chain.verifier->kill();
      chain.saved().saved.checkpoint.resize(3);
      chain.world.after(kSecond, [this] { chain.verifier->start(); });
      chain.world.after(18 * kSecond, [this] { chain.verifier->restart(); });
    });
    send_marked(24 * kSecond);
  }
};

TEST_F(HeldAcrossASkip, IsNoSureInjection) {
  EXPECT_TRUE(allows(only_finding(), Kind::kDrop, "firewall>ids"));
}

// What the verifier reads is the same as for the held packet, so one order of readings must serve both.
class ReplayedAcrossASkip : public HeldAcrossASkip {
 protected:
  ReplayedAcrossASkip() : HeldAcrossASkip(true) {}
};

TEST_F(ReplayedAcrossASkip, IsLikeliestAnInjectionAndMayBeADrop) {
  const Finding finding = only_finding();
  EXPECT_TRUE(states(finding, Kind::kInject, "firewall>ids"));
  EXPECT_TRUE(allows(finding, Kind::kDrop, "firewall>ids"));
}

// A link replays a packet that the NAT has translated, seconds later.
class BehindANat : public Played {
 protected:
  BehindANat() : Played({"nat"}) {
    chain.play = [this](size_t hop, Datagram datagram) {
      const Frame frame(datagram.begin() + packet::kVxlanSize, datagram.end());
      if (hop == 4 && PlayedChain::serial(datagram) == kMarked) chain.deliver(hop, datagram, replay_after);
      if (hop != PlayedChain::kFirewall) return false;
      std::ranges::copy(masqueraded(frame), datagram.begin() + packet::kVxlanSize);
      chain.deliver(hop, std::move(datagram));
      return true;
    };
  }

  static Connection translated() {
    const Datagram sent = PlayedChain::packet(kMarked);
    return packet::parse(masqueraded(Frame(sent.begin() + packet::kVxlanSize, sent.end()))).connection;
  }

  Nanos replay_after = 5 * kSecond;
};

// What a link adds is named as it appeared there, whoever verifies the chain.
TEST_F(BehindANat, F113_ALateReplayIsNamedAsItAppeared) {
  send_marked(kSecond);
  EXPECT_EQ(only_finding().connection, translated());
}

TEST_F(BehindANat, F113_ItIsNamedTheSameByTheNextVerifier) {
  replay_after = 29 * kSecond;
  send_marked(kSecond);
  chain.world.run_for(24 * kSecond);
  chain.verifier->restart();
  EXPECT_EQ(only_finding().connection, translated());
}

TEST_F(BehindANat, F113_ADropIsNamedAsItWasSent) {
  chain.play = [nat = chain.play](size_t hop, const Datagram& datagram) {
    return (hop == 4 && PlayedChain::serial(datagram) == kMarked) || nat(hop, datagram);
  };
  send_marked();
  EXPECT_EQ(only_finding().connection.value().src_port, 9);
}

// Two ports whose connections have one tag under that seed's key.
std::optional<std::pair<uint16_t, uint16_t>> colliding_ports(uint64_t seed) {
  packet::Digester digester(*Key::from_bytes(sim_chain(1, reference_path(), pb::FLOWS_AUTO, seed).key()));
  std::map<Tag, uint16_t> ports;
  for (uint16_t port = 1024; port != 0; ++port) {
    const Tag tag = digester.digest(Bytes(PlayedChain::packet(0, port)).subspan(packet::kVxlanSize)).tag;
    if (const auto [first, is_new] = ports.emplace(tag, port); !is_new) return std::pair(first->second, port);
  }
  return std::nullopt;
}

TEST(Tags, K16_NoBlockThatHoldsTwoConnectionsIsNamedAfterOne) {
  uint64_t seed = 1;
  while (seed < 50 && !colliding_ports(seed)) ++seed;
  const std::pair ports = colliding_ports(seed).value();
  PlayedChain chain(seed);
  const Nanos second_began = chain.tap(0).steady_wall() + 3 * kSecond;
  chain.send(
      [&](uint32_t nth) {
        return PlayedChain::packet(nth, nth % 2 == 0 || nth < 3000 ? ports.first : ports.second);
      },
      kMillisecond, 8 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  size_t named = 0;
  for (const Verdict& verdict : chain.saved().verdicts) {
    named += verdict.connection && !verdict.mixed ? 1 : 0;
    if (verdict.flow < kFirstOwnFlow || verdict.last_time < second_began + kMillisecond) continue;
    EXPECT_TRUE(verdict.mixed);
    EXPECT_THAT(format_line("", verdict, false), testing::Not(testing::HasSubstr("flow is")));
  }
  EXPECT_GT(named, 0);
}

}  // namespace
}  // namespace cw::lab::open_bugs_test
