#include "raft/log.h"

#include <gmock/gmock.h>

#include "raft/layout.h"
#include "raft/memory_store.h"

namespace cw::raft {
namespace {

using testing::ElementsAre;

class LogTest : public testing::Test {
 protected:
  static constexpr Limits kLimits{.cache_bytes = 0, .trim_bytes = 1};

  void put(Index index, Term term, const std::string& command) {
    pb::Entry entry;
    entry.set_term(term);
    entry.set_command(command);
    log.put(index, std::move(entry));
  }

  void put_members(Index index, const std::string& voter) {
    pb::Entry entry;
    entry.mutable_members()->add_voters(voter);
    log.put(index, std::move(entry));
  }

  Log reloaded() {
    Log again(store, 1, kLimits);
    EXPECT_TRUE(again.load());
    return again;
  }

  static std::string commands(const Log& of) {
    std::string all;
    EXPECT_TRUE(
        of.read(of.base() + 1, of.last(), [&](Index, const pb::Entry& entry) { all += entry.command(); }));
    return all;
  }

  MemoryStore store;
  Log log{store, 1, kLimits};
};

TEST_F(LogTest, ReplacingAnEntryDropsAllAfterIt) {
  for (const Index index : {1, 2, 3}) put(index, 1, "a");
  put(2, 2, "b");
  EXPECT_EQ(commands(log), "ab");
  EXPECT_EQ(commands(reloaded()), "ab");
  EXPECT_TRUE(reloaded().holds(2, 2));
}

TEST_F(LogTest, ASyncCoversOnlyWhatCameBeforeIt) {
  put(1, 1, "a");
  log.sync_started();
  put(2, 1, "b");
  log.set_term(2);
  log.sync_finished();
  EXPECT_EQ(log.durable(), 1);
  EXPECT_FALSE(log.term_is_durable());
}

TEST_F(LogTest, AnEntryReplacedDuringOrAfterASyncIsNotDurable) {
  for (const Index index : {1, 2, 3}) put(index, 1, "a");
  log.sync_started();
  put(3, 2, "b");
  log.sync_finished();
  EXPECT_EQ(log.durable(), 2);
  put(2, 3, "c");
  EXPECT_EQ(log.durable(), 1);
}

TEST_F(LogTest, ASnapshotIsNotDurableUntilTheNextSync) {
  put(1, 1, "a");
  log.sync_started();
  pb::Position base;
  base.set_index(9);
  log.reset(base, Batch());
  log.sync_finished();
  EXPECT_EQ(log.durable(), 0);
  EXPECT_EQ(reloaded().last(), 9);
  EXPECT_EQ(store.size(), 1);
}

TEST_F(LogTest, ReplacingAChangeOfMembersUndoesIt) {
  put_members(1, "old");
  put_members(2, "new");
  put(2, 2, "a");
  EXPECT_THAT(log.members().voters(), ElementsAre("old"));
}

TEST_F(LogTest, TrimmingKeepsTheMembersAndAllThatIsNotApplied) {
  put_members(1, "voter");
  put(2, 4, "a");
  put(3, 5, "b");
  log.release(2, 3);
  EXPECT_EQ(commands(reloaded()), "b");
  EXPECT_EQ(reloaded().term_at(2), 4);
  EXPECT_THAT(reloaded().members().voters(), ElementsAre("voter"));
}

TEST_F(LogTest, EntriesThatHaveLeftMemoryAreReadFromTheStore) {
  put(1, 1, "a");
  put(2, 1, "b");
  log.release(1, 0);
  EXPECT_EQ(commands(log), "ab");
}

TEST_F(LogTest, ARunHoldsAtLeastOneEntry) {
  for (const Index index : {1, 2, 3}) put(index, 1, std::string(10'000, 'x'));
  EXPECT_EQ(log.end_of_run(1, 1), 1);
  EXPECT_EQ(log.end_of_run(1, 25'000), 2);
}

TEST_F(LogTest, AGapIsReportedAsDamage) {
  for (const Index index : {1, 2, 3}) put(index, 1, "a");
  Batch batch;
  batch.erase(layout::entry_key(1, 2));
  ASSERT_TRUE(store.write(batch));
  EXPECT_EQ(Log(store, 1, kLimits).load().error().message, "the log of group 1 is damaged at entry 2");
}

}  // namespace
}  // namespace cw::raft
