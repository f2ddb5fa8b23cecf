#include "os/host.h"

#include <gtest/gtest.h>

#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::io {
namespace {

TEST(UsableMemory, IsTheLowestLimitOfTheGroupAndThoseAboveIt) {
  const TempFolder root;
  const auto write = [&](const char* file, const char* text) {
    ASSERT_TRUE(write_file(root.path() / file, text, Sync::kNo));
  };
  write("proc/self/cgroup", "1:name=systemd:/other\n0::/slice/service\n");
  write("sys/fs/cgroup/slice/service/memory.max", "max\n");
  write("sys/fs/cgroup/other/memory.max", "1000\n");
  EXPECT_GT(usable_memory(root.path()), 100 << 20);
  write("sys/fs/cgroup/memory.max", "3000000\n");  // As a container sees its own.
  EXPECT_EQ(usable_memory(root.path()), 3'000'000);
  write("sys/fs/cgroup/slice/memory.max", "2000000\n");
  EXPECT_EQ(usable_memory(root.path()), 2'000'000);
}

TEST(UsableMemory, N2925_StaysWithinAUlimit) {
  const TempFolder root;
  ASSERT_TRUE(write_file(root.path() / "proc/self/limits",
                         "Limit                     Soft Limit           Hard Limit           Units\n"
                         "Max data size             6000000              8000000              bytes\n"
                         "Max stack size            1000                 unlimited            bytes\n"
                         "Max address space         unlimited            unlimited            bytes\n",
                         Sync::kNo));
  EXPECT_EQ(usable_memory(root.path()), 3'000'000);
  // Q44: the limit also counts the stacks of its threads.
  ASSERT_TRUE(
      write_file(root.path() / "proc/self/status", "VmSize:\t 9000 kB\nVmData:\t 1000 kB\n", Sync::kNo));
  EXPECT_EQ(usable_memory(root.path()), 2'488'000);
}

}  // namespace
}  // namespace cw::io
