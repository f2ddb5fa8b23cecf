#include "tap/old_names.h"

#include <cassert>

#include "tap/log.h"

namespace cw::tap {

OldNames::OldNames(const LapseLog& lapses, ChainId chain, bool recuts, Nanos unseen_until)
    : stalled_(lapses.stalled()),
      lapses_(lapses),
      chain_(chain),
      recuts_(recuts),
      unlogged_(lapses.unlogged_entries(chain).packets) {
  if (unseen_until == kLongAgo) return;
  look(unseen_until);
  doubt_all(now_ + kKept);
}

void OldNames::change_key(Nanos time, bool keeps_former) {
  look(time);
  // A name's slice depends on the key.
  if (recorded_ < kSlices || (sure_ > 0 && sure_ < kSlices)) {
    doubt_all(now_ + kKept);
    record_slices(kSlices);
  }
  const Nanos formers_until = std::exchange(formers_until_, now_ + kKept);
  // Names are by both keys only until `formers_until`, and some are by the former alone.
  if (keeps_former ? formers_until < now_ : formers_until >= now_)
    doubt_all(keeps_former ? now_ + kKept : formers_until);
}

void OldNames::begin_dropping(Nanos time) {
  look(time);
  doubt_all(now_ + kKeptWithoutDrops);
}

bool OldNames::may_be_old(Digest entered, const packet::Digested& left, Nanos time) {
  look(time);
  const uint32_t slice = slice_of(left);
  if (slice >= recorded_) return true;
  if (!(slice >= sure_ && now_ <= unsure_until_) && !has(entered, left) && !take_missed(left)) return false;
  record(entered, left);
  return true;
}

// It may have left in its twin's place, which is then held from now on.
void OldNames::record(Digest entered, const packet::Digested& left) {
  constexpr size_t kRoom = 800'000;  // With so many names the filter mistakes 2% of the others.
  constexpr size_t kBurst = kRoom / 8;
  if (slice_of(left) >= recorded_) return;
  add_names_of(left);
  if (entered != left.digest) names_.add(entered);
  if (slice_of(left) < sure_) return;
  recorded_names_ += 1 + (left.has_former ? 1 : 0) + (entered != left.digest ? 1 : 0);
  const auto room = static_cast<size_t>((now_ - recorded_since_) / (kKept / kRoom));
  if (recorded_names_ > std::max(room, kBurst) && recorded_ - sure_ > 1)
    record_slices(sure_ + (recorded_ - sure_) / 2);
}

bool OldNames::take_missed(const packet::Digested& left) {
  if (parted_.has(left.tag)) return true;
  if (missed_.empty()) return false;
  if (--missed_.front().packets == 0) missed_.erase(missed_.begin());
  if (recuts_) parted_.add(left.tag, now_);
  return true;
}

void OldNames::record_slices(uint32_t end) {
  assert(sure_ < end && end <= kSlices);
  recorded_ = end;
  recorded_since_ = now_;
  recorded_names_ = 0;
}

// Any name may have an unseen twin inside until then.
void OldNames::record_all(Nanos until) {
  if (sure_ > 0) {
    // Those that have not been recorded yet need a whole turn.
    if (recorded_ < kSlices) unsure_until_ = until = std::max(until, now_ + kKept);
    sure_ = 0;
    record_slices(kSlices);
  }
  recorded_until_ = std::max(recorded_until_, until);
}

// And any number of them.
void OldNames::doubt_all(Nanos until) {
  record_all(until);
  unsure_until_ = std::max(unsure_until_, until);
}

void OldNames::look(Nanos time) {
  constexpr Nanos kLookEvery = 100 * kMillisecond;
  const Nanos stalled_before = std::exchange(stalled_, lapses_.stalled());
  // An unseen packet may have taken its twin's place before the lapse was known.
  const Nanos heard_after = std::exchange(next_look_, std::max(next_look_, time + kLookEvery));
  const Nanos unstalled = std::max(time, lapses_.last_stall_end()) - stalled_;
  now_ = std::max(now_, unstalled);
  // The clock ran on for so long before a stall was known that names may have been forgotten.
  if (stalled_ > stalled_before && now_ - unstalled > kKept - kKeptWithoutDrops) doubt_all(now_ + kKept);

  if (const auto [all, last] = lapses_.unlogged_entries(chain_); all > unlogged_) {
    const uint64_t packets = all - std::exchange(unlogged_, all);
    const Nanos until = std::max(std::max(last, heard_after) - stalled_before + kKept, recorded_until_);
    packets >= UINT32_MAX ? doubt_all(until) : record_all(until);
    // A datagram's later fragments have no ports, and so are of another connection.
    const uint64_t exits = recuts_ ? 2 * packets : packets;
    if (const Nanos end = ceil_to(until, kLookEvery); missed_.empty() || missed_.back().until < end)
      missed_.push_back({end});
    missed_.back().packets += exits;
  }
  std::erase_if(missed_, [&](const Missed& each) { return each.until < now_; });
  parted_.expire(now_);

  if (sure_ < kSlices && now_ > recorded_until_) {
    sure_ = recorded_;
    if (sure_ < kSlices) {
      record_slices(kSlices);
      unsure_until_ = recorded_until_ = now_ + kKept;
    }
  }
  names_.advance(now_);
  frail_.advance(now_);
}

}  // namespace cw::tap
