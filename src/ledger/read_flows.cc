#include "ledger/filter.h"
#include "ledger/period.h"
#include "ledger/reads.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxFlowsScanned = 20'000;
constexpr size_t kMaxBuckets = kMaxFlowsScanned / kBucketFlows;

void set_name(FlowId id, pb::FlowName& name) {
  name.set_log(id.log);
  name.set_flow(id.flow);
}

// Flows are stored by name, and a new one's name may sort anywhere. So names serve only for those that were
// there when a listing began. Later ones are found in the order of their first verdicts.
class Listing {
 public:
  Listing(const Machine& machine, const pb::FlowQuery& query, pb::FlowList& list)
      : query_(query), list_(list), rows_(machine.state()) {}

  void add_by_name() {
    const FlowId after{query_.after().log(), query_.after().flow()};
    size_t scanned = 0;
    scan_flows(rows_, query_.chain(), after, {UINT64_MAX, UINT64_MAX}, [&](const FlowEntry& entry) {
      if (query_.has_after() && entry.id == after) return true;
      list_.set_more(is_full() || ++scanned > kMaxFlowsScanned);
      if (list_.more()) return false;
      set_name(entry.id, *list_.mutable_last_seen());
      if (entry.first_sequence < list_.sequence()) add(entry);
      return true;
    });
    if (!list_.more()) list_.clear_last_seen();
  }

  void add_begun_by(const pb::VerdictSlice& slice) {
    list_.set_sequence(slice.to());
    PageReader page(slice.page());
    Verdict verdict;
    for (const uint64_t sequence : slice.sequences()) {
      rows_.expect(page.next(verdict), "page of verdicts");
      const FlowEntry* entry = find({verdict.log, verdict.flow});
      const bool begins = entry != nullptr && entry->first_sequence == sequence;
      if ((begins && is_full()) || buckets_.size() > kMaxBuckets) {
        list_.set_sequence(sequence);
        break;
      }
      if (begins) add(*entry);
    }
    list_.set_more(list_.sequence() < slice.next_sequence());
  }

  const Status& status() const { return rows_.status(); }

 private:
  bool is_full() const {
    return std::cmp_equal(list_.flows_size(), std::clamp<uint32_t>(query_.limit(), 1, kMaxReadFlows));
  }

  const FlowEntry* find(FlowId id) {
    if (buckets_.insert(bucket_of(id)).second) {
      scan_flows(rows_, query_.chain(), bucket_of(id), last_in_bucket(id), [&](const FlowEntry& entry) {
        entries_.emplace(entry.id, entry);
        return true;
      });
    }
    const auto found = entries_.find(id);
    return found == entries_.end() ? nullptr : &found->second;
  }

  void add(const FlowEntry& entry) {
    if (query_.has_address() && !(entry.connection && matches(query_.address(), *entry.connection))) return;
    pb::FlowList::Flow& flow = *list_.add_flows();
    set_name(entry.id, *flow.mutable_name());
    flow.set_first_time(entry.first_time);
    if (entry.connection) flow.set_connection(pack(*entry.connection));
  }

  const pb::FlowQuery& query_;
  pb::FlowList& list_;
  Rows rows_;
  std::set<FlowId> buckets_;  // Those whose flows are in `entries_`.
  boost::unordered_flat_map<FlowId, FlowEntry> entries_;
};

}  // namespace

Result<pb::FlowList> read_flows(const Machine& machine, const pb::FlowQuery& query, Nanos now) {
  const ChainList& chain = machine.chain(query.chain());
  pb::FlowList list;
  list.set_sequence(query.has_sequence() ? query.sequence() : chain.next_sequence());
  Listing listing(machine, query, list);
  if (query.has_after() || !query.has_sequence()) listing.add_by_name();
  if (!list.more()) {
    pb::VerdictQuery later;
    later.set_chain(query.chain());
    later.set_from(list.sequence());
    later.set_limit(kMaxReadVerdicts);
    const auto slice = read_verdicts(machine, later, now);
    if (!slice) return slice.error();
    listing.add_begun_by(*slice);
  }
  if (!listing.status()) return listing.status().error();
  list.set_next_sequence(chain.next_sequence());
  list.set_age(machine.age(chain, now, machine.watched_since(query)));
  list.set_expired(Period().reaches_expired(chain.head()));
  list.set_lost(Period().reaches_loss(chain.head(), list.age()));
  return list;
}

}  // namespace cw::ledger
