#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/time.h"

namespace cw::kernel {

// The numbers by which records name the points of one side. One that was given up is used again only when no
// record can have it any more, be that in the ring or among the fragments that wait to be joined.
template <typename Place>
class PointNumbers {
 public:
  // The ring has been read up to `through`.
  uint16_t take(const Place& place, Nanos through) {
    const auto [entry, is_new] = numbers_.try_emplace(place, numbers_.size() + freed_.size());
    if (is_new && !freed_.empty() && freed_.front().first + kRest < through) {
      entry->second = freed_.front().second;
      freed_.pop_front();
    }
    return entry->second;
  }

  uint16_t at(const Place& place) const { return numbers_.at(place); }

  // Returns their numbers.
  std::vector<uint16_t> free_if(const auto& is_unused, Nanos now) {
    std::vector<uint16_t> unused;
    std::erase_if(numbers_, [&](const auto& each) {
      if (is_unused(each.first)) unused.push_back(each.second);
      return is_unused(each.first);
    });
    for (const uint16_t number : unused) freed_.emplace_back(now, number);
    return unused;
  }

 private:
  static constexpr Nanos kRest = 5 * kSecond;

  std::map<Place, uint16_t> numbers_;
  std::deque<std::pair<Nanos, uint16_t>> freed_;
};

}  // namespace cw::kernel
