#include "ledger/incidents.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

// The chain's last packets are in second 300, and its tagger is then down between two other seconds.
class LongOutage : public testing::Test, public Ledger {
 protected:
  int incidents_after(uint64_t from, uint64_t until) {
    Verdict record = unverifiable(kPoolFlow, until, Reason::kTaggerRestarted);
    record.packets = 0;
    record.intact = false;
    record.open_ended = true;
    record.first_time = clean(2, from).last_time;
    append({clean(2, 300)});
    append({record});
    pb::IncidentQuery query;
    query.add_chains(kChain);
    query.set_limit(10);
    return read_incidents(machine(), query, 0)->incidents_size();
  }
};

TEST_F(LongOutage, RaisesAnIncidentThoughNoTrafficFollows) { EXPECT_EQ(incidents_after(300, 900), 1); }
TEST_F(LongOutage, RaisesOneOnAChainThatSeemedIdle) { EXPECT_EQ(incidents_after(800, 900), 1); }
TEST_F(LongOutage, AShorterOneRaisesOneIfItBeganSoonAfterTraffic) { EXPECT_EQ(incidents_after(320, 340), 1); }
TEST_F(LongOutage, AShorterOneRaisesNoneOnAnIdleChain) { EXPECT_EQ(incidents_after(880, 900), 0); }

}  // namespace
}  // namespace cw::ledger::test
