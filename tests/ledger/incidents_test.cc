#include "ledger/incident_writer.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

class Incidents : public testing::Test, public Ledger {
 protected:
  pb::IncidentList read(uint64_t after = 0, uint32_t limit = 1000, bool newest = false) {
    pb::IncidentQuery query;
    query.add_chains(kChain);
    query.add_chains(kChain + 1);
    query.set_after(after);
    query.set_limit(limit);
    query.set_newest(newest);
    return *read_incidents(machine(), query, 0);
  }
};

TEST_F(Incidents, ConsecutiveTamperedBlocksAreOne) {
  append({clean(2, 40), tampered(2, 41)});
  append({tampered(2, 42), clean(3, 42), tampered(2, 43, Kind::kModify)});
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 1);
  const pb::Incident& incident = list.incidents(0);
  EXPECT_EQ(incident.first_block(), 41);
  EXPECT_EQ(incident.last_block(), 43);
  EXPECT_EQ(incident.packets(), 75);
  ASSERT_EQ(incident.findings_size(), 2);
  EXPECT_EQ(incident.findings(0).packets(), 4);
  EXPECT_EQ(incident.chain_recent().dropped(), 4);
}

TEST_F(Incidents, ACleanBlockEndsOne) {
  append({tampered(2, 1), clean(2, 2), tampered(2, 3)});
  EXPECT_EQ(read().incidents_size(), 2);
}

TEST_F(Incidents, OneThatGrowsComesAgainAfterTheCursor) {
  append({tampered(2, 1)});
  const pb::IncidentList first = read();
  EXPECT_EQ(read(first.position()).incidents_size(), 0);
  append({tampered(2, 2)});
  const pb::IncidentList second = read(first.position());
  ASSERT_EQ(second.incidents_size(), 1);
  EXPECT_EQ(second.incidents(0).first_sequence(), first.incidents(0).first_sequence());
  EXPECT_EQ(second.incidents(0).last_block(), 2);
}

TEST_F(Incidents, LostCoverageIsOneForEachCause) {
  for (uint64_t block = 0; block < 20; ++block) {
    append({unverifiable(2, block), unverifiable(3, block), unverifiable(4, block, Reason::kTapBlind)});
  }
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 2);
  EXPECT_EQ(list.incidents(0).blocks() + list.incidents(1).blocks(), 60);
}

TEST_F(Incidents, AFloodOfTamperedFlowsMakesFewAndLosesNoBlock) {
  std::vector<Verdict> flood;
  for (uint64_t flow = 2; flow < 1002; ++flow) flood.push_back(tampered(flow, 0));
  append(flood);
  const pb::IncidentList list = read();
  EXPECT_EQ(list.incidents_size(), kMaxOpenFlowIncidents + 1);
  uint64_t blocks = 0;
  for (const pb::Incident& incident : list.incidents()) {
    blocks += incident.blocks();
    EXPECT_LE(incident.findings_size(), kMaxIncidentFindings + 1);
  }
  EXPECT_EQ(blocks, 1000);
}

TEST_F(Incidents, PagesOfSeveralChainsHaveNoGapOrRepeat) {
  for (uint64_t i = 0; i < 30; ++i) append({tampered(2, 2 * i)}, kChain + i % 3);
  std::vector<uint64_t> blocks;
  pb::IncidentList page;
  do {
    page = read(page.position(), 3);
    for (const pb::Incident& incident : page.incidents()) blocks.push_back(incident.first_block());
  } while (page.more());
  EXPECT_EQ(blocks.size(), 20);
  EXPECT_EQ(std::ranges::adjacent_find(blocks, std::greater_equal()), blocks.end());
  EXPECT_EQ(read(0, 1, true).incidents(0).first_block(), blocks.back());
}

TEST_F(Incidents, AReadOfExpiredOnesSaysSo) {
  append({tampered(2, 1)});
  const uint64_t position = read().position();
  for (int i = 0; i < 10; ++i) tick(5 * kSecond, kSecond);
  EXPECT_TRUE(read().expired());
  EXPECT_EQ(read().incidents_size(), 0);
  EXPECT_FALSE(read(position).expired());
}

}  // namespace
}  // namespace cw::ledger::test
