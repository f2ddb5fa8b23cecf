#include "ledger/read_coverage.h"

#include "ledger/coverage.h"
#include "ledger/history.h"
#include "ledger/outages.h"

namespace cw::ledger {

Elapsed::Elapsed(const Machine& machine, const ChainList& chain, Age age, Nanos now)
    : head_(chain.head()),
      end_(head_.has_retired_at() ? head_.retired_at() : machine.clock_at(now)),
      start_(head_.has_outages() ? std::min(head_.outages().timed_from(), end_) : end_),
      known_to_(std::max({moment_of(age, end_), head_.complete_at(), head_.outages().known_to()})) {
  const bool is_known = head_.has_outages() || known_to_ > 0;
  if (head_.has_retired_at() || !is_known || !is_behind(known_to_, end_)) known_to_ = end_;
}

void Elapsed::add(Nanos elapsed, Nanos unknown, pb::Coverage& coverage) const {
  pb::Coverage part;
  part.set_elapsed_ms(elapsed / kMillisecond);
  if (!head_.has_outages()) {
    part.set_unwatched_ms(unknown / kMillisecond);  // Rules 2 estimate its packets.
  } else if (unknown > 0) {
    part.set_unknown_ms(unknown / kMillisecond);
    const uint64_t expected = expected_packets(head_.outages(), known_to_, end_);
    part.set_missed(static_cast<int64_t>(portion(expected, unknown, end_ - known_to_)));
  }
  add_coverage(part, coverage);
}

void Elapsed::add_to_total(pb::Coverage& total) const { add(end_ - start_, end_ - known_to_, total); }

void Elapsed::add_to_recent(Nanos window, pb::Coverage& recent) const {
  add(std::min(end_ - start_, window), std::min(end_ - known_to_, window), recent);
}

void Elapsed::add_to_hours(uint64_t from, uint64_t to, const Calendar& calendar, pb::HourList& list) const {
  if (calendar.empty()) return;
  const auto add_hours = [&](uint64_t first, uint64_t end, pb::Coverage& coverage) {
    const auto date_of = [](uint64_t hour) {
      return static_cast<Nanos>(std::min(hour, hour_of(kForever))) * kHour;
    };
    const Calendar::Span dates{date_of(std::max(first, head_.hours_expired())), date_of(end)};
    add(calendar.time_dated({start_, end_}, dates), calendar.time_dated({known_to_, end_}, dates), coverage);
    if (const uint64_t present = hour_of(calendar.date_of(known_to_)); first <= present && present < end)
      coverage.set_only_counted(coverage.only_counted() + head_.outages().unfiled());
  };
  for (pb::Hour& hour : *list.mutable_hours()) {
    if (from < hour.number()) add_hours(from, hour.number(), *list.mutable_between());
    from = hour.number() + 1;
    add_hours(hour.number(), from, *hour.mutable_coverage());
  }
  if (!list.more()) add_hours(from, to, *list.mutable_between());
}

}  // namespace cw::ledger
