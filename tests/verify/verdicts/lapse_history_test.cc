#include "verify/lapse_history.h"

#include <gmock/gmock.h>

namespace cw::verify::lapse_history_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class Lapses : public testing::Test {
 protected:
  static constexpr ChainId kChain = 1;

  void add(ChainId chain, Nanos from, Nanos to) {
    history_.add({tap::Lapse::Kind::kUnwatched, tap::Side::kIn, from, to, 0, chain}, 0, 0);
  }
  void add_many(ChainId chain, Nanos from) {
    for (Nanos time = from; time < from + 1000 * kSecond; time += kSecond / 5)
      add(chain, time, time + kSecond / 5);
  }

  // In whole seconds.
  std::vector<std::pair<Nanos, Nanos>> read() {
    std::vector<std::pair<Nanos, Nanos>> spans;
    history_.read(kChain, position_, [&](const tap::Lapse& lapse, Nanos /*offset*/, Nanos /*error*/) {
      spans.emplace_back(lapse.from / kSecond, lapse.to / kSecond);
    });
    return spans;
  }

 private:
  LapseHistory history_;
  LapseHistory::Position position_;
};

TEST_F(Lapses, OfAnotherChainMergeNoneOfAChainsOwn) {
  add(kChain, 1 * kSecond, 2 * kSecond);
  add(kChain, 13 * kSecond, 14 * kSecond);
  add_many(kChain + 1, 0);
  EXPECT_THAT(read(), ElementsAre(Pair(1, 2), Pair(13, 14)));
}

TEST(LapseHistory, N9300_KeepsEachPortThroughAMerge) {
  LapseHistory history;
  for (Nanos time = 0; time < 1000 * kSecond; time += kSecond) {
    const MacAddress guest{2, 0, 0, 0, 0, static_cast<uint8_t>(time / kSecond % 2)};
    history.add({tap::Lapse::Kind::kUnlogged, tap::Side::kIn, time, time + kSecond, 1, 1, {{guest}}}, 0, 0);
  }
  std::vector<size_t> guests;
  LapseHistory::Position position;
  history.read(1, position, [&](const tap::Lapse& lapse, Nanos /*offset*/, Nanos /*error*/) {
    if (lapse.packets > 1) guests.push_back(lapse.port.addresses.size());
  });
  EXPECT_THAT(guests, ElementsAre(2));
}

TEST(LapseHistory, N1402_KeepsTheErrorOfEachOffsetThroughAMerge) {
  LapseHistory history;
  for (Nanos time = 0; time < 1000 * kSecond; time += kSecond)
    history.add({tap::Lapse::Kind::kUnwatched, tap::Side::kIn, time, time + kSecond, 0, 1}, 0,
                time == 0 ? 40 : 1);
  std::vector<Nanos> errors;
  LapseHistory::Position position;
  history.read(1, position,
               [&](const tap::Lapse&, Nanos /*offset*/, Nanos error) { errors.push_back(error); });
  EXPECT_EQ(errors.front(), 40);
  EXPECT_EQ(errors.back(), 1);
}

TEST_F(Lapses, ThatHaveBeenReadAreNotReadAgain) {
  add(kChain, 1 * kSecond, 2 * kSecond);
  read();
  add_many(kChain + 1, 0);
  EXPECT_THAT(read(), IsEmpty());
}

TEST_F(Lapses, ThatAreMergedExcuseNoTimeBetweenThem) {
  add(kChain, 1 * kSecond, 2 * kSecond);
  add_many(kChain, 13 * kSecond);
  const auto spans = read();
  EXPECT_THAT(spans.at(0), Pair(1, 2));
  EXPECT_EQ(spans.at(1).first, 13);
  EXPECT_EQ(spans.back().second, 1013);
}

}  // namespace
}  // namespace cw::verify::lapse_history_test
