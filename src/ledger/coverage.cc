#include "ledger/coverage.h"

namespace cw::ledger {
namespace {

constexpr Nanos kMinute = 60 * kSecond;

// A longer pause is idle time. A chain that pauses longer all the time is too quiet to carry its proofs.
constexpr Nanos kLongestPause = kSecond;

// The clock may have stepped either way.
void turn_minute(Nanos time, pb::ChainHead& head) {
  const Nanos minutes = time / kMinute - head.minute_began() / kMinute;
  if (minutes == 0 || minutes == -1) return;
  *head.mutable_minute_before() = minutes == 1 ? head.this_minute() : pb::Coverage();
  head.clear_this_minute();
  head.set_minute_began(time);
}

// A block may have been open for this long when its chain was last complete.
constexpr Nanos kOpenAtMost = 5 * kSecond;

// Negative if they lie apart.
Nanos overlap_of(const pb::DateSpan& span, Nanos first, Nanos last) {
  return std::min(last, span.last()) - std::max(first, span.first());
}

Nanos part_within(const pb::DateSpan& span, Nanos first, Nanos last) {
  return std::max<Nanos>(overlap_of(span, first, last), 0);
}

// Several records may tell of one time. Returns how much of [first, last] is news.
Nanos extend(pb::DateSpan& known, Nanos first, Nanos last) {
  const Nanos overlap = overlap_of(known, first, last);
  known.set_first(overlap < 0 ? first : std::min(first, known.first()));
  known.set_last(overlap < 0 ? last : std::max(last, known.last()));
  return last - first - std::max<Nanos>(overlap, 0);
}

// Another tagger's blocks of [first, last] may have come before its record. Their time was not watched.
void take_back_watched(Nanos first, Nanos last, pb::ChainHead& head) {
  last = std::min(last, head.watched_to());
  if (last <= first) return;
  const auto ms =
      static_cast<uint64_t>((last - first - part_within(head.unwatched(), first, last)) / kMillisecond);
  for (pb::Coverage* each :
       {head.mutable_total(), head.mutable_hour()->mutable_coverage(), head.mutable_this_minute()})
    each->set_watched_ms(each->watched_ms() - std::min(ms, each->watched_ms()));
}

// In proportion to its time.
uint64_t packets_within(const pb::DateSpan& span, uint64_t packets, Nanos first, Nanos last) {
  const Nanos overlap = overlap_of(span, first, last);
  if (overlap < 0) return 0;
  if (overlap == last - first) return packets;
  const double part = share(static_cast<uint64_t>(overlap), static_cast<uint64_t>(last - first));
  return static_cast<uint64_t>(part * static_cast<double>(std::min<uint64_t>(packets, INT64_MAX)));
}

// The two minutes take only what lies in them of an outage that ended at `end`.
void add_to_minutes(uint64_t unwatched_ms, Nanos end, pb::ChainHead& head) {
  turn_minute(end, head);
  Nanos minute = head.minute_began() / kMinute * kMinute;
  for (pb::Coverage* each : {head.mutable_this_minute(), head.mutable_minute_before()}) {
    const uint64_t part =
        std::min<uint64_t>(unwatched_ms, std::clamp<Nanos>(end - minute, 0, kMinute) / kMillisecond);
    each->set_unwatched_ms(each->unwatched_ms() + part);
    unwatched_ms -= part;
    minute -= kMinute;
  }
}

// The blocks of different flows overlap. Returns how much of this one's time is news, and not unwatched.
Nanos watch_until(Nanos first, Nanos last, pb::ChainHead& head) {
  if (last < head.watched_to() - kMinute) head.set_watched_to(first);  // The clock has gone back.
  const Nanos news = std::clamp<Nanos>(last - head.watched_to(), 0, last - first + kLongestPause);
  head.set_watched_to(std::max(head.watched_to(), last));
  return news - part_within(head.unwatched(), last - news, last);
}

}  // namespace

bool tells_of_blind_tagger(const Verdict& verdict) {
  return verdict.flow == kStrayFlow && verdict.reason == Reason::kTapBlind &&
         (verdict.where == "tagger" || verdict.where.starts_with("tagger["));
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

Nanos count_time(const Verdict& verdict, pb::ChainHead& head) {
  const Nanos last = std::max<Nanos>(bounded(verdict.last_time), 0);
  const Nanos first = verdict.first_time > 0 ? std::min(verdict.first_time, last) : last;
  const auto milliseconds = [&](Nanos span) { return last / kMillisecond - (last - span) / kMillisecond; };
  pb::Coverage part;
  Nanos unwatched = 0;
  if (verdict.open_ended || tells_of_blind_tagger(verdict)) {
    if (!verdict.dates_unknown) take_back_watched(first, last, head);
    unwatched = milliseconds(extend(*head.mutable_unwatched(), first, last));
    part.set_unwatched_ms(unwatched);
    add_to_minutes(part.unwatched_ms(), last, head);
  }
  if (!verdict.open_ended)
    part.set_unwatched_packets(packets_within(head.unwatched(), verdict.packets, first, last));
  part.set_watched_packets(verdict.packets - part.unwatched_packets());
  if (verdict.packets > 0 && verdict.flow != kStrayFlow && !verdict.open_ended)
    part.set_watched_ms(milliseconds(watch_until(first, last, head)));
  add_coverage(part, *head.mutable_total());
  add_coverage(part, *head.mutable_hour()->mutable_coverage());
  part.clear_unwatched_ms();
  add_coverage(part, *head.mutable_this_minute());
  return unwatched * kMillisecond;
}

double overall_share(const pb::Coverage& coverage) {
  const double watched = watched_share(coverage);
  if (watched == 1) return covered_share(coverage);
  if (watched == 0) {
    // There is no rate to go by, so only an earlier release's packets count as covered.
    const uint64_t timed = coverage.watched_packets() + coverage.unwatched_packets();
    return covered_share(coverage) * (1 - share(timed, packets_of(coverage)));
  }
  const double missed = static_cast<double>(coverage.watched_packets()) * (1 - watched) / watched -
                        static_cast<double>(coverage.unwatched_packets());
  const auto counted = static_cast<double>(packets_of(coverage));
  return covered_share(coverage) * counted / (counted + std::max(missed, 0.0));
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

void count_coverage(const Verdict& verdict, pb::ChainHead& head) {
  if (!verdict.open_ended) {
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
}

pb::Coverage recent_coverage(const pb::ChainHead& head, Nanos time) {
  const Nanos idle_minutes = time / kMinute - head.minute_began() / kMinute;
  if (idle_minutes > 0) return idle_minutes == 1 ? head.this_minute() : pb::Coverage();
  pb::Coverage sum = head.this_minute();
  add_coverage(head.minute_before(), sum);
  return sum;
}

}  // namespace cw::ledger
