// A link steers packets into a function that does not select them.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::wrong_selection_test {
namespace {

TEST(WrongSelection, V1301_ReadsAsARerouteThoughTheFunctionPassesEachOnUnchanged) {
  for (const uint32_t every : {1, 250}) {
    // The played links take every packet through every function.
    PlayedChain chain(
        1, {}, [](pb::Chain& settings) { settings.mutable_functions(1)->add_select("udp port 20000"); });
    chain.send([&](uint32_t nth) { return PlayedChain::packet(nth, nth % every == every / 2 ? 53 : 20000); },
               20 * kMillisecond, 5 * kSecond);
    EXPECT_THAT(chain.findings(), testing::ElementsAre(testing::Pair("reroute ids", 250 / every)));
  }
}

}  // namespace
}  // namespace cw::lab::wrong_selection_test
