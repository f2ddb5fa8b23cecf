#include <gtest/gtest-spi.h>

#include "ledger/incidents.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

TEST(ClockSteps, Open_F110_TheLatestTamperingIsNotInTheFutureOnceTheClockIsBack) {
  Ledger ledger;
  Verdict stepped = tampered(2, 0, Kind::kModify);
  stepped.first_time += 30 * 86'400 * kSecond;
  stepped.last_time += 30 * 86'400 * kSecond;
  ledger.append({stepped});
  const Verdict last = tampered(4, 1, Kind::kModify);
  ledger.append({last});
  const Nanos latest = latest_incidents(ledger.machine().chain(kChain).head()).tampering();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(latest, last.last_time), "");
}

}  // namespace
}  // namespace cw::ledger::test
