#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace cw::lab {

// Seats guests at tables, moving those who sit to make room. Nobody is turned away if any seating has a place
// for them beside all who were seated before.
class Matching {
 public:
  size_t add_table(size_t seats) {
    tables_.push_back({seats});
    return tables_.size() - 1;
  }

  // The guest will sit at any of these tables.
  bool seat(std::vector<size_t> tables) {
    guests_.push_back(std::move(tables));
    if (!place(guests_.size() - 1)) return false;
    ++search_;  // Tables that a failed search has visited stay full.
    return true;
  }

 private:
  struct Table {
    size_t seats;
    std::vector<size_t> guests;
    uint64_t search = 0;  // The last that visited it.
  };

  bool place(size_t guest) {
    for (const size_t each : guests_[guest]) {
      if (tables_[each].guests.size() == tables_[each].seats) continue;
      tables_[each].guests.push_back(guest);
      return true;
    }
    for (const size_t each : guests_[guest]) {
      if (std::exchange(tables_[each].search, search_) == search_) continue;
      for (size_t& other : tables_[each].guests) {
        if (!place(other)) continue;
        other = guest;
        return true;
      }
    }
    return false;
  }

  std::vector<Table> tables_;
  std::vector<std::vector<size_t>> guests_;
  uint64_t search_ = 1;
};

}  // namespace cw::lab
