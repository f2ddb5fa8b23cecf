#include "control/change_archive.h"

#include <gmock/gmock.h>

#include "control/limits.h"
#include "raft/memory_store.h"

namespace cw::control::archive_test {
namespace {

using testing::ElementsAre;

constexpr Nanos kDay = 86'400 * kSecond;

class ChangeArchive : public testing::Test {
 protected:
  ChangeArchive() {
    for (const ChainId id : {1, 2}) {
      pb::ChainRecord record;
      record.mutable_chain()->set_id(id);
      record.mutable_chain()->add_functions()->set_name("fw");
      state_.put(record);
    }
  }

  // Returns its revision.
  uint64_t change(ChainId id, bool may_send = false) {
    pb::ControlCommand command;
    command.set_edition(edition_);
    command.set_time(wall_);
    pb::ControlResult unused;
    pb::ChainRecord record = *state_.chain(id);
    record.mutable_chain()->mutable_functions(0)->set_may_send(may_send);
    note_change({state_, command, unused}, record, "changed");
    state_.put(record);
    raft::Batch rows;
    state_.flush(rows);
    EXPECT_TRUE(store_.write(rows));
    return state_.revision();
  }

  void fill_record() {
    for (int i = 0; i < kMaxHistory; ++i) change(1);
  }

  void set_day(int day, Nanos retention) {
    pb::ClusterSettings settings;
    settings.set_certificate_time(day * kDay);
    settings.set_retention(retention);
    settings.set_history(10 * kDay);
    state_.put(settings);
  }

  std::vector<uint64_t> archived(bool newest = false, uint32_t limit = 7) {
    pb::ChangeQuery query;
    query.set_until(kForever);
    query.set_newest(newest);
    query.set_limit(limit);
    std::vector<uint64_t> revisions;
    for (uint64_t through = state_.revision();;) {
      for (const ChainId id : {1, 2}) (*query.mutable_through())[id] = through;
      const pb::ChangeList list = *read_changes(store_, query);
      EXPECT_LE(list.changes_size(), limit);
      for (const auto& each : list.changes()) revisions.push_back(each.change().revision());
      if (!list.has_reached()) return revisions;
      newest ? void(through = list.reached() - 1) : query.set_after(list.reached());
    }
  }

  ClusterState state_;
  raft::MemoryStore store_;
  uint32_t edition_ = kEditionOfArchivedChanges;
  Nanos wall_ = 0;
};

TEST_F(ChangeArchive, P4_HasEveryChangeThatLeftARecordInPagesBothWays) {
  std::vector<uint64_t> all;
  all.reserve(500);
  for (int i = 0; i < 500; ++i) all.push_back(change(1 + i % 2));
  all.resize(all.size() - size_t{2} * kMaxHistory);
  EXPECT_EQ(state_.chain(1)->history_size(), kMaxHistory);
  EXPECT_FALSE(state_.chain(1)->has_last_dropped());
  EXPECT_EQ(archived(), all);
  std::ranges::reverse(all);
  EXPECT_EQ(archived(/*newest=*/true), all);
  EXPECT_TRUE(ClusterState().load(store_));
}

TEST_F(ChangeArchive, KnowsThePermissionsBeforeEachChange) {
  for (const bool may_send : {true, true, false}) change(1, may_send);
  const auto& history = state_.chain(1)->history();
  EXPECT_THAT(history[0].before().list(), ElementsAre());
  EXPECT_THAT(history[2].before().list(), ElementsAre("fw: may_send"));
  EXPECT_TRUE(history[0].of_permissions() && !history[1].of_permissions() && history[2].of_permissions());
}

TEST(Permitted, N4633_NamesWhatLetsPacketsPassAFunctionOrExcusesALink) {
  pb::Chain chain;
  chain.add_select("udp");
  chain.set_exit_switched(true);
  pb::Function& function = *chain.add_functions();
  function.set_name("fw");
  function.set_routed(true);
  function.add_select("not udp port 53");
  EXPECT_THAT(permitted_by(chain).list(),
              ElementsAre("fw: routed, select 'not udp port 53'", "the links: exit_switched, select 'udp'"));
}

TEST_F(ChangeArchive, ExpiresByAgeWhateverTheWallClockSays) {
  set_day(1, kDay);
  const uint64_t first = change(1);
  fill_record();
  wall_ = 1000 * kDay;
  set_day(10, kDay);
  change(1);
  EXPECT_EQ(archived().front(), first);
  set_day(11, kDay);
  change(1);
  EXPECT_THAT(archived(), ElementsAre(first + 1, first + 2));
  EXPECT_EQ(state_.chain(1)->last_dropped().revision(), first);
}

TEST_F(ChangeArchive, IsKeptForGoodWithNoRetentionTime) {
  set_day(1, 0);
  const uint64_t first = change(1);
  fill_record();
  set_day(10'000, 0);
  change(1);
  EXPECT_EQ(archived().front(), first);
}

TEST_F(ChangeArchive, H706_AnEarlierReleasesCommandsDropTheOldestAndSaySo) {
  edition_ = kEditionOfArchivedChanges - 1;
  const uint64_t first = change(1);
  fill_record();
  EXPECT_EQ(state_.chain(1)->last_dropped().revision(), first);
  EXPECT_THAT(archived(), ElementsAre());
}

}  // namespace
}  // namespace cw::control::archive_test
