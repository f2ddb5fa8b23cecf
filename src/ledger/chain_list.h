#pragma once

#include <map>

#include "ledger/calendar.h"
#include "ledger/flow_index.h"
#include "ledger/page.h"
#include "ledger/protocol.h"
#include "ledger/time_index.h"
#include "ledger/zone.h"

namespace cw::ledger {

inline constexpr Nanos kLongestOpenWindow = 3600 * kSecond;

// What one command reads and changes.
struct Transaction {
  Rows rows;
  raft::Batch& changes;
  pb::LedgerMeta& meta;
  const Calendar& calendar;  // Empty until the group's first stamp.
  uint32_t rules = 0;
  std::map<ChainId, std::string> checkpoints;  // Those in `changes`, which `rows` does not show yet.

  // Of a write to a chain of that age. Nothing if an earlier release logged the command.
  std::optional<Arrival> arrival(Age age) const;

  std::string checkpoint(ChainId chain);
  void put_checkpoint(ChainId chain, std::string checkpoint);
};

// A leader stamps a command at least this often.
inline constexpr Nanos kLongestTick = 10 * kSecond;

// How a list is cut. Every replica of a group must use the same. Tests shrink them.
struct Layout {
  size_t least_page = 48;  // Verdicts. A shorter tail stays in the head and waits for the next append.
  size_t full_page = 256;
  size_t least_page_bytes = 768;
  size_t full_page_bytes = 16 << 10;
  uint32_t window_appends = 64;        // A window closes after this many appends have sealed a page,
  uint64_t window_verdicts = 1 << 20;  // or at this size.
};

inline RowKey page_key(ChainId chain, uint64_t first) { return RowKey(Table::kPage, chain) / first; }

// The zones of the sealed pages that overlap [from, to), which lies within one window.
std::vector<Zone> page_zones(Rows& rows, ChainId chain, uint64_t from, uint64_t to);

// An append that has been checked. Both strings are relative, and well formed.
struct Step {
  uint64_t serial = 0;
  std::string_view page;
  std::string_view mark;
  std::optional<Arrival> arrival;
  bool dates_checkpoint = false;  // It came with one. Only with an arrival whose rules are 2 or later.
  const google::protobuf::RepeatedPtrField<pb::LedgerCommand::Count>* counts = nullptr;
};

// One chain's numbered list of verdicts: closed windows of pages, then the open window's pages, then the
// tail. Changes to the head reach the store with save(). A head is some ten times the size of a slow chain's
// append, so append() does not call that.
class ChainList {
 public:
  // An empty head begins an empty list.
  ChainList(ChainId id, pb::ChainHead head, const Layout& layout);

  ChainId id() const { return id_; }
  const pb::ChainHead& head() const { return head_; }
  pb::ChainHead& head() { return head_; }
  uint64_t next_sequence() const { return tail_zone_.end; }

  const Zone& open_window() const { return window_; }  // Without the tail.
  const Zone& tail_zone() const { return tail_zone_; }
  const std::string& tail() const { return tail_.bytes(); }

  std::vector<Zone> page_zones(Rows& rows, uint64_t from, uint64_t to) const;  // As the function.

  void append(const Step& step, Transaction& transaction);

  // From rules 3, at the first claim or append.
  void begin_timing(Nanos clock);

  bool has_unsaved_appends() const { return head_.appends() != saved_appends_; }

  // Earlier releases wrote a step row for each append that the stored head lacked. This takes them in, in any
  // order. Returns false if one is malformed.
  bool catch_up(std::span<const std::string> rows);

  bool has_open_verdicts() const { return next_sequence() > window_.first; }
  void close_window(Transaction& transaction);

  // Passes over the numbers before `sequence`. They make a closed window that holds nothing.
  void skip_to(uint64_t sequence, Transaction& transaction);

  void save(raft::Batch& changes);

  // Also erases the step rows, which may hold copies of verdicts that have expired. Replicas differ in which
  // of them they have, and a tick's budget counts rows, so it erases every slot.
  void save_alone(raft::Batch& changes);

 private:
  Nanos fold(const Step& step, pb::LedgerMeta& meta, raft::Batch& changes, Transaction* transaction);
  void take_counts(const Step& step);
  void count_time_of(const Verdict& verdict, Nanos clock, Transaction& transaction);
  void count_outage(Verdict record, Nanos clock, Transaction& transaction);
  void seal_tail(raft::Batch& changes);
  void put_zones(raft::Batch& changes);

  ChainId id_;
  Layout layout_;
  pb::ChainHead head_;
  Zone window_;
  Zone tail_zone_;
  PageWriter tail_;
  std::string new_zones_;         // Of the pages that this command has sealed.
  std::vector<Zone> last_pages_;  // Of the open window.
  FlowIndexer indexer_;
  uint64_t saved_appends_;  // Those that the store includes.
};

}  // namespace cw::ledger
