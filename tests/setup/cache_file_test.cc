#include "setup/cache_file.h"

#include <gtest/gtest.h>

#include "lab/sim/world.h"
#include "os/temp_folder.h"

namespace cw::node {
namespace {

class CacheFileTest : public testing::Test {
 protected:
  const std::string contents_ = "\x08\x01 a chain and its key";
  io::TempFolder folder_;
  const std::filesystem::path path_ = folder_.path() / "cache";
  sim::World world_{1};
  CacheFile file_{world_.add("node:1"), path_};
};

TEST_F(CacheFileTest, NoFlippedBitOrLostEndIsBelieved) {
  file_.save(contents_);
  world_.run_for(kSecond);
  EXPECT_EQ(file_.load(), contents_);
  const std::string stored = *io::read_file(path_);
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string flipped = stored;
    flipped[bit / 8] ^= 1 << bit % 8;
    for (const std::string& damaged : {flipped, stored.substr(0, bit / 8)}) {
      ASSERT_TRUE(io::write_file(path_, damaged, io::Sync::kNo));
      EXPECT_EQ(file_.load(), "") << bit;
    }
  }
}

TEST_F(CacheFileTest, EachTryIsToldUntilOneSucceeds) {
  const std::filesystem::path obstacle = folder_.path() / "cache.spare";
  std::filesystem::create_directory(obstacle);
  std::vector<bool> outcomes;
  file_.save(contents_, [&](const Status& outcome) { outcomes.push_back(static_cast<bool>(outcome)); });
  world_.run_for(kSecond);
  std::filesystem::remove(obstacle);
  world_.run_for(60 * kSecond);
  EXPECT_EQ(outcomes, (std::vector{false, true}));
  EXPECT_EQ(file_.load(), contents_);
}

TEST_F(CacheFileTest, AnEarlierReleasesFileIsReadAsItIs) {
  ASSERT_TRUE(io::write_file(path_, contents_));
  EXPECT_EQ(file_.load(), contents_);
}

}  // namespace
}  // namespace cw::node
