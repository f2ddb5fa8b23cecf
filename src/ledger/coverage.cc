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

// Several records may tell of one time. Returns how much of [first, last] is news.
Nanos extend(pb::DateSpan& known, Nanos first, Nanos last) {
  const Nanos overlap = std::min(last, known.last()) - std::max(first, known.first());
  known.set_first(overlap < 0 ? first : std::min(first, known.first()));
  known.set_last(overlap < 0 ? last : std::max(last, known.last()));
  return last - first - std::max<Nanos>(overlap, 0);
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

// The blocks of different flows overlap. Returns how much of this one's time is news.
Nanos watch_until(Nanos first, Nanos last, pb::ChainHead& head) {
  if (last < head.watched_to() - kMinute) head.set_watched_to(first);  // The clock has gone back.
  const Nanos news = std::clamp<Nanos>(last - head.watched_to(), 0, last - first + kLongestPause);
  head.set_watched_to(std::max(head.watched_to(), last));
  return news;
}

}  // namespace

bool tells_of_blind_tagger(const Verdict& verdict) {
  return verdict.flow == kStrayFlow && verdict.reason == Reason::kTapBlind &&
         (verdict.where == "tagger" || verdict.where.starts_with("tagger["));
}

void count_time(const Verdict& verdict, pb::ChainHead& head) {
  const Nanos last = std::max<Nanos>(bounded(verdict.last_time), 0);
  const Nanos first = verdict.first_time > 0 ? std::min(verdict.first_time, last) : last;
  const auto milliseconds = [&](Nanos span) { return last / kMillisecond - (last - span) / kMillisecond; };
  pb::Coverage part;
  if (verdict.open_ended || tells_of_blind_tagger(verdict)) {
    part.set_unwatched_ms(milliseconds(extend(*head.mutable_unwatched(), first, last)));
    add_to_minutes(part.unwatched_ms(), last, head);
  }
  const bool was_unwatched = first <= head.unwatched().last() && last >= head.unwatched().first();
  if (verdict.outcome == Outcome::kUnverifiable && was_unwatched && !verdict.open_ended) {
    part.set_unwatched_packets(verdict.packets);
  } else {
    part.set_watched_packets(verdict.packets);
    if (verdict.packets > 0 && verdict.flow != kStrayFlow && !verdict.open_ended)
      part.set_watched_ms(milliseconds(watch_until(first, last, head)));
  }
  add_coverage(part, *head.mutable_total());
  add_coverage(part, *head.mutable_hour()->mutable_coverage());
  part.clear_unwatched_ms();
  add_coverage(part, *head.mutable_this_minute());
}

double overall_share(const pb::Coverage& coverage) {
  const double watched = watched_share(coverage);
  if (watched == 1 || coverage.watched_packets() == 0) return covered_share(coverage);
  if (watched == 0) return 0;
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
