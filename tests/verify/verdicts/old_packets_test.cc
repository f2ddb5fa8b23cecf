// A function that may drop lets go packets that its witness, or its verifier, did not see it take.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::old_packets_test {
namespace {

using testing::IsEmpty;

constexpr uint32_t kHeld = 500'000;  // The firewall holds packets from this serial on.

class OldPackets : public testing::TestWithParam<bool> {
 protected:
  OldPackets()
      : chain_(1, GetParam() ? std::vector<std::string>{"nat"} : std::vector<std::string>{},
               [](pb::Chain& settings) {
                 settings.mutable_functions(0)->mutable_witness()->add_points("in:tx");
                 settings.mutable_functions(0)->mutable_witness()->add_points("out:rx");
               }) {
    chain_.play = [this](size_t hop, const PlayedChain::Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop == 0) misses_next_ = unseen_.erase(serial) > 0;
      if (hop != PlayedChain::kFirewall) return false;
      chain_.deliver(hop, PlayedChain::packet(serial, GetParam() ? 20001 : 20000),
                     serial >= kHeld ? hold_ : PlayedChain::kHopTime);
      return true;
    };
    chain_.misses = [this] { return std::exchange(misses_next_, false); };
    run(36 * kSecond);  // Until the witness knows all that the firewall holds.
  }

  void run(Nanos time) {
    chain_.send([this](uint32_t) { return PlayedChain::packet(sent_++); }, 10 * kMillisecond, time);
  }

  // The witness misses it.
  void send_unseen(uint32_t serial) {
    unseen_.insert(serial);
    chain_.world.run_for(5 * kMillisecond);
    chain_.send(PlayedChain::packet(serial));
    chain_.world.run_for(5 * kMillisecond);
  }

  void give_up() {
    chain_.verifier->after(0,
                           [this] { chain_.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
  }

  // The next core does not know what the firewall has blocked.
  void count_for_a_spell() {
    give_up();
    run(12 * kSecond);
  }

  void forge(uint32_t packets) {
    for (uint32_t nth = 0; nth < packets; ++nth) {
      chain_.deliver(PlayedChain::kFirewall, PlayedChain::packet(1'000'000 + nth, 7));
      run(200 * kMillisecond);
    }
  }

  uint64_t forgeries_told() {
    run(5 * kSecond);
    PlayedChain::Counts found = chain_.findings();
    return found["inject firewall"] + found["modify firewall"];
  }

  PlayedChain chain_;
  Random random_{1};
  Nanos hold_ = 20 * kSecond;
  uint32_t sent_ = 0;
  std::set<uint32_t> unseen_;
  bool misses_next_ = false;
};
INSTANTIATE_TEST_SUITE_P(, OldPackets, testing::Bool());

TEST_P(OldPackets, N5702_OneThatWasMissedMayLeaveLate) {
  for (const Nanos hold : {kSecond, 5 * kSecond, 29 * kSecond}) {
    hold_ = hold;
    send_unseen(kHeld + sent_);
    run(35 * kSecond);
  }
  EXPECT_THAT(chain_.findings(), IsEmpty());
}

// Each exit is taken for the next copy, so the last has no entry, long after the miss.
TEST_P(OldPackets, N5702_AStreamOfCopiesMayStayOutOfStep) {
  for (const Nanos period : {hold_ - kSecond, hold_ - 10 * kSecond}) {
    const uint32_t serial = kHeld + sent_;
    send_unseen(serial);
    for (int copy = 0; copy < 6; ++copy) {
      run(period);
      chain_.send(PlayedChain::packet(serial));
    }
    run(40 * kSecond);
  }
  EXPECT_THAT(chain_.findings(), IsEmpty());
}

TEST_P(OldPackets, N5702_AStreamOfCopiesMayStayOutOfStepAfterARestart) {
  for (int copy = 0; copy < 7; ++copy) {
    chain_.send(PlayedChain::packet(kHeld));
    run(kSecond);
    if (copy == 0) chain_.tap(1).restart();
    run(hold_ - 2 * kSecond);
  }
  run(5 * kSecond);
  EXPECT_THAT(chain_.findings(), IsEmpty());
}

TEST_P(OldPackets, N5702_AMissExcusesNoMoreThanItsCountAndNoLongerThan33s) {
  hold_ = 1000 * kSecond;
  for (uint32_t nth = 0; nth < 3; ++nth) send_unseen(kHeld + nth);
  run(10 * kSecond);
  forge(10);
  send_unseen(kHeld + 3);
  run(34 * kSecond);
  chain_.deliver(PlayedChain::kFirewall, PlayedChain::packet(2'000'000, 7));
  // Only a function that rewrites can make another packet of those that the tap above has named.
  EXPECT_EQ(forgeries_told(), GetParam() ? 8 : 11);
}

// The firewall blocks so much that a checkpoint has the first copies' names only in a filter.
TEST_P(OldPackets, N6050_OneInAFilterMayLeaveInItsTwinsPlace) {
  const auto send_twins = [this] {
    chain_.send([this](uint32_t nth) { return PlayedChain::packet(nth % 97 == 0 ? kHeld + nth : sent_++); },
                500 * kMicrosecond, kSecond);
    run(10 * kMillisecond);
  };
  run(35 * kSecond);
  send_twins();
  hold_ = 1000 * kSecond;
  chain_.send(
      [this](uint32_t nth) { return PlayedChain::packet(nth % 2 == 0 ? kHeld + 5000 + nth : sent_++); },
      250 * kMicrosecond, 5 * kSecond);
  chain_.deliver(PlayedChain::kLastLink,
                 PlayedChain::packet(1'000'000, 7));  // Its finding is saved with one.
  run(4 * kSecond);
  chain_.verifier->restart();
  run(9980 * kMillisecond);
  // Each enters 10 ms before its twin leaves.
  hold_ = 28 * kSecond;
  send_twins();
  run(30 * kSecond);
  EXPECT_THAT(chain_.findings(), testing::ElementsAre(testing::Pair("inject dpi>exit", 1)));
}

// The witness and the verifier each allow for it once.
TEST_P(OldPackets, N5100_AMissExcusesNoMoreThanTwiceItsCountAfterASpell) {
  count_for_a_spell();
  send_unseen(kHeld);
  run(5 * kSecond);
  forge(10);
  run(20 * kSecond);
  EXPECT_THAT(forgeries_told(), testing::AllOf(testing::Ge(8), testing::Le(10)));
}

TEST_P(OldPackets, N5100_NorDoesOneBeforeIt) {
  hold_ = 29 * kSecond;
  send_unseen(kHeld);
  run(8 * kSecond);
  count_for_a_spell();
  forge(10);
  run(20 * kSecond);
  EXPECT_THAT(forgeries_told(), testing::AllOf(testing::Ge(8), testing::Le(10)));
}

// The miss is in the count, so no core hears of it. The packets that the witness did see are untied as they
// leave.
TEST_P(OldPackets, N5100_OtherLatePacketsLeaveAMissItsCount) {
  for (int spell = 0; spell < 2; ++spell) {
    give_up();
    run(kSecond);
    for (const Nanos hold : {5 * kSecond, 29 * kSecond}) {
      hold_ = hold;
      if (spell == 0) hold < 29 * kSecond ? chain_.send(PlayedChain::packet(kHeld)) : send_unseen(kHeld + 1);
      run(100 * kMillisecond);
    }
    run(12 * kSecond);
  }
  run(10 * kSecond);
  EXPECT_THAT(chain_.findings(), IsEmpty());
}

TEST_P(OldPackets, N5100_AStallExcusesNoForgery) {
  chain_.send(PlayedChain::packet(kHeld));
  const Nanos now = chain_.tap(1).now();
  chain_.tap(1).program<SimTap>()->tap().add_lapse(
      {tap::Lapse::Kind::kStall, tap::Side::kIn, now - 200 * kMillisecond, now});
  run(kSecond);
  count_for_a_spell();
  forge(10);
  run(20 * kSecond);
  EXPECT_EQ(forgeries_told(), 10);
}

TEST_P(OldPackets, N5100_NorDoOtherSettings) {
  chain_.send(PlayedChain::packet(kHeld));
  chain_.set_max_delay(5 * kMillisecond);
  chain_.publish(random_);
  run(kSecond);
  count_for_a_spell();
  forge(10);
  run(20 * kSecond);
  EXPECT_EQ(forgeries_told(), 10);
}

TEST_P(OldPackets, N5100_NorDoesASecondNewKey) {
  hold_ = 28 * kSecond;
  for (uint32_t nth = 0; nth < 2; ++nth) {
    chain_.send(PlayedChain::packet(kHeld + nth));
    run(kSecond);
    chain_.rotate_key(random_);
    run(kSecond);
  }
  count_for_a_spell();
  forge(10);
  run(20 * kSecond);
  EXPECT_EQ(forgeries_told(), 10);
}

}  // namespace
}  // namespace cw::lab::old_packets_test
