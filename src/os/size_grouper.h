#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace cw::io {

// Sorts datagrams into trains (packet/train.h) as they come. Those with the same `order` never pass each
// other.
class SizeGrouper {
 public:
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
