#include "setup/recovery/backup.h"

#include <list>

#include "os/temp_folder.h"
#include "raft/layout.h"
#include "raft/snapshot.h"
#include "setup/recovery/salvage.h"
#include "store/rocks_store.h"
#include "tests/ledger/fixture.h"

namespace cw::node {
namespace {

using ledger::test::Ledger;
using ledger::test::rows_of;

class IncrementalBackup : public testing::Test {
 protected:
  // Two chains get a verdict a second, and a new flow every ten.
  void run(Ledger& ledger, int seconds, Nanos retention = 0, uint32_t packets = 25) {
    for (int i = 0; i < seconds; ++i) {
      const uint64_t second = ledger.machine().chain(1).next_sequence();
      ledger.set_time(second * kSecond, ledger::test::kStart + second * kSecond);
      Verdict verdict = ledger::test::clean(kFirstOwnFlow + second / 10, second % 10);
      verdict.connection = ledger::test::connection_of(second / 10);
      verdict.packets = packets;
      for (const ChainId chain : {1, 2}) ledger.append({verdict}, chain);
      ledger.tick(0, retention);
    }
  }

  // Group 0 is empty, and group 1 is the ledger.
  const Backup& take(Ledger& ledger, const Backup* base = nullptr) {
    raft::MemoryStore store;
    raft::SavedState state(store, 1);
    raft::Batch rows = state.new_changes();
    for (const auto& [key, value] : rows_of(ledger.store())) rows.put(key, value);
    EXPECT_TRUE(store.write(rows));
    raft::SnapshotSender sender(0, state, raft::Log(store, 1, {}), chunk_bytes_,
                                base == nullptr ? std::vector<raft::pb::Range>() : base->groups.at(1).held);

    const auto path = folder_.path() / std::to_string(readers_.size());
    BackupWriter file;
    EXPECT_TRUE(file.open(path, 1, base == nullptr ? "" : base->label.sum));
    raft::pb::Chunk chunk;
    chunk.set_last(true);
    EXPECT_TRUE(file.add(0, chunk));
    do {
      chunk.Clear();
      EXPECT_TRUE(sender.write_chunk(chunk));
      chunk.mutable_position()->set_index(readers_.size());
      EXPECT_TRUE(file.add(1, chunk));
      raft::pb::ChunkAck ack;
      ack.set_number(chunk.number());
      sender.on_ack(ack);
    } while (!chunk.last());
    EXPECT_TRUE(file.finish() && readers_.emplace_back().open(path));
    return backups_.emplace_back(*Backup::check(readers_.back()));
  }

  static Result<std::map<std::string, std::string>> restore(const std::vector<const Backup*>& backups) {
    Salvage salvage;
    for (const Backup* backup : backups) EXPECT_TRUE(salvage.add_backup(*backup->reader));
    raft::MemoryStore rows;
    Status read = salvage.choose();
    if (read) read = salvage.read([&](raft::GroupId, const auto& chunk) { return put_rows(chunk, rows); });
    if (!read) return read.error();
    if (!salvage.doubts().empty()) return Error{Code::kConflict, salvage.doubts().front()};
    return rows_of(rows);
  }

  static size_t size_of(const Backup& backup) { return std::filesystem::file_size(backup.reader->name()); }

  io::TempFolder folder_;
  size_t chunk_bytes_ = 100;
  std::list<BackupReader> readers_;
  std::list<Backup> backups_;
};

TEST_F(IncrementalBackup, GivesBackEveryRowAndNoneThatHasExpired) {
  for (const size_t bytes : {1, 100, 20'000, 1'000'000}) {
    chunk_bytes_ = bytes;
    Ledger ledger;
    run(ledger, 300);
    std::vector<const Backup*> all{&take(ledger)};
    for (const auto& [seconds, retention] :
         {std::pair(30, 0), {0, 0}, {7, 200}, {50, 100}, {200, 60}, {5, 0}}) {
      run(ledger, seconds, retention * kSecond);
      all.insert(all.begin(), &take(ledger, all.front()));
      ASSERT_EQ(*restore(all), rows_of(ledger.store())) << bytes << " " << all.size();
    }
  }
}

TEST_F(IncrementalBackup, LeavesOutTheOldVerdictsAndNeedsEachBase) {
  chunk_bytes_ = 1 << 20;
  Ledger ledger;
  run(ledger, 2000);
  const Backup& whole = take(ledger);
  run(ledger, 20);
  const Backup& second = take(ledger, &whole);
  run(ledger, 20);
  const Backup& third = take(ledger, &second);
  EXPECT_LT(size_of(third), size_of(whole) / 2);
  EXPECT_THAT(restore({&whole, &third}).error().message, testing::HasSubstr("has only what was new"));
  EXPECT_FALSE(restore({&second, &third}));
}

TEST_F(IncrementalBackup, TakesNothingFromABaseWithAnotherHistory) {
  Ledger lost;
  run(lost, 100);
  const Backup& base = take(lost);
  Ledger ledger;
  run(ledger, 50);
  run(ledger, 100, 0, 26);
  EXPECT_EQ(*restore({&base, &take(ledger, &base)}), rows_of(ledger.store()));
}

// Retention erased the first verdicts before the base was taken, and a restore has brought them back.
TEST_F(IncrementalBackup, H502_LeavesOutOnlyWhatItsBaseHas) {
  Ledger ledger;
  run(ledger, 300);
  Ledger expired;
  run(expired, 300);
  expired.tick(0, 100 * kSecond);
  ASSERT_GT(expired.machine().chain(1).head().oldest_sequence(), 0);
  const Backup& base = take(expired);
  EXPECT_EQ(*restore({&base, &take(ledger, &base)}), rows_of(ledger.store()));

  Backup as_released = base;
  for (raft::pb::Range& range : as_released.groups[1].held)
    range.set_begin(std::string(ledger::list_of(range.begin())));
  EXPECT_THAT(restore({&base, &take(ledger, &as_released)}).error().message,
              testing::HasSubstr("left out old"));
}

class Copies : public IncrementalBackup {
 protected:
  // A stopped node's store with one group. Its log has one more command, if that is given.
  void add_store(const std::string& name, const raft::View& rows, raft::Term term,
                 const std::string& command = {}) {
    {
      const auto store = io::open_rocks_store(folder_.path() / name);
      raft::SavedState state(**store, group_);
      raft::Batch all = state.new_changes();
      for (const auto& [key, value] : rows_of(rows)) all.put(key, value);
      raft::pb::Position position;
      position.set_term(term);
      position.set_index(1);
      raft::Log log(**store, group_, {});
      state.restart_at(position, all, log);
      raft::pb::Entry entry;
      entry.set_term(term);
      entry.set_command(command);
      log.put(2, entry);
      log.set_term(term);
      raft::Batch label;
      if (incarnation_ != 0) label.put("i", raft::layout::number(incarnation_));
      ASSERT_TRUE((*store)->write(label) && (*store)->sync());
    }
    ASSERT_TRUE(salvage_.add_store(folder_.path() / name));
  }

  void add_backup(Ledger& ledger) { ASSERT_TRUE(salvage_.add_backup(*take(ledger).reader)); }

  std::string taken() {
    EXPECT_TRUE(salvage_.choose());
    return std::filesystem::path(salvage_.source_of(group_)).filename();
  }

  static std::string append_of(Ledger& ledger, uint64_t flow) {
    return ledger.append_command({ledger::test::clean(flow, 0)}, 1).SerializeAsString();
  }

  raft::GroupId group_ = 1;
  uint64_t incarnation_ = 0;
  Salvage salvage_;
  Ledger ledger_;
};

TEST_F(Copies, H501_AnOldStoreWinsNothingByALaterTerm) {
  run(ledger_, 50);
  add_store("sunday", ledger_.store(), 9);
  run(ledger_, 400);
  add_backup(ledger_);
  EXPECT_EQ(taken(), "0");
  EXPECT_THAT(salvage_.doubts(), testing::IsEmpty());
}

TEST_F(Copies, N2363_AnOldStoreDoesNotWinOverAnAcknowledgement) {
  ledger_.append({ledger::test::tampered(2, 0)}, 1);
  add_store("sunday", ledger_.store(), 9);
  pb::LedgerCommand command;
  command.set_format(ledger::kFormat);
  command.mutable_acknowledge()->set_chain(1);
  command.mutable_acknowledge()->set_id(7);
  ASSERT_TRUE(ledger_.apply(command).writes().empty());
  add_backup(ledger_);
  EXPECT_EQ(taken(), "0");
  EXPECT_THAT(salvage_.doubts(), testing::IsEmpty());
}

TEST_F(Copies, H501_TwoHistoriesConflictHoweverLongEitherIs) {
  Ledger other;
  run(other, 50);
  run(other, 400, 0, 26);
  add_store("other", other.store(), 9);
  run(ledger_, 60);
  add_backup(ledger_);
  EXPECT_EQ(taken(), "other");
  EXPECT_THAT(salvage_.doubts(), testing::ElementsAre(testing::HasSubstr("lacks verdict 59 of chain 1")));
}

TEST_F(Copies, H501_GroupZeroGoesByItsTrails) {
  group_ = 0;
  control::ClusterState state;
  raft::MemoryStore rows;
  for (const auto& [day, term] : {std::pair("sunday", 9), {"monday", 2}}) {
    pb::AuditEntry entry;
    entry.set_time(day);
    state.add_to_trail("", entry);
    raft::Batch changes;
    state.flush(changes);
    ASSERT_TRUE(rows.write(changes));
    add_store(day, rows, term);
  }
  EXPECT_EQ(taken(), "monday");
  EXPECT_THAT(salvage_.doubts(), testing::IsEmpty());
}

TEST_F(Copies, N2644_AChangeThatOnlyAnEarlierIncarnationHasIsAConflict) {
  group_ = 0;
  for (const char* change : {"add_tenant", "restore"}) {
    control::ClusterState state;
    raft::MemoryStore rows;
    pb::AuditEntry entry;
    entry.set_time(change);
    pb::ClusterSettings settings;
    if (incarnation_ != 0) settings.add_restores()->set_stamp(incarnation_);
    state.put(settings);
    state.add_to_trail("", entry);
    raft::Batch changes;
    state.flush(changes);
    ASSERT_TRUE(rows.write(changes));
    add_store(change, rows, 2);
    incarnation_ = uint64_t{1} << 50;
  }
  EXPECT_EQ(taken(), "restore");
  EXPECT_THAT(salvage_.doubts(), testing::ElementsAre(testing::HasSubstr("lacks change")));
}

TEST_F(Copies, ALogCountsForItsOwnCopyAndAgainstNoOther) {
  run(ledger_, 50);
  add_store("deposed", ledger_.store(), 2, append_of(ledger_, 70));
  const std::string confirmed = append_of(ledger_, 71);
  add_store("follower", ledger_.store(), 4, confirmed);
  ledger_.apply(*parse_message<pb::LedgerCommand>(confirmed));
  add_store("leader", ledger_.store(), 3);
  EXPECT_EQ(taken(), "follower");
  EXPECT_THAT(salvage_.doubts(), testing::IsEmpty());
}

TEST_F(Copies, WhatHasExpiredIsNoConflict) {
  run(ledger_, 50);
  add_backup(ledger_);
  run(ledger_, 400, 60 * kSecond);
  add_store("later", ledger_.store(), 2);
  EXPECT_EQ(taken(), "later");
  EXPECT_THAT(salvage_.doubts(), testing::IsEmpty());
}

}  // namespace
}  // namespace cw::node
