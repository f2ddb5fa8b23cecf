#include "raft/overlay.h"

#include <cassert>

namespace cw::raft {
namespace {

// Visits the rows that `scan_below` gives and those in [row, last), which are both in the order `precedes`.
Status merge_rows(auto row, auto last, auto precedes, const auto& scan_below, const View::Visitor& visit) {
  if (row == last) return scan_below(visit);
  bool goes_on = true;
  const auto visit_next = [&] {
    const auto& [key, value] = *row++;
    if (value) goes_on = visit(key, *value);
  };
  Status scanned = scan_below([&](std::string_view key, std::string_view value) {
    while (goes_on && row != last && precedes(row->first, key)) visit_next();
    if (!goes_on) return false;
    if (row != last && row->first == key) {
      visit_next();
    } else {
      goes_on = visit(key, value);
    }
    return goes_on;
  });
  while (scanned && goes_on && row != last) visit_next();
  return scanned;
}

auto rows_between(const auto& rows, std::string_view begin, std::string_view end) {
  return std::pair(rows.lower_bound(begin),
                   end.empty() ? rows.end() : rows.lower_bound(std::max(begin, end)));
}

}  // namespace

Result<std::optional<std::string>> Overlay::get(std::string_view key) const {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return below_.get(key);
  return row->second;
}

Status Overlay::scan(std::string_view begin, std::string_view end, const Visitor& visit) const {
  const auto [first, last] = rows_between(rows_, begin, end);
  return merge_rows(
      first, last, std::less(), [&](const Visitor& each) { return below_.scan(begin, end, each); }, visit);
}

Status Overlay::scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const {
  const auto [first, last] = rows_between(rows_, begin, end);
  return merge_rows(
      std::reverse_iterator(last), std::reverse_iterator(first), std::greater(),
      [&](const Visitor& each) { return below_.scan_back(begin, end, each); }, visit);
}

void Overlay::add(Batch changes) {
  for (Batch::Change& change : std::move(changes).take()) {
    assert(change.kind != Batch::Kind::kEraseRange);
    std::optional<std::string>& row = rows_[std::move(change.key)];
    row = change.kind == Batch::Kind::kPut ? std::optional(std::move(change.value)) : std::nullopt;
  }
}

Batch Overlay::take() {
  Batch changes;
  for (auto& [key, value] : std::exchange(rows_, {}))
    value ? changes.put(key, std::move(*value)) : changes.erase(key);
  return changes;
}

}  // namespace cw::raft
