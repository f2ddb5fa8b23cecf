// Whether every reader hears of what a restore has lost.

#include "base/text.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::Contains;

class LostVerdicts : public testing::Test, public Cluster {
 protected:
  static Verdict gap(Reason reason, Nanos first, Nanos last) {
    return {.log = kLog, .first_time = first, .last_time = last, .reason = reason, .open_ended = true};
  }
};

TEST_F(LostVerdicts, AreToldToAStreamWhateverItsFilter) {
  save(kWeb, {clean(2, 0)});
  const std::string path = "/v1/chains/web/verdicts?verdict=tampered&follow=true";
  std::vector streams{send(path)};
  world.run_for(2 * kSecond);
  save(kWeb, {gap(Reason::kVerdictsLost, kStart, kStart + kSecond)});
  world.run_for(2 * kSecond);
  for (const char* start : {"", "&cursor=1.1", "&last=5"}) streams.push_back(send(path + start));
  world.run_for(2 * kSecond);
  for (const auto& stream : streams) {
    const std::vector<Json> told = column(column(stream->lines_with("status"), "status"), "lost_chains");
    EXPECT_THAT(told, Contains(Json::array({"web"})).Times(1));
  }
}

TEST_F(LostVerdicts, MayBeOfAnyLaterTimeUntilTheTaggerIsHeardFrom) {
  complete_at[kWeb] = [](Nanos) { return kLongAgo; };
  save(kWeb, {gap(Reason::kVerdictsLost, kStart, kStart)});
  const std::string path = "/v1/chains/web/verdicts?since=" + format_time(kStart + 300 * kSecond);
  EXPECT_EQ(get(path)->body["lost"], true);
  save(kWeb, {gap(Reason::kSettingsChanged, kStart, kStart + kSecond)});
  EXPECT_FALSE(get(path)->body.contains("lost"));
}

}  // namespace
}  // namespace cw::node::test
