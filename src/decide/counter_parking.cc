// How a link puts by the entries that a busy tap is not logging, so that they cost no more than honest ones.
//
// A parked entry is a class of one whose fate has been given up. It becomes that as soon as anything could
// tell the difference, and no key is ever both parked and in a class. So parking changes no finding.
#include <algorithm>
#include <cassert>

#include "decide/counter.h"

namespace cw::decide {

bool Counter::may_park(size_t entering, const Tick& tick) const {
  constexpr size_t kTicksForMany = 4;  // A slower chain can afford to be counted.
  return kind_ != Hop::kFunction && unlogged_exits_ > std::max(parked_ever_, tick.many) &&
         (!parked_.empty() || std::cmp_greater(entering * kTicksForMany, tick.many));
}

std::optional<Cause> Counter::cause_to_park(const Sighting& entry, Source source) const {
  const ExitGaps::Reach gaps = exit_gaps_.of(hop_, source, std::max(entry.hi, entry.sent_by), barred_);
  const bool is_plain = entry.health == Health::kHealthy && entry.unpadded == 0 && entry.left_as == 0 &&
                        entry.family == entry.digest;
  if (!is_plain || entry.lo > gaps.until || entry.lo <= last_shed(entry).until || lost_.has(entry.digest) ||
      displaced_.has(entry.digest) || (inside_ > 0 && holds(key_of(entry.digest, entry.envelope, entry.ttl))))
    return std::nullopt;
  return gaps.cause;
}

void Counter::park(const Sighting& entry, Id id, Cause cause, Tick& tick) {
  const Source source = source_of(id);
  if (parked_.empty() || parked_.entries().back().source != source) lane_of(source);
  tick.fates.worsen(id, ending(Fate::kGap, cause));
  parked_.add(entry.digest, {entry.envelope, entry.lo, std::max(entry.hi, entry.sent_by), entry.connection,
                             source, entry.ttl});
  ++parked_ever_;
}

void Counter::unpark(const Digests& digests) {
  parked_.take(digests, [this](uint64_t digest, const Parked::Entry& entry, bool is_credited) {
    Copies& copies = classes_[key_of(digest, entry.envelope, entry.ttl)];
    assert(copies.open == copies.size());
    copies.add({entry.names(digest), entry.lo, entry.hi, 1, entry.ttl}, parked_id(entry),
               rules_.ttl_fall != Rules::kAnyTtl);
    copies.spoilt |= ((copies.names.envelope ^ entry.envelope) & rules_.may_mark) != 0;
    copies.open = copies.size();
    if (is_credited) copies.credited = copies.size();
    ++inside_;
  });
}

// Charges those that are overdue to the gaps' counts, a tick's worth at a time. Any that are left over go
// back, and are then found missing like other entries.
void Counter::expire_parked(Nanos bound, Tick& tick) {
  while (!parked_.empty()) {
    const Parked::Entry first = parked_.entries().front();
    const Lane& lane = lane_of(first.source);
    const Nanos free_until = exit_gaps_.of(hop_, first.source, first.hi, barred_).unbounded_until;
    const bool is_free = first.lo <= free_until;
    const auto goes_with_first = [&](const Parked::Entry& each) {
      const Cutoff overdue{bound - kStallLimit, lane.overdue(rules_.is_back(each.names(0)))};
      return each.is_gone ||
             (overdue.covers(each.lo, each.hi) && each.source == first.source && each.lo >= first.lo &&
              each.lo < first.lo + kTick && (each.lo <= free_until) == is_free);
    };
    const auto all = parked_.entries();
    const std::span due(all.begin(), std::ranges::find_if_not(all, goes_with_first));
    const size_t count = std::ranges::count(due, false, &Parked::Entry::is_gone);
    if (count == 0) return;

    // Those that the tap began to shed later are in none of those counts.
    Digests shed;
    for (size_t at = 0; !shed_.empty() && at < due.size(); ++at) {
      if (!due[at].is_gone && due[at].lo <= shed_.last_of(due[at].connection).until)
        shed.insert(parked_.digests()[at]);
    }
    if (!shed.empty()) {
      unpark(shed);
      continue;
    }

    Half half = half_of(first.names(parked_.digests().front()), first.ttl,
                        {first.source, first.connection, first.lo, first.hi});
    half.from = first.lo;
    half.to = tick.now;
    half.near_gap = true;
    const size_t paid = is_free ? count : tick.teller.pay(half, count);
    if (!is_free) last_missing_ = tick.now;
    for (size_t at = 0; is_free && tick.excuses != nullptr && at < due.size(); ++at) {
      const Parked::Entry& each = due[at];
      if (!each.is_gone)
        tick.excuses->note_hidden(hop_, {each.source, each.connection, each.lo, each.hi},
                                  each.names(parked_.digests()[at]), false);
    }
    Digests unpaid;
    for (size_t at = 0, passed = 0; paid < count && at < due.size(); ++at) {
      if (!due[at].is_gone && passed++ >= paid) unpaid.insert(parked_.digests()[at]);
    }
    parked_.pop(paid);
    unpark(unpaid);
  }
}

// Their names go into a filter, which excuses any that comes out. None of them is charged.
void Counter::forget_parked(const Parked& parked, size_t count, double bits) {
  if (count == 0) return;
  forgotten_.open(count, bits);
  for (size_t at = 0; count > 0; ++at) {
    if (parked.entries()[at].is_gone) continue;
    forgotten_.add(parked.digests()[at], parked.entries()[at].hi + kStallLimit);
    --count;
  }
}

void Counter::shed_parked(size_t most) {
  if (parked_.size() <= most) return;
  const size_t count = parked_.size() - most * 7 / 8;  // So that its filters are few.
  forget_parked(parked_, count, Forgotten::kBits);
  parked_.pop(count);
}

// As expect(), but what it may then let out in the shadow is not told apart by name. Each checkpoint would
// have to make a filter of a long list anew, so the names past a few go into one at once.
void Counter::expect_parked(uint64_t digest, Nanos by, Nanos now, size_t most, const NextName& next_name) {
  constexpr size_t kMostNamed = 4096;
  extend(opaque_until_, by + 2 * kStallLimit);
  if (!rules_.may_drop) return;
  if (unindexed() < kMostNamed) return recall_.add_unindexed(digest, by, now);
  add_to_filter(digest, by + longest_hold(), forgotten_.is_open() ? 0 : room_in_filter(most), next_name);
}

void Counter::transfer_parked(Archive& archive) {
  for (int64_t* count : {&unlogged_exits_, &parked_ever_}) archive.number(*count, kLastPlace);
  parked_.transfer(archive);
  archive.require(parked_.empty() || kind_ != Hop::kFunction);
  if (!archive.reading()) return;
  parked_.for_each([&](uint64_t digest, const Parked::Entry& entry) {
    archive.require(entry.source.point <= hop_ && !holds(key_of(digest, entry.envelope, entry.ttl)));
  });
}

}  // namespace cw::decide
