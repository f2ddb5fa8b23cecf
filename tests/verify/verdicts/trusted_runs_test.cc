// A tagger's run is taken on trust from its count and marker until a MAC or its sum says otherwise.
#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::trusted_runs_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr Nanos kGap = 500 * kMicrosecond;
constexpr uint32_t kApart = 4;  // Packets from one copy to the other.

// Each packet in turn, or with `copy` set, that one's copy in place of a later one.
void send(PlayedChain& chain, std::optional<uint32_t> copy) {
  chain.send([&](uint32_t nth) { return PlayedChain::packet(copy && nth == *copy + kApart ? *copy : nth); },
             kGap, 5 * kSecond);
}

// The last link is slow, so that both copies are inside at once.
bool cross_slowly(PlayedChain& chain, size_t hop, const Datagram& datagram) {
  if (hop == PlayedChain::kLastLink) chain.deliver(hop, datagram, 5 * kMillisecond);
  return hop == PlayedChain::kLastLink;
}

TEST(TrustedRun, HidesNoAlteredCopyOfAPacketInTheBlockBefore) {
  PlayedChain rehearsal;
  rehearsal.play = std::bind_front(cross_slowly, std::ref(rehearsal));
  send(rehearsal, std::nullopt);
  rehearsal.findings();
  uint32_t boundary = 0;
  for (const Verdict& verdict : rehearsal.saved().verdicts | std::views::take(4)) boundary += verdict.packets;

  PlayedChain chain;
  uint32_t nth = 0;
  chain.play = [&](size_t hop, Datagram datagram) {
    if (hop != 0 || nth++ != boundary + kApart / 2) return cross_slowly(chain, hop, datagram);
    alter_frame(datagram);
    chain.deliver(hop, datagram);
    return true;
  };
  send(chain, boundary - kApart / 2);
  EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("modify tagger>firewall", 1)));
  std::vector<Verdict> verdicts = chain.saved().verdicts;
  std::erase_if(verdicts, [](const Verdict& verdict) { return verdict.flow == kStrayFlow; });
  EXPECT_FALSE(vouches(verdicts[3])) << format_line("", verdicts[3], false);
  EXPECT_FALSE(vouches(verdicts[4])) << format_line("", verdicts[4], false);
  EXPECT_TRUE(vouches(verdicts[2]) && vouches(verdicts[5]));
}

}  // namespace
}  // namespace cw::lab::trusted_runs_test
