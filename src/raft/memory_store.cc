#include "raft/memory_store.h"

namespace cw::raft {

Result<std::optional<std::string>> MemoryStore::get(std::string_view key) const {
  const auto row = rows_.find(key);
  return row == rows_.end() ? std::nullopt : std::optional(row->second);
}

Status MemoryStore::scan(std::string_view begin, std::string_view end, const Visitor& visit) const {
  auto [row, last] = range(begin, end);
  while (row != last && visit(row->first, row->second)) ++row;
  return {};
}

Status MemoryStore::scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const {
  auto [first, row] = range(begin, end);
  while (row != first) {
    --row;
    if (!visit(row->first, row->second)) break;
  }
  return {};
}

Error MemoryStore::condemn(std::string_view cause) const {
  failure_ = Error{Code::kIo, std::string(cause)};
  return failure_.error();
}

Status MemoryStore::write(const Batch& batch) {
  if (!failure_) return failure_;
  for (const Batch::Change& change : batch.changes()) {
    if (change.kind == Batch::Kind::kPut) {
      rows_[change.key] = change.value;
    } else if (change.kind == Batch::Kind::kErase) {
      rows_.erase(change.key);
    } else {
      const auto [first, last] = range(change.key, change.value);
      rows_.erase(first, last);
    }
  }
  return {};
}

std::unique_ptr<View> MemoryStore::snapshot() const { return std::make_unique<MemoryStore>(*this); }

auto MemoryStore::range(std::string_view begin, std::string_view end) const
    -> std::pair<Rows::const_iterator, Rows::const_iterator> {
  const auto first = rows_.lower_bound(begin);
  return {first, end.empty() ? rows_.end() : rows_.lower_bound(std::max(begin, end))};
}

}  // namespace cw::raft
