// Whatever happens to its files, a store opens with some first part of its writes, and never hides a failed
// read.

#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/wire.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "raft/layout.h"
#include "raft/log.h"
#include "store/rocks_store.h"

namespace cw::io {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr size_t kLogBlock = 32 << 10;

// A row's write then takes 1,024 bytes of the write-ahead log, so that some writes end where a block does.
constexpr size_t kValueBytes = 984;

std::string key_of(int row) { return fmt::format("k{:05}", row); }

void overwrite(const fs::path& file, size_t offset, std::string_view bytes) {
  std::fstream(file, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset)) << bytes;
}

class StoreDamage : public testing::Test {
 protected:
  std::unique_ptr<raft::Store> open() { return std::move(*open_rocks_store(path)); }

  void add_rows(raft::Store& store, int count) {
    for (; count > 0; --count) {
      raft::Batch batch;
      batch.put(key_of(rows++), std::string(kValueBytes, 'v'));
      ASSERT_TRUE(store.write(batch));
    }
    ASSERT_TRUE(store.sync());
  }

  // Two tables, and a log of several blocks. Each start moves the log's writes to a table.
  void fill() {
    for (const int count : {20, 20, 80}) add_rows(*open(), count);
  }

  // As the first format had it, with ten rows in each table, all of one level.
  void fill_as_released(int tables) {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, path, &opened).ok());
    const std::unique_ptr<rocksdb::DB> db(opened);
    ASSERT_TRUE(db->Put({}, "#format", "1").ok());
    while (rows < 10 * tables) {
      ASSERT_TRUE(db->Put({}, key_of(rows++), std::string(kValueBytes, 'v')).ok());
      if (rows % 10 == 0) {
        ASSERT_TRUE(db->CompactRange({}, nullptr, nullptr).ok());
      }
    }
  }

  std::vector<fs::path> files(std::string_view ending = {}) {
    std::set<fs::path> found;
    for (const fs::path& file : fs::directory_iterator(path)) {
      if (file.string().ends_with(ending)) found.insert(file);
    }
    return {found.begin(), found.end()};
  }

  // How many rows the store opens with, or -1 unless they are the first ones.
  int rows_kept() {
    const auto store = open_rocks_store(path);
    if (!store) ADD_FAILURE() << store.error().message;
    int kept = 0;
    const auto count = [&](std::string_view key, std::string_view value) {
      kept = key == key_of(kept) && value == std::string(kValueBytes, 'v') ? kept + 1 : -1;
      return kept > 0;
    };
    return store && (*store)->scan("k", "", count) ? kept : -1;
  }

  std::map<fs::path, std::string> contents() {
    std::map<fs::path, std::string> all;
    for (const fs::path& file : files()) all[file] = *read_file(file);
    return all;
  }

  // Whether a reader gets every row, or else is told why not.
  bool is_read_truly() {
    const auto copy = read_rocks_store(path);
    return !copy || !copy->damage.empty() || copy->store->get(key_of(rows - 1))->has_value();
  }

  bool set_aside() const { return fs::exists(fs::path(path) += ".corrupt"); }

  TempFolder folder;
  fs::path path = folder.path() / "store";
  int rows = 0;
};

struct Harm {
  std::string name;
  void (*apply)(const fs::path& file, size_t offset);
};

void PrintTo(const Harm& harm, std::ostream* out) { *out << harm.name; }

class EachHarm : public StoreDamage, public testing::WithParamInterface<Harm> {};

// The starts of a log's records, thinned, or else places all over the file.
std::set<size_t> places_in(const fs::path& file) {
  const std::string bytes = *read_file(file);
  std::set<size_t> places{0, bytes.size() / 3, bytes.size() / 2, bytes.size() - std::min(bytes.size(), 20UL)};
  const bool is_manifest = file.filename().string().starts_with("MANIFEST");
  if (!is_manifest && file.extension() != ".log") return places;
  for (size_t at = 0, count = 0; at + 7 <= bytes.size(); at += 7 + Reader(bytes.substr(at + 4, 2)).fixed(2)) {
    if (is_manifest || ++count % 20 == 0) places.insert(at);
  }
  return places;
}

TEST_P(EachHarm, H503_IsToldToAReaderWhoChangesNothing) {
  fill();
  const auto whole = contents();
  for (const auto& [file, bytes] : whole) {
    for (const size_t place : places_in(file)) {
      GetParam().apply(file, place);
      const auto harmed = contents();
      // A log that has only lost its end is what a crash leaves.
      const std::string left = harmed.contains(file) ? harmed.at(file) : "gone";
      const bool is_torn =
          file.extension() == ".log" && bytes.starts_with(left.substr(0, left.find_last_not_of('\0') + 1));
      EXPECT_TRUE(is_read_truly() || is_torn) << file.filename() << " at " << place;
      ASSERT_TRUE(contents() == harmed && !set_aside()) << file.filename() << " at " << place;
      ASSERT_TRUE(write_file(file, bytes, Sync::kNo));
    }
  }
}

TEST_F(StoreDamage, H1113_AReaderIsToldOfAnyBadBitInARecordsHeader) {
  add_rows(*open(), 8);
  const fs::path log = files(".log").front();
  const std::string bytes = *read_file(log);
  std::vector<size_t> records;
  for (size_t at = 0; at < bytes.size(); at += 7 + Reader(bytes.substr(at + 4, 2)).fixed(2))
    records.push_back(at);
  for (const size_t record : {records[4], records.back()}) {
    for (size_t bit = 0; bit < 64; ++bit) {
      const size_t at = record + bit / 8;
      overwrite(log, at, std::string(1, static_cast<char>(bytes[at] ^ (1 << bit % 8))));
      const auto copy = read_rocks_store(path);
      EXPECT_TRUE(!copy || !copy->damage.empty()) << record << " " << bit;
      overwrite(log, at, bytes.substr(at, 1));
    }
  }
}

TEST_F(StoreDamage, AnEndThatACrashLeftIsNoDamage) {
  fill();
  const fs::path log = files(".log").front();
  const size_t size = file_size(log);
  EXPECT_EQ(read_rocks_store(path)->damage, "");
  for (const size_t end : {size - 1, size - 500, 2 * kLogBlock + 4096, 2 * kLogBlock, kLogBlock + 3, 0UL}) {
    fs::resize_file(log, end);
    EXPECT_EQ(read_rocks_store(path)->damage, "") << end;
    if (end % 4096 == 0) fs::resize_file(log, size);
    EXPECT_EQ(read_rocks_store(path)->damage, "") << end;
  }
}

TEST_P(EachHarm, LeavesAFirstPartOfTheWritesWhicheverFileItHits) {
  fill();
  const fs::path whole = folder.path() / "whole";
  fs::copy(path, whole);
  for (const fs::path& file : files()) {
    for (const size_t place : places_in(whole / file.filename())) {
      fs::remove_all(path);
      fs::copy(whole, path);
      GetParam().apply(file, place);
      EXPECT_GE(rows_kept(), 0) << file.filename() << " at " << place;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    All, EachHarm,
    testing::Values(
        Harm{"LengthBitFlipped",
             [](const fs::path& file, size_t at) {
               const std::string bytes = *read_file(file) + std::string(8, 0);
               overwrite(file, at + 5, std::string(1, static_cast<char>(bytes[at + 5] ^ 0x10)));
             }},
        Harm{"HeaderZeroed", [](const fs::path& file, size_t at) { overwrite(file, at, std::string(7, 0)); }},
        Harm{"SectorZeroed",
             [](const fs::path& file, size_t at) { overwrite(file, at, std::string(4096, 0)); }},
        Harm{"Overwritten", [](const fs::path& file, size_t at) { overwrite(file, at, "some damage"); }},
        Harm{"CutOff", [](const fs::path& file, size_t at) { fs::resize_file(file, at); }},
        Harm{"Removed", [](const fs::path& file, size_t) { fs::remove(file); }}));

TEST_F(StoreDamage, AWholeStoreKeepsAllThroughManyStarts) {
  for (int start = 0; start < 12; ++start) add_rows(*open(), start % 3);
  EXPECT_EQ(rows_kept(), rows);
  EXPECT_FALSE(set_aside());
}

// It can happen to every replica at once, so it must not count as damage.
TEST_F(StoreDamage, APowerCutBetweenTwoLogsKeepsAllThatWasSynced) {
  fill();
  const fs::path old_log = files(".log").back();
  const std::string bytes = *read_file(old_log);
  ASSERT_EQ(bytes.size(), 80 * 1024);
  fs::resize_file(old_log, 10 * 1024);
  ASSERT_TRUE(write_file(path / "000099.log", bytes.substr(kLogBlock)));
  EXPECT_EQ(rows_kept(), 50);
  EXPECT_FALSE(set_aside());

  rows = 50;
  add_rows(*open(), 5);
  EXPECT_EQ(rows_kept(), 55);
}

TEST_F(StoreDamage, AFileThatTheDiskCannotReadSetsTheStoreAside) {
  fill();
  const fs::path log = files(".log").back();
  fs::remove(log);
  fs::create_symlink("/proc/self/mem", log);  // Reading its start gives EIO.
  EXPECT_EQ(rows_kept(), 0);
  EXPECT_TRUE(set_aside());
}

TEST_F(StoreDamage, AStoreOfTheFirstFormatOpensWhole) {
  fill_as_released(3);
  add_rows(*open(), 5);
  EXPECT_EQ(rows_kept(), 35);
  EXPECT_FALSE(set_aside());
}

TEST_F(StoreDamage, ADamagedBlockIsFoundAtTheStartWithoutBeingAskedFor) {
  fill();
  overwrite(files(".sst").back(), 100, "some damage");
  open();
  EXPECT_TRUE(set_aside());
}

TEST_F(StoreDamage, ABlockThatIsDamagedLaterIsFoundWithoutBeingAskedFor) {
  fill();
  const auto store = open();
  overwrite(files(".sst").back(), 100, "some damage");
  for (int waits = 0; waits < 1200 && store->failure(); ++waits)
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_FALSE(store->failure());
}

TEST_F(StoreDamage, AReadOfADamagedBlockStopsTheStoreAndItStartsEmptyNextTime) {
  fill();
  auto store = open();
  overwrite(files(".sst").back(), 40 * 1024, "some damage");
  EXPECT_EQ(store->get(key_of(80)).error().code, Code::kIo);
  EXPECT_FALSE(store->write(raft::Batch()));
  store.reset();
  EXPECT_EQ(rows_kept(), 0);
}

TEST_F(StoreDamage, AScanDoesNotEndQuietlyAtATableThatItCannotRead) {
  fill_as_released(3);
  const auto store = open();
  overwrite(files(".sst").at(1), 100, "some damage");
  const Status scanned = store->snapshot()->scan("k", "", [](auto, auto) { return true; });
  ASSERT_FALSE(scanned);
  EXPECT_THAT(scanned.error().message, HasSubstr("is damaged"));
}

TEST_F(StoreDamage, AStoreWhoseRaftLogHasAGapIsSetAsideAtTheNextStart) {
  auto store = open();
  raft::Batch batch;
  batch.put(raft::layout::entry_key(0, 2), "");
  ASSERT_TRUE(store->write(batch));
  EXPECT_FALSE(raft::Log(*store, 0, {}).load());
  store.reset();
  EXPECT_TRUE(raft::Log(*open(), 0, {}).load());
  EXPECT_TRUE(set_aside());
}

}  // namespace
}  // namespace cw::io
