#include "ledger/outages.h"

#include <cassert>
#include <ranges>

namespace cw::ledger {
namespace {

using Tagger = pb::Outages::Tagger;
using OutageList = google::protobuf::RepeatedPtrField<pb::Outage>;

constexpr int kMostOutages = 8;  // In one list. Past it, the two that are closest become one with a hole.
constexpr int kMostPieces = 16;  // Of a tagger's past.

constexpr Nanos kShortestPiece = 2 * kSecond;
constexpr Nanos kShortestSample = 10 * kSecond;  // Of the time before an outage.
constexpr Nanos kSampleAfter = 5 * kSecond;
constexpr Nanos kLongestPause = kSecond;  // That counts as spanned.

// A tagger's blocks are listed at most this far out of order, and a record of its silence as far ahead of
// them.
constexpr Nanos kDisorder = 5 * kSecond;

// Far above any true number, so that no sum overflows.
constexpr uint64_t kMostPackets = uint64_t{1} << 56;
constexpr Nanos kLatestDate = kForever / 2;

struct Dates {
  Nanos first;
  Nanos last;

  Nanos length() const { return last - first; }
  Nanos overlap(const pb::Outage& outage) const {  // Negative if they lie apart.
    return std::min(last, outage.last()) - std::max(first, outage.first());
  }
};

Dates dates_of(Nanos first, Nanos last) {
  last = std::clamp<Nanos>(last, 0, kLatestDate);
  return {first > 0 ? std::min(first, last) : last, last};
}

// So that the parts of a time add up to its whole.
uint64_t whole_milliseconds(Nanos length, Nanos end) {
  return end / kMillisecond - (end - length) / kMillisecond;
}

uint64_t plus(uint64_t packets, uint64_t more) {
  return std::min(packets + std::min(more, kMostPackets), kMostPackets);
}

Tagger& tagger_of(uint8_t number, pb::Outages& outages) {
  auto& all = *outages.mutable_taggers();
  const auto known = std::ranges::find(all, number, &Tagger::number);
  if (known != all.end()) return *known;
  Tagger& added = *all.Add();
  added.set_number(number);
  return added;
}

// ---- Lists of outages ----

Nanos time_within(const OutageList& list, Dates dates) {
  Nanos time = 0;
  for (const pb::Outage& outage : list) {
    if (const Nanos overlap = dates.overlap(outage); overlap > 0)
      time += portion(outage.length(), overlap, outage.last() - outage.first());
  }
  return std::min(time, dates.length());
}

void join(const pb::Outage& other, pb::Outage& sum) {
  sum.set_first(std::min(sum.first(), other.first()));
  sum.set_last(std::max(sum.last(), other.last()));
  sum.set_length(std::min(sum.length() + other.length(), sum.last() - sum.first()));
  sum.set_guessed_length(std::min(sum.guessed_length() + other.guessed_length(), sum.length()));
  sum.set_guessed(plus(sum.guessed(), other.guessed()));
  sum.set_counted(plus(sum.counted(), other.counted()));
  sum.set_listed(plus(sum.listed(), other.listed()));
  sum.set_is_reviewed(sum.is_reviewed() && other.is_reviewed());
}

// Adds the outage's packets that no verdict has, or with a `sign` of -1 takes them off.
void add_unlisted(const pb::Outage& outage, int sign, TimedCoverage& sum) {
  const uint64_t of_counted = std::min(outage.listed(), outage.counted());
  const uint64_t of_guessed = std::min(outage.listed() - of_counted, outage.guessed());
  sum.only_counted =
      wrapping_sum(sum.only_counted, sign * static_cast<int64_t>(outage.counted() - of_counted));
  sum.missed = wrapping_sum(sum.missed, sign * static_cast<int64_t>(outage.guessed() - of_guessed));
}

void join_closest(OutageList& list) {
  const auto hole = [&](int index) { return list[index + 1].first() - list[index].last(); };
  const int best = std::ranges::min(std::views::iota(0, list.size() - 1), {}, hole);
  join(list[best + 1], list[best]);
  list.DeleteSubrange(best + 1, 1);
}

// The `length` of `added` must be only what the list lacks.
void add_outage(pb::Outage added, OutageList& list, TimedCoverage& change) {
  const auto begin = std::ranges::lower_bound(list, added.first(), {}, &pb::Outage::last);
  const auto end = std::ranges::upper_bound(list, added.last(), {}, &pb::Outage::first);
  for (const pb::Outage& met : std::ranges::subrange(begin, end)) {
    add_unlisted(met, -1, change);
    join(met, added);
  }
  add_unlisted(added, 1, change);
  const auto place = list.erase(begin, end) - list.begin();
  *list.Add() = std::move(added);
  std::rotate(list.pointer_begin() + place, list.pointer_end() - 1, list.pointer_end());
  if (list.size() > kMostOutages) join_closest(list);
}

pb::Outage news_of(Dates dates, const OutageList& list) {
  pb::Outage outage;
  outage.set_first(dates.first);
  outage.set_last(dates.last);
  outage.set_length(dates.length() - time_within(list, dates));
  return outage;
}

// ---- A tagger's past ----

// Pieces grow longer with their age, so that a sample of any length is of about the right time.
void join_pieces(Tagger& tagger) {
  auto& lengths = *tagger.mutable_past_ms();
  auto& packets = *tagger.mutable_past_packets();
  int best = 0;
  uint64_t least = UINT64_MAX;
  uint64_t age = *lengths.rbegin() + 1;
  for (int newer = lengths.size() - 2; newer > 0; age += lengths[newer--]) {
    const uint64_t coarseness = (lengths[newer - 1] + lengths[newer]) * 1000 / age;
    if (coarseness <= least) std::tie(best, least) = std::pair(newer - 1, coarseness);
  }
  lengths[best] = std::min<uint64_t>(lengths[best] + lengths[best + 1], kLatestDate / kMillisecond);
  packets[best] = plus(packets[best], packets[best + 1]);
  lengths.erase(lengths.begin() + best + 1);
  packets.erase(packets.begin() + best + 1);
}

void begin_piece(uint64_t ms, Tagger& tagger) {
  tagger.add_past_ms(ms);
  tagger.add_past_packets(0);
  if (tagger.past_ms_size() > kMostPieces) join_pieces(tagger);
}

Nanos watched_until(Nanos date, const Tagger& tagger) {
  const Dates since{std::min(tagger.watched_to(), date), date};
  return since.length() - time_within(tagger.outages(), since);
}

// Since its last block. A shorter pause may be that of blocks which have yet to be listed.
Nanos idle_until(Nanos date, const Tagger& tagger) {
  if (tagger.past_ms().empty() || date - tagger.watched_to() <= kDisorder) return 0;
  const Nanos idle = watched_until(date, tagger);
  return idle > kDisorder ? idle : 0;
}

// Only a block settles that. A stray of an outage's end may come before the record of all of it.
void note_idle_until(Nanos date, Tagger& tagger) {
  const Nanos idle = idle_until(date, tagger);
  if (idle == 0) return;
  tagger.set_watched_to(date);
  begin_piece(idle / kMillisecond, tagger);
  begin_piece(0, tagger);
}

// A piece ends at an outage, and otherwise between two rounds if it can, since the blocks of one share their
// time.
void add_to_past(Dates block, uint64_t packets, Tagger& tagger) {
  if (tagger.past_ms().empty()) {  // Later blocks have the pause before their first packet too.
    const Nanos pause = block.length() / static_cast<Nanos>(std::max<uint64_t>(packets, 2) - 1);
    tagger.set_watched_to(block.first - std::min({pause, kLongestPause, block.first}));
  }
  note_idle_until(block.first, tagger);
  const Nanos news = watched_until(block.last, tagger);
  const bool follows_outage = news > 0 && news < block.last - tagger.watched_to();
  tagger.set_watched_to(std::max(tagger.watched_to(), block.last));
  const uint64_t long_enough = (news > kShortestPiece / 8 ? 1 : 2) * kShortestPiece / kMillisecond;
  if (tagger.past_ms().empty() || follows_outage || *tagger.past_ms().rbegin() >= long_enough)
    begin_piece(0, tagger);
  *tagger.mutable_past_ms()->rbegin() += whole_milliseconds(news, block.last);
  *tagger.mutable_past_packets()->rbegin() += packets;
}

// The packets of that time, at the rate of the tagger's last `sample` of watched time. That ends with `idle`.
uint64_t packets_in(Dates time, const Tagger& tagger, Nanos sample, Nanos idle = 0) {
  const auto wanted = static_cast<uint64_t>(sample / kMillisecond);
  auto ms = static_cast<uint64_t>(idle / kMillisecond);
  uint64_t packets = 0;
  for (int piece = tagger.past_ms_size() - 1; piece >= 0 && ms < wanted; --piece) {
    const uint64_t whole = tagger.past_ms(piece);
    const uint64_t taken = std::min(whole, wanted - ms);
    packets = plus(packets, taken == whole ? tagger.past_packets(piece)
                                           : portion(tagger.past_packets(piece), taken, whole));
    ms += taken;
  }
  const uint64_t sampled = std::max<uint64_t>(ms, kSecond / kMillisecond);
  // Counted from a fixed start, so that short times in a row lose no fractions.
  const auto until = [&, whole = __int128_t{sampled} * kMillisecond](Nanos date) {
    return (__int128_t{packets} * date + whole / 2) / whole;
  };
  return static_cast<uint64_t>(std::min<__int128_t>(until(time.last) - until(time.first), kMostPackets));
}

// Traffic may have begun within the outage. If it began after it, it says nothing.
void review_last_outage(Dates block, bool was_idle, Tagger& tagger, TimedCoverage& change) {
  pb::Outage& outage = *tagger.mutable_outages()->rbegin();
  const Nanos since = block.last - outage.last();
  if (outage.is_reviewed() || (!was_idle && since < kSampleAfter)) return;
  outage.set_is_reviewed(true);
  const uint64_t guess = was_idle ? 0 : packets_in({0, outage.guessed_length()}, tagger, since);
  if (guess / 2 <= outage.guessed()) return;
  add_unlisted(outage, -1, change);
  outage.set_guessed(guess);
  add_unlisted(outage, 1, change);
}

// Returns how many of the packets lie in outages, in proportion to their time.
uint64_t list_packets(Dates dates, uint64_t packets, Tagger& tagger, TimedCoverage& change) {
  uint64_t listed = 0;
  for (pb::Outage& outage : *tagger.mutable_outages()) {
    const Nanos overlap = dates.overlap(outage);
    if (overlap < 0) continue;
    const uint64_t part = dates.length() == 0 ? packets : portion(packets, overlap, dates.length());
    add_unlisted(outage, -1, change);
    outage.set_listed(plus(outage.listed(), part));
    add_unlisted(outage, 1, change);
    listed += part;
  }
  assert(listed <= packets);
  return listed;
}

// The part of a time that the tagger's blocks have yet to reach. Those that lie far past it are of another
// time.
Nanos part_without_blocks(Dates dates, const Tagger& tagger) {
  if (tagger.watched_to() > dates.last + kDisorder) return dates.length();
  return dates.length() - std::clamp<Nanos>(tagger.watched_to() - dates.first, 0, dates.length());
}

bool lies_in_outage(Nanos date, const Tagger& tagger, bool is_guessed = false) {
  return std::ranges::any_of(tagger.outages(), [&](const pb::Outage& outage) {
    return outage.first() <= date && date <= outage.last() && (!is_guessed || outage.guessed_length() > 0);
  });
}

// Before the tagger has an outage for those dates.
void note_spanned(Dates dates, const Tagger& tagger, Nanos arrived, pb::Outages& outages,
                  TimedCoverage& change) {
  const bool went_back = dates.last < outages.spanned_to() - kMinute && !lies_in_outage(dates.last, tagger);
  if (went_back) outages.set_spanned_to(dates.first);
  const Nanos news = std::clamp<Nanos>(dates.last - outages.spanned_to(), 0, dates.length() + kLongestPause);
  outages.set_spanned_to(std::max(outages.spanned_to(), dates.last));
  outages.set_known_to(std::min(outages.known_to() + news, arrived));
  change.spanned_ms = whole_milliseconds(news, dates.last);
}

void add_own_outage(const Verdict& record, Dates dates, uint64_t listed, Tagger& tagger,
                    TimedCoverage& change) {
  pb::Outage added = news_of(dates, tagger.outages());
  added.set_listed(listed);
  if (record.reason == Reason::kTapOverflow && listed > 0) {
    added.set_counted(dates.length() == 0 ? listed : portion(listed, added.length(), dates.length()));
  } else {
    added.set_guessed_length(std::min(added.length(), part_without_blocks(dates, tagger)));
    Nanos whole = dates.length();
    if (!tagger.outages().empty() && dates.overlap(*tagger.outages().rbegin()) > -kDisorder)
      whole = added.length() + tagger.outages().rbegin()->length();
    added.set_guessed(packets_in({dates.last - added.guessed_length(), dates.last}, tagger,
                                 std::max(whole, kShortestSample), idle_until(dates.first, tagger)));
  }
  add_outage(std::move(added), *tagger.mutable_outages(), change);
}

}  // namespace

bool tells_of_outage(const Verdict& verdict) {
  return verdict.open_ended || tells_of_blind_tagger(verdict) ||
         (is_stray_of_tagger(verdict) && verdict.reason == Reason::kTapOverflow);
}

TimedCoverage note_outage(const Verdict& record, Nanos arrived, pb::Outages& outages) {
  const Dates dates = dates_of(record.first_time, record.last_time);
  TimedCoverage change;
  change.timed_packets = record.packets;
  Tagger& own = tagger_of(record.tagger, outages);
  note_spanned(dates, own, arrived, outages, change);
  add_own_outage(record, dates, record.packets, own, change);
  for (Tagger& other : *outages.mutable_taggers()) {
    if (record.reason == Reason::kVerdictsLost && &other != &own)
      add_own_outage(record, dates, 0, other, change);
  }
  pb::Outage of_any = news_of(dates, outages.of_any());
  change.outage_ms = whole_milliseconds(of_any.length(), dates.last);
  add_outage(std::move(of_any), *outages.mutable_of_any(), change);
  return change;
}

TimedCoverage note_packets(const Verdict& verdict, Nanos arrived, pb::Outages& outages) {
  TimedCoverage change;
  change.timed_packets = verdict.packets;
  if (verdict.packets == 0 || verdict.flow == kStrayFlow) return change;
  const Dates block = dates_of(verdict.first_time, verdict.last_time);
  Tagger& tagger = tagger_of(verdict.tagger, outages);
  if (block.last < tagger.watched_to() - kDisorder) {  // The clock has gone back, so its dates come again.
    tagger.set_watched_to(block.first);
    tagger.clear_outages();
    outages.clear_of_any();
  }
  tagger.set_heard_at(arrived);
  note_spanned(block, tagger, arrived, outages, change);
  const bool has_outage = !tagger.outages().empty();
  const bool was_idle =
      has_outage &&
      block.first > std::max(tagger.watched_to(), tagger.outages().rbegin()->last()) + kDisorder;
  add_to_past(block, verdict.packets - list_packets(block, verdict.packets, tagger, change), tagger);
  if (has_outage) review_last_outage(block, was_idle, tagger, change);
  return change;
}

// A count begins before the last blocks, and may begin before the end of an earlier one.
TimedCoverage note_count(const pb::LedgerCommand::Count& count, Nanos arrived, pb::Outages& outages) {
  const Dates whole = dates_of(count.first_time(), count.last_time());
  Tagger& tagger = tagger_of(count.tagger(), outages);
  const Dates dates{whole.last - part_without_blocks(whole, tagger), whole.last};
  TimedCoverage change;
  if (dates.length() == 0) return change;
  note_spanned(dates, tagger, arrived, outages, change);
  pb::Outage added = news_of(dates, tagger.outages());
  added.set_counted(portion(std::min(count.packets(), kMostPackets), added.length(), whole.length()));
  add_outage(std::move(added), *tagger.mutable_outages(), change);
  return change;
}

bool is_overtaken(const Verdict& verdict, const pb::Outages& outages) {
  if (outages.taggers_size() < 2 || verdict.last_time >= outages.spanned_to() - kBlockUnderWay) return false;
  const auto tagger = std::ranges::find(outages.taggers(), verdict.tagger, &Tagger::number);
  return tagger != outages.taggers().end() && verdict.last_time >= tagger->watched_to() - kDisorder &&
         lies_in_outage(verdict.last_time, *tagger, /*is_guessed=*/true);
}

Nanos heard_at(uint8_t tagger, const pb::Outages& outages) {
  const auto found = std::ranges::find(outages.taggers(), tagger, &Tagger::number);
  return found == outages.taggers().end() || found->past_ms().empty() ? kForever : found->heard_at();
}

uint64_t expected_packets(const pb::Outages& outages, Nanos from, Nanos until) {
  uint64_t packets = 0;
  for (const Tagger& tagger : outages.taggers()) {
    const Nanos idle =
        from - tagger.heard_at() - time_within(tagger.outages(), {tagger.watched_to(), kLatestDate});
    packets = plus(packets, packets_in({from, until}, tagger, std::max(until - from, kShortestSample),
                                       idle > kDisorder ? idle : 0));
  }
  return packets;
}

}  // namespace cw::ledger
