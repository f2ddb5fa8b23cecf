#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

namespace cw {

// The connections of one chain that a tap has no time for, by their keyed tags. So no link can know which
// they are, unless one is so large that it is named.
//
// Levels nest: taps that shed alike shed the same connections, though neither hears of the other.
struct ShedShare {
  static constexpr int kLevels = 256;
  static constexpr size_t kMostNamed = 8;

  static constexpr int level_of(uint32_t tag) { return static_cast<int>(tag >> 24); }
  static ShedShare all() { return {kLevels}; }

  bool empty() const { return level == 0 && named.empty(); }
  bool is_all() const { return level == kLevels; }
  bool has(uint32_t tag) const { return level_of(tag) < level || std::ranges::count(named, tag) > 0; }
  bool has(const ShedShare& other) const {
    return other.level <= level &&
           std::ranges::all_of(other.named, [this](uint32_t tag) { return has(tag); });
  }

  // These make it larger. With no room for a name, they raise the level.
  void add(uint32_t tag) {
    if (has(tag)) return;
    if (named.size() == kMostNamed) raise(level_of(std::min(tag, named.front())) + 1);
    if (!has(tag)) named.insert(std::ranges::upper_bound(named, tag), tag);
  }
  void raise(int to) {
    level = std::max<int>(level, to);
    named.erase(named.begin(), std::ranges::lower_bound(named, level, {}, level_of));
  }
  void add(const ShedShare& other) {
    raise(other.level);
    for (const uint32_t tag : other.named) add(tag);
  }

  bool operator==(const ShedShare&) const = default;

  uint16_t level = 0;                                           // It has each tag of a lower one,
  boost::container::static_vector<uint32_t, kMostNamed> named;  // and these others, which rise.
};

}  // namespace cw
