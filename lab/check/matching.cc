#include "lab/check/matching.h"

#include <cassert>
#include <utility>

namespace cw::lab {

constexpr size_t kNewcomer = SIZE_MAX;

Matching::Table Matching::add_table(size_t seats) {
  tables_.push_back({seats});
  return tables_.size() - 1;
}

void Matching::set_seats(Table table, size_t seats) {
  assert(seats >= tables_[table].taken);
  epoch_ += seats > tables_[table].seats;
  tables_[table].seats = seats;
}

Matching::List Matching::list(std::vector<Table> tables) {
  const auto [entry, fresh] = list_numbers_.try_emplace(std::move(tables), lists_.size());
  if (fresh) lists_.push_back({&entry->first});
  return entry->second;
}

// Adds a step for each table that is new to this search. Returns true, and stops, if the last has a free
// seat.
bool Matching::search(const Wishes& wishes, size_t from) {
  for (const List list : wishes) {
    if (std::exchange(lists_[list].searched, epoch_) == epoch_) continue;
    searched_lists_.push_back(list);
    for (const Table table : *lists_[list].tables) {
      if (std::exchange(tables_[table].searched, epoch_) == epoch_) continue;
      steps_.push_back({table, from, wishes});
      if (free_seats(table) > 0) return true;
    }
  }
  return false;
}

void Matching::put(Guest guest, const Step& step) {
  tables_[step.table].guests[step.wishes].push_back(guest);
  table_of_[guest] = step.table;
}

bool Matching::seat(Guest guest, const Wishes& wishes) {
  if (guest >= table_of_.size()) table_of_.resize(guest + 1, kNoTable);
  assert(table_of_[guest] == kNoTable);
  steps_.clear();
  searched_lists_.clear();
  bool found = search(wishes, kNewcomer);
  for (size_t next = 0; !found && next < steps_.size(); ++next) {
    for (const auto& [theirs, guests] : tables_[steps_[next].table].guests)
      found = found || search(theirs, next);
  }
  if (!found) return false;

  const Step* step = &steps_.back();
  ++tables_[step->table].taken;
  for (; step->from != kNewcomer; step = &steps_[step->from]) {
    auto& groups = tables_[steps_[step->from].table].guests;
    const auto group = groups.find(step->wishes);
    put(group->second.back(), *step);
    group->second.pop_back();
    if (group->second.empty()) groups.erase(group);
  }
  put(guest, *step);
  for (const Step& each : steps_) tables_[each.table].searched = 0;
  for (const List list : searched_lists_) lists_[list].searched = 0;
  return true;
}

}  // namespace cw::lab
