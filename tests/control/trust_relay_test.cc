#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

// One verdict group, whose leader is not group 0's.
class CutOffLeader : public testing::TestWithParam<int> {
 protected:
  CutOffLeader() {
    if (verdicts_leader() != fleet_.leader()) return;
    const std::string heir = fleet_.leader() == "ledger-0" ? "ledger-1" : "ledger-0";
    EXPECT_TRUE(fleet_.ledger(fleet_.leader()).host().transfer_leadership(1, fleet_.process(heir).address()));
    fleet_.world().run_for(kSecond);
  }

  std::string verdicts_leader() {
    for (const std::string& name : fleet_.ledgers()) {
      if (fleet_.process(name).up() && fleet_.ledger(name).host().leads(1)) return name;
    }
    return "";
  }

  void cut_from_group_0(const std::string& node) {
    fleet_.world().network().partition({fleet_.process(node).address()},
                                       {fleet_.process(fleet_.leader()).address()});
  }

  // Whether the group's leader would let that chain's present verifier claim it.
  bool knows_the_verifier(ChainId chain) {
    const std::string leader = verdicts_leader();
    return !leader.empty() && fleet_.agent(leader).directory().find_chain(chain)->verifier() ==
                                  fleet_.state()->chain(chain)->verifier();
  }

  Started fleet_{{.servers = 2, .groups = 1}, 2, static_cast<uint64_t>(GetParam())};
};

TEST_P(CutOffLeader, V601_HandsItsGroupToANodeThatHearsOfNewVerifiers) {
  cut_from_group_0(verdicts_leader());
  fleet_.process("verifier-0").kill();
  ASSERT_LT(
      fleet_.time_until([&] { return fleet_.state()->chain(1)->verifier() != "verifier-0"; }, 10 * kSecond),
      kForever);
  EXPECT_LT(fleet_.time_until([&] { return knows_the_verifier(1); }, 4 * kSecond), kForever);
}

TEST_P(CutOffLeader, V601_AndNotToOneThatIsCutOffToo) {
  const std::string first = verdicts_leader();
  std::string second;
  for (const std::string& name : fleet_.ledgers()) {
    if (name != first && name != fleet_.leader()) second = name;
  }
  cut_from_group_0(first);
  cut_from_group_0(second);
  EXPECT_EQ(fleet_.time_until([&] { return verdicts_leader() == second; }, 20 * kSecond), kForever);
  EXPECT_THAT(verdicts_leader(), testing::Not(testing::AnyOf(first, "")));
}

TEST_P(CutOffLeader, KeepsItsGroupWhileGroup0ElectsAnother) {
  const std::string leader = verdicts_leader();
  fleet_.process(fleet_.leader()).pause();
  EXPECT_EQ(fleet_.time_until([&] { return verdicts_leader() != leader; }, 10 * kSecond), kForever);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOffLeader, testing::Range(1, 9));

}  // namespace
}  // namespace cw::fleet
