#pragma once

#include "base/verdict.h"
#include "raft/store.h"

// The ledger's key space.
//
// Numbers in keys are big-endian: a chain takes 4 bytes after the letter, and anything else 8.
//
// Key | Value:
// - `m` | `LedgerMeta`: format, commands applied, the ledger's clock, the last incident position, the last
//   restore
// - `d` | The `Calendar`
// - `h` chain (8 bytes) | `ChainHead`: tenant, epoch, owner, the verifier's mark, the tail, coverage, open
//   incidents, the newest entries of the index of times
// - `s` chain, slot | A step: one of up to eight appends since the head was written
// - `k` chain | The verifier's checkpoint
// - `p` chain, first sequence | A page
// - `z` chain, end sequence | The zones of the pages that one append sealed
// - `w` chain, end sequence | A closed window's zone
// - `a` closing time, end sequence, chain (8 bytes) | The same, in the order of expiry
// - `t` chain, last second, first sequence | A `TimeIndex` of up to 32 entries
// - `b` chain, log, first of 64 flows, window's first sequence | A bit for each of those flows that is in the
//   window
// - `f` chain, log, flow | Its first sequence, first time and connection; then the same for each next flow
//   among those 64 that began in the same append
// - `c` chain, connection, sequence | The flow that began there
// - `n` chain, connection, sequence | Nothing: a finding of that verdict names the connection
// - `i` chain, position | An `Incident`
// - `o` chain, hour, last sequence | An `Hour` of counts. The open one is in the head.
// - `q` number | The id of one of the group's last 1,000 acknowledgements, in decimal
// - `x` revision | The tenant whose last token that revision withdrew
//
// A flow's `f` row is written at its block 0, or else at the first verdict that names its connection. A
// verifier names each flow once under each claim, so a flow whose first blocks were lost is still found.
//
// A head also keeps when each sort of incident last ended, with the greatest such time that a step back of
// the clock has replaced, and each incident row the latest of those times. Appends whose pages are of version
// 1 or 2 make incidents by the rules of their day, so that replicas agree on positions across an upgrade.
//
// Only earlier releases wrote steps: varints for the chain's count of appends, the group's last incident
// position and the write's serial, then its page and its mark's patch as texts, then varints for the ledger's
// clock, the chain's age and, unless it is 0, the stamp's `rules`. A replica that starts applies those that
// its heads lack.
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
