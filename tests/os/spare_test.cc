#include <gtest/gtest.h>
#include <sys/stat.h>

#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::io {
namespace {

ino_t inode_of(const std::filesystem::path& path) {
  struct stat file{};
  EXPECT_EQ(stat(path.c_str(), &file), 0);
  return file.st_ino;
}

TEST(Spare, TwoFilesTakeTurnsSoThatNoRoomIsNeededAndNoOldSecretStays) {
  const TempFolder folder;
  const auto path = folder.path() / "key";
  const auto spare = folder.path() / "key.spare";
  ASSERT_TRUE(write_file(path, "first") && keep_spare(path));
  for (const char* contents : {"the second", "third"}) {
    const std::pair before(inode_of(path), inode_of(spare));
    ASSERT_TRUE(replace_through_spare(path, contents));
    EXPECT_EQ(*read_file(path), contents);
    EXPECT_EQ(*read_trimmed(spare), "");
    EXPECT_EQ(std::pair(inode_of(spare), inode_of(path)), before);
  }
}

}  // namespace
}  // namespace cw::io
