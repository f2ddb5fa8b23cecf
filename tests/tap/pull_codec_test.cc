#include <random>

#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

// Seeded messages that keep the rules of records.h, with numbers of every size.
class Maker {
 public:
  explicit Maker(uint64_t seed) : random_(seed) {}

  PullAnswer answer() {
    PullAnswer answer{.boot = random_(), .now = time(), .through = time(), .more = coin()};
    answer.lapses =
        list([&] { return Lapse{Lapse::Kind(below(4)), Side(below(2)), time(), time(), number(), word()}; });
    answer.news = list([&] {
      News news{.key = key(), .runs = list([&] { return run(); })};
      if (coin()) news.start = LogStart{random_(), word(), number(), coin() ? kLongAgo : time()};
      if (coin()) news.through = time();
      if (coin()) news.longest_datagram = below(kAnyLength);
      return news;
    });
    answer.evidence = list([&] {
      return Evidence{question(), list([&] { return detail(); }), list([&] { return random_() & kSumMask; })};
    });
    return answer;
  }

  Pull pull() {
    const auto position = [&] { return Subscribe{key(), random_(), number()}; };
    return {random_(),
            number(),
            coin(),
            list([&] { return key(); }),
            list(position),
            list(position),
            list([&] { return question(); }),
            list([&] {
              return TimingReport{word(), {number(), coin(), coin(), word(), word(), word(), word(), coin()}};
            }),
            {},
            {},
            list([&] { return PathLimits{word(), {word(), word()}, word()}; })};
  }

  std::string damaged(std::string bytes) {
    for (int i = 0; i < 3; ++i) bytes[below(bytes.size())] = static_cast<char>(random_());
    return bytes;
  }

 private:
  template <typename Make>
  std::vector<std::invoke_result_t<Make>> list(Make make) {
    std::vector<std::invoke_result_t<Make>> items;
    for (uint64_t left = below(5); left > 0; --left) items.push_back(make());
    return items;
  }

  uint64_t below(uint64_t limit) { return random_() % limit; }
  bool coin() { return below(2) == 0; }
  uint64_t number() { return random_() >> (4 + below(60)); }
  uint32_t word() { return number(); }
  Nanos time() { return Nanos(number() % (1ULL << 40)) * (coin() ? kMillisecond : kMicrosecond); }
  LogKey key() { return {word(), uint8_t(below(3)), Side(below(2))}; }
  Question question() { return {key(), random_(), number(), word(), coin()}; }
  timing::Arrivals arrivals(uint32_t packets) {
    timing::Arrivals arrivals{
        {uint8_t(below(13)), uint8_t(7 + below(57)), uint8_t(1 + below(7)), uint16_t(1 + below(9999))}};
    for (; packets > 0; packets -= arrivals.cells.back().packets)
      arrivals.cells.push_back({word() % 250'000, uint32_t(1 + below(std::min(packets, 9U)))});
    return arrivals;
  }
  Closed closed(Tag tag) { return {tag, word(), time(), time()}; }
  Envelope envelope() { return below(3) << 54 | below(2) << 8 | below(2); }
  Sighting packet() { return {random_() & kDigestMask, time(), Tag(below(3)), Health(below(3)), envelope()}; }
  Connection connection() { return {.src = {uint8_t(below(2))}, .family = uint8_t(coin() ? 4 : 6)}; }
  Detail detail() { return {packet(), connection()}; }

  Manifest manifest() {
    Manifest manifest{.marker = marker_of(packet().digest)};
    manifest.opened = list([&] {
      Opened opened{word(), number(), number()};
      if (coin()) opened.connection = connection();
      return opened;
    });
    if (coin()) return manifest;
    manifest.round = Round{
        number(),        number(), {}, static_cast<uint16_t>(random_()), list([&] { return closed(word()); }),
        Nanos(random_())};
    if (coin()) manifest.round->pool = closed(0);
    manifest.round->unfinished = coin();
    if (coin()) manifest.round->seat = word();
    manifest.round->guests = list([&] { return word(); });
    return manifest;
  }

  Run run() {
    Run run{.count = uint32_t(10 + below(200)),
            .first = time(),
            .last = time(),
            .unhealthy = uint32_t(1 + below(9))};
    run.unhealthy_sum = word();
    if (coin()) run.sum = random_() & kSumMask;
    if (coin()) run.envelopes = random_() & kSumMask;
    if (coin()) run.header = random_() & kHeaderMask;
    if (coin()) run.link_talk = word();
    if (coin()) run.aliases = {{1, packet().digest, coin() ? packet().digest : 0}, {2, packet().digest}};
    if (coin()) run.manifest = manifest();
    if (coin()) run.manifest.arrivals = arrivals(run.count);
    uint32_t index = 0;
    run.absent = list(
        [&] { return Absent{index += 1 + below(2), packet().digest, word(), Health(below(3)), envelope()}; });
    if (coin()) std::generate_n(std::back_inserter(run.sightings), run.count, [&] { return packet(); });
    return run;
  }

  std::mt19937_64 random_;
};

TEST(PullCodec, RoundTripsAnyMessage) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Maker make(seed);
    const Pull pull = make.pull();
    const PullAnswer answer = make.answer();
    ASSERT_EQ(*decode_pull(encode(pull)), pull) << seed;
    ASSERT_EQ(*decode_pull_answer(encode(answer)), answer) << seed;
  }
}

TEST(PullCodec, RoundTripsAPullOfSomeChainsAndRefusesThemOutOfOrder) {
  const Pull pull{.only = {3, 4, 70'000}};
  EXPECT_EQ(*decode_pull(encode(pull)), pull);
  EXPECT_FALSE(decode_pull(encode(Pull{.only = {4, 3}})));
}

TEST(PullCodec, RoundTripsTheVerifiersWait) {
  const Pull pull{.wait = 300 * kMillisecond};
  EXPECT_EQ(*decode_pull(encode(pull)), pull);
}

TEST(PullCodec, RoundTripsShedShares) {
  const ShedShare share{7, {0x0800'0001, 0xffff'ffff}};
  const Pull pull{.subscribe = {{.tallying = Tallying{.marks = 3, .most = 4, .levels = true}}},
                  .orders = {{1, share, 2, 256}, {3, ShedShare::all(), 4}}};
  EXPECT_EQ(*decode_pull(encode(pull)), pull);
  const PullAnswer answer{.lapses = {{Lapse::Kind::kShed, Side::kOut, 1000, 2000, 3, 4, {}, share, 5, 6}}};
  EXPECT_EQ(decode_pull_answer(encode(answer))->lapses, answer.lapses);
}

TEST(PullCodec, PassesOverFieldsThatALaterReleaseAdds) {
  Maker make(3);
  const Pull pull = make.pull();
  const PullAnswer answer = make.answer();
  EXPECT_EQ(*decode_pull(encode(pull) + "more"), pull);
  EXPECT_EQ(*decode_pull_answer(encode(answer) + "more"), answer);
}

TEST(PullCodec, RefusesEveryTruncationAndAnotherVersion) {
  Maker make(3);
  const std::string pull = encode(make.pull());
  std::string answer = encode(make.answer());
  for (size_t size = 0; size < pull.size(); ++size) EXPECT_FALSE(decode_pull(pull.substr(0, size)));
  for (size_t size = 0; size < answer.size(); ++size)
    EXPECT_FALSE(decode_pull_answer(answer.substr(0, size)));
  answer[0] = 9;
  EXPECT_THAT(decode_pull_answer(answer).error().message, ::testing::HasSubstr("version 9"));
}

TEST(PullCodec, WhatItAcceptsOfDamagedAnswersIsSafeToIndex) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    Maker make(seed);
    const Result<PullAnswer> answer = decode_pull_answer(make.damaged(encode(make.answer())));
    for (const News& news : answer ? answer->news : std::vector<News>()) {
      for (const tap::Run& run : news.runs) {
        ASSERT_LE(run.count, kMaxRunPackets);
        ASSERT_TRUE(run.absent.empty() || run.absent.back().index < run.count);
        ASSERT_TRUE(run.sightings.empty() || run.sightings.size() == run.count);
      }
    }
  }
}

TEST(PullCodec, DamagedPullsLeaveTheServiceWhole) {
  Logs logs(Role::kExit, 1);
  PullService service(logs);
  fill(logs.begin({1}, 1, 0), 2, 0);
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    Maker make(seed);
    Result<Pull> pull = decode_pull(make.damaged(encode(make.pull())));
    if (!pull) continue;
    pull->sequence = 0;
    std::ignore = service.pull(*pull, kSecond, kSecond);
  }
  EXPECT_EQ(Puller(service).subscribe({{1}}, kSecond).news.at(0).runs.size(), 2);
}

TEST(PullCodec, ASightingAt625PacketsASecondCostsUnder14Bytes) {
  Logs logs(Role::kExit, 1);
  PullService service(logs);
  Log& log = logs.begin({1}, 1, 0);
  Puller puller(service);
  puller.subscribe({{1}});
  for (Nanos i = 1; i <= 62; ++i) log.add(sighting(kDigestMask - i, i * 1600 * kMicrosecond), {});
  puller.pull(100 * kMillisecond);
  EXPECT_LE(puller.last_size, 14 * 62);
}

}  // namespace
}  // namespace cw::tap
