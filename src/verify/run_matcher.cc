#include "verify/run_matcher.h"

namespace cw::verify {

RunMatcher::RunMatcher(const HopEnds& ends, Arrears& arrears, const std::vector<tap::Detail>& details,
                       uint64_t from, const Before& before, const RecentDigests& recent, QuickStreams& quick,
                       bool lately_blind)
    : ends_(ends),
      arrears_(arrears),
      before_(before),
      quick_(quick),
      // A dense stream could stay out of step within the tolerance. While that is excused, it is set right.
      tolerance_(lately_blind ? 0 : kOrderTolerance),
      details_(details),
      times_(details, ends.run().first, ends.run().last),
      places_(details.size(), kNowhere),
      next_copy_(details.size(), kNone),
      repeated_(details.size()),
      opens_(details.size()),
      unfound_(ends.run().passed()),
      place_(from) {
  first_unfound_.reserve(details.size());
  auto absent = ends.run().absent.rbegin();
  for (uint32_t index = details.size(); index-- > 0;) {
    if (absent != ends.run().absent.rend() && absent->index == index) {
      ++absent;
    } else {
      uint32_t& first = first_unfound_.try_emplace(key(details[index].sighting), kNone).first->second;
      const bool is_recent = recent.contains(details[index].sighting.digest);
      repeated_[index] = first != kNone || is_recent;
      opens_[index] = !is_recent && !lately_blind;
      if (first != kNone) {
        repeated_[first] = true;
        opens_[first] = false;
      }
      next_copy_[index] = std::exchange(first, index);
    }
  }
  unfound_anchors_ = anchors_ = unfound_ - std::ranges::count(repeated_, true);
}

bool RunMatcher::advance() {
  if (over_ || !search()) return over_;
  // None of the other packets has come, so neither have these.
  for (uint32_t copy = next_;
       anchors_ > 0 && unfound_anchors_ == anchors_ && !before_.arrived && copy-- > 0;) {
    if (!quick_.contains(details_[copy].sighting.digest)) give_back(copy);
  }
  note_all_overtaking();
  return over_ = true;
}

bool RunMatcher::search() {
  TraceStream& below = ends_.below;
  for (place_ = std::max(place_, below.head()); unfound_ > 0 && place_ < below.end();) {
    const Segment& segment = below.segment_of(place_);
    if (too_late(segment.first)) return true;
    for (; unfound_ > 0 && place_ < segment.end; ++place_) {
      Trace& trace = below[place_];
      if (trace.is(Trace::kSpokenFor)) continue;
      const Nanos seen = segment.seen(trace);
      // Only a delivered packet's time is close enough to go by.
      if (trace.delivered() && moved_on(seen)) return true;
      searched_until_ = std::max(searched_until_, seen);
      if (!knows_next_run(seen)) return false;
      if (take(trace, seen, segment.seen_by(trace))) continue;
      if (ends_.is_link()) note_stranger(trace, segment);
      if (trace.delivered()) others_from_ = std::min(others_from_, seen);
      others_ += seen > ends_.run().last;
      if (others_ > (long_horizon_ ? HopEnds::kWorthWaitingFor : HopEnds::kReach)) return true;
    }
  }
  return unfound_ == 0 || too_late(below.through()) || moved_on(below.through());
}

bool RunMatcher::too_late(Nanos arrived) {
  if (arrived <= ends_.horizon(0)) return false;
  if (!long_horizon_) long_horizon_ = ends_.horizon(others_ < HopEnds::kWorthWaitingFor ? unfound_ : 0);
  return arrived > *long_horizon_;
}

// Most of the run has passed, other packets have followed it, and its own are overdue.
bool RunMatcher::moved_on(Nanos seen) const {
  return 2 * unfound_ <= ends_.run().passed() && 2 * unfound_anchors_ <= anchors_ &&
         seen - kOrderTolerance > others_from_ &&
         seen - kOrderTolerance > details_.back().sighting.time + delay_;
}

// A trace that no run can hold, where a packet of its connection is due, is probably that one altered. If
// that then took a later copy's arrival, each copy would take the next one's, and a distant one would be
// missing.
void RunMatcher::note_stranger(const Trace& trace, const Segment& segment) {
  const Nanos seen = segment.seen(trace);
  if (next_run_began(seen) || (!before_.arrived && last_sent_ == kLongAgo) ||
      segment.run < ends_.down.first_new_run ||
      ends_.up.trouble.passed_unlogged(seen - kOvertakenLimit, seen))
    return;
  for (uint32_t index = next_; index < std::min<size_t>(next_ + kMostMoved, details_.size()); ++index) {
    if (ends_.deadline(times_.earliest(details_[index]), 0) > seen) return;  // It is not due yet.
    if (details_[index].sighting.tag != trace.tag) continue;
    if (same_packet(details_[index].sighting, trace, true)) return;  // It is only an earlier copy.
    replaced_.emplace(index, seen);
    next_ = index + 1;
    return;
  }
}

// Of several copies, it is the first that nothing has overtaken, or else the oldest. One that has been
// overtaken takes no arrival that may be the next run's. If it did, every run would after it, and a loss
// would show only when the copies end.
uint32_t* RunMatcher::choose_copy(const Trace& trace, Nanos seen) {
  const auto copies = first_unfound_.find(key(trace));
  if (copies == first_unfound_.end()) return nullptr;
  uint32_t* chosen = nullptr;
  for (uint32_t* link = &copies->second; *link != kNone; link = &next_copy_[*link]) {
    const tap::Detail& copy = details_[*link];
    if (times_.earliest(copy) > seen || (repeated_[*link] && place_ < before_.after_taken &&
                                         unfound_anchors_ == anchors_ && !may_overtake(*link)))
      break;
    if (!same_packet(copy.sighting, trace, ends_.is_link())) continue;
    const auto stranger = replaced_.find(*link);
    if (stranger != replaced_.end() && seen > stranger->second + kOrderTolerance && next_run_began(seen))
      continue;
    const bool passed = is_overtaken(*link) || was_unwatched(*link, seen);
    const bool overtaken = stranger != replaced_.end() || passed;
    if (passed && next_run_began(seen)) continue;
    if (chosen == nullptr || !overtaken) chosen = link;
    if (!overtaken) break;
  }
  return chosen;
}

// Whether it may have arrived unseen, well before this time. If it took the next copy's arrival, the hop
// would seem slow for as long as the stream lasts, and be a copy short at its end.
bool RunMatcher::was_unwatched(uint32_t index, Nanos seen) const {
  const Nanos sent = times_.latest(details_[index]);
  return seen > sent + kOrderTolerance && ends_.down.trouble.blind(sent, sent);
}

// Whether the hop is seen to be short of copies as this one comes: the other packet that was sent just before
// it has already arrived, or nothing at all was sent for a long time.
bool RunMatcher::is_due(uint32_t index) const {
  if (is_overtaken(index)) return false;
  const Sighting& copy = details_[index].sighting;
  for (uint32_t earlier = index; earlier-- > 0;) {
    const Sighting& other = details_[earlier].sighting;
    if (other.digest != copy.digest) return places_[earlier] != kNowhere;
    if (other.time + kOrderTolerance < copy.time) return false;
  }
  if (before_.digest != copy.digest) return before_.arrived && place_ >= before_.after_taken;
  return before_.sent + kOvertakenLimit < times_.earliest(details_[index]);
}

// A copy that was sent well after this packet has been given an arrival before it, which is an earlier
// copy's.
void RunMatcher::give_back_early_copies(uint32_t anchor) {
  after_anchor_ = anchor + 1;
  const Nanos sent = details_[anchor].sighting.time;
  const uint32_t end = next_;
  while (next_ > after_anchor_ && details_[next_ - 1].sighting.time > sent + tolerance_) --next_;
  for (uint32_t copy = next_; copy < end; ++copy)
    may_overtake(copy) ? note_overtaking(copy) : give_back(copy);
}

void RunMatcher::note_overtaking(uint32_t index) {
  if (places_[index] != kNowhere && may_overtake(index))
    quick_.note(details_[index].sighting.digest, ends_.run().last);
}

// Each packet that arrived ahead of one that was sent well before it.
void RunMatcher::note_all_overtaking() {
  uint64_t after_earlier = 0;
  for (uint32_t index = 0, earlier = 0; index < details_.size(); ++index) {
    for (; details_[earlier].sighting.time + kOrderTolerance < details_[index].sighting.time; ++earlier) {
      if (places_[earlier] != kNowhere) after_earlier = std::max(after_earlier, places_[earlier] + 1);
    }
    if (before_.sent + kOrderTolerance < times_.latest(details_[index]))
      after_earlier = std::max(after_earlier, before_.after_taken);
    if (places_[index] < after_earlier) note_overtaking(index);
  }
}

void RunMatcher::give_back(uint32_t copy) {
  if (std::exchange(places_[copy], kNowhere) == kNowhere) return;
  uint32_t* link = &first_unfound_.at(key(details_[copy].sighting));
  while (*link < copy) link = &next_copy_[*link];
  next_copy_[copy] = std::exchange(*link, copy);
  ++unfound_;
}

bool RunMatcher::take(Trace& trace, Nanos seen, Nanos seen_by) {
  uint32_t* chosen = choose_copy(trace, seen);
  if (arrears_.owes(trace, seen_by) && (chosen == nullptr || !is_due(*chosen))) {
    arrears_.settle_oldest(trace.digest);
    trace.flags |= Trace::kOwed;
    return true;
  }
  if (chosen == nullptr) {
    arrears_.settle_changed(trace, seen_by);
    return false;
  }

  const uint32_t index = std::exchange(*chosen, next_copy_[*chosen]);
  places_[index] = place_;
  --unfound_;
  unfound_anchors_ -= !repeated_[index];
  if (repeated_[index] && place_ < before_.after_taken) note_overtaking(index);
  if (!repeated_[index] && index >= after_anchor_) give_back_early_copies(index);
  next_ = std::max(next_, index + 1);
  if (repeated_[index] && anchors_ > 0 && unfound_anchors_ == anchors_) return true;
  last_sent_ = details_[index].sighting.time;
  delay_ = seen - last_sent_;
  others_from_ = kForever;
  others_ = 0;
  return true;
}

}  // namespace cw::verify
