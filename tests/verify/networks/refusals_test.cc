// Which drops of short connections a switched link gets its label for. Each story is told to every path of
// the verifier.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::refusals_test {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint32_t kClient = 0xc6140001;
constexpr uint32_t kServer = 0xc6150001;
constexpr uint32_t kBackground = 1'000'000;  // The serials from here on.
constexpr Nanos kStory = 8 * kSecond;

enum class Path : uint8_t { kFull, kCount, kNewOwners, kNewKey, kIntoACount };

Datagram datagram_of(Offer offer, uint32_t serial) {
  offer.size = 90;
  Datagram datagram(packet::kVxlanSize + offer.size);
  packet::write_vxlan(datagram.data(), 1);
  write_frame(offer, serial, datagram.data() + packet::kVxlanSize);
  return datagram;
}

Offer query(uint32_t nth, uint16_t port = 53, uint32_t client = kClient) {
  return {.src = client, .dest = kServer, .src_port = static_cast<uint16_t>(40'000 + nth), .dest_port = port};
}

class Refusals : public testing::TestWithParam<Path> {
 protected:
  // The link drops some of the story's packets, beside a live connection. Returns the drops' numbers, as
  // "labelled" and "ordinary".
  static PlayedChain::Counts told(const std::function<Offer(uint32_t)>& make, Nanos gap,
                                  const std::function<bool(uint32_t)>& drops,
                                  size_t link = PlayedChain::kLastLink) {
    PlayedChain chain(1, {}, [&](pb::Chain& settings) {
      settings.set_edition(kEdition);
      link == 0 ? settings.mutable_functions(0)->set_switched(true) : settings.set_exit_switched(true);
    });
    chain.play = [&](size_t hop, const Datagram& datagram) {
      return hop == link && PlayedChain::serial(datagram) < kBackground &&
             drops(PlayedChain::serial(datagram));
    };
    uint32_t sent = kBackground;
    const auto go_on = [&](Nanos time) {
      chain.send([&](uint32_t) { return PlayedChain::packet(sent++); }, 2 * kMillisecond, time);
    };
    const auto service = [&]() -> auto& { return chain.verifier->program<SimVerifier>()->service; };
    go_on(6 * kSecond);
    if (GetParam() == Path::kCount) {
      // The second count is twice as long, and so has the whole story.
      for (const Nanos time : {9 * kSecond, kSecond / 2}) {
        chain.verifier->after(0, [&] { service().give_up_backlog(1); });
        go_on(time);
      }
      EXPECT_EQ(service().stats().chains_coarse, 1);
    }
    if (GetParam() == Path::kNewOwners)
      chain.every(2300 * kMillisecond, kStory, [&] { chain.verifier->restart(); });
    if (GetParam() == Path::kIntoACount)
      chain.verifier->after(1900 * kMillisecond, [&] { service().give_up_backlog(1); });
    Random random(1);
    if (GetParam() == Path::kNewKey) chain.world.after(kSecond, [&] { chain.rotate_key(random); });
    uint32_t nth = 0;
    chain.every(gap, kStory, [&] {
      chain.send(datagram_of(make(nth), nth));
      ++nth;
    });
    go_on(kStory + 6 * kSecond);
    chain.findings();
    PlayedChain::Counts counts;
    for (const Verdict& verdict : chain.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        EXPECT_EQ(found.kind, Kind::kDrop);
        counts[found.switched ? "labelled" : "ordinary"] += found.packets + found.sequels;
      }
    }
    return counts;
  }

  static bool every_second(uint32_t nth) { return nth % 2 == 1; }
  static bool is_count() { return GetParam() == Path::kCount; }

  // A count has yet to see the very first packet pass when the second enters.
  static void expect_ordinary(PlayedChain::Counts counts) {
    EXPECT_LE(counts["labelled"], is_count() ? 1 : 0);
    EXPECT_EQ(counts["ordinary"] + counts["labelled"], 200);
  }
};

constexpr std::array kPaths{"Full", "Count", "NewOwners", "NewKey"};
INSTANTIATE_TEST_SUITE_P(Paths, Refusals,
                         testing::Values(Path::kFull, Path::kCount, Path::kNewOwners, Path::kNewKey),
                         [](const auto& path) { return kPaths.at(path.index); });

// A count begins and ends amid the story, while some drops wait for their blocks.
class RefusalsAtSeams : public Refusals {};
INSTANTIATE_TEST_SUITE_P(Paths, RefusalsAtSeams, testing::Values(Path::kIntoACount));

Offer query_or_mail(uint32_t nth) { return query(nth, nth % 2 == 1 ? 25 : 53); }

TEST_P(RefusalsAtSeams, V102_ARefusalThatWaitedForItsBlockKeepsItsLabel) {
  EXPECT_GE(told(query_or_mail, 20 * kMillisecond, every_second)["labelled"], 192);
}

TEST_P(RefusalsAtSeams, Open_N8600_SoDoesEveryOther) {
  PlayedChain::Counts counts = told(query_or_mail, 20 * kMillisecond, every_second);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts["ordinary"], 0), "ordinary");
}

TEST_P(RefusalsAtSeams, Q32_AndAnAimedDropGetsNone) {
  EXPECT_THAT(told([](uint32_t nth) { return query(nth); }, 20 * kMillisecond, every_second),
              ElementsAre(testing::Key("ordinary")));
}

TEST_P(Refusals, Q32_ALinkThatDropsHalfOfAServicesQueriesGetsNoLabel) {
  for (const size_t link : {size_t{0}, PlayedChain::kLastLink}) {
    expect_ordinary(told([](uint32_t nth) { return query(nth); }, 20 * kMillisecond, every_second, link));
  }
}

// The first has its verdict before the next query comes, and until then its guest may have stopped. A new
// owner does not know of earlier drops.
TEST_P(Refusals, Q32_NorIfTheyAreRare) {
  PlayedChain::Counts counts =
      told([](uint32_t nth) { return query(nth); }, 800 * kMillisecond, every_second);
  EXPECT_LE(counts["labelled"], GetParam() == Path::kNewOwners ? 2 : 1);
  EXPECT_EQ(counts["ordinary"] + counts["labelled"], 5);
}

TEST_P(Refusals, Q32_NorIfItDropsTheAnswers) {
  const auto answer = [](uint32_t nth) {
    return Offer{.src = kServer, .dest = kClient, .src_port = 53, .dest_port = query(nth).src_port};
  };
  expect_ordinary(told(answer, 20 * kMillisecond, every_second));
}

// A count knows a service only client by client.
TEST_P(Refusals, Q32_NorIfEachComesFromAnotherClient) {
  const auto scattered = [](uint32_t nth) {
    return query(nth, 53, kClient + (nth % 2 == 0 ? nth % 4 * 500 + nth : 450 + nth));
  };
  EXPECT_THAT(told(scattered, 20 * kMillisecond, every_second),
              ElementsAre(Pair(is_count() ? "labelled" : "ordinary", 200)));
}

TEST_P(Refusals, V102_ASecurityGroupMayRefuseOnePortOfAGuest) {
  EXPECT_THAT(
      told([](uint32_t nth) { return query(nth, nth % 2 == 1 ? 25 : 53); }, 20 * kMillisecond, every_second),
      ElementsAre(Pair("labelled", 200)));
}

TEST_P(Refusals, V102_OrAllButOneOfAScans) {
  const auto probe = [](uint32_t nth) { return query(0, 1 + nth % 100); };
  EXPECT_THAT(told(probe, 20 * kMillisecond, [](uint32_t nth) { return nth % 100 != 21; }),
              ElementsAre(Pair("labelled", 396)));
}

TEST_P(Refusals, V102_OrAllClientsButOne) {
  const auto login = [](uint32_t nth) { return query(nth, 22, kClient + (nth % 2 == 1 ? 200 - nth : 0)); };
  EXPECT_THAT(told(login, 20 * kMillisecond, every_second), ElementsAre(Pair("labelled", 200)));
}

Offer answer_to(uint32_t client, uint32_t nth) {
  return Offer{.src = kServer, .dest = client, .src_port = 53, .dest_port = query(nth).src_port};
}

TEST_P(Refusals, N8090_AGuestMayStopWhileItsNeighbourUsesTheSameServer) {
  PlayedChain::Counts counts =
      told([](uint32_t nth) { return answer_to(kClient + nth % 2, nth); }, 20 * kMillisecond,
           [](uint32_t nth) { return nth >= 100 && nth % 2 == 1; });
  EXPECT_LE(counts["ordinary"], is_count() ? 51 : 0);
  EXPECT_EQ(counts["ordinary"] + counts["labelled"], 150);
}

TEST_P(Refusals, Open_N8099_ALinkThatDropsTheAnswersToHalfOfAllClientsGetsNoLabel) {
  const auto scattered = [](uint32_t nth) {
    return answer_to(kClient + (nth % 2 == 0 ? nth % 4 * 500 + nth : 450 + nth), nth);
  };
  PlayedChain::Counts counts = told(scattered, 20 * kMillisecond, every_second);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts["labelled"], 0), "labelled");
}

TEST_P(Refusals, V102_AGuestMayStartLate) {
  EXPECT_THAT(told([](uint32_t nth) { return query(nth); }, 20 * kMillisecond,
                   [](uint32_t nth) { return nth < 200; }),
              ElementsAre(Pair("labelled", 200)));
}

// A count decides as a packet enters, and takes up to 2 s to forget a service.
TEST_P(Refusals, V102_OrStop) {
  PlayedChain::Counts counts = told([](uint32_t nth) { return query(nth); }, 20 * kMillisecond,
                                    [](uint32_t nth) { return nth >= 100; });
  EXPECT_LE(counts["ordinary"], is_count() ? 101 : 0);
  EXPECT_EQ(counts["ordinary"] + counts["labelled"], 300);
}

}  // namespace
}  // namespace cw::lab::refusals_test
