#include "raft/store.h"

#include <cassert>
#include <iterator>

namespace cw::raft {
namespace {

std::string join(std::string_view prefix, std::string_view key) {
  std::string whole;
  whole.reserve(prefix.size() + key.size());
  return whole.append(prefix).append(key);
}

std::string join_end(std::string_view prefix, std::string_view end) {
  return end.empty() ? prefix_end(prefix) : join(prefix, end);
}

}  // namespace

void append_ordered(std::string& key, uint64_t value, size_t size) {
  while (size-- > 0) key.push_back(static_cast<char>(value >> (8 * size)));
}

uint64_t read_ordered(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string prefix_end(std::string_view prefix) {
  std::string end(prefix);
  while (!end.empty() && end.back() == '\xff') end.pop_back();
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

void Batch::put(std::string_view key, std::string value) {
  changes_.push_back({Kind::kPut, join(prefix_, key), std::move(value)});
}

void Batch::erase(std::string_view key) { changes_.push_back({Kind::kErase, join(prefix_, key), {}}); }

void Batch::erase_range(std::string_view begin, std::string_view end) {
  Change change{Kind::kEraseRange, join(prefix_, begin), join_end(prefix_, end)};
  assert(!change.value.empty());
  if (change.key < change.value) changes_.push_back(std::move(change));
}

void Batch::append(Batch other) {
  changes_.insert(changes_.end(), std::make_move_iterator(other.changes_.begin()),
                  std::make_move_iterator(other.changes_.end()));
}

Result<std::optional<std::string>> PrefixView::get(std::string_view key) const {
  return whole_.get(join(prefix_, key));
}

Status PrefixView::scan(std::string_view begin, std::string_view end, const Visitor& visit) const {
  return whole_.scan(join(prefix_, begin), join_end(prefix_, end), without_prefix(visit));
}

Status PrefixView::scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const {
  return whole_.scan_back(join(prefix_, begin), join_end(prefix_, end), without_prefix(visit));
}

View::Visitor PrefixView::without_prefix(const Visitor& visit) const {
  return [&visit, skip = prefix_.size()](std::string_view key, std::string_view value) {
    return visit(key.substr(skip), value);
  };
}

}  // namespace cw::raft
