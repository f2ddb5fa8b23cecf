#include "verify/strays.h"

#include <gmock/gmock.h>

namespace cw::verify {
namespace {

TEST(Strays, N1683_ACheckpointKeepsThePlaceOfEveryDoubt) {
  Strays strays(0, 0);
  for (Nanos time = kSecond; time < 60 * kSecond; time += kSecond) {
    for (const char* tap : {"exit", "tagger"})
      strays.with_doubt(time, time + kSecond, Reason::kTapOverflow, tap);
  }
  const std::vector<Stray> saved = strays.save();
  std::map<std::string, Nanos> seconds;
  for (const Stray& stray : saved) {
    Verdict told;
    stray.notes.tell_doubt(told);
    seconds[told.where] += (stray.last - stray.first) / kSecond;
  }
  EXPECT_THAT(seconds, testing::ElementsAre(testing::Pair("exit", 59), testing::Pair("tagger", 59)));
  EXPECT_LT(saved.size(), 20);
}

}  // namespace
}  // namespace cw::verify
