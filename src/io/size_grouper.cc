#include "io/size_grouper.h"

#include <algorithm>

namespace cw::io {

size_t SizeGrouper::place(uint64_t destination, size_t size, uint64_t order) {
  uint64_t& of_size = latest_of_size_[slot(destination * 0x10001 + size)];
  uint64_t& of_order = latest_of_order_[slot(order)];

  if (Group* same = open_group(of_size, destination);
      same != nullptr && same->size == size && of_size >= of_order) {
    --same->room;
    of_order = of_size;
  } else if (Group* longer = open_group(of_order, destination);
             longer != nullptr && size > 0 && size < longer->size) {
    longer->room = 0;
  } else {
    of_size = of_order = first_serial_ + groups_.size();
    groups_.push_back({destination, static_cast<uint32_t>(size), capacity(size) - 1});
  }
  return of_order - first_serial_;
}

uint32_t SizeGrouper::capacity(size_t size) {
  return size == 0 ? 1 : std::clamp<size_t>(kMaxBytes / size, 1, kMaxSegments);
}

SizeGrouper::Group* SizeGrouper::open_group(uint64_t serial, uint64_t destination) {
  if (serial < first_serial_) return nullptr;
  Group& group = groups_[serial - first_serial_];
  return group.room > 0 && group.destination == destination ? &group : nullptr;
}

void SizeGrouper::clear() {
  first_serial_ += groups_.size();
  groups_.clear();
}

}  // namespace cw::io
