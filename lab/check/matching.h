#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace cw::lab {

// A largest bipartite matching, built a guest at a time. It seats guests at tables, moving those who sit to
// make room. Nobody is turned away if any seating has a place for them beside all who were seated before, and
// no table ever loses guests. So the order of the guests decides only who is left out, never how many.
class Matching {
 public:
  using Table = size_t;
  using Guest = size_t;
  static constexpr Table kNoTable = SIZE_MAX;

  // A set of tables. Guests who share one are searched together, so a million may wish for the same few.
  using List = uint32_t;
  static constexpr List kNoTables = 0;
  using Wishes = std::array<List, 3>;  // The guest will sit at any table of these.

  Table add_table(size_t seats);
  void set_seats(Table table, size_t seats);  // No fewer than are taken.
  List list(std::vector<Table> tables);       // Free seats are taken in this order.

  // The caller numbers the guests, densely. One who was turned away may try again.
  bool seat(Guest guest, const Wishes& wishes);
  bool seat(std::vector<Table> tables) { return seat(table_of_.size(), {list(std::move(tables))}); }

  Table table_of(Guest guest) const { return guest < table_of_.size() ? table_of_[guest] : kNoTable; }
  size_t free_seats(Table table) const { return tables_[table].seats - tables_[table].taken; }

 private:
  struct TableState {
    size_t seats = 0;
    size_t taken = 0;
    std::map<Wishes, std::vector<Guest>> guests;
    uint64_t searched = 0;
  };

  struct ListState {
    const std::vector<Table>* tables = nullptr;
    uint64_t searched = 0;
  };

  // A guest with these wishes could move to `table`, from that of an earlier step.
  struct Step {
    Table table;
    size_t from;
    Wishes wishes;
  };

  bool search(const Wishes& wishes, size_t from);
  void put(Guest guest, const Step& step);

  std::vector<TableState> tables_;
  std::map<std::vector<Table>, List> list_numbers_{{{}, kNoTables}};
  std::vector<ListState> lists_{{&list_numbers_.begin()->first}};
  std::vector<Table> table_of_;

  // What a failed search has visited is full, and so is every table that its guests could move to. So it
  // stays marked with this number until some table gains seats.
  uint64_t epoch_ = 1;
  std::vector<Step> steps_;
  std::vector<List> searched_lists_;
};

}  // namespace cw::lab
