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

FlowId flow_of_key(std::string_view key) {
  return {last_number(key.substr(0, key.size() - sizeof(uint64_t))), last_number(key)};
}

void write_entry(Writer& out, const FlowEntry& entry) {
  out.varint(entry.first_sequence);
  out.fixed(entry.first_time, sizeof(Nanos));
  if (entry.connection) write(out, *entry.connection);
}

FlowEntry read_entry(Reader& in, FlowId id) {
  FlowEntry entry{id, in.varint(), static_cast<Nanos>(in.fixed(sizeof(Nanos)))};
  if (!in.done()) entry.connection = read_connection(in);
  return entry;
}

// An entry with no connection is told by the end of its row, and is looked up by its own key.
bool share_a_row(const FlowEntry& entry, const FlowEntry& next) {
  return entry.connection && next.connection && bucket_of(entry.id) == bucket_of(next.id) &&
         entry.id.flow + 1 == next.id.flow;
}

std::string pack_flow_id(FlowId id) {
  std::string bytes;
  Writer(bytes).fixed(id.log, sizeof(LogId));
  Writer(bytes).varint(id.flow);
  return bytes;
}

}  // namespace

uint64_t read_presence(std::string_view value) { return Reader(value).varint(); }

void scan_flows(Rows& rows, ChainId chain, FlowId first, FlowId last,
                const std::function<bool(const FlowEntry&)>& visit) {
  rows.scan(flow_key(chain, bucket_of(first)), flow_key(chain, last).end(),
            [&](std::string_view key, std::string_view value) {
              Reader in(value);
              for (FlowId id = flow_of_key(key); !in.done() && id <= last; ++id.flow) {
                const FlowEntry entry = read_entry(in, id);
                if (id >= first && !visit(entry)) return false;
              }
              rows.expect(in.ok(), "row of flows");
              return true;
            });
}

FlowId read_flow_id(std::string_view value) {
  Reader in(value);
  return {in.fixed(sizeof(LogId)), in.varint()};
}

void FlowIndexer::add(const Verdict& verdict, uint64_t sequence, Rows& rows, raft::Batch& changes) {
  const FlowId id{verdict.log, verdict.flow};
  const bool new_to_window = mark(id, rows);
  if (closes_log(verdict)) mark({verdict.log, kClosingFlow}, rows);

  // A flow's first blocks may have been lost. The pool and the strays last as long as their log, and so may
  // outlive their rows.
  const bool needs_row = verdict.flow >= kFirstOwnFlow
                             ? verdict.block == 0 || (verdict.connection && !had_row(id, rows))
                             : new_to_window && !rows.get(flow_key(chain_, id));
  if (needs_row) new_flows_.push_back({id, sequence, verdict.first_time, verdict.connection});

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

bool FlowIndexer::had_row(FlowId id, Rows& rows) {
  const auto [entry, is_new] = with_rows_.try_emplace(bucket_of(id));
  uint64_t& flows = entry->second;
  if (is_new) {
    scan_flows(rows, chain_, bucket_of(id), last_in_bucket(id), [&](const FlowEntry& flow) {
      flows |= presence_bit(flow.id);
      return true;
    });
  }
  return (flows & presence_bit(id)) != 0;
}

// A row costs far more to store than its bytes do, and new flows mostly come in the order of their numbers.
void FlowIndexer::put_flows(raft::Batch& changes) {
  std::vector<FlowEntry> flows = std::exchange(new_flows_, {});
  std::ranges::stable_sort(flows, {}, &FlowEntry::id);
  flows.erase(std::ranges::unique(flows, {}, &FlowEntry::id).begin(), flows.end());
  for (auto entry = flows.begin(); entry != flows.end();) {
    const RowKey key = flow_key(chain_, entry->id);
    with_rows_.erase(bucket_of(entry->id));
    std::string row;
    Writer out(row);
    do {
      write_entry(out, *entry);
      if (entry->connection)
        changes.put(connection_key(chain_, *entry->connection, entry->first_sequence),
                    pack_flow_id(entry->id));
      ++entry;
    } while (entry != flows.end() && share_a_row(entry[-1], *entry));
    changes.put(key, std::move(row));
  }
}

void FlowIndexer::flush(raft::Batch& changes) {
  put_flows(changes);
  for (const FlowId bucket : changed_) {
    Presence& presence = buckets_.at(bucket);
    presence.changed = false;
    std::string value;
    Writer(value).varint(presence.flows);
    changes.put(presence_prefix(chain_, bucket) / window_, std::move(value));
  }
  changed_.clear();
}

size_t FlowUnindexer::add(const Verdict& verdict, uint64_t sequence, raft::Batch& changes) {
  const size_t before = buckets_.size();
  buckets_.insert(bucket_of({verdict.log, verdict.flow}));
  if (closes_log(verdict)) buckets_.insert(bucket_of({verdict.log, kClosingFlow}));
  for (const Finding& finding : verdict.findings) {
    if (finding.connection) changes.erase(finding_key(chain_, *finding.connection, sequence));
  }
  return (buckets_.size() - before) * kBucketFlows;
}

void FlowUnindexer::keep(const Verdict& verdict) {
  buckets_.erase(bucket_of({verdict.log, verdict.flow}));
  if (closes_log(verdict)) buckets_.erase(bucket_of({verdict.log, kClosingFlow}));
}

void FlowUnindexer::finish(Rows& rows, raft::Batch& changes) {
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
  scan_flows(rows, chain_, bucket, last_in_bucket(bucket), [&](const FlowEntry& entry) {
    if (entry.connection) changes.erase(connection_key(chain_, *entry.connection, entry.first_sequence));
    changes.erase(flow_key(chain_, entry.id));
    return true;
  });
}

}  // namespace cw::ledger
