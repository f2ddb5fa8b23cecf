// What a witness says of exits that never entered its function, in its runs and tallies.
#include <map>
#include <random>

#include "tap/witness.h"
#include "tests/tap/log_helpers.h"

namespace cw::tap::old_names_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct Watched {
  explicit Watched(bool follows)
      : witness(logs, {.chain = 1, .may_drop = true, .follows = follows}, 0, known) {}

  void enter(Digest digest, Nanos time) { witness.enter({}, {.digest = digest}, time); }
  void leave(Digest digest, Nanos time) { witness.leave({}, {.digest = digest}, time); }

  std::vector<Digest> unentered() {
    Log& log = *logs.find({1, 0, Side::kOut});
    log.close();
    std::vector<Digest> all;
    for (uint64_t run = log.oldest_run(); run < log.open_run(); ++run)
      std::ranges::copy(log.read(run).unentered, std::back_inserter(all));
    return all;
  }

  Logs logs{Role::kWitness, 1};
  Witness::Knowledge known;
  Witness witness;
};

TEST(OldNames, N5100_AForgeryAndAReplayAreListedAndALatePacketIsNot) {
  Watched watched(false);
  watched.enter(1, kSecond);
  watched.enter(2, kSecond);
  watched.leave(2, kSecond);
  for (const Digest digest : {1, 2, 3}) watched.leave(digest, 30 * kSecond);
  EXPECT_THAT(watched.unentered(), ElementsAre(2, 3));
}

TEST(OldNames, N5100_NoneIsListedSoonAfterAStartOrALapse) {
  Watched watched(true);
  watched.leave(1, 33 * kSecond);
  watched.leave(2, 35 * kSecond);
  watched.logs.lapses().add({Lapse::Kind::kUnlogged, Side::kIn, 36 * kSecond, 36 * kSecond, 1, 1});
  watched.leave(3, 69 * kSecond);
  watched.leave(4, 71 * kSecond);
  EXPECT_THAT(watched.unentered(), ElementsAre(2, 4));
}

void miss(Watched& watched, Nanos time, uint64_t packets) {
  watched.logs.lapses().add({Lapse::Kind::kUnlogged, Side::kIn, time, time, packets, 1});
}

TEST(OldNames, N5100_AMissHidesNoMoreThanItsCount) {
  Watched watched(false);
  miss(watched, kSecond, 2);
  watched.enter(9, 2 * kSecond);
  watched.leave(9, 2 * kSecond);
  miss(watched, 20 * kSecond, 1);
  watched.leave(1, 21 * kSecond);
  for (const Digest digest : {2, 3, 4}) watched.leave(digest, 40 * kSecond);
  EXPECT_THAT(watched.unentered(), ElementsAre(3, 4));
}

TEST(OldNames, N5100_CopiesThatLeaveOutOfOrderUseUpNoMiss) {
  Watched watched(false);
  miss(watched, kSecond, 1);
  for (const Digest digest : {1, 1, 2, 3}) watched.enter(digest, 2 * kSecond);
  for (const Digest digest : {3, 2, 1, 1, 4}) watched.leave(digest, 2 * kSecond);
  EXPECT_THAT(watched.unentered(), IsEmpty());
}

TEST(OldNames, N5100_AStallOnlyKeepsNamesLonger) {
  Watched watched(false);
  watched.enter(1, kSecond);
  watched.leave(2, 2 * kSecond);
  for (Nanos time = 2 * kSecond; time < 80 * kSecond; time += 20 * kSecond) {
    watched.logs.lapses().add({Lapse::Kind::kStall, Side::kIn, time, time + 15 * kSecond});
    watched.leave(time, time + 16 * kSecond);
  }
  watched.leave(1, 90 * kSecond);
  EXPECT_THAT(watched.unentered(), testing::AllOf(testing::SizeIs(5), testing::Not(testing::Contains(1))));
}

TEST(OldNames, N5100_AFunctionThatCouldNotDropHeldNothingForLong) {
  Logs logs{Role::kWitness, 1};
  Witness::Knowledge known;
  {
    const Witness before(logs, {.chain = 1, .version = 1}, 0, known);
  }
  Witness witness(logs, {.chain = 1, .version = 2, .may_drop = true, .follows = true}, 50 * kSecond, known);
  witness.leave({}, {.digest = 1}, 53 * kSecond);
  witness.leave({}, {.digest = 2}, 55 * kSecond);
  Log& log = *logs.find({1, 0, Side::kOut});
  log.close();
  EXPECT_THAT(log.read(log.open_run() - 1).unentered, ElementsAre(2));
}

// 150,000 packets pass a second, and 34 s of those would fill the filter. Streams of copies are out of
// step from the start, and one ends each second.
TEST(OldNames, N5100_ABusyFunctionsWitnessBecomesSureAgain) {
  constexpr Nanos kPeriod = 20 * kSecond;
  std::mt19937_64 random(1);
  const LapseLog lapses;
  OldNames names(lapses, 1, false, 0);
  std::vector<Digest> streams(400);
  for (Digest& stream : streams) stream = random() & kDigestMask;
  int mistaken = 0;
  for (Nanos time = 0; time < 400 * kSecond; time += 100 * kMillisecond) {
    for (int packet = 0; packet < 15'000; ++packet) {
      const Digest digest = random() & kDigestMask;
      names.pass(digest, {.digest = digest}, time);
    }
    if (time % kPeriod == 0) {
      for (const Digest stream : streams) names.pass(stream, {.digest = stream}, time);
    }
    if (time % kSecond == 0) {
      EXPECT_TRUE(names.may_be_old(streams.back(), {.digest = streams.back()}, time)) << time;
      streams.pop_back();
    }
    const Digest forged = random() & kDigestMask;
    if (time >= 390 * kSecond) mistaken += names.may_be_old(forged, {.digest = forged}, time) ? 1 : 0;
  }
  EXPECT_LE(mistaken, 5);  // Of 100.
}

// Streams of copies begin before the witness does, and it misses some. Each is held for a whole number of
// periods, so an exit meets the entry of a later copy.
TEST(OldNames, N5100_NoPacketOfAnHonestFunctionIsListed) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::map<std::pair<Nanos, Side>, std::vector<Digest>> events;
    for (Digest digest = 1; digest <= 4; ++digest) {
      const Nanos period = static_cast<Nanos>(1 + random() % 300) * 100 * kMillisecond;
      const Nanos delay = static_cast<Nanos>(random() % (30 * kSecond / period + 1)) * period;
      const Nanos end = static_cast<Nanos>(random() % 200) * kSecond;
      for (Nanos time = (static_cast<Nanos>(random() % 80) - 40) * kSecond; time < end; time += period) {
        events[{time, Side::kIn}].push_back(digest);
        if (seed % 2 == 0 || random() % 20 != 0) events[{time + delay, Side::kOut}].push_back(digest);
      }
    }
    Watched watched(true);
    for (const auto& [when, digests] : events) {
      const auto [time, side] = when;
      if (time <= 0) continue;
      if (seed % 3 == 0 && random() % 100 == 0) {
        watched.logs.lapses().add({Lapse::Kind::kUnlogged, side, time, time, digests.size(), 1});
        continue;
      }
      for (const Digest digest : digests)
        side == Side::kIn ? watched.enter(digest, time) : watched.leave(digest, time);
    }
    EXPECT_THAT(watched.unentered(), IsEmpty()) << seed;
  }
}

TEST(Tallies, KeepEnvelopesAndUnenteredPacketsOnTheWire) {
  PackedPackets packets;
  packets.add({1, kSecond, 0, Health::kHealthy, 0x40'0040}, {});
  packets.add({2, kSecond, 0, Health::kHealthy, 0x40'0040}, {});
  packets.add({3, kSecond, 0, Health::kHealthy, 0x40'0040}, {});
  packets.add({4, kSecond, 0, Health::kSpoilt, kHeaderMask}, {});
  const Tally tally =
      Tally::of({.count = 4, .routed = {{0x40'0000, 0x80'0000}}, .unentered = {3}}, packets, {});
  EXPECT_THAT(tally.envelopes, ElementsAre(Tally::Alike{2, Health::kHealthy, false, 0x40'0040},
                                           Tally::Alike{1, Health::kHealthy, true, 0x40'0040},
                                           Tally::Alike{1, Health::kSpoilt, false, kHeaderMask}));
  std::string bytes;
  Writer out(bytes);
  write_tally(out, tally, 2 * kSecond);
  for (size_t size = 0; size <= bytes.size(); ++size) {
    Reader in(std::string_view(bytes).substr(0, size));
    const Tally read = read_tally(in, 2 * kSecond);
    EXPECT_EQ(in.ok() && read == tally, size == bytes.size());
  }
}

}  // namespace
}  // namespace cw::tap::old_names_test
