#include <gtest/gtest-spi.h>

#include "ledger/incidents.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

class LongOutage : public testing::Test, public Ledger {};

TEST_F(LongOutage, Open_K14_RaisesAnIncidentThoughNoTrafficFollows) {
  Verdict record = unverifiable(kPoolFlow, 900, Reason::kTaggerRestarted);
  record.packets = 0;
  record.intact = false;
  record.open_ended = true;
  record.first_time = clean(2, 300).last_time;
  append({clean(2, 300)});
  append({record});
  pb::IncidentQuery query;
  query.add_chains(kChain);
  query.set_limit(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_incidents(machine(), query, 0)->incidents_size(), 1), "");
}

}  // namespace
}  // namespace cw::ledger::test
