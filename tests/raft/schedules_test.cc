// Orders of events in which a Raft library has lost, or would lose, a committed write.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "raft/seed.h"
#include "tests/raft/script.h"

namespace cw::raft::test {
namespace {

using Letter = Script::Letter;

sim::Disk::Image blank_disk() {
  sim::Disk::Image image;
  EXPECT_TRUE(write_blank(image, 0));
  return image;
}

TEST(Schedule, ADeposedLeadersOwnEntriesAreNotCountedAsTheNewLeaders) {
  Script script(3);
  script.propose(kA, "X1");
  script.propose(kA, "X2");
  script.step(kA);
  script.elect(kB, {kB, kC});
  const Index y = script.propose(kB, "Y");
  ASSERT_EQ(y, script.core(kA).log.last());

  script.talk({kA, kB}, [](const Letter& letter) { return letter.message.append().entries().empty(); });
  EXPECT_LT(script.core(kB).commit, y);

  script.wait({kA, kB});
  EXPECT_TRUE(script.committed("Y"));
  EXPECT_FALSE(script.committed("X1"));
}

// Figure 8 of the Raft paper.
TEST(Schedule, AnOldTermsEntryIsNotCommittedByCountingCopies) {
  Script script(5, {.message_bytes = 1});
  const Index x = script.propose(kA, "X");
  script.talk({kA, kB});
  script.elect(kE, {kC, kD, kE});
  script.elect(kA, {kA, kB, kC});
  script.elect(kA, {kA, kB, kC});
  ASSERT_TRUE(script.leads(kA));

  const Term term = script.core(kA).log.term();
  script.talk({kA, kB, kC}, [&](const Letter& letter) {
    const pb::Append& append = letter.message.append();
    return append.entries().empty() || append.entries(0).term() < term;
  });
  ASSERT_EQ(script.core(kC).log.last(), x);
  EXPECT_FALSE(script.committed("X"));

  script.elect(kE, {kB, kC, kD, kE});
  script.elect(kE, {kB, kC, kD, kE});
  script.wait({kA, kB, kC, kD, kE});
  EXPECT_TRUE(script.leads(kE));
  EXPECT_FALSE(script.committed("X"));
}

TEST(Schedule, AnOldDiskAndALaggingReplicaElectNoLeader) {
  Script script(3);
  const auto old_disk = script.disk(kB).image();
  const Index x = script.propose(kA, "X");
  script.talk({kA, kB});
  ASSERT_TRUE(script.committed("X"));

  script.restart_from(kB, old_disk);
  script.wait({kB, kC});
  EXPECT_FALSE(script.leads(kB) || script.leads(kC));

  script.restart(kA);
  script.wait({kA, kB, kC});
  EXPECT_TRUE(script.leads(kA));
  EXPECT_GT(script.core(kB).commit, x);
}

TEST(Schedule, AnOldDiskDoesNotReviveAPausedLeader) {
  Script script(3);
  const auto old_disk = script.disk(kB).image();
  script.elect(kC, {kB, kC});
  script.propose(kC, "Y");
  script.talk({kB, kC});
  ASSERT_TRUE(script.committed("Y"));

  script.restart_from(kB, old_disk);
  const Index x = script.propose(kA, "X");
  const uint64_t round = script[kA].leader()->request_round();
  script.talk({kA, kB});
  ASSERT_GE(script.core(kB).log.durable(), x);
  EXPECT_FALSE(script.committed("X"));
  EXPECT_LT(script[kA].leader()->confirmed_round(), round);
  EXPECT_TRUE(script.core(kB).recovering);
}

TEST(Schedule, AVoteThatItsGiverHasForgottenElectsNoOne) {
  Script script(5);
  const auto old_disk = script.disk(kB).image();
  script[kE].campaign();
  const Script::Letters requests = script.talk({kB, kE});

  script.restart_from(kB, old_disk);
  script.talk({kA, kB, kC, kD});
  ASSERT_FALSE(script.core(kB).recovering);

  script.deliver_to(kD, requests);
  script.talk({kD, kE});
  EXPECT_FALSE(script.leads(kE));
}

TEST(Schedule, AnAcknowledgementThatItsGiverHasForgottenLosesNothing) {
  Script script(5);
  const auto old_disk = script.disk(kB).image();
  script.propose(kA, "X");
  script.talk({kA, kB});
  script.restart_from(kB, old_disk);
  script.wait({kB, kD, kE});
  script.talk({kA, kC});
  ASSERT_TRUE(script.committed("X"));

  script.wait({kB, kD, kE});
  EXPECT_FALSE(script.leads(kB) || script.leads(kD) || script.leads(kE));
}

TEST(Schedule, VotesForAnEarlierBootOfACandidateAreVoid) {
  Script script(3);
  const auto old_disk = script.disk(kA).image();
  script.propose(kA, "X");
  script.talk({kA, kB, kC});
  script[kA].campaign();
  const auto votes = script.talk({kA, kB, kC}, [](const Letter& letter) { return letter.to != kA; });

  script.restart_from(kA, old_disk);
  script[kA].campaign();
  script.deliver_to(kA, votes);
  script.step(kA);
  EXPECT_FALSE(script.leads(kA));
}

TEST(Schedule, AReplicaDoesNotVoteAgainAfterARestart) {
  Script script(3);
  script[kC].campaign();
  const Script::Letters late_requests = script.step(kC);
  script.elect(kA, {kA, kB});
  script.restart(kB);
  script.deliver_to(kB, late_requests);
  EXPECT_TRUE(script.step(kB).empty());
}

TEST(Schedule, AnAdmissionIsGoodForOneBootOnly) {
  Script script(3);
  script.restart(kB);
  const auto admissions =
      script.talk({kA, kB, kC}, [](const Letter& letter) { return letter.message.append().admit() == 0; });
  ASSERT_FALSE(admissions.empty());
  script.restart(kB);
  script.deliver_to(kB, admissions);
  EXPECT_TRUE(script.core(kB).recovering);
}

TEST(Schedule, TwoOldDisksOfFiveAndAPowerCutLoseNothing) {
  Script script(5);
  const auto old_disk = script.disk(kA).image();
  const Index x = script.propose(kA, "X");
  script.talk({kA, kB, kC});
  ASSERT_TRUE(script.committed("X"));

  script.restart_from(kA, old_disk);
  script.restart_from(kB, blank_disk());
  for (const int i : {kC, kD, kE}) script.restart(i);
  script.wait({kA, kB, kD, kE});
  EXPECT_FALSE(script.leads(kA) || script.leads(kD) || script.leads(kE));

  script.wait({kA, kB, kC, kD, kE});
  EXPECT_TRUE(script.leads(kC));
  for (const int i : {kA, kB, kC, kD, kE}) {
    EXPECT_GT(script.core(i).commit, x);
    EXPECT_FALSE(script.core(i).recovering);
  }
}

// A leads, and sleeps while C is elected and commits Y. Then one disk at a time is damaged, answers A, and
// recovers under C.
class OneDiskAtATime : public testing::TestWithParam<bool> {
 protected:
  OneDiskAtATime() {
    for (const int i : {kA, kB, kC, kD, kE}) old_disks_.push_back(script_.disk(i).image());
  }

  void damage(int i) {
    for (const int other : {kA, kB, kC, kD, kE}) ASSERT_FALSE(script_.core(other).recovering);
    script_.restart_from(i, GetParam() && i != kA ? blank_disk() : old_disks_[i]);
  }

  // Long enough for the leader to ask an idle member to answer.
  void meet(const std::set<int>& side) {
    for (int beat = 0; beat <= kQuietTicks; ++beat) script_.talk(side);
  }

  // D, E and C are damaged in turn, and each then talks to A.
  void let_a_hear_each_damaged_disk() {
    for (const int i : {kD, kE}) {
      damage(i);
      script_.talk({kA, i});
      meet({kB, kC, kD, kE});
    }
    damage(kC);
    script_.talk({kA, kC});
  }

  Script script_{5};
  std::vector<sim::Disk::Image> old_disks_;
};

TEST_P(OneDiskAtATime, AcknowledgementsFromDifferentTimesCommitNothingAndConfirmNoRead) {
  script_.elect(kC, {kC, kD, kE});
  script_.propose(kC, "Y");
  script_.talk({kC, kD, kE});
  ASSERT_TRUE(script_.committed("Y"));
  script_.propose(kA, "X");
  const uint64_t round = script_[kA].leader()->request_round();
  script_.talk({kA, kB});

  let_a_hear_each_damaged_disk();
  ASSERT_TRUE(script_.leads(kA));
  EXPECT_FALSE(script_.committed("X"));
  EXPECT_LT(script_[kA].leader()->confirmed_round(), round);

  script_.wait({kA, kB, kC, kD, kE});
  for (const int i : {kA, kB, kC, kD, kE}) EXPECT_FALSE(script_.core(i).recovering);
  EXPECT_FALSE(script_.committed("X"));
}

TEST_P(OneDiskAtATime, AcknowledgementsFromDifferentTimesChangeNoMembers) {
  script_.elect(kC, {kC, kD, kE});
  script_.talk({kC, kD, kE});
  script_[kA].leader()->change_members({"0", "1"});
  script_.talk({kA, kB});
  let_a_hear_each_damaged_disk();
  EXPECT_LT(script_.core(kA).commit, script_.core(kA).log.members_index());
  EXPECT_EQ(script_[kA].status().voters.size(), 5);
}

TEST_P(OneDiskAtATime, VotesFromDifferentTimesElectNoOne) {
  script_.propose(kA, "X");
  script_.talk({kA, kB, kC, kD});
  ASSERT_TRUE(script_.committed("X"));
  script_[kE].campaign();
  const Script::Letters requests = script_.step(kE);

  for (const int i : {kB, kC, kD}) {
    damage(i);
    script_.deliver_to(i, requests);
    script_.deliver_to(kE, script_.step(i));
    script_.restart_from(i, old_disks_[i]);
    meet({kA, kB, kC, kD});
  }
  damage(kA);
  script_.deliver_to(kA, requests);
  script_.deliver_to(kE, script_.step(kA));
  script_.step(kE);
  EXPECT_FALSE(script_.leads(kE));
}

// The poll finds every voter, but one has restarted by the time that it votes.
TEST(Schedule, VotesOfOtherBootsThanWerePolledDoNotMakeEveryone) {
  Script script(3);
  for (const int i : {kA, kB, kC}) script.restart(i);
  script.step(kA);
  script.poll(kA);
  const auto requests = script.talk({kA, kB, kC}, [](const Letter& letter) {
    return !letter.message.has_vote_request() || letter.message.vote_request().poll();
  });
  ASSERT_EQ(requests.size(), 2);
  script.restart(kC);
  for (const Letter& request : requests) script.deliver(request);
  script.talk({kA, kB, kC});
  EXPECT_FALSE(script.leads(kA));

  script.wait({kA, kB, kC});
  for (const int i : {kA, kB, kC}) EXPECT_FALSE(script.core(i).recovering);
}

INSTANTIATE_TEST_SUITE_P(Schedule, OneDiskAtATime, testing::Bool(),
                         [](const auto& blank) { return blank.param ? "Empty" : "Old"; });

TEST(Schedule, AWrittenOffReplicaStandsInForAnEmptyDiskAndLosesNothing) {
  Script script(5);
  const auto old_disk = script.disk(kB).image();
  const Index x = script.propose(kA, "X");
  script.talk({kA, kB, kC});
  script.restart_from(kB, old_disk);
  for (const int i : {kC, kD, kE}) {
    script.restart(i);
    script.core(i).written_off.insert("0");
  }
  script.core(kB).written_off.insert("0");
  script.wait({kB, kD, kE});
  EXPECT_FALSE(script.leads(kB) || script.leads(kD) || script.leads(kE));

  script.wait({kB, kC, kD, kE});
  EXPECT_TRUE(script.leads(kC));
  EXPECT_GT(script.core(kB).commit, x);
  EXPECT_FALSE(script.core(kB).recovering);
}

void erase_copy(Script& script, int i) {
  ASSERT_TRUE(script.core(i).log.erase() && write_blank(script.disk(i), 0) && script.disk(i).sync());
  script.restart(i);
}

// They are a majority of the backup's list, but the group lives on without them.
TEST(Schedule, ReplicasThatHaveLeftAreNoHealthyMajorityForAnOldDisk) {
  Script script(5);
  script[kA].leader()->change_members({"0", "1", "2"});
  script.wait({kA, kB, kC, kD, kE});
  const auto backup = script.disk(kC).image();
  script[kA].leader()->change_members({"2", "3", "4"});
  script.wait({kA, kB, kC, kD, kE});
  // B joins again, to leave as A did. Only a leader is sure to log its own removal.
  for (const int i : {kC, kD, kE}) {
    if (script.leads(i)) script[i].leader()->change_members({"1", "2", "3"});
  }
  script.wait({kA, kB, kC, kD, kE});
  script.elect(kB, {kB, kC, kD});
  script[kB].leader()->change_members({"2", "3", "4"});
  script.wait({kB, kC, kD, kE});
  ASSERT_FALSE(is_voter(script.core(kA).log.members(), "0") || is_voter(script.core(kB).log.members(), "1"));
  script.elect(kD, {kC, kD, kE});
  const Index x = script.propose(kD, "X");
  script.talk({kC, kD, kE});
  ASSERT_TRUE(script.committed("X"));

  script.restart_from(kC, backup);
  script.wait({kA, kB, kC});
  ASSERT_FALSE(script.leads(kC));
  script.wait({kA, kB, kC, kD, kE});
  for (const int i : {kC, kD, kE}) EXPECT_EQ(*script.core(i).state.view().get(std::to_string(x)), "X");
}

TEST(Schedule, AReplicaThatHasLeftDoesNotElectOneOldDiskWithALaggard) {
  for (const bool erased : {false, true}) {
    Script script(4);
    script[kA].leader()->change_members({"0", "1", "2"});
    script.wait({kA, kB, kC, kD});
    const auto backup = script.disk(kC).image();
    script[kA].leader()->change_members({"1", "2", "3"});
    script.wait({kA, kC, kD});
    ASSERT_FALSE(is_voter(script.core(kA).log.members(), "0"));
    const Index x = script.propose(script.leads(kC) ? kC : kD, "X");
    script.talk({kC, kD});
    ASSERT_TRUE(script.committed("X"));
    if (erased) erase_copy(script, kA);

    script.restart_from(kC, backup);
    script.wait({kA, kB, kC});
    ASSERT_FALSE(script.leads(kC)) << erased;
    script.wait({kA, kB, kC, kD});
    for (const int i : {kB, kC, kD}) EXPECT_EQ(*script.core(i).state.view().get(std::to_string(x)), "X");
  }
}

// The group moves from A, B and C to C, D and E, where D and E commit X. Returns a backup from before.
sim::Disk::Image move_on_from_a_backup(Script& script) {
  script[kA].leader()->change_members({"0", "1", "2"});
  script.wait({kA, kB, kC, kD, kE});
  auto backup = script.disk(kC).image();
  script[kA].leader()->change_members({"2", "3", "4"});
  script.wait({kA, kB, kC, kD, kE});
  script.elect(kD, {kC, kD, kE});
  script.propose(kD, "X");
  script.talk({kD, kE});
  EXPECT_TRUE(script.committed("X"));
  return backup;
}

TEST(Schedule, TwoOldDisksDoNotOverruleARunningMajority) {
  for (const bool erased : {false, true}) {
    Script script(5);
    const auto backup = move_on_from_a_backup(script);
    const Index x = script.core(kD).commit;
    if (erased) erase_copy(script, kA);
    for (const int i : {kB, kC}) script.restart_from(i, backup);
    script.wait({kA, kB, kC});
    ASSERT_FALSE(script.leads(kB) || script.leads(kC)) << erased;
    script.wait({kA, kB, kC, kD, kE});
    for (const int i : {kC, kD, kE}) EXPECT_EQ(*script.core(i).state.view().get(std::to_string(x)), "X");
  }
}

TEST(Schedule, AMajorityThatIsSeededAgainElectsNoOne) {
  Script script(3);
  script.propose(kA, "X");
  script.talk({kA, kB, kC});
  script.restart(kA);
  sim::Disk seeded(1);
  ASSERT_TRUE(seed_group(seeded, 0, {"0", "1", "2"}));
  for (const int i : {kB, kC}) script.restart_from(i, seeded.image());
  script.wait({kA, kB, kC});
  EXPECT_FALSE(script.leads(kA) || script.leads(kB) || script.leads(kC));
}

TEST(Schedule, AMajorityOfBlankDisksElectsNoOne) {
  Script script(3);
  script.restart(kA);
  script.restart_from(kB, blank_disk());
  script.restart_from(kC, blank_disk());
  script.wait({kA, kB, kC});
  EXPECT_FALSE(script.leads(kA));
}

TEST(Schedule, AReplicaThatLeftAndJoinedAgainIsNotASecondLostDisk) {
  Script script(3);
  const auto old_disk = script.disk(kB).image();
  script.elect(kB, {kB, kC});
  script[kB].leader()->change_members({"1"});
  script.talk({kB, kC});
  ASSERT_TRUE(script[kB].status().settled);

  ASSERT_TRUE(script.core(kC).log.erase());
  ASSERT_TRUE(write_blank(script.disk(kC), 0) && script.disk(kC).sync());
  script.restart(kC);
  script.restart_from(kB, old_disk);
  script.propose(kA, "X");
  script.wait({kA, kB, kC});
  EXPECT_FALSE(script.committed("X"));
  EXPECT_FALSE(script.leads(kA) || script.leads(kB));
}

TEST(Schedule, ARemovedLeaderWithTheBestLogStillStands) {
  Script script(3);
  script[kA].leader()->change_members({"1", "2"});
  script.talk({kA, kB, kC}, [](const Letter& letter) {
    return std::ranges::none_of(letter.message.append().entries(), [](const pb::Entry& entry) {
      return entry.has_members() && entry.members().outgoing().empty();
    });
  });
  ASSERT_FALSE(is_voter(script.core(kA).log.members(), "0"));

  for (const int i : {kA, kB, kC}) script.restart(i);
  script.wait({kA, kB, kC});
  EXPECT_TRUE(script.leads(kB) || script.leads(kC));
}

}  // namespace
}  // namespace cw::raft::test
