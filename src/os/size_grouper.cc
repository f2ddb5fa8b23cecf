#include "os/size_grouper.h"

#include <algorithm>

#include "packet/train.h"

namespace cw::io {
namespace {

constexpr size_t kGroupsToSearch = 12;

}  // namespace

SizeGrouper::Place SizeGrouper::place(uint64_t destination, size_t size, uint64_t order) {
  uint64_t& of_size = latest_of_size_[slot(destination * 0x10001 + size)];
  uint64_t& of_order = latest_of_order_[slot(order)];
  const uint64_t least = std::max(of_order, base_);
  if (of_size >= least) {
    const Place place{.group = (of_size - base_) / 2};
    if (Group& same = groups_[place.group];
        same.room > 0 && same.size == size && same.destination == destination) {
      --same.room;
      of_order = of_size;
      return place;
    }
  }
  const Place place = place_alone(destination, size, least - base_);
  of_order = base_ + place.rank();
  if (!place.tail) of_size = of_order;
  return place;
}

// Takes a free tail, which saves a message if no more of this size come, or else begins a group.
SizeGrouper::Place SizeGrouper::place_alone(uint64_t destination, size_t size, uint64_t least_rank) {
  const size_t first =
      std::max<size_t>(least_rank / 2, groups_.size() - std::min(groups_.size(), kGroupsToSearch));
  for (size_t number = groups_.size(); size > 0 && number-- > first;) {
    Group& group = groups_[number];
    if (group.has_tail || group.room == 0 || group.size <= size || group.destination != destination) continue;
    group.has_tail = true;
    --group.room;
    return {.group = number, .tail = true};
  }
  const size_t capacity = packet::train_capacity(size);
  groups_.push_back({destination, static_cast<uint32_t>(size), static_cast<uint16_t>(capacity - 1)});
  return {.group = groups_.size() - 1};
}

void SizeGrouper::clear() {
  base_ += 2 * groups_.size();
  groups_.clear();
}

}  // namespace cw::io
