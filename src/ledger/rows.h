#pragma once

#include "base/verdict.h"
#include "raft/store.h"

// The ledger's key space. docs/internals/ledger-format.md describes each row.
namespace cw::ledger {

enum class Table : char {
  kMeta = 'm',
  kCalendar = 'd',
  kHead = 'h',
  kStep = 's',
  kCheckpoint = 'k',
  kPage = 'p',
  kPageZones = 'z',
  kWindow = 'w',
  kWindowAge = 'a',
  kTimes = 't',
  kPresence = 'b',
  kFlow = 'f',
  kConnectionFlow = 'c',
  kConnectionFinding = 'n',
  kIncident = 'i',
  kHour = 'o',
  kWithdrawal = 'x',
  kAcknowledgement = 'q',
};

// Builds a key whose parts sort as their numbers do.
class RowKey {
 public:
  explicit RowKey(Table table) : bytes_(1, static_cast<char>(table)) {}
  RowKey(Table table, ChainId chain) : RowKey(table) { raft::append_ordered(bytes_, chain, sizeof chain); }

  friend RowKey operator/(RowKey key, uint64_t number);
  friend RowKey operator/(RowKey key, const Connection& connection);

  operator std::string_view() const { return bytes_; }
  std::string end() const { return raft::prefix_end(bytes_); }  // Of the keys that begin with this one.

 private:
  std::string bytes_;
};

// The number that a key ends with.
uint64_t last_number(std::string_view key);

// Pages, their zones and their times are lists: a row never changes, is added only at the end and is erased
// only at the start. Backups count on that. Gives the prefix of the key's list, or nothing if it is in none.
std::string_view list_of(std::string_view key);

// Reads rows and remembers the first failure, after which rows may be missing. Check status() last.
class Rows {
 public:
  using Visitor = raft::View::Visitor;

  explicit Rows(const raft::View& view) : view_(view) {}

  std::optional<std::string> get(std::string_view key);
  void scan(std::string_view begin, std::string_view end, const Visitor& visit) {
    scan(begin, end, false, visit);
  }
  void scan(std::string_view begin, std::string_view end, bool backward, const Visitor& visit);

  // Fails unless `sound`. `what` names the row.
  void expect(bool sound, std::string_view what);

  const Status& status() const { return status_; }

 private:
  const raft::View& view_;
  Status status_;
};

}  // namespace cw::ledger
