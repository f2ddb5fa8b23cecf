#pragma once

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cstdint>

// What a way of capturing does, it does to packet after packet. So a difference is put down to it only where
// it is the file's habit, and one packet that differs in the same way is still a finding.
namespace cw::verify {

// How a frame compares with an original, from best to worst.
enum class Likeness : uint8_t { kSame, kDoubtful, kChanged };

// A difference in fewer frames than this is no habit.
inline constexpr uint64_t kHabit = 16;

// In a short capture, a few frames are all the habit that there can be.
constexpr uint64_t least_habit(uint64_t frames) { return std::min(kHabit, frames / kHabit + 1); }

constexpr bool nearly_all(uint64_t count, uint64_t of) { return count != 0 && count >= of - of / 32; }

// A link chooses which packets it changes, and the addresses that make a sender. So a habit must also be so
// large a part of the capture.
constexpr bool is_large(uint64_t part, uint64_t of) { return part >= of / 10; }

// Of a difference that `count` frames have, in a group of `of`.
constexpr Likeness likeness_of(uint64_t count, uint64_t of) {
  return nearly_all(count, of) ? Likeness::kSame : count >= kHabit ? Likeness::kDoubtful : Likeness::kChanged;
}

// A table of habits that is this full takes no new key.
inline constexpr size_t kMaxHabitKeys = 1 << 16;

template <typename Map>
auto* slot(Map& map, uint64_t key, size_t most_keys = kMaxHabitKeys) {
  return map.size() < most_keys || map.contains(key) ? &map[key] : nullptr;
}

template <typename Map>
auto value_of(const Map& map, uint64_t key) {
  const auto found = map.find(key);
  return found == map.end() ? typename Map::mapped_type{} : found->second;
}

template <typename... Parts>
uint64_t hash_of(const Parts&... parts) {
  size_t hash = 0;
  (boost::hash_combine(hash, parts), ...);
  return hash;
}

}  // namespace cw::verify
