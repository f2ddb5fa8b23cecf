#include "setup/recovery/backup.h"

#include <list>

#include "os/temp_folder.h"
#include "raft/snapshot.h"
#include "setup/recovery/salvage.h"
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
    const Status read = salvage.read([&](raft::GroupId, const auto& chunk) { return put_rows(chunk, rows); });
    if (!read) return read.error();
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

}  // namespace
}  // namespace cw::node
