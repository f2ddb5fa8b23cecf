#include "tests/captures/fixture.h"

namespace cw::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

std::string next_in_flow(const std::string& block) {
  const size_t number = block.find(',') + 1;
  return block.substr(0, number) + std::to_string(std::stoul(block.substr(number)) + 1);
}

class Tampered : public CaptureTest {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    start_with(call_and_queries());
  }

  void start_with(const Trace& input) {
    tagged_ = tag(input);
    exit_ = cross_reference_path(tagged_);
  }

  // Drops the packets from `begin` to `end`. Their blocks, and no others, must be tampered.
  void expect_drop_caught(Trace exit, size_t begin, size_t end) {
    std::set<std::string> blocks;
    for (size_t i = begin; i < end; ++i) blocks.insert(exit[i].block);
    exit.erase(exit.begin() + begin, exit.begin() + end);
    const Verified verified = verify(exit);
    EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", end - begin)))
        << begin << " to " << end;
    EXPECT_EQ(verified.blocks(Outcome::kTampered), blocks) << begin << " to " << end;
  }

  Trace tagged_;
  Trace exit_;
};

TEST_F(Tampered, OnePacketAnywhere) {
  for (const size_t index : {size_t{0}, size_t{1}, size_t{1234}, exit_.size() - 1}) {
    expect_drop_caught(exit_, index, index + 1);
    expect_flip_caught(exit_, index);
  }
}

TEST_F(Tampered, StartMiddleEndOrAllMissingWithTheClockOff) {
  start_with(call_and_queries(12 * kSecond, 2000));
  shift(exit_, 0, -37 * kSecond);
  expect_drop_caught(exit_, 0, 18'000);
  expect_drop_caught(exit_, 1000, 19'000);
  expect_drop_caught(exit_, 1000, exit_.size());
  expect_drop_caught(exit_, 0, exit_.size());
}

TEST_F(Tampered, ClockStepsInsideAGap) {
  for (const Nanos step : {-kSecond, 5 * kSecond}) {
    Trace exit = exit_;
    shift(exit, 800, step);
    expect_drop_caught(exit, 500, 1100);
  }
}

TEST_F(Tampered, WholeFlowSwallowed) {
  const auto swallowed = std::erase_if(
      exit_, [](const Packet& packet) { return packet::parse(packet.bytes).connection == call(); });
  const Verified verified = verify(exit_);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", swallowed)));
  for (const Verdict& verdict : verified.verdicts) {
    for (const Finding& finding : verdict.findings) EXPECT_EQ(finding.connection, call());
  }
}

TEST_F(Tampered, FloodBeforeTheFirstPacketAndOneAfterTheLast) {
  constexpr uint32_t kFlood = 20'000;
  exit_.push_back(made_up(exit_.back().time + 10 * kSecond, kFlood));
  for (uint32_t i = 0; i < kFlood; ++i)
    exit_.push_back(made_up(kStart - 20 * kSecond + i * 500 * kMicrosecond, i));
  sort_by_time(exit_);
  shift(exit_, 0, 37 * kSecond);
  const Verified verified = verify(exit_);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("inject at tagger>exit", kFlood + 1)));
  EXPECT_GE(verified.clean_share(tagged_), 0.95);
}

TEST_F(Tampered, InjectedIntoAnIdleChain) {
  start_with({});
  EXPECT_THAT(verify({made_up(kStart, 1)}).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Tampered, ReplayedAtOnceOrLater) {
  for (const size_t distance : {1, 30, 1000}) {
    Trace exit = exit_;
    exit.insert(exit.begin() + 500 + distance, {exit[499 + distance].time, exit[500].bytes});
    EXPECT_THAT(verify(exit).findings(), ElementsAre(Pair("inject at tagger>exit", 1))) << distance;
  }
}

TEST_F(Tampered, ReplayOfAPacketThatItsSenderRepeatsLater) {
  Trace input = call_and_queries();
  input[2000].bytes = input[500].bytes;
  start_with(input);
  exit_.insert(exit_.begin() + 600, {exit_[599].time, input[500].bytes});
  EXPECT_THAT(verify(exit_).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Tampered, ADroppedIdenticalPacketIsToldOnceAndItsBlockIsInTheRange) {
  Trace input;
  for (int i = 0; i < 600; ++i) input.push_back(made_up(kStart + i * 20 * kMillisecond, 0));
  start_with(input);
  shift(exit_, 0, 37 * kSecond);
  const std::string block = exit_[333].block;
  exit_.erase(exit_.begin() + 333);
  const Verified verified = verify(exit_);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
  const uint64_t number = std::stoull(block.substr(block.find(',') + 1));
  const Verdict& told = *std::ranges::find(verified.verdicts, Outcome::kTampered, &Verdict::outcome);
  EXPECT_EQ(told.block - told.blocks_before, number);
  for (const Verdict& verdict : verified.verdicts) {
    const bool vouched = verdict.outcome == Outcome::kClean || verdict.intact;
    EXPECT_EQ(vouched, verdict.flow != told.flow || verdict.block < number) << verdict.block;
  }
}

TEST_F(Tampered, OneLoopOfALoopedCapture) {
  Trace input;
  for (int loop = 0; loop < 6; ++loop) {
    Trace again = call_and_queries(5 * kSecond);
    shift(again, 0, loop * 5 * kSecond);
    input.insert(input.end(), again.begin(), again.end());
  }
  start_with(input);
  shift(exit_, 0, 37 * kSecond);
  expect_drop_caught(exit_, 0, 1);
  expect_drop_caught(exit_, 2500, 2600);
  expect_flip_caught(exit_, 2500);
  exit_.insert(exit_.begin() + 2600, {exit_[2599].time, exit_[2500].bytes});
  EXPECT_THAT(verify(exit_).findings(), ElementsAre(Pair("inject at tagger>exit", 1)));
}

TEST_F(Tampered, EveryPacketModified) {
  shift(exit_, 0, 37 * kSecond);
  for (Packet& packet : exit_) packet.bytes.back() ^= 1;
  EXPECT_THAT(verify(exit_).findings(), ElementsAre(Pair("modify at tagger>exit", exit_.size())));
}

TEST_F(Tampered, HeldWhileOthersPass) {
  exit_[500].time += 2 * kSecond;
  const std::string block = exit_[500].block;
  sort_by_time(exit_);
  const Verified verified = verify(exit_);
  EXPECT_THAT(verified.findings(), ElementsAre(Pair("drop at tagger>exit", 1)));
  EXPECT_THAT(verified.blocks(Outcome::kTampered), ElementsAre(block));
}

TEST_F(Tampered, KilledByTtlOrChecksum) {
  exit_[500].bytes[packet::kEthernetSize + 8] = 1;
  lab::fix_checksums(exit_[500].bytes);
  exit_[1500].bytes[packet::kEthernetSize + 26] ^= 1;
  EXPECT_THAT(verify(exit_).findings(), ElementsAre(Pair("modify at tagger>exit", 2)));
}

TEST_F(Tampered, SentAroundAFunction) {
  Trace seen = exit_;
  seen.erase(seen.begin() + 500);
  EXPECT_THAT(verify(exit_, {{"firewall", exit_, exit_}, {"ids", seen, seen}}).findings(),
              ElementsAre(Pair("reroute at ids", 1)));
  EXPECT_THAT(verify(exit_, {{"ids", {}, {}}}).findings(), ElementsAre(Pair("reroute at ids", exit_.size())));
}

TEST_F(Tampered, PolicyExcusesOnlyThatFunctionsDrops) {
  Trace filtered = exit_;
  filtered.erase(filtered.begin() + 500);
  EXPECT_THAT(verify(filtered, {{"firewall", exit_, filtered}}).findings(),
              ElementsAre(Pair("drop at firewall", 1)));
  verify_options_.may_drop = {"firewall"};
  EXPECT_THAT(verify(filtered, {{"firewall", exit_, exit_}, {"ids", filtered, filtered}}).findings(),
              ElementsAre(Pair("drop at firewall>ids", 1)));
}

TEST_F(Tampered, StrippedTimingGivesNoCleanBlockAndHidesNothing) {
  Trace exit = tagged_;
  for (size_t i = 0; i < exit.size(); ++i) exit[i].time = kStart + i * 5 * kMillisecond;
  const Verified verified = verify(exit);
  EXPECT_THAT(verified.blocks(Outcome::kClean), IsEmpty());
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_EQ(verified.exit_code, 3);
  expect_flip_caught(exit, 500);
}

// With many packets in each hold, an order that depended on the holds would show them.
TEST_F(Tampered, NewTimesInTheTaggersOrderGiveNoCleanBlockAtAnyRate) {
  for (const double rate : {950, 5000, 50'000}) {
    SCOPED_TRACE(rate);
    const Trace input = call_and_queries(4 * kSecond, rate);
    Trace exit = tag(input);
    ASSERT_GE(verify(exit).clean_share(exit), 0.95);
    for (size_t i = 0; i < exit.size(); ++i) exit[i].time = input[i].time;
    EXPECT_THAT(verify(exit).blocks(Outcome::kClean), IsEmpty());
    const Nanos gap = (input.back().time - kStart) / input.size();
    for (size_t i = 0; i < exit.size(); ++i) exit[i].time = kStart + i * gap;
    EXPECT_THAT(verify(exit).blocks(Outcome::kClean), IsEmpty());
  }
}

TEST_F(Tampered, UntaggedInputGivesNoCleanBlock) {
  const Verified verified = verify(call_and_queries());
  EXPECT_THAT(verified.blocks(Outcome::kClean), IsEmpty());
  EXPECT_THAT(verified.findings(), IsEmpty());
}

TEST_F(Tampered, TimingAloneSeparatesUntouchedFromAltered) {
  verify_options_.entry.clear();
  shift(exit_, 0, 37 * kSecond);
  const Verified untouched = verify(exit_);
  EXPECT_GE(untouched.clean_share(tagged_), 0.95);
  EXPECT_THAT(untouched.findings(), IsEmpty());

  for (size_t index = 500; index < 560; ++index) {
    Trace exit = exit_;
    if (index % 3 == 0) exit[index].bytes.back() ^= 1;
    if (index % 3 == 1) exit.erase(exit.begin() + index);
    if (index % 3 == 2) exit.insert(exit.begin() + index, exit_[index]);
    const Verified altered = verify(exit);
    const std::set<std::string> clean = altered.blocks(Outcome::kClean);
    // An extra copy of a round's last packet stands after that round, and spoils its flow's next block.
    const bool next_is_spoilt = index % 3 == 2 && !clean.contains(next_in_flow(exit_[index].block));
    EXPECT_TRUE(!clean.contains(exit_[index].block) || next_is_spoilt) << index;
    EXPECT_GE(altered.clean_share(tagged_), 0.7) << index;
    EXPECT_NE(altered.exit_code, 0) << index;
  }
}

TEST_F(Tampered, H827_WithoutEntryOvertakingIsNoInjection) {
  Trace input;
  for (const Nanos at : {0, 500, 665, 904, 931, 967, 2000, 3000, 4000})
    input.push_back(made_up(kStart + at * kMillisecond, at));
  verify_options_.entry.clear();
  Trace exit = tag(input);
  for (const size_t quick : {2, 4}) exit[quick].time -= 30 * kMillisecond;
  sort_by_time(exit);
  EXPECT_THAT(verify(exit).findings(), IsEmpty());
  exit.erase(exit.begin() + 7);
  EXPECT_THAT(verify(exit).findings(), IsEmpty());
}

TEST_F(Tampered, WithoutEntryEveryLostBlockStillGetsAVerdict) {
  verify_options_.entry.clear();
  for (const size_t kept : {size_t{0}, exit_.size() / 2, exit_.size() - 1}) {
    const Verified verified = verify({exit_.begin(), exit_.begin() + kept});
    EXPECT_FALSE(verified.blocks(Outcome::kClean).contains(exit_[kept].block));
    EXPECT_NE(verified.exit_code, 0);
  }
}

TEST_F(Tampered, WithoutEntryALongAlteredStretchSpoilsNothingAfterIt) {
  Trace input;
  for (uint64_t i = 0; i < 20'000; ++i) input.push_back(made_up(kStart + i * 200 * kMillisecond, i));
  const size_t altered = input.size();
  Trace calls = call_and_queries();
  shift(calls, 0, input.back().time + 5 * kSecond - kStart);
  input.insert(input.end(), calls.begin(), calls.end());
  verify_options_.entry.clear();
  const Trace tagged = tag(input);
  Trace exit = tagged;
  for (size_t i = 0; i < altered; ++i) exit[i].bytes.back() ^= 0x55;
  const Verified verified = verify(exit);
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_GE(verified.clean_share({tagged.begin() + altered, tagged.end()}), 0.95);
}

// Some altered packets match a run's marker by chance, which must not move the timeline.
TEST_F(Tampered, WithoutEntryWhollyAlteredTrafficStaysInItsOwnTime) {
  Trace input;
  for (uint64_t i = 0; i < 30'000; ++i) input.push_back(made_up(kStart + i * 200 * kMillisecond, i));
  verify_options_.entry.clear();
  const Trace tagged = tag(input);
  for (const uint8_t flip : {0x55, 0x33, 0x0f}) {
    Trace exit = tagged;
    for (Packet& packet : exit) packet.bytes.back() ^= flip;
    const Verified verified = verify(exit);
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_EQ(verified.exit_code, 3);
    // Runs are cut by time alone here, so a packet that was held longer than the first may be a stray.
    EXPECT_LT(std::ranges::count(verified.verdicts, kStrayFlow, &Verdict::flow), std::ssize(exit) / 4);
  }
}

TEST_F(Tampered, WithoutEntryAClockStepIsNotTampering) {
  verify_options_.entry.clear();
  for (const Nanos step : {-kSecond, 5 * kSecond}) {
    Trace exit = exit_;
    shift(exit, 1000, step);
    const Verified verified = verify(exit, {{"ids", exit_, exit}});
    EXPECT_THAT(verified.findings(), IsEmpty());
    EXPECT_GE(verified.clean_share(tagged_), 0.75);
  }
}

class TwoPaths : public CaptureTest {
 protected:
  static Packet datagram(int millisecond, uint16_t port) {
    return {kStart + millisecond * kMillisecond,
            lab::build_frame(
                {.connection = lab::make_connection(packet::kUdp, "192.0.2.1", port, "198.51.100.9", 7),
                 .ip_id = static_cast<uint16_t>(millisecond + 1)})};
  }

  // Port 1's path is longer by so much.
  static Trace crossed(Trace trace, Nanos longer) {
    for (Packet& each : trace) each.time += packet::parse(each.bytes).connection.src_port == 1 ? longer : 0;
    sort_by_time(trace);
    return trace;
  }
};

TEST_F(TwoPaths, H825_AChangeOnTheFasterIsOneModification) {
  Trace input;
  for (int at = 0; at < 4000; at += 10) input.push_back(datagram(at, at % 500 == 300 ? 2 : 1));
  const Trace sent = tag(input);
  for (const Nanos longer : {15 * kMillisecond, 200 * kMillisecond}) {
    for (const size_t victim : {30, 180}) {
      Trace exit = sent;
      exit[victim].bytes = datagram(9999, 2).bytes;
      EXPECT_THAT(verify(crossed(exit, longer)).findings(),
                  testing::ElementsAre(testing::Pair("modify at tagger>exit", 1)));
    }
  }
}

TEST_F(TwoPaths, H827_WithoutAnEntryASurplusFrameMakesNoInjectionOfAnOvertaker) {
  Trace input;
  for (const int at : {0, 500, 665, 904, 931, 967})
    input.push_back(datagram(at, at == 665 || at == 931 ? 2 : 1));
  Trace exit = tag(input);
  exit.push_back(datagram(250, 1));
  verify_options_.entry.clear();
  EXPECT_THAT(verify(crossed(exit, 30 * kMillisecond)).findings(),
              testing::ElementsAre(testing::Pair("inject at tagger>exit", 1)));
}

}  // namespace
}  // namespace cw::test
