#include "setup/recovery/backup_loader.h"

#include <gmock/gmock.h>

#include "raft/memory_store.h"

namespace cw::node {
namespace {

raft::pb::Chunk piece(uint64_t number, bool last, uint64_t index, const std::string& member) {
  raft::pb::Chunk chunk;
  chunk.set_number(number);
  chunk.set_last(last);
  chunk.mutable_position()->set_index(index);
  chunk.mutable_position()->mutable_members()->add_voters(member);
  chunk.add_rows()->set_key(fmt::format("{} {}", index, number));
  return chunk;
}

class Loader : public testing::Test {
 protected:
  raft::MemoryStore store_;
  BackupLoader loader_{store_, "here"};
};

TEST_F(Loader, KeepsNothingOfACopyThatWasBegunAgainElsewhere) {
  ASSERT_TRUE(loader_.add(0, piece(0, false, 10, "here")));
  ASSERT_TRUE(loader_.add(0, piece(0, true, 20, "there")));
  ASSERT_TRUE(loader_.finish(1));
  EXPECT_EQ(store_.size(), 0);
}

TEST_F(Loader, RefusesACopyThatHasNoEnd) {
  ASSERT_TRUE(loader_.add(0, piece(0, false, 10, "here")));
  EXPECT_THAT(loader_.finish(1).error().message, testing::HasSubstr("no whole copy of group 0"));
}

TEST_F(Loader, RefusesPiecesOfTwoMoments) {
  ASSERT_TRUE(loader_.add(0, piece(0, false, 10, "here")));
  EXPECT_FALSE(loader_.add(0, piece(1, true, 20, "here")));
}

TEST_F(Loader, RefusesABackupThatLacksAGroup) {
  ASSERT_TRUE(loader_.add(0, piece(0, true, 10, "here")) && loader_.add(2, piece(0, true, 10, "here")));
  EXPECT_FALSE(loader_.finish(1));
}

}  // namespace
}  // namespace cw::node
