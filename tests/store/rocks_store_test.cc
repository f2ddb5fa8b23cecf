#include "store/rocks_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "lab/sim/dice.h"
#include "os/files.h"
#include "tests/store/small_disk.h"

namespace cw::io {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Random, so that it does not shrink on disk.
std::string noise(uint64_t seed, size_t size) {
  sim::Dice dice(seed);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(dice.next());
  return bytes;
}

Status save(raft::Store& store, std::string_view key, std::string value) {
  raft::Batch batch;
  batch.put(key, std::move(value));
  const Status written = store.write(batch);
  return written ? store.sync() : written;
}

class RocksStoreTest : public testing::Test {
 protected:
  std::unique_ptr<raft::Store> open() { return std::move(*open_rocks_store(path)); }

  fs::path largest_file(std::string_view ending) {
    fs::path largest;
    for (const auto& file : fs::directory_iterator(path)) {
      if (file.path().extension() != ending) continue;
      if (largest.empty() || file.file_size() > fs::file_size(largest)) largest = file;
    }
    return largest;
  }

  TempFolder folder;
  fs::path path = folder.path() / "store";
};

TEST_F(RocksStoreTest, RefusesAnotherFormatAndLeavesItAlone) {
  ASSERT_TRUE(save(*open(), "#format", "99"));
  EXPECT_THAT(open_rocks_store(path).error().message, HasSubstr("has format 99"));
  EXPECT_THAT(open_rocks_store(path).error().message, HasSubstr("has format 99"));
}

TEST_F(RocksStoreTest, RefusesAFolderThatIsInUse) {
  const auto first = open();
  EXPECT_THAT(open_rocks_store(path).error().message, HasSubstr("lock"));
}

TEST_F(RocksStoreTest, SetsACorruptDatabaseAside) {
  ASSERT_TRUE(save(*open(), "key", "value"));
  ASSERT_TRUE(write_file(path / "CURRENT", "nonsense"));
  EXPECT_EQ(*open()->get("key"), std::nullopt);
  EXPECT_TRUE(fs::exists(folder.path() / "store.corrupt" / "CURRENT"));
}

TEST_F(RocksStoreTest, SetsADatabaseWithAMissingFileAside) {
  for (const char* ending : {".sst", ""}) {
    ASSERT_TRUE(save(*open(), "key", "value"));
    open();
    ASSERT_TRUE(fs::remove(*ending != 0 ? largest_file(ending) : path / "CURRENT"));
    fs::remove_all(folder.path() / "store.corrupt");
    const auto store = open_rocks_store(path);
    ASSERT_TRUE(store) << store.error().message;
    EXPECT_EQ(*(*store)->get("key"), std::nullopt);
    EXPECT_TRUE(fs::exists(folder.path() / "store.corrupt"));
  }
}

TEST_F(RocksStoreTest, KeepsTheWritesBeforeATornOne) {
  {
    const auto store = open();
    ASSERT_TRUE(save(*store, "whole", "value"));
    ASSERT_TRUE(save(*store, "torn", noise(1, 1000)));
  }
  const fs::path log = largest_file(".log");
  fs::resize_file(log, fs::file_size(log) - 500);
  const auto store = open();
  EXPECT_EQ(*store->get("whole"), "value");
  EXPECT_EQ(*store->get("torn"), std::nullopt);
}

void fill_and_free(const fs::path& disk) {
  constexpr size_t kValueBytes = 100'000;
  ASSERT_TRUE(write_file(disk / "ballast", std::string(12 << 20, 'x')));
  auto store = std::move(*open_rocks_store(disk / "store"));
  int saved = 0;
  while (save(*store, std::to_string(saved), noise(saved, kValueBytes))) ++saved;
  EXPECT_GT(saved, 0);
  EXPECT_EQ(store->failure().error().code, Code::kLimit);
  EXPECT_EQ(store->reopen().error().code, Code::kLimit);
  store.reset();
  store = std::move(*open_rocks_store(disk / "store"));
  EXPECT_EQ(store->failure().error().code, Code::kLimit);

  // Another program takes the last byte.
  std::ofstream(disk / "ballast", std::ios::app) << std::string(16 << 20, 'x');
  EXPECT_EQ((*open_rocks_store(disk / "new"))->failure().error().code, Code::kLimit);
  EXPECT_EQ(store->reopen().error().code, Code::kLimit);

  fs::remove(disk / "ballast");
  ASSERT_TRUE(store->reopen());
  for (int i = 0; i < saved; ++i) ASSERT_TRUE(*store->get(std::to_string(i)) == noise(i, kValueBytes)) << i;
  EXPECT_TRUE(save(*store, "more", "value"));
}

// A ledger syncs on one thread while it goes on writing on another.
void fill_while_syncing(const fs::path& disk) {
  for (int round = 0; round < 40; ++round) {
    for (const fs::path& old : fs::directory_iterator(disk)) fs::remove_all(old);
    std::ofstream(disk / "ballast") << std::string(15 << 20, 'x');
    const std::unique_ptr<raft::Store> store = std::move(*open_rocks_store(disk / "store"));
    const std::jthread syncer([&] {
      while (store->sync()) std::this_thread::yield();
    });
    raft::Batch batch;
    batch.put("key", std::string(100, 'x'));
    while (store->write(batch)) {
    }
    EXPECT_EQ(store->failure().error().code, Code::kLimit);
  }
}

// A ledger takes verdicts until the disk is down to its reserve, and must then still write and erase.
void fill_to_the_reserve(const fs::path& disk) {
  const std::unique_ptr<raft::Store> store = std::move(*open_rocks_store(disk / "store"));
  const uint64_t capacity = fs::space(disk).capacity;
  for (int row = 0; fs::space(disk).available > disk_reserve(capacity, bytes_of(*store)); ++row)
    ASSERT_TRUE(save(*store, fmt::format("v{}/{:08}", row % 7, row), noise(row, 500)));
  for (int round = 0; round < 20; ++round) {
    reclaim_room(*store);
    for (int i = 0; i < 50; ++i) ASSERT_TRUE(save(*store, "settings", noise(i, 500))) << round;
  }
  ASSERT_TRUE(store->reopen());
  raft::Batch expiry;
  expiry.erase_range("v", "w");
  ASSERT_TRUE(store->write(expiry));
  while (fs::space(disk).available < capacity * 3 / 4) {
    reclaim_room(*store);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    ASSERT_TRUE(save(*store, "settings", ""));
  }
}

TEST_F(RocksStoreTest, LosesNothingOnAFullDisk) {
  with_small_disk([](const fs::path& disk) {
    fill_and_free(disk);
    fill_while_syncing(disk);
  });
}

TEST_F(RocksStoreTest, H509_WritesAndErasesWithinItsReserve) { with_small_disk(fill_to_the_reserve); }

}  // namespace
}  // namespace cw::io
