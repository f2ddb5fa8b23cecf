#include "ledger/flow_index.h"

#include <algorithm>

#include "ledger/zone.h"

namespace cw::ledger {
namespace {

RowKey finding_key(ChainId chain, const Connection& connection, uint64_t sequence) {
  return RowKey(Table::kConnectionFinding, chain) / connection / sequence;
}

RowKey connection_key(ChainId chain, const Connection& connection, uint64_t sequence) {
  return RowKey(Table::kConnectionFlow, chain) / connection / sequence;
}

}  // namespace

uint64_t read_presence(std::string_view value) { return Reader(value).varint(); }

FlowId flow_of_key(std::string_view key) {
  return {last_number(key.substr(0, key.size() - sizeof(uint64_t))), last_number(key)};
}

FlowRow read_flow_row(std::string_view value) {
  Reader in(value);
  FlowRow row;
  row.first_sequence = in.varint();
  row.first_time = static_cast<Nanos>(in.fixed(sizeof(Nanos)));
  if (!in.done()) row.connection = read_connection(in);
  return row;
}

FlowId read_flow_id(std::string_view value) {
  Reader in(value);
  return {in.fixed(sizeof(LogId)), in.varint()};
}

void FlowIndexer::add(const Verdict& verdict, uint64_t sequence, Rows& rows, raft::Batch& changes) {
  const FlowId id{verdict.log, verdict.flow};
  const bool new_to_window = mark(id, rows);
  if (closes_log(verdict)) mark({verdict.log, kClosingFlow}, rows);

  // The pool and the strays last as long as their log, and so may outlive their rows.
  const bool needs_row =
      verdict.flow >= kFirstOwnFlow ? verdict.block == 0 : new_to_window && !rows.get(flow_key(chain_, id));
  if (needs_row) put_flow(verdict, sequence, changes);

  for (const Finding& finding : verdict.findings) {
    if (finding.connection) changes.put(finding_key(chain_, *finding.connection, sequence), {});
  }
}

bool FlowIndexer::mark(FlowId id, Rows& rows) {
  const auto [entry, is_new] = buckets_.try_emplace(bucket_of(id));
  Presence& presence = entry->second;
  if (is_new) presence.flows = read_presence(rows.get(presence_prefix(chain_, id) / window_).value_or(""));
  if ((presence.flows & presence_bit(id)) != 0) return false;
  presence.flows |= presence_bit(id);
  if (!std::exchange(presence.changed, true)) changed_.push_back(bucket_of(id));
  return true;
}

void FlowIndexer::put_flow(const Verdict& verdict, uint64_t sequence, raft::Batch& changes) const {
  std::string row;
  Writer out(row);
  out.varint(sequence);
  out.fixed(verdict.first_time, sizeof(Nanos));
  if (verdict.connection) write(out, *verdict.connection);
  changes.put(flow_key(chain_, {verdict.log, verdict.flow}), std::move(row));
  if (!verdict.connection) return;

  std::string id;
  Writer(id).fixed(verdict.log, sizeof(LogId));
  Writer(id).varint(verdict.flow);
  changes.put(connection_key(chain_, *verdict.connection, sequence), std::move(id));
}

void FlowIndexer::flush(raft::Batch& changes) {
  for (const FlowId bucket : changed_) {
    Presence& presence = buckets_.at(bucket);
    presence.changed = false;
    std::string value;
    Writer(value).varint(presence.flows);
    changes.put(presence_prefix(chain_, bucket) / window_, std::move(value));
  }
  changed_.clear();
}

void FlowUnindexer::add(const Verdict& verdict, uint64_t sequence, raft::Batch& changes) {
  const FlowId bucket = bucket_of({verdict.log, verdict.flow});
  if (buckets_.empty() || buckets_.back() != bucket) buckets_.push_back(bucket);
  if (closes_log(verdict)) buckets_.push_back(bucket_of({verdict.log, kClosingFlow}));
  for (const Finding& finding : verdict.findings) {
    if (finding.connection) changes.erase(finding_key(chain_, *finding.connection, sequence));
  }
}

void FlowUnindexer::finish(Rows& rows, raft::Batch& changes) {
  std::ranges::sort(buckets_);
  buckets_.erase(std::unique(buckets_.begin(), buckets_.end()), buckets_.end());
  for (const FlowId bucket : buckets_) {
    const RowKey prefix = presence_prefix(chain_, bucket);
    changes.erase(prefix / window_);
    bool lives_on = false;
    rows.scan(prefix / (window_ + 1), prefix.end(), [&](std::string_view, std::string_view) {
      lives_on = true;
      return false;
    });
    if (!lives_on) erase_flows(bucket, rows, changes);
  }
}

void FlowUnindexer::erase_flows(FlowId bucket, Rows& rows, raft::Batch& changes) const {
  const std::string end = flow_key(chain_, {bucket.log, bucket.flow + (kBucketFlows - 1)}).end();
  rows.scan(flow_key(chain_, bucket), end, [&](std::string_view key, std::string_view value) {
    const FlowRow row = read_flow_row(value);
    if (row.connection) changes.erase(connection_key(chain_, *row.connection, row.first_sequence));
    changes.erase(key);
    return true;
  });
}

}  // namespace cw::ledger
