#include "ledger/coverage.h"

#include "ledger/released_coverage.h"

namespace cw::ledger {
namespace {

// A block may have been open for this long when its chain was last complete.
constexpr Nanos kOpenAtMost = 5 * kSecond;

// An estimate never says that nothing was missed.
constexpr double kMostEstimated = 0.9999;

}  // namespace

bool is_stray_of_tagger(const Verdict& verdict) {
  return verdict.flow == kStrayFlow && (verdict.where == "tagger" || verdict.where.starts_with("tagger["));
}

bool tells_of_blind_tagger(const Verdict& verdict) {
  return verdict.reason == Reason::kTapBlind && is_stray_of_tagger(verdict);
}

// The clock may have stepped either way.
void turn_minute(Nanos time, pb::ChainHead& head) {
  const Nanos minutes = time / kMinute - head.minute_began() / kMinute;
  if (minutes == 0 || minutes == -1) return;
  *head.mutable_minute_before() = minutes == 1 ? head.this_minute() : pb::Coverage();
  head.clear_this_minute();
  head.set_minute_began(time);
}

void redate_outage(Verdict& record, Nanos behind_for, Nanos at_most) {
  const Nanos first = std::max<Nanos>(bounded(record.first_time), 0);
  const Nanos last = std::max<Nanos>(bounded(record.last_time), 0);
  const Nanos longest = bounded(at_most) + kOpenAtMost;
  if (first > 0 && last - first > longest) {
    // After a step back, only the earlier end is on the present clock.
    record.first_time = record.dates_unknown ? first : last - longest;
    record.last_time = record.first_time + longest;
  } else if (record.dates_unknown && last - first < behind_for) {
    record.first_time = std::max<Nanos>(last - behind_for, 1);
  }
}

void count_coverage(const Verdict& verdict, pb::Coverage& coverage) {
  if (verdict.open_ended) coverage.set_gaps(coverage.gaps() + 1);
  switch (verdict.outcome) {
    case Outcome::kClean:
      return coverage.set_clean(coverage.clean() + verdict.packets);
    case Outcome::kUnverifiable:
      return coverage.set_unverifiable(coverage.unverifiable() + verdict.packets);
    case Outcome::kTampered:
      coverage.set_tampered(coverage.tampered() + verdict.packets);
      for (const Finding& finding : verdict.findings) {
        if (finding.kind == Kind::kDrop && !is_labelled(finding))
          coverage.set_dropped(coverage.dropped() + finding.packets);
      }
  }
}

void count_coverage(const Verdict& verdict, bool sets_time, pb::ChainHead& head) {
  if (sets_time) {
    turn_minute(verdict.last_time, head);
    head.set_last_time(verdict.last_time);
  }
  count_coverage(verdict, *head.mutable_total());
  count_coverage(verdict, *head.mutable_this_minute());
}

void add_coverage(const pb::Coverage& part, pb::Coverage& sum) {
  sum.set_clean(sum.clean() + part.clean());
  sum.set_tampered(sum.tampered() + part.tampered());
  sum.set_unverifiable(sum.unverifiable() + part.unverifiable());
  sum.set_dropped(sum.dropped() + part.dropped());
  sum.set_gaps(sum.gaps() + part.gaps());
  sum.set_watched_ms(sum.watched_ms() + part.watched_ms());
  sum.set_watched_packets(sum.watched_packets() + part.watched_packets());
  sum.set_unwatched_ms(sum.unwatched_ms() + part.unwatched_ms());
  sum.set_unwatched_packets(sum.unwatched_packets() + part.unwatched_packets());
  add_coverage(TimedCoverage{part.only_counted(), part.missed(), part.timed_packets(), part.outage_ms(),
                             part.spanned_ms()},
               sum);
  sum.set_elapsed_ms(sum.elapsed_ms() + part.elapsed_ms());
  sum.set_unknown_ms(sum.unknown_ms() + part.unknown_ms());
}

pb::Coverage take_portion(Nanos part, Nanos whole, pb::Coverage& rest) {
  pb::Coverage taken;
  taken.set_unwatched_ms(portion(rest.unwatched_ms(), part, whole));
  taken.set_outage_ms(portion(rest.outage_ms(), part, whole));
  taken.set_spanned_ms(portion(rest.spanned_ms(), part, whole));
  taken.set_missed(portion(rest.missed(), part, whole));
  rest.set_unwatched_ms(rest.unwatched_ms() - taken.unwatched_ms());
  rest.set_outage_ms(rest.outage_ms() - taken.outage_ms());
  rest.set_spanned_ms(rest.spanned_ms() - taken.spanned_ms());
  rest.set_missed(rest.missed() - taken.missed());
  return taken;
}

void add_to_minutes(pb::Coverage outage, Nanos first, Nanos last, pb::ChainHead& head) {
  const Nanos minute = head.minute_began() / kMinute * kMinute;
  const auto take_before = [&](Nanos date) {
    const Nanos cut = std::clamp(date, first, last);
    const pb::Coverage taken = cut > first ? take_portion(cut - first, last - first, outage) : pb::Coverage();
    first = cut;
    return taken;
  };
  take_before(bounded(minute) - kMinute);
  add_coverage(take_before(minute), *head.mutable_minute_before());
  add_coverage(outage, *head.mutable_this_minute());
}

Shares shares_of(const pb::Coverage& coverage) {
  Shares shares;
  const uint64_t covered = coverage.clean() + coverage.tampered();
  const uint64_t counted = counted_packets(coverage);
  if (counted > 0) shares.of_counted = share(covered, counted);
  if (coverage.watched_packets() + coverage.unwatched_packets() + coverage.timed_packets() <
      packets_of(coverage))
    return shares;

  // The ledger's clock may have lost time.
  const uint64_t elapsed = std::max(
      coverage.elapsed_ms(), std::max(coverage.spanned_ms(), coverage.outage_ms()) + coverage.unknown_ms());
  const uint64_t all_ms = elapsed + coverage.watched_ms() + coverage.unwatched_ms();
  const uint64_t unwatched_ms = coverage.outage_ms() + coverage.unknown_ms() + coverage.unwatched_ms();
  if (all_ms > 0 || counted > 0) shares.watched = 1 - share(unwatched_ms, all_ms);
  shares.not_yet_known = share(coverage.unknown_ms(), all_ms);

  const std::optional<double> released = released_missed(coverage);
  if (!released || counted == 0) return shares;
  const double missed = *released + static_cast<double>(std::max<int64_t>(coverage.missed(), 0));
  shares.overall = std::min(static_cast<double>(covered) / (static_cast<double>(counted) + missed),
                            unwatched_ms > 0 ? kMostEstimated : 1);
  return shares;
}

pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time) {
  const Nanos idle_minutes = time / kMinute - head.minute_began() / kMinute;
  if (idle_minutes > 0) return idle_minutes == 1 ? head.this_minute() : pb::Coverage();
  pb::Coverage sum = head.this_minute();
  add_coverage(head.minute_before(), sum);
  return sum;
}

}  // namespace cw::ledger
