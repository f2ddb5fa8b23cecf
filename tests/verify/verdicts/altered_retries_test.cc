// A link alters the first of several tries, whose retries then take its place.
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::altered_retries_test {
namespace {

// At some of these moments a block ends within the run that has the altered packet.
TEST(AlteredRetries, N2501_TheFindingIsNotPutInALaterBlock) {
  constexpr Nanos kRetry = 300 * kMillisecond;
  Rig rig({.rate = 20, .flows = pb::FLOWS_CHAIN});
  for (uint32_t moment = 0; moment < 200; ++moment) {
    rig.run_traffic(6 * kSecond + moment * 7 * kMillisecond);
    for (int nth = 0; nth < 3; ++nth) {
      rig.send(kCall, 1'000'000 + moment,
               nth == 0 ? std::optional(Tamper{Attack::kModify, 0}) : std::nullopt);
      rig.run_traffic(moment % 2 == 0 ? kRetry : 2 * kRetry);
    }
  }
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

}  // namespace
}  // namespace cw::lab::altered_retries_test
