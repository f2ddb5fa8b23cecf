#include "ledger/released_coverage.h"

#include "ledger/coverage.h"

namespace cw::ledger {
namespace {

// A longer pause is idle time. A chain that pauses longer all the time is too quiet to carry its proofs.
constexpr Nanos kLongestPause = kSecond;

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
void add_to_two_minutes(uint64_t unwatched_ms, Nanos end, pb::ChainHead& head) {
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

Nanos count_released_time(const Verdict& verdict, pb::ChainHead& head) {
  const Nanos last = std::max<Nanos>(bounded(verdict.last_time), 0);
  const Nanos first = verdict.first_time > 0 ? std::min(verdict.first_time, last) : last;
  const auto milliseconds = [&](Nanos span) { return last / kMillisecond - (last - span) / kMillisecond; };
  pb::Coverage part;
  Nanos unwatched = 0;
  if (verdict.open_ended || tells_of_blind_tagger(verdict)) {
    if (!verdict.dates_unknown) take_back_watched(first, last, head);
    unwatched = milliseconds(extend(*head.mutable_unwatched(), first, last));
    part.set_unwatched_ms(unwatched);
    add_to_two_minutes(part.unwatched_ms(), last, head);
  }
  if (!verdict.open_ended)
    part.set_unwatched_packets(packets_within(head.unwatched(), verdict.packets, first, last));
  part.set_watched_packets(verdict.packets - part.unwatched_packets());
  if (verdict.packets > 0 && verdict.flow != kStrayFlow && !verdict.open_ended)
    part.set_watched_ms(milliseconds(watch_until(first, last, head)));
  add_coverage(part, *head.mutable_total());
  part.clear_unwatched_ms();
  add_coverage(part, *head.mutable_hour()->mutable_coverage());
  add_coverage(part, *head.mutable_this_minute());
  return unwatched * kMillisecond;
}

std::optional<double> released_missed(const pb::Coverage& coverage) {
  if (coverage.unwatched_ms() == 0 || coverage.watched_packets() + coverage.unwatched_packets() == 0)
    return 0;
  if (coverage.watched_ms() == 0) return std::nullopt;
  const double rate =
      static_cast<double>(coverage.watched_packets()) / static_cast<double>(coverage.watched_ms());
  return std::max(
      rate * static_cast<double>(coverage.unwatched_ms()) - static_cast<double>(coverage.unwatched_packets()),
      0.0);
}

}  // namespace cw::ledger
