#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace cw::io {

// Sorts datagrams into groups that the kernel can send as one message (UDP_SEGMENT): the same destination
// and size, and then one shorter datagram, the tail. The kernel's cost is mostly for each message.
//
// Datagrams with the same `order` never pass each other.
class SizeGrouper {
 public:
  static constexpr size_t kMaxSegments = 64;
  static constexpr size_t kMaxBytes = 65000;

  // Datagrams leave by rising rank, and within a rank as they were placed.
  struct Place {
    size_t group = 0;  // From 0. A new group takes the next number.
    bool tail = false;

    uint64_t rank() const { return 2 * group + (tail ? 1 : 0); }
  };

  Place place(uint64_t destination, size_t size, uint64_t order);

  // Places a datagram in the newest group, which must be of its destination and size, if that is where it
  // would go whatever its order. It is much quicker than place().
  bool extend_newest(uint64_t order) {
    Group& newest = groups_.back();
    if (newest.room == 0 || newest.has_tail) return false;
    --newest.room;
    latest_of_order_[slot(order)] = base_ + Place{.group = groups_.size() - 1}.rank();
    return true;
  }

  // From now on, no datagram with this order gets a rank below `rank`, which a place already has.
  void keep_behind(uint64_t order, uint64_t rank) {
    uint64_t& latest = latest_of_order_[slot(order)];
    latest = std::max(latest, base_ + rank);
  }

  void clear();
  size_t groups() const { return groups_.size(); }

 private:
  struct Group {
    uint64_t destination = 0;
    uint32_t size = 0;
    uint16_t room = 0;  // In datagrams.
    bool has_tail = false;
  };

  static constexpr int kTableBits = 12;
  static size_t slot(uint64_t key) { return key * 0x9e3779b97f4a7c15 >> (64 - kTableBits); }

  Place place_alone(uint64_t destination, size_t size, uint64_t least_rank);

  // The tables hold ranks plus `base_`, which goes on rising through clear(), so they need no clearing. A
  // collision can only cost a chance to join a group.
  std::array<uint64_t, 1 << kTableBits> latest_of_size_{};
  std::array<uint64_t, 1 << kTableBits> latest_of_order_{};
  std::vector<Group> groups_;
  uint64_t base_ = 1;
};

}  // namespace cw::io
