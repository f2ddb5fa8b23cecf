#include "raft/overlay.h"

#include <gmock/gmock.h>

#include <random>

#include "raft/memory_store.h"

namespace cw::raft {
namespace {

using ScannedRows = std::vector<std::pair<std::string, std::string>>;

ScannedRows first_rows(const View& view, const std::string& begin, const std::string& end, bool backward,
                       size_t most) {
  ScannedRows rows;
  const auto note = [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return rows.size() < most;
  };
  EXPECT_TRUE(backward ? view.scan_back(begin, end, note) : view.scan(begin, end, note));
  return rows;
}

TEST(Overlay, ReadsAsAStoreThatHasItsChanges) {
  std::mt19937 dice(1);
  const auto any_key = [&] { return std::string(dice() % 3, static_cast<char>('a' + dice() % 8)); };
  MemoryStore plain;
  MemoryStore below;
  Overlay overlay(below);
  for (int turn = 0; turn < 20'000; ++turn) {
    Batch changes;
    for (size_t count = dice() % 3; count > 0; --count)
      dice() % 2 == 0 ? changes.erase(any_key()) : changes.put(any_key(), std::string(dice() % 3, 'v'));
    ASSERT_TRUE(plain.write(changes));
    overlay.add(changes);
    if (dice() % 10 == 0) {
      ASSERT_TRUE(below.write(overlay.take()));
      ASSERT_EQ(first_rows(below, "", "", false, SIZE_MAX), first_rows(plain, "", "", false, SIZE_MAX));
    }
    const std::string begin = any_key();
    const std::string end = any_key();
    const bool backward = dice() % 2 == 0;
    const size_t most = 1 + dice() % 12;
    ASSERT_EQ(*overlay.get(begin), *plain.get(begin));
    ASSERT_EQ(first_rows(overlay, begin, end, backward, most), first_rows(plain, begin, end, backward, most));
  }
}

}  // namespace
}  // namespace cw::raft
