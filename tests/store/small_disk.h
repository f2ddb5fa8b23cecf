#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "os/temp_folder.h"

namespace cw::io {

// Runs the test again in a mount namespace of its own, where it has a 16 MiB disk.
inline void with_small_disk(const std::function<void(const std::filesystem::path&)>& test) {
  if (const char* disk = std::getenv("CW_SMALL_DISK")) return test(disk);
  const TempFolder folder;
  const auto on_small_disk = [&](const std::string& command) {
    const std::string line = fmt::format(
        R"(CW_SMALL_DISK='{}' unshare -Urm sh -c 'mount -t tmpfs -o size=16m none "$CW_SMALL_DISK" && "$@"' - {})",
        folder.path().string(), command);
    return std::system(line.c_str()) == 0;
  };
  if (!on_small_disk("true"))
    GTEST_SKIP() << "this machine allows no user namespace in which to mount a disk";
  EXPECT_TRUE(on_small_disk(fmt::format("'{}' --gtest_filter=*.{}",
                                        std::filesystem::read_symlink("/proc/self/exe").string(),
                                        testing::UnitTest::GetInstance()->current_test_info()->name())));
}

}  // namespace cw::io
