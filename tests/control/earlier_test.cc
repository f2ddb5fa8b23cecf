#include "control/earlier.h"

#include "control/news.h"
#include "tests/control/fixture.h"

namespace cw::control {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Earlier, H101_OnlyTheVerifierGetsThemAndNoGatewayAnyKey) {
  fleet::Started fleet({.servers = 6}, 1);
  const std::string first_key = fleet.state()->chain(1)->chain().key();
  for (int count = 0; count < 2; ++count) fleet.rotate_key(fleet::chain_spec(0, 0).name());
  fleet.world().run_for(5 * kSecond);
  const pb::ChainRecord& record = *fleet.state()->chain(1);
  const pb::ChainRecord& verifiers = *fleet.agent(record.verifier()).directory().find_chain(1);
  ASSERT_EQ(verifiers.earlier_size(), 2);
  EXPECT_EQ(verifiers.earlier(0).key(), first_key);
  const pb::ChainRecord& taps = *fleet.agent(record.chain().tagger().node()).directory().find_chain(1);
  EXPECT_EQ(taps.earlier_size(), 0);
  EXPECT_EQ(taps.chain().former_key(), first_key);
  pb::NodeSpec gateway;
  gateway.set_role(pb::NodeSpec::GATEWAY);
  EXPECT_THAT(news_for(*fleet.state(), gateway, 0).SerializeAsString(), Not(HasSubstr(first_key)));
}

TEST(Earlier, N2604_AVerifierThatHearsLateLearnsWhenEachChangeWasMade) {
  fleet::Started fleet({.servers = 6}, 1);
  const Nanos made = fleet.world().now();
  for (int count = 0; count < 2; ++count) fleet.rotate_key(fleet::chain_spec(0, 0).name());
  for (const std::string& ledger : fleet.ledgers()) fleet.process(ledger).step_wall(5 * kSecond);
  fleet.world().run_for(5 * kSecond);
  fleet.drain(fleet.state()->chain(1)->verifier());
  fleet.world().run_for(10 * kSecond);
  const std::string heir = fleet.state()->chain(1)->verifier();
  const Nanos then = fleet.process(heir).now() - (fleet.world().now() - made);
  const pb::ChainRecord& record = *fleet.agent(heir).directory().find_chain(1);
  for (const pb::Chain& chain : {record.earlier(1), record.chain()}) {
    EXPECT_NEAR(chain.made().after() - then, -300 * kMillisecond, 350 * kMillisecond);
    EXPECT_NEAR(chain.made().by() - then, 100 * kMillisecond, 110 * kMillisecond);
  }
}

TEST(Earlier, H202_ATapThatHasLeftHearsWhoMayReadItsLogs) {
  fleet::Started fleet({.servers = 6}, 0);
  pb::ChainSpec spec = fleet::watched(fleet::chain_spec(0, 0));
  ASSERT_TRUE(fleet.apply(spec));
  fleet.world().run_for(5 * kSecond);
  const Directory& leaver = fleet.agent(spec.functions(0).witness()).directory();
  spec.mutable_functions()->DeleteSubrange(0, 1);
  ASSERT_TRUE(fleet.apply(spec));
  const std::string first = fleet.state()->chain(1)->verifier();
  fleet.drain(first);
  fleet.world().run_for(10 * kSecond);
  EXPECT_EQ(leaver.find_chain(1), nullptr);
  ASSERT_NE(leaver.reader_of(1), nullptr);
  EXPECT_NE(*leaver.reader_of(1), first);
  EXPECT_EQ(*leaver.reader_of(1), fleet.state()->chain(1)->verifier());
}

TEST(Earlier, N3380_SoDoesItsNextProcess) {
  fleet::Started fleet({.servers = 6}, 0);
  pb::ChainSpec spec = fleet::watched(fleet::chain_spec(0, 0));
  ASSERT_TRUE(fleet.apply(spec));
  fleet.world().run_for(5 * kSecond);
  const std::string leaver = spec.functions(0).witness();
  spec.mutable_functions()->DeleteSubrange(0, 1);
  ASSERT_TRUE(fleet.apply(spec));
  fleet.world().run_for(2 * kSecond);
  fleet.process(leaver).restart();
  EXPECT_TRUE(fleet.agent(leaver).directory().left().contains(1));
  fleet.drain(fleet.state()->chain(1)->verifier());
  fleet.world().run_for(10 * kSecond);
  ASSERT_NE(fleet.agent(leaver).directory().reader_of(1), nullptr);
  EXPECT_EQ(*fleet.agent(leaver).directory().reader_of(1), fleet.state()->chain(1)->verifier());
}

class NewKeys : public testing::Test {
 protected:
  NewKeys() { record.mutable_chain()->set_key("first"); }

  std::string former_key_after(const std::string& key, Nanos time, uint64_t assignment = 0) {
    const pb::ChainRecord old = record;
    record.mutable_chain()->set_version(old.chain().version() + 1);
    record.mutable_chain()->set_key(key);
    record.set_assignment(assignment);
    keep_earlier(old, record, time);
    return record.chain().former_key();
  }

  pb::ChainRecord record;
};

TEST_F(NewKeys, H1115_KeepTheFormerOneWhileTheyOverlap) {
  EXPECT_EQ(former_key_after("second", 100 * kSecond), "first");
  EXPECT_EQ(former_key_after("third", 130 * kSecond), "first");
  EXPECT_EQ(former_key_after("fourth", 166 * kSecond), "third");
}

TEST_F(NewKeys, LeaveALimitedHistory) {
  for (int count = 0; count < 3 * kMostEarlier; ++count) former_key_after(std::to_string(count), 0);
  EXPECT_EQ(record.earlier_size(), 2 * kMostEarlier);
  EXPECT_EQ(record.earlier().rbegin()->version() + 1, record.chain().version());
}

TEST_F(NewKeys, LeaveNoneAfterVerdictsWereLost) {
  former_key_after("second", 0);
  EXPECT_EQ(former_key_after("third", 0, 1), "");
  EXPECT_EQ(record.earlier_size(), 0);
}

}  // namespace
}  // namespace cw::control
