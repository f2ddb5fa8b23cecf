// The contract of raft::Store, for each kind of store.

#include <gtest/gtest.h>

#include "lab/sim/disk.h"
#include "os/temp_folder.h"
#include "store/rocks_store.h"

namespace cw::raft {
namespace {

std::string list(const View& view, std::string_view begin = "a", std::string_view end = "") {
  std::string rows;
  EXPECT_TRUE(view.scan(begin, end, [&](auto key, auto value) {
    rows += fmt::format("{}={} ", key, value);
    return true;
  }));
  return rows;
}

class EachStore : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Memory") store = std::make_unique<MemoryStore>();
    if (GetParam() == "Simulated") store = std::make_unique<sim::Disk>(1);
    if (GetParam() == "RocksDb") store = std::move(*io::open_rocks_store(folder.path() / "store"));
    Batch batch;
    for (const char* key : {"a", "b1", "b2", "c"}) batch.put(key, "0");
    ASSERT_TRUE(store->write(batch));
  }

  io::TempFolder folder;
  std::unique_ptr<Store> store;
};

TEST_P(EachStore, TellsAMissingKeyFromAnEmptyValue) {
  Batch batch;
  batch.put("a", "");
  ASSERT_TRUE(store->write(batch));
  EXPECT_EQ(*store->get("a"), "");
  EXPECT_EQ(*store->get("b"), std::nullopt);
}

TEST_P(EachStore, ScansFromBeginToJustBeforeEnd) {
  EXPECT_EQ(list(*store, "b1", "c"), "b1=0 b2=0 ");
  EXPECT_EQ(list(*store, "c", "b"), "");
}

TEST_P(EachStore, ScansBackwardUntilToldToStop) {
  std::string keys;
  ASSERT_TRUE(store->scan_back("a", "c", [&](auto key, auto) { return keys.append(key).size() < 4; }));
  EXPECT_EQ(keys, "b2b1");
}

TEST_P(EachStore, AppliesABatchInOrder) {
  Batch batch;
  batch.put("b3", "1");
  batch.erase_range("b", "c");
  batch.put("b2", "2");
  batch.erase("a");
  ASSERT_TRUE(store->write(batch));
  EXPECT_EQ(list(*store), "b2=2 c=0 ");
}

TEST_P(EachStore, KeepsAPrefixApartFromItsNeighbours) {
  Batch batch("b");
  batch.erase_range("2", "");
  batch.put("\xff", "1");
  ASSERT_TRUE(store->write(batch));
  EXPECT_EQ(list(PrefixView(*store, "b"), ""), "1=0 \xff=1 ");
  EXPECT_EQ(*store->get("c"), "0");
}

TEST_P(EachStore, ASnapshotSeesNoLaterWrite) {
  const auto snapshot = store->snapshot();
  Batch batch;
  batch.erase_range("a", "z");
  ASSERT_TRUE(store->write(batch));
  EXPECT_EQ(list(*snapshot), "a=0 b1=0 b2=0 c=0 ");
  EXPECT_EQ(*snapshot->get("a"), "0");
}

TEST_P(EachStore, KeepsWhatWasSynced) {
  ASSERT_TRUE(store->sync());
  ASSERT_TRUE(store->reopen());
  EXPECT_EQ(list(*store), "a=0 b1=0 b2=0 c=0 ");
}

INSTANTIATE_TEST_SUITE_P(Stores, EachStore, testing::Values("Memory", "Simulated", "RocksDb"),
                         [](const auto& test) { return test.param; });

TEST(PrefixEnd, CarriesPastBytesThatCannotGrow) {
  EXPECT_EQ(prefix_end("a\xff\xff"), "b");
  EXPECT_EQ(prefix_end("\xff"), "");
}

}  // namespace
}  // namespace cw::raft
