#include <gtest/gtest.h>

#include <algorithm>

#include "tests/raft/script.h"

namespace cw::raft::test {
namespace {

using Letter = Script::Letter;

TEST(Boundary, AVoteLeavesOnlyOnceItsTermIsOnDisk) {
  Script script(3);
  script[kB].campaign();
  script.deliver_to(kC, script.step(kB));
  EXPECT_TRUE(script.step(kC, false).empty());
  EXPECT_TRUE(script.step(kC).at(0).message.has_vote());
}

TEST(Boundary, ACandidateLeadsOnlyOnceItsTermIsOnDisk) {
  Script script(3);
  script[kB].campaign();
  script.deliver_to(kC, script.step(kB, false));
  script.deliver_to(kB, script.step(kC));
  script.step(kB, false);
  EXPECT_FALSE(script.leads(kB));
  script.step(kB);
  EXPECT_TRUE(script.leads(kB));
}

TEST(Boundary, AnEntryIsCommittedOnlyOnceAMajorityHasSyncedIt) {
  Script script(3);
  script.propose(kA, "X");
  script[kA].tick(true);
  script.deliver_to(kB, script.step(kA, false));
  script.deliver_to(kA, script.step(kB, false));
  script.step(kA, false);
  EXPECT_FALSE(script.committed("X"));
  script.deliver_to(kA, script.step(kB));
  script.step(kA, false);
  EXPECT_FALSE(script.committed("X"));
  script.step(kA);
  EXPECT_TRUE(script.committed("X"));
}

TEST(Boundary, AnEntryIsNotCommittedByAFollowersUnsyncedCopy) {
  Script script(3);
  script.propose(kA, "X");
  script[kA].tick(true);
  script.deliver_to(kB, script.step(kA));
  script.deliver_to(kA, script.step(kB, false));
  script.step(kA);
  EXPECT_FALSE(script.committed("X"));
}

TEST(Boundary, AReplicaIsAdmittedOnlyOnceItHoldsItsBarrier) {
  Script script(3);
  script.restart(kB);
  script.talk({kA, kB, kC}, [](const Letter& letter) {
    return letter.to != kB || letter.message.append().entries().empty();
  });
  ASSERT_EQ(script.core(kA).commit, script.core(kA).log.last());
  EXPECT_TRUE(script.core(kB).recovering);
}

TEST(Boundary, AFollowerDoesNotCommitEntriesLeftFromAnEarlierTerm) {
  Script script(3, {.message_bytes = 1});
  script.propose(kA, "X");
  script.step(kA);
  script.elect(kB, {kB, kC});
  script.talk({kB, kC});
  script.talk({kA, kB}, [](const Letter& letter) { return letter.message.append().entries().empty(); });
  EXPECT_FALSE(script.committed("X"));
}

TEST(Boundary, ASnapshotThatTheLogAlreadyHoldsDiscardsNoEntries) {
  Script script(3);
  const Index first = script.propose(kA, "X");
  const Index second = script.propose(kA, "Y");
  script.deliver_to(kB, script.step(kA));
  script.step(kB);
  script.restart(kB);

  pb::Message message;
  message.set_term(script.core(kA).log.term());
  message.mutable_chunk()->set_transfer(1);
  message.mutable_chunk()->set_last(true);
  *message.mutable_chunk()->mutable_position() = script.core(kA).log.position_at(first);
  script.deliver({kA, kB, message});
  EXPECT_EQ(script.core(kB).log.last(), second);
}

TEST(Boundary, AChangeOfMembersNeedsTheOldVotersToo) {
  Script script(5);
  script[kA].leader()->change_members({"0", "1"});
  script.talk({kA, kB});
  EXPECT_LT(script.core(kA).commit, script.core(kA).log.members_index());
  script.talk({kA, kB, kC});
  EXPECT_TRUE(script[kA].status().settled);
}

TEST(Boundary, ALeaderSendsNoMoreThanAWindowAheadOfAFollowersDisk) {
  Script script(3, {.message_bytes = 1, .window_bytes = 25'000});
  for (int i = 0; i < 10; ++i) script.propose(kA, std::string(10'000, 'x'));
  EXPECT_EQ(std::ranges::count(script.step(kA), kB, &Letter::to), 3);
}

TEST(Boundary, AReplicaThatHearsItsLeaderBacksNoPoll) {
  Script script(3);
  const Term term = script.core(kA).log.term();
  script.wait({kC});
  for (int tick = 0; tick < kElectionTicks; ++tick) script[kC].tick(false);
  script.talk({kB, kC});
  EXPECT_EQ(script.core(kC).log.term(), term);
}

TEST(Boundary, ALeaderWithoutAQuorumResigns) {
  Script script(5);
  script.wait({kA, kB, kC});
  EXPECT_TRUE(script.leads(kA));
  script.wait({kA, kB});
  EXPECT_FALSE(script.leads(kA));
}

TEST(Boundary, ACrashHalfwayThroughASnapshotKeepsTheOldLogAndState) {
  Script script(3, {.message_bytes = 1, .trim_bytes = 1, .log_bytes = 1});
  script.propose(kA, "kept");
  script.talk({kA, kB, kC});
  const Index kept = script.core(kC).log.last();
  for (int i = 0; i < 5; ++i) script.propose(kA, "missed");
  script.wait({kA, kB});
  script.talk({kA, kB, kC}, [](const Letter& letter) { return letter.message.chunk().number() < 6; });

  script.restart(kC);
  EXPECT_EQ(script.core(kC).log.last(), kept);
  EXPECT_EQ(*script.core(kC).state.view().get(std::to_string(kept)), "kept");
  EXPECT_EQ(*script.core(kC).state.view().get(std::to_string(kept + 1)), std::nullopt);

  script.wait({kA, kB, kC});
  EXPECT_EQ(script.core(kC).state.installs(), 1);
  EXPECT_EQ(*script.core(kC).state.view().get(std::to_string(kept + 5)), "missed");
}

}  // namespace
}  // namespace cw::raft::test
