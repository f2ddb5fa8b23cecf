#include "ledger/rows.h"

namespace cw::ledger {

RowKey RowKey::operator/(uint64_t number) const {
  RowKey longer = *this;
  raft::append_ordered(longer.bytes_, number);
  return longer;
}

RowKey RowKey::operator/(const Connection& connection) const {
  RowKey longer = *this;
  Writer out(longer.bytes_);
  write(out, connection);
  return longer;
}

uint64_t last_number(std::string_view key) {
  return raft::read_ordered(key.substr(key.size() - sizeof(uint64_t)));
}

std::optional<std::string> Rows::get(std::string_view key) {
  auto value = view_.get(key);
  if (value) return std::move(*value);
  if (status_) status_ = value.error();
  return std::nullopt;
}

void Rows::scan(std::string_view begin, std::string_view end, bool backward, const Visitor& visit) {
  if (begin >= end) return;
  Status scanned = backward ? view_.scan_back(begin, end, visit) : view_.scan(begin, end, visit);
  if (!scanned && status_) status_ = std::move(scanned);
}

void Rows::expect(bool sound, std::string_view what) {
  if (!sound && status_) status_ = fail(Code::kIo, "the ledger's store has a missing or malformed {}", what);
}

}  // namespace cw::ledger
