#include "ledger/read_plan.h"

#include "ledger/filter.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxRowsScanned = 8192;
constexpr size_t kMaxWindows = 256;
constexpr size_t kMaxFindingRows = 1024;

// A connection has one flow at a time in each tagger's log, but the last verdicts of one may follow the first
// of the next.
constexpr size_t kOverlappingFlows = 4;
constexpr size_t kMaxEarlierFlows = 64 * kOverlappingFlows;  // A chain may have so many taggers.
constexpr size_t kMaxFlows = 32;

}  // namespace

ReadPlan::ReadPlan(const ChainList& chain, const pb::VerdictQuery& query, const ListPeriod& period,
                   Rows& rows)
    : chain_(chain),
      filter_(query.filter()),
      period_(period),
      backward_(query.backward()),
      rows_(rows),
      from_(std::max(query.from(), chain.head().oldest_sequence())),
      to_(std::max(from_, std::min(query.has_to() ? query.to() : UINT64_MAX, chain.next_sequence()))) {
  if (from_ == to_) return;
  if (filter_.has_findings_of()) {
    Connection connection = unpack_connection(filter_.findings_of());
    find_findings_of(connection);
    connection.src_port = connection.dest_port = 0;  // As its fragments are named.
    find_findings_of(connection);
  } else if (filter_.has_flows_of()) {
    find_flows_of(unpack_connection(filter_.flows_of()));
  } else if (filter_.has_flow()) {
    flows_.insert({filter_.flow().log(), filter_.flow().flow()});
  } else {
    find_by_zones();
  }
  if (!filter_.without_closing()) {
    for (const FlowId id : std::set(flows_)) flows_.insert({id.log, kClosingFlow});
  }
  for (const FlowId id : flows_) find_flow(id);
}

// Gives up what lies beyond `sequence` in the direction of the read.
void ReadPlan::stop_at(uint64_t sequence) { (backward_ ? from_ : to_) = std::clamp(sequence, from_, to_); }

Zone ReadPlan::window_at(uint64_t sequence) const {
  Zone window = chain_.open_window();
  window.add(chain_.tail_zone());
  if (sequence >= window.first) return window;
  const RowKey table(Table::kWindow, chain_.id());
  rows_.scan(table / (sequence + 1), table.end(), [&](std::string_view, std::string_view value) {
    Reader in(value);
    window = read_zone(in);
    return false;
  });
  rows_.expect(window.first <= sequence, "window");
  return window;
}

void ReadPlan::find_by_zones() {
  const uint64_t open = chain_.open_window().first;
  if (to_ > open) windows_.insert(open);
  if (from_ >= open) return;
  const RowKey table(Table::kWindow, chain_.id());
  size_t scanned = 0;
  rows_.scan(table / (from_ + 1), table / (window_at(to_ - 1).end + 1), backward_,
             [&](std::string_view, std::string_view value) {
               Reader in(value);
               const Zone window = read_zone(in);
               if (may_match(window)) windows_.insert(window.first);
               if (++scanned < kMaxRowsScanned && windows_.size() < kMaxWindows) return true;
               stop_at(backward_ ? window.first : window.end);
               return false;
             });
}

void ReadPlan::find_flow(FlowId id) {
  if (from_ == to_) return;
  const RowKey prefix = presence_prefix(chain_.id(), id);
  size_t scanned = 0;
  rows_.scan(prefix / window_at(from_).first, prefix / to_, backward_,
             [&](std::string_view key, std::string_view value) {
               if ((read_presence(value) & presence_bit(id)) != 0) windows_.insert(last_number(key));
               if (++scanned < std::max<size_t>(kMaxRowsScanned / flows_.size(), 2)) return true;
               stop_at(last_number(key));
               return false;
             });
}

void ReadPlan::find_flows_of(const Connection& connection) {
  const RowKey prefix = RowKey(Table::kConnectionFlow, chain_.id()) / connection;
  size_t found = 0;
  rows_.scan(prefix / from_, prefix / to_, backward_, [&](std::string_view key, std::string_view value) {
    flows_.insert(read_flow_id(value));
    if (++found < kMaxFlows) return true;
    stop_at(last_number(key));
    return false;
  });
  found = 0;
  std::map<LogId, size_t> of_log;
  rows_.scan(prefix, prefix / from_, true, [&](std::string_view, std::string_view value) {
    if (const FlowId id = read_flow_id(value); ++of_log[id.log] <= kOverlappingFlows) flows_.insert(id);
    return ++found < kMaxEarlierFlows;
  });
}

void ReadPlan::find_findings_of(const Connection& connection) {
  const RowKey prefix = RowKey(Table::kConnectionFinding, chain_.id()) / connection;
  size_t found = 0;
  rows_.scan(prefix / from_, prefix / to_, backward_, [&](std::string_view key, std::string_view) {
    findings_.insert(last_number(key));
    if (++found < kMaxFindingRows) return true;
    stop_at(last_number(key));
    return false;
  });
  windows_ = findings_;
}

bool ReadPlan::may_match(const Zone& page) const {
  if (page.holds == 0 || !matches_outcome(filter_, page.holds) ||
      !period_.overlaps(page.first, page.end, page.earliest, page.latest))
    return false;
  switch (filter_.scope_case()) {
    case pb::VerdictFilter::SCOPE_NOT_SET:
      return true;
    case pb::VerdictFilter::kPools:
      return page.may_hold_flow(kPoolFlow);
    case pb::VerdictFilter::kFindingsOf:
      return findings_.lower_bound(page.first) != findings_.lower_bound(page.end);
    default:
      return (page.holds & Zone::kLogClosed) != 0 ||
             std::ranges::any_of(flows_, [&](FlowId id) { return page.may_hold_flow(id.flow); });
  }
}

bool ReadPlan::selects(const Verdict& verdict, uint64_t sequence) const {
  Zone alone = Zone::at(sequence);
  alone.add(verdict);
  if (sequence < from_ || sequence >= to_ || !matches_outcome(filter_, bit_of(verdict.outcome)) ||
      !period_.overlaps(alone.first, alone.end, alone.earliest, alone.latest))
    return false;
  if (filter_.has_findings_of()) return findings_.contains(sequence);
  if (!filter_.has_flows_of()) return in_scope(filter_, verdict);
  return flows_.contains({verdict.log, closes_log(verdict) ? kClosingFlow : verdict.flow});
}

}  // namespace cw::ledger
