#include "ledger/rows.h"

namespace cw::ledger {

RowKey operator/(RowKey key, uint64_t number) {
  raft::append_ordered(key.bytes_, number);
  return key;
}

RowKey operator/(RowKey key, const Connection& connection) {
  Writer out(key.bytes_);
  Connection in_any_vlan = connection;  // A search gives addresses and ports alone.
  in_any_vlan.vlans = {};
  write(out, in_any_vlan);
  return key;
}

std::string_view list_of(std::string_view key) {
  for (const Table table : {Table::kPage, Table::kPageZones, Table::kWindow, Table::kTimes}) {
    if (key.starts_with(static_cast<char>(table))) return key.substr(0, 1 + sizeof(ChainId));
  }
  return {};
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
