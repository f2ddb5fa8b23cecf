#include "access/report_check.h"

#include "tests/ledger/fixture.h"

namespace cw::node {
namespace {

using ledger::test::kChain;
using testing::ElementsAre;

class Reports : public testing::Test, public ledger::test::Ledger {
 protected:
  Status send(const std::string& server, uint64_t owner, Nanos now = 0) {
    report.set_owner(owner);
    return check.cut_down(server, report, machine(), now);
  }

  ReportCheck check;
  pb::FreshnessReport report;
};

TEST_F(Reports, SayNothingOfChainsThatTheirOwnerHasNotClaimed) {
  write(claim_command(5, 1, kChain));
  write(claim_command(6, 1, kChain + 1));
  for (ChainId chain = 1; chain < 1000; ++chain) {
    report.mutable_roster()->add_chains(chain);
    report.mutable_roster()->add_epochs(chain + 1);
    report.add_late_chains(chain);
    report.add_late_ages(chain + 2);
  }
  ASSERT_TRUE(send("edge", 5));
  EXPECT_THAT(report.roster().chains(), ElementsAre(kChain));
  EXPECT_THAT(report.roster().epochs(), ElementsAre(kChain + 1));
  EXPECT_THAT(report.late_chains(), ElementsAre(kChain));
  EXPECT_THAT(report.late_ages(), ElementsAre(kChain + 2));
}

TEST_F(Reports, KeepAChainThatALateClaimHasTakenSoThatItsVerifierHears) {
  write(claim_command(5, 1));
  write(claim_command(6, 1));
  report.mutable_roster()->add_chains(kChain);
  report.mutable_roster()->add_epochs(1);
  ASSERT_TRUE(send("edge", 5));
  EXPECT_THAT(report.roster().chains(), ElementsAre(kChain));
}

TEST_F(Reports, OfOneServerComeFromFewOwners) {
  for (uint64_t owner = 1; owner <= ReportCheck::kMostLives; ++owner) ASSERT_TRUE(send("thief", owner));
  EXPECT_FALSE(send("thief", 1000));
  EXPECT_TRUE(send("thief", 1));
  EXPECT_TRUE(send("edge", 1000));
  EXPECT_TRUE(send("thief", 1000, 601 * kSecond));
}

}  // namespace
}  // namespace cw::node
