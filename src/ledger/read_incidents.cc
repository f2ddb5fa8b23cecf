#include <queue>
#include <set>

#include "ledger/incident_writer.h"
#include "ledger/incidents.h"
#include "ledger/reads.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxRowsPassedOver = 2'000;

// The last position before any incident of a chain that the asker has not heard of.
uint64_t horizon_of(const Machine& machine, const pb::IncidentQuery& query, Rows& rows) {
  uint64_t horizon = machine.meta().incidents();
  if (!query.has_known_through()) return horizon;
  std::set<ChainId> asked;
  std::ranges::copy_if(query.chains(), std::inserter(asked, asked.end()),
                       [&](ChainId id) { return id > query.known_through(); });
  for (auto at = machine.chains().upper_bound(query.known_through()); at != machine.chains().end(); ++at) {
    const auto& [id, chain] = *at;
    if (chain.head().last_incident() <= query.after() || asked.contains(id)) continue;
    rows.scan(incident_key(id, query.after() + 1), incident_key(id, horizon + 1),
              [&](std::string_view key, std::string_view) {
                horizon = last_number(key) - 1;
                return false;
              });
  }
  return horizon;
}

// Visits several chains' incidents in the order of their positions, or the reverse, and reads no row that it
// can do without.
class Merge {
 public:
  Merge(const pb::IncidentQuery& query, Rows& rows, pb::IncidentList& list)
      : query_(query), rows_(rows), list_(list), unread_(Later{query.newest()}) {}

  void add(ChainId chain, uint64_t last) { unread_.push({chain, query_.after() + 1, last}); }

  // Returns the first position that it did not deal with, if it stopped short.
  std::optional<uint64_t> run() {
    while (!unread_.empty() && !stopped_at_) {
      const Span span = unread_.top();
      unread_.pop();
      rows_.scan(incident_key(span.chain, span.first), incident_key(span.chain, span.last + 1),
                 query_.newest(), [&](std::string_view key, std::string_view value) {
                   Span rest = span;
                   (query_.newest() ? rest.last : rest.first) = last_number(key);
                   if (unread_.empty() || !Later{query_.newest()}(rest, unread_.top()))
                     return take(last_number(key), value);
                   unread_.push(rest);
                   return false;
                 });
    }
    return stopped_at_;
  }

 private:
  // The positions between which a chain's unread incidents lie.
  struct Span {
    ChainId chain = 0;
    uint64_t first = 0;
    uint64_t last = 0;
  };
  struct Later {
    bool backward = false;
    bool operator()(const Span& a, const Span& b) const {
      return backward ? a.last < b.last : a.first > b.first;
    }
  };

  // Returns whether to go on with this chain.
  bool take(uint64_t position, std::string_view row) {
    pb::Incident incident;
    rows_.expect(incident.ParseFromArray(row.data(), static_cast<int>(row.size())), "incident");
    const pb::IncidentFilter& filter = query_.filter();
    if (query_.newest() && incident.has_chain_latest() && incident.chain_latest() < filter.since())
      return false;
    const bool wanted = matches(filter, incident);
    const bool full = list_.incidents_size() >= static_cast<int>(std::min(query_.limit(), kMaxReadIncidents));
    if (wanted ? full : ++passed_over_ > kMaxRowsPassedOver) {
      stopped_at_ = position;
    } else if (wanted) {
      *list_.add_incidents() = std::move(incident);
    }
    return !stopped_at_;
  }

  const pb::IncidentQuery& query_;
  Rows& rows_;
  pb::IncidentList& list_;
  std::priority_queue<Span, std::vector<Span>, Later> unread_;
  size_t passed_over_ = 0;
  std::optional<uint64_t> stopped_at_;
};

bool may_match(const pb::IncidentFilter& filter, const pb::ChainHead& head) {
  return !head.has_latest() || latest_of(head.latest(), filter.types()) >= filter.since();
}

}  // namespace

Result<pb::IncidentList> read_incidents(const Machine& machine, const pb::IncidentQuery& query, Nanos now) {
  if (query.after() > machine.meta().incidents())
    return fail(Code::kInvalid, "the cursor is past the last incident");
  pb::IncidentList list;
  Rows rows(machine.state());
  Merge merge(query, rows, list);
  const uint64_t horizon = horizon_of(machine, query, rows);
  uint64_t newest = query.after();
  for (const ChainId id : query.chains()) {
    const ChainList& chain = machine.chain(id);
    const pb::ChainHead& head = chain.head();
    list.add_ages(machine.age(chain, now));
    if (head.expired_incident() > query.after()) list.set_expired(true);
    if (head.last_incident() > horizon) list.set_held_back(true);
    const uint64_t last = std::min(head.last_incident(), horizon);
    newest = std::max(newest, last);
    const uint64_t wanted = query.has_through() ? std::min(last, query.through()) : last;
    if (wanted > query.after() && may_match(query.filter(), head)) merge.add(id, wanted);
  }
  const std::optional<uint64_t> stopped_at = merge.run();
  if (!rows.status()) return rows.status().error();
  list.set_more(stopped_at.has_value());
  list.set_position(stopped_at && !query.newest() ? *stopped_at - 1 : newest);
  if (stopped_at && query.newest()) list.set_earlier(*stopped_at);
  return list;
}

}  // namespace cw::ledger
