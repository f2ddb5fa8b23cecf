#include <queue>
#include <set>

#include "ledger/incident_writer.h"
#include "ledger/incidents.h"
#include "ledger/period.h"
#include "ledger/reads.h"
#include "ledger/restore.h"
#include "ledger/tenancy.h"

namespace cw::ledger {
namespace {

constexpr size_t kMaxRowsPassedOver = 2'000;
constexpr size_t kMaxBytes = 4 << 20;

// Each takes some ten microseconds.
constexpr int kSeeksPerStep = 256;
constexpr int kSeeksPerAnswer = 3'000;

// Of the chain's first incident from `first` to `last`, or of its last one.
std::optional<uint64_t> find_position(Rows& rows, ChainId chain, uint64_t first, uint64_t last,
                                      bool backward) {
  std::optional<uint64_t> found;
  rows.scan(incident_key(chain, first), incident_key(chain, last + 1), backward,
            [&](std::string_view key, auto) {
              found = last_number(key);
              return false;
            });
  return found;
}

// The last position before any incident of a chain that the asker has not heard of. If those are too many to
// look into, the read does not move.
uint64_t horizon_of(const Machine& machine, const pb::IncidentQuery& query, Rows& rows) {
  uint64_t horizon = machine.meta().incidents();
  if (!query.has_known_through()) return horizon;
  std::set<ChainId> asked;
  std::ranges::copy_if(query.chains(), std::inserter(asked, asked.end()),
                       [&](ChainId id) { return id > query.known_through(); });
  int seeks = 0;
  for (auto at = machine.chains().upper_bound(query.known_through()); at != machine.chains().end(); ++at) {
    const auto& [id, chain] = *at;
    if (chain.head().last_incident() <= query.after() || asked.contains(id)) continue;
    if (is_foreign(chain.head(), query.tenant())) continue;
    if (++seeks > kSeeksPerStep) return query.after();
    horizon = find_position(rows, id, query.after() + 1, horizon, false).value_or(horizon + 1) - 1;
  }
  return horizon;
}

// An incident must be of both.
struct Periods {
  Period asked;
  Period news;
};

Periods periods_of(const Machine& machine, const pb::IncidentQuery& query, Nanos now) {
  pb::IncidentQuery news;
  *news.mutable_filter() = query.news();
  news.set_now(query.now());
  if (query.has_wall()) news.set_wall(query.wall());
  return {{machine, query, now}, {machine, news, now}};
}

// Visits several chains' incidents in the order of their positions, or the reverse, and reads no row that it
// can do without.
class Merge {
 public:
  Merge(const Machine& machine, const pb::IncidentQuery& query, const Periods& periods, Rows& rows,
        pb::IncidentList& list)
      : machine_(machine),
        query_(query),
        periods_(periods),
        rows_(rows),
        list_(list),
        unread_(Later{query.newest()}) {}

  void add(ChainId chain, uint64_t first, uint64_t last) {
    if (first <= last) unread_.push({chain, first, last});
  }

  // Returns the first position that it did not deal with, if it stopped short.
  std::optional<uint64_t> run() {
    for (int seeks = 0; !unread_.empty() && !stopped_at_; ++seeks) {
      const Span span = unread_.top();
      if (seeks == kSeeksPerAnswer) return query_.newest() ? span.last : span.first;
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

  bool holds(const Period& period, const pb::Incident& incident) {
    const ChainList& chain = machine_.chain(incident.chain());
    return period.holds(incident, chain.head(), [&] {
      const auto [end, is_new] = list_ends_.try_emplace({&period, incident.chain()});
      if (is_new) end->second = period.end_in(chain, rows_);
      return end->second;
    });
  }

  // Returns whether to go on with this chain.
  bool take(uint64_t position, std::string_view row) {
    pb::Incident incident;
    rows_.expect(incident.ParseFromArray(row.data(), static_cast<int>(row.size())), "incident");
    const pb::ChainHead& head = machine_.chain(incident.chain()).head();
    if (query_.newest() && !periods_.asked.reaches(incident, head)) return false;
    const bool wanted = matches(query_.filter(), incident) && holds(periods_.asked, incident) &&
                        holds(periods_.news, incident);
    const bool full = list_.incidents_size() >= static_cast<int>(std::min(query_.limit(), kMaxReadIncidents));
    if (bytes_ >= kMaxBytes || (wanted ? full : ++passed_over_ > kMaxRowsPassedOver)) {
      stopped_at_ = position;
    } else if (wanted) {
      *list_.add_incidents() = std::move(incident);
    }
    bytes_ += row.size();
    return !stopped_at_;
  }

  const Machine& machine_;
  const pb::IncidentQuery& query_;
  const Periods& periods_;
  Rows& rows_;
  pb::IncidentList& list_;
  std::priority_queue<Span, std::vector<Span>, Later> unread_;
  std::map<std::pair<const Period*, ChainId>, uint64_t> list_ends_;
  size_t passed_over_ = 0;
  size_t bytes_ = 0;
  std::optional<uint64_t> stopped_at_;
};

}  // namespace

IncidentSearch::IncidentSearch(pb::IncidentQuery query, Nanos asked_at)
    : query_(std::move(query)), asked_at_(asked_at) {
  if (left() <= kSeeksPerStep) bounds_.assign(left(), no_bound());
}

// If a read fails here, so does every later one, and so the answer.
void IncidentSearch::step(const Machine& machine) {
  Rows rows(machine.state());
  const Period period(machine, query_, asked_at_);
  const uint64_t end = machine.meta().incidents();
  for (int seeks = 0; left() > 0 && seeks < kSeeksPerStep;) {
    const ChainId id = query_.chains(static_cast<int>(bounds_.size()));
    const pb::ChainHead& head = machine.chain(id).head();
    uint64_t& bound = bounds_.emplace_back(no_bound());
    if (head.last_incident() <= query_.after()) {
      if (!query_.newest()) bound = end + 1;
      continue;
    }
    if (!period.reaches_incidents(head, query_.filter().types())) continue;
    if (!query_.newest()) {
      ++seeks;
      bound = find_position(rows, id, query_.after() + 1, end, false).value_or(end + 1);
    } else if (query_.has_through() && query_.through() < head.last_incident()) {
      ++seeks;
      bound = find_position(rows, id, query_.after() + 1, query_.through(), true).value_or(0);
    }
  }
}

Result<pb::IncidentList> IncidentSearch::answer(const Machine& machine, Nanos now) const {
  const pb::IncidentQuery& query = query_;
  const pb::LedgerMeta& meta = machine.meta();
  // Otherwise a tenant could search for its incidents' positions, and count the others' between them.
  if (meta.has_plain_until() && meta.clock() >= meta.plain_until() && query.plain() > meta.plain_through())
    return fail(Code::kInvalid, "the cursor is not one that this cluster gave");
  if (query.after() > meta.incidents()) return fail(Code::kInvalid, "the cursor is past the last incident");
  pb::IncidentList list;
  Rows rows(machine.state());
  const Periods periods = periods_of(machine, query, asked_at_);
  const Period& period = periods.asked;
  list.set_reaches_restore(period.reaches_restore(meta));
  Merge merge(machine, query, periods, rows, list);
  const uint64_t horizon = horizon_of(machine, query, rows);
  uint64_t newest = query.after();
  for (auto bound = bounds_.begin(); const ChainId id : query.chains()) {
    const ChainList& chain = machine.chain(id);
    const pb::ChainHead& head = chain.head();
    const Age age = machine.age(chain, now, machine.watched_since(query));
    list.add_ages(age);
    list.add_next_sequences(chain.next_sequence());
    if (head.expired_incident() > query.after() &&
        (head.has_last_expired() ? period.reaches(head.last_expired(), head) : period.reaches_expired(head)))
      list.set_expired(true);
    if (period.reaches_loss(head, age) && query.after() < lost_incident_of(head)) list.set_lost(true);
    if (head.last_incident() > horizon) list.set_held_back(true);
    const uint64_t last = std::min(head.last_incident(), horizon);
    newest = std::max(newest, last);
    const uint64_t wanted = query.has_through() ? std::min(last, query.through()) : last;
    if (wanted > query.after() && period.reaches_incidents(head, query.filter().types())) {
      query.newest() ? merge.add(id, query.after() + 1, std::min(wanted, *bound))
                     : merge.add(id, std::max(query.after() + 1, *bound), wanted);
    }
    ++bound;
  }
  const std::optional<uint64_t> stopped_at = merge.run();
  if (!rows.status()) return rows.status().error();
  list.set_more(stopped_at.has_value());
  list.set_position(stopped_at && !query.newest() ? *stopped_at - 1 : newest);
  if (stopped_at && query.newest()) list.set_earlier(*stopped_at);
  return list;
}

Result<pb::IncidentList> read_incidents(const Machine& machine, const pb::IncidentQuery& query, Nanos now) {
  IncidentSearch search(query, now);
  while (search.left() > 0) search.step(machine);
  return search.answer(machine, now);
}

}  // namespace cw::ledger
