#include "raft/members.h"

#include <gmock/gmock.h>

#include <map>

namespace cw::raft {
namespace {

using testing::ElementsAre;

// Each letter is an address.
pb::Members make_members(std::string_view voters, std::string_view outgoing = "") {
  pb::Members members;
  for (const char voter : voters) members.add_voters(std::string(1, voter));
  for (const char voter : outgoing) members.add_outgoing(std::string(1, voter));
  return members;
}

bool has_quorum(const pb::Members& members, std::string_view trusted, std::string_view recovering,
                std::string_view blank = "", std::string_view off_roll = "") {
  return quorum_value(members, [&](const Address& address) {
           const auto in = [&](std::string_view list) {
             return list.find(address) != std::string_view::npos;
           };
           return Claim{in(trusted) || in(recovering) || in(blank), !in(trusted), in(blank), !in(off_roll)};
         }) > 0;
}

TEST(Quorum, IsAMajorityThatIsNotRecovering) {
  EXPECT_TRUE(has_quorum(make_members("abcde"), "abc", ""));
  EXPECT_FALSE(has_quorum(make_members("abcde"), "ab", "cd"));
  EXPECT_FALSE(has_quorum(make_members("abcd"), "ab", ""));
}

TEST(Quorum, OrElseEveryVoter) {
  EXPECT_TRUE(has_quorum(make_members("abcde"), "", "abcde"));
  EXPECT_TRUE(has_quorum(make_members("a"), "", "a"));
  EXPECT_FALSE(has_quorum(make_members("abcde"), "", "abcd"));
}

TEST(Quorum, OfEveryVoterNeedsTheRecoveringOnesOnTheRoll) {
  EXPECT_FALSE(has_quorum(make_members("abcde"), "ab", "cde", "", "e"));
  EXPECT_TRUE(has_quorum(make_members("abcde"), "ab", "cde", "", "ab"));
}

TEST(Quorum, HasAtMostAMinorityOfBlankVoters) {
  EXPECT_TRUE(has_quorum(make_members("abcde"), "", "abc", "de"));
  EXPECT_FALSE(has_quorum(make_members("abcde"), "", "ab", "cde"));
}

TEST(Quorum, IgnoresStrangersAndNeedsMembers) {
  EXPECT_FALSE(has_quorum(make_members("abc"), "axy", ""));
  EXPECT_FALSE(has_quorum(make_members(""), "abc", ""));
}

TEST(Quorum, NeedsBothListsDuringAChange) {
  EXPECT_FALSE(has_quorum(make_members("cde", "abc"), "ab", ""));
  EXPECT_FALSE(has_quorum(make_members("cde", "abc"), "de", ""));
  EXPECT_TRUE(has_quorum(make_members("cde", "abc"), "bcd", ""));
}

TEST(Quorum, ReachesTheMiddleValueOfThoseThatCount) {
  std::map<Address, Claim> claims{
      {"a", {9, false}}, {"b", {8, true}}, {"c", {7, false}}, {"d", {5, false}}, {"e", {2, false}}};
  EXPECT_EQ(quorum_value(make_members("abcde"), [&](const Address& address) { return claims[address]; }), 5);
}

TEST(NextMembers, GoesThroughLearnersAndBothLists) {
  const Addresses target{"b", "c", "d"};
  const auto all_ready = [](const Address&) { return true; };
  const pb::Members learning = *next_members(make_members("abc"), target, all_ready);
  EXPECT_THAT(learning.learners(), ElementsAre("d"));
  EXPECT_FALSE(next_members(learning, target, [](const Address& address) { return address != "d"; }));

  const pb::Members both = *next_members(learning, target, all_ready);
  EXPECT_THAT(both.outgoing(), ElementsAre("a", "b", "c"));
  const pb::Members last = *next_members(both, {}, all_ready);
  EXPECT_EQ(all_members(last), target);
  EXPECT_FALSE(next_members(last, target, all_ready));
}

TEST(NextMembers, DoesNotShrinkToAListWithoutAReadyMajority) {
  EXPECT_FALSE(
      next_members(make_members("abcde"), {"a", "d", "e"}, [](const Address& at) { return at < "d"; }));
}

}  // namespace
}  // namespace cw::raft
