// Whether every reader hears of what a restore has lost.

#include "base/text.h"
#include "gateway/tenant/lost_time.h"
#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::Contains;

class LostVerdicts : public testing::Test, public Cluster {
 protected:
  static Verdict gap(Reason reason, Nanos first, Nanos last) {
    return {.log = kLog, .first_time = first, .last_time = last, .reason = reason, .open_ended = true};
  }
};

TEST_F(LostVerdicts, AreToldToAStreamWhateverItsFilter) {
  save(kWeb, {clean(2, 0)});
  const std::string path = "/v1/chains/web/verdicts?verdict=tampered&follow=true";
  std::vector streams{send(path)};
  world.run_for(2 * kSecond);
  save(kWeb, {gap(Reason::kVerdictsLost, kStart, kStart + kSecond)});
  world.run_for(2 * kSecond);
  for (const char* start : {"", "&cursor=1.1", "&last=5"}) streams.push_back(send(path + start));
  world.run_for(2 * kSecond);
  for (const auto& stream : streams) {
    const std::vector<Json> told = column(column(stream->lines_with("status"), "status"), "lost_chains");
    EXPECT_THAT(told, Contains(Json::array({"web"})).Times(1));
  }
}

TEST_F(LostVerdicts, MayBeOfAnyLaterTimeUntilTheTaggerIsHeardFrom) {
  complete_at[kWeb] = [](Nanos) { return kLongAgo; };
  save(kWeb, {gap(Reason::kVerdictsLost, kStart, kStart)});
  const std::string path = "/v1/chains/web/verdicts?since=" + format_time(kStart + 300 * kSecond);
  EXPECT_EQ(get(path)->body["lost"], true);
  save(kWeb, {gap(Reason::kSettingsChanged, kStart, kStart + kSecond)});
  EXPECT_FALSE(get(path)->body.contains("lost"));
}

constexpr uint64_t kStamp = 1 << 30;

// Chain 1 was replaced by 2, and both were removed, before the backup. 3 was live, and 100 came after.
class LostTimes : public testing::Test {
 protected:
  LostTimes() {
    for (const ChainId id : {1, 2, 3, 100}) {
      pb::ChainRecord& record = *update_.add_chains();
      record.mutable_chain()->set_id(id);
      record.mutable_chain()->set_name(id <= 2 ? "old" : std::to_string(id));
      record.set_retired(id <= 2);
      record.set_assignment(id == 3 ? kStamp + 1 : 1);
    }
  }

  void restore() {
    pb::Restore& restore = *update_.mutable_settings()->add_restores();
    restore.set_stamp(kStamp);
    restore.set_lost_from(10 * kSecond);
    restore.set_lost_until(20 * kSecond);
    restore.set_last_chain(3);
    restore.set_first_chain(100);
    directory_.apply(update_);
  }

  bool told(ChainId chain, uint64_t from = 0, uint64_t end = 5) {
    return tenant::untold_loss(directory_, chain, period_, from, end).reached;
  }

  pb::SyncUpdate update_;
  control::Directory directory_;
  pb::VerdictFilter period_;
};

TEST_F(LostTimes, LieAfterTheEndOfAnEarlierListUntilItHasItsRecordOrAnHeir) {
  restore();
  EXPECT_TRUE(told(2) && told(3));
  EXPECT_FALSE(told(1) || told(3, 0, kStamp + 2));
}

TEST_F(LostTimes, LieBeforeTheStartOfALaterList) {
  restore();
  EXPECT_TRUE(told(100));
  EXPECT_FALSE(told(100, 1));
}

TEST_F(LostTimes, ConcernOnlyThePeriodsThatReachThem) {
  restore();
  period_.set_until(9 * kSecond);
  EXPECT_FALSE(tenant::untold_loss(directory_, 2, period_, 0, 5).overlapped);
  period_.set_until(10 * kSecond);
  EXPECT_TRUE(tenant::untold_loss(directory_, 2, period_, 0, 5).overlapped);
  period_.set_since(21 * kSecond);
  EXPECT_FALSE(told(2) || told(100));
}

TEST_F(LostTimes, OfAnEarlierReleasesRestoreAreKnownByTheChainsThatItLost) {
  update_.mutable_settings()->set_restored_at(20 * kSecond);
  directory_.apply(update_);
  EXPECT_FALSE(told(100));
  pb::ChainRecord& lost = *update_.add_chains();
  lost.mutable_chain()->set_id(4);
  lost.set_lost(true);
  lost.mutable_was()->set_name("old");
  directory_.apply(update_);
  EXPECT_TRUE(told(2) && told(100));
  EXPECT_EQ(directory_.chains_known_through(), 4);
}

TEST_F(LostTimes, N2052_LieAfterAChainWhoseOnlyHeirWasStaged) {
  update_.mutable_chains(1)->mutable_chain()->set_staged(true);
  restore();
  EXPECT_TRUE(told(1));
}

}  // namespace
}  // namespace cw::node::test
