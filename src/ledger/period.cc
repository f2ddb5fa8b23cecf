#include "ledger/period.h"

#include "base/restore_stamp.h"
#include "ledger/incidents.h"
#include "ledger/restore.h"

namespace cw::ledger {
namespace {

constexpr Nanos kLeastDissent = kSecond;  // Between two wall clocks. A query's way may explain less.

std::optional<Nanos> if_set(bool is_set, Nanos time) { return is_set ? std::optional(time) : std::nullopt; }

}  // namespace

void Period::place(const Machine& machine, Nanos now, std::optional<Nanos> askers_wall) {
  const Calendar calendar = machine.present_calendar();
  precedes_index_ = calendar.empty();
  if (precedes_index_) return;
  const Nanos present = machine.clock_at(now);
  const bool has_end = until_.date != kForever;

  const Nanos today = calendar.date_of_present(present);
  const Nanos apart = bounded(askers_wall.value_or(today) - bounded(today));
  const Nanos dissent = std::abs(apart) < kLeastDissent || !askers_wall ? 0 : apart;

  // A clock that was once far ahead does not bring its time into every period that has no end.
  const Nanos last_date = has_end && !until_.ago ? until_.date : today + std::max<Nanos>(dissent, 0);
  const Nanos first_date = since_.ago ? kLongAgo : since_.date;
  const auto dated = calendar.times_of(first_date, std::max(first_date, last_date), dissent);
  if (since_.ago) {
    since_.clock = present - *since_.ago;
    follows_old_ = since_.clock > calendar.saved().stretches(0).from();
  } else if (dated && since_.date != kLongAgo) {
    since_.clock = dated->first;
  }
  if (!has_end) return;
  const std::optional<Nanos> end =
      until_.ago ? calendar.latest_time(present, *until_.ago) : if_set(!!dated, dated ? dated->last : 0);
  precedes_index_ = !end;
  if (end) until_.clock = *end + kBlockUnderWay;
}

Calendar::Span Period::dates(const Machine& machine, Nanos now) const {
  const Calendar calendar = machine.present_calendar();
  if (calendar.empty() || (!since_.ago && !until_.ago)) return {since_.date, until_.date};
  const Nanos present = machine.clock_at(now);
  const Nanos last = until_.ago && precedes_index_ ? present - *until_.ago : std::min(until_.clock, present);
  const Nanos first = std::min(since_.clock, last);
  Calendar::Span shown{kForever, kLongAgo};
  const auto& all = calendar.saved().stretches();
  for (int i = 0; i < all.size(); ++i) {
    const Nanos from = i == 0 ? first : std::max(first, all[i].from());
    const Nanos to = i + 1 == all.size() ? last : std::min(last, all[i + 1].from());
    if (from > to) continue;
    shown.first = std::min(shown.first, from + all[i].least_offset());
    shown.last = std::max(shown.last, to + all[i].most_offset());
  }
  return {since_.ago ? shown.first : since_.date, until_.ago ? shown.last : until_.date};
}

uint64_t Period::end_in(const ChainList& chain, Rows& rows) const {
  return until_.clock == kForever ? UINT64_MAX
                                  : first_complete_past(chain.id(), chain.head(), until_.clock, rows);
}

bool Period::holds(const Known& known, const pb::ChainHead& head) const {
  if (!known.indexed || precedes_index_) {
    const Nanos skew = bounded(head.released_clock().skew());
    return !follows_old_ && known.last_date >= since_.date + (since_.ago ? std::min<Nanos>(skew, 0) : 0) &&
           known.first_date <= until_.date + (until_.ago ? std::max<Nanos>(skew, 0) : 0);
  }
  return (known.after_start && known.before_end) ||
         ((since_.ago ? known.after_start : known.last_date >= since_.date) &&
          (until_.ago ? known.before_end : known.first_date <= until_.date));
}

bool Period::begins_by(std::optional<Nanos> arrived, Nanos date, const pb::ChainHead& head) const {
  return (arrived && *arrived >= since_.clock) || holds(Known{.last_date = date}, head);
}

// One that an earlier release began, and that has grown since, is held to both rules.
bool Period::holds(const pb::Incident& incident, const pb::ChainHead& head,
                   const std::function<uint64_t()>& list_end) const {
  Known known{.first_date = incident.first_time(), .last_date = incident.last_time()};
  if (!incident.has_complete_at() && holds(known, head)) return true;
  known.indexed = incident.has_grew_at();
  known.after_start = incident.grew_at() >= since_.clock;
  const bool had_no_age = incident.has_complete_at() && incident.complete_at() == 0;
  known.before_end =
      had_no_age ? incident.first_sequence() < list_end() : incident.complete_at() < until_.clock;
  return holds(known, head);
}

bool Period::reaches(const pb::Incident& incident, const pb::ChainHead& head) const {
  return begins_by(if_set(incident.has_grew_at(), incident.grew_at()),
                   incident.has_chain_latest() ? incident.chain_latest() : kForever, head);
}

bool Period::reaches_incidents(const pb::ChainHead& head, uint32_t types) const {
  const Nanos latest = head.has_latest() ? latest_of(head.latest(), types) : kForever;
  return latest != kLongAgo && begins_by(if_set(head.has_incident_at(), head.incident_at()), latest, head);
}

bool Period::reaches_expired(const pb::ChainHead& head) const {
  return head.oldest_sequence() > 0 &&
         begins_by(if_set(head.expired_before() != 0, head.expired_before() - 1),
                   head.has_expired_until() ? head.expired_until() : kForever, head);
}

// Until the tagger is heard from, nothing says when the loss ended.
bool Period::reaches_loss(const pb::ChainHead& head, Age age) const {
  if (head.loss_open() && is_behind(moment_of(age, 0), 0)) return true;
  if (has_unnoted_loss(head)) {
    const Nanos ahead = std::max<Nanos>(bounded(head.released_clock().skew()), 0);
    return begins_by(std::nullopt, time_of_stamp(head.assignment()) + ahead, head);
  }
  return std::ranges::any_of(head.lost(), [&](const pb::DateSpan& span) {
    return begins_by(if_set(head.has_loss_at(), head.loss_at()), span.last(), head);
  });
}

bool Period::reaches_restore(const pb::LedgerMeta& meta) const {
  return since_.ago && meta.has_restored_at() && since_.clock <= meta.restored_at();
}

ListPeriod::ListPeriod(const Period& period, const ChainList& chain, Rows& rows)
    : period_(period), head_(chain.head()), to_(period.end_in(chain, rows)) {
  const Nanos since = period.since_.clock;
  if (since != kLongAgo) from_ = first_arrived_since(chain.id(), head_, since, rows);
}

bool ListPeriod::overlaps(uint64_t from, uint64_t end, Nanos first, Nanos last) const {
  const uint64_t indexed_from = head_.has_indexed_from() ? head_.indexed_from() : UINT64_MAX;
  const auto holds = [&](bool indexed) {
    return period_.holds({indexed, end > from_, to_ > from, first, last}, head_);
  };
  return (end > indexed_from && holds(true)) || (from < indexed_from && holds(false));
}

bool ListPeriod::overlaps_loss() const {
  return std::ranges::any_of(head_.lost(), [&](const pb::DateSpan& span) {
    return overlaps(span.record(), span.record() + 1, span.first(), span.last());
  });
}

}  // namespace cw::ledger
