#include "verify/run_matcher.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace cw::verify {

RunMatcher::RunMatcher(HopEnds& ends, const std::vector<tap::Detail>& details)
    : ends_(ends), matches_(details.size()), next_copy_(details.size(), kNone), unfound_(details.size()) {
  copies_.reserve(details.size());
  for (uint32_t index = details.size(); index-- > 0;) {
    matches_[index] = {details[index].sighting, Match::kNowhere, &details[index].connection};
    const auto [copies, is_new] = copies_.try_emplace(details[index].sighting.digest);
    if (!is_new) next_copy_[index] = copies->second.first;
    copies->second = {index, index};
  }
}

bool RunMatcher::advance() {
  searched_ = searched_ || search();
  if (!searched_) return false;
  if (!ends_.delay.known()) learn_delay();
  if (!yield_to_later_copies()) return false;
  if (unfound_ > 0) choose_among_copies();
  return true;
}

bool RunMatcher::search() {
  const TraceStream& below = ends_.below;
  due_ = entry().last();
  scanned_ = std::max(scanned_, below.head());
  while (unfound_ > 0) {
    if (scanned_ == below.end()) return past_limit(below.through()) == Answer::kYes;
    const Segment& segment = below.segment_of(scanned_);
    // Ghosts did not cross this hop, so they may have overtaken a stall and say nothing about it.
    const Answer past = segment.ghosts_only ? Answer::kNo : past_limit(segment.first);
    if (past != Answer::kNo) return past == Answer::kYes;
    if (HopEnds::can_follow(segment, entry().first())) scan(segment);
    scanned_ = segment.end;
  }
  return true;
}

// Identical packets take their copies first come, first served.
void RunMatcher::scan(const Segment& segment) {
  const bool late = !segment.ghosts_only && segment.first > ends_.deadline(entry().last(), kClockError);
  for (uint64_t place = scanned_; place < segment.end; ++place) {
    const Trace& trace = ends_.below[place];
    passed_ += late && !trace.is(Trace::kTaken);  // An earlier run's packet has passed nothing.
    const auto copies = copies_.find(trace.digest);
    if (copies == copies_.end() || trace.is(Trace::kTaken | Trace::kMade)) continue;
    if (copies->second.unfound == kNone) {
      if (!trace.is(Trace::kGhost)) displace_ghost(copies->second.first, place);
      continue;
    }
    matches_[copies->second.unfound].place = place;
    copies->second.unfound = next_copy_[copies->second.unfound];
    --unfound_;
  }
}

// A copy that crossed this hop is the packet. One that did not is then an injection, and no sign of a
// reroute.
void RunMatcher::displace_ghost(uint32_t first_copy, uint64_t place) {
  for (uint32_t index = first_copy; index != kNone; index = next_copy_[index]) {
    if (!ends_.below[matches_[index].place].is(Trace::kGhost)) continue;
    matches_[index].place = place;
    return;
  }
}

// Whether a packet that arrives at `time` is too late. Sets `due_`.
RunMatcher::Answer RunMatcher::past_limit(Nanos time) {
  if (only_absent_unfound()) return time > entry().last() + kClockError ? Answer::kYes : Answer::kNo;
  if (passed_ < kPassedLimit && time <= entry().last() + kOvertakenLimit - kClockError) return Answer::kNo;

  const auto last_unfound = std::ranges::find(matches_ | std::views::reverse, false, &Match::found);
  const auto overtaker = std::find_if(last_unfound.base(), matches_.end(), [&](const Match& match) {
    return !ends_.below[match.place].is(Trace::kGhost);
  });
  std::optional<Nanos> overtaken;
  if (overtaker != matches_.end()) {
    overtaken = ends_.below.segment_of(overtaker->place).last;
  } else if (find_overtaker() == Answer::kWait) {
    return Answer::kWait;
  } else {
    overtaken = tail_overtaken_;
  }

  const Nanos stalled = ends_.deadline(entry().last(), kStallLimit);
  due_ = std::min(overtaken.value_or(kForever), std::min(stalled, time));
  const bool past = passed_ >= kPassedLimit || time > stalled ||
                    (overtaken && time > ends_.deadline(*overtaken, kOvertakenLimit));
  return past ? Answer::kYes : Answer::kNo;
}

// The witness has already waited for those that it lists as absent.
bool RunMatcher::only_absent_unfound() const {
  const std::vector<tap::Absent>& absent = entry().run.absent;
  if (unfound_ > absent.size()) return false;
  return std::ranges::count_if(absent, [&](const tap::Absent& packet) {
           return !matches_[packet.index].found();
         }) == static_cast<ptrdiff_t>(unfound_);
}

// The run's last packet is missing. Only a packet of the next run can show that the hop is not stalled.
RunMatcher::Answer RunMatcher::find_overtaker() {
  if (tail_overtaken_) return Answer::kYes;
  overtaker_scanned_ = std::max(overtaker_scanned_, ends_.below.head());
  if (ends_.up.runs().size() < 2 || overtaker_scanned_ >= scanned_) return Answer::kNo;
  const std::vector<tap::Detail>* details = ends_.up.details(ends_.up.runs()[1].id);
  if (details == nullptr) return Answer::kWait;

  boost::unordered_flat_set<Digest> later;
  for (const tap::Detail& detail : *details) {
    if (!copies_.contains(detail.sighting.digest)) later.insert(detail.sighting.digest);
  }
  for (; overtaker_scanned_ < scanned_; ++overtaker_scanned_) {
    const Trace& trace = ends_.below[overtaker_scanned_];
    if (!trace.is(Trace::kTaken | Trace::kGhost) && later.contains(trace.digest)) {
      tail_overtaken_ = ends_.below.segment_of(overtaker_scanned_).last;
      return Answer::kYes;
    }
  }
  return Answer::kNo;
}

// A replay begins with no usual delay, and must still tell copies apart as the first pass did.
void RunMatcher::learn_delay() {
  Nanos least = kForever;
  for (const Match& match : matches_) {
    if (match.found() && ends_.below[match.place].delivered())
      least = std::min(least, ends_.below[match.place].exit_time - match.sighting.time);
  }
  if (least < kForever) ends_.delay.observe(least);
}

// When the trace passed `up`, if it was not delayed. One that was not delivered goes by two close neighbours.
std::optional<Nanos> RunMatcher::sent_at(uint64_t place) const {
  const TraceStream& below = ends_.below;
  if (below[place].delivered()) return ends_.delay.sent_at(below[place]);
  const Segment& segment = below.segment_of(place);
  if (place == below.head() || place + 1 == segment.end) return std::nullopt;
  const std::optional<Nanos> before = ends_.delay.sent_at(below[place - 1]);
  const std::optional<Nanos> after = ends_.delay.sent_at(below[place + 1]);
  return before && after && std::abs(*after - *before) <= kRepeatTolerance ? before : std::nullopt;
}

bool RunMatcher::yield_to_later_copies() {
  std::vector<Match*> late;
  for (Match& match : matches_) {
    const std::optional<Nanos> sent = match.found() ? sent_at(match.place) : std::nullopt;
    if (sent && *sent - match.sighting.time > kRepeatTolerance) late.push_back(&match);
  }
  std::ranges::sort(late, {},
                    [](const Match* match) { return std::pair(match->sighting.digest, match->place); });
  for (auto first = late.begin(); first != late.end();) {
    const uint64_t segment_end = ends_.below.segment_of((*first)->place).end;
    const auto last = std::find_if(first, late.end(), [&](const Match* match) {
      return match->sighting.digest != (*first)->sighting.digest || match->place >= segment_end;
    });
    if (!yield_copies({first, last})) return false;
    first = last;
  }
  return true;
}

// These are identical, in order, and share a horizon. If one belongs to a later copy, so do those after it.
bool RunMatcher::yield_copies(std::span<Match* const> copies) {
  bool must_wait = false;
  const auto first_yielded = std::ranges::partition_point(copies, [&](const Match* match) {
    const Answer later = must_wait ? Answer::kWait : belongs_to_later_copy(*match);
    must_wait = later == Answer::kWait;
    return later == Answer::kNo;
  });
  if (must_wait) return false;
  for (Match* match : std::span(first_yielded, copies.end())) {
    match->place = undelivered_copy_after(*match);
    if (!match->found()) ++unfound_;
  }
  return true;
}

// A hop below may have blamed the later copy for the loss of this one. The two then change places.
uint64_t RunMatcher::undelivered_copy_after(const Match& match) const {
  const TraceStream& below = ends_.below;
  const Nanos horizon = horizon_of(match);
  for (uint64_t place = match.place + 1; place < below.end() && below.segment_of(place).first <= horizon;) {
    for (const uint64_t end = below.segment_of(place).end; place < end; ++place) {
      const Trace& trace = below[place];
      if (trace.digest == match.sighting.digest && !trace.delivered() &&
          !trace.is(Trace::kTaken | Trace::kGhost) &&
          std::ranges::find(matches_, place, &Match::place) == matches_.end())
        return place;
    }
  }
  return Match::kNowhere;
}

// A late trace may be the sender's repeat of a dropped packet, not the packet itself. It is so only if it,
// and each copy that soon follows it, is on time for a repeat of its own. After a stall the copies come in
// a bunch and fail this, so that a stall never reads as a drop.
RunMatcher::Answer RunMatcher::belongs_to_later_copy(const Match& match) {
  const TraceStream& below = ends_.below;
  const Nanos horizon = horizon_of(match);
  Unclaimed next;
  for (uint64_t place = match.place; place < below.end();) {
    const Segment& segment = below.segment_of(place);
    if (segment.first > horizon) return Answer::kYes;
    for (; place < segment.end; ++place) {
      const Trace& trace = below[place];
      if (trace.digest != match.sighting.digest || trace.is(Trace::kTaken)) continue;
      // One that was lost further down has no time to go by, and stands for the packet itself.
      if (place > match.place && !trace.delivered() && place == undelivered_copy_after(match)) continue;
      const Answer has_own = find_later_copy(place, segment.last, next);
      if (has_own != Answer::kYes) return has_own;
    }
  }
  return below.through() > horizon ? Answer::kYes : Answer::kWait;
}

// Copies are claimed in order, so the search goes on from `next`, and leaves it after the one that it claims.
RunMatcher::Answer RunMatcher::find_later_copy(uint64_t place, Nanos seen_by, Unclaimed& next) {
  const Trace& trace = ends_.below[place];
  const std::optional<Nanos> sent = sent_at(place);
  if (!sent) return Answer::kNo;  // Lost further down, so nothing shows that it was on time.
  for (; next.run < ends_.up.runs().size(); next = {.run = next.run + 1}) {
    const PointLog::Entry& later = ends_.up.runs()[next.run];
    if (later.first() > seen_by + kClockError || later.run.first > *sent + kRepeatTolerance) {
      return Answer::kNo;
    }
    if (later.run.last < *sent - kRepeatTolerance) continue;
    if (next.details == nullptr) next.details = ends_.up.details(later.id);
    if (next.details == nullptr) return Answer::kWait;
    while (next.index < next.details->size()) {
      const Sighting& copy = (*next.details)[next.index++].sighting;
      if (copy.digest == trace.digest && std::abs(copy.time - *sent) <= kRepeatTolerance) return Answer::kYes;
    }
  }
  return ends_.up.through() > seen_by + kClockError ? Answer::kNo : Answer::kWait;
}

// Where only some copies of a packet arrived, decides which: by their order among the unrepeated packets
// around them, and failing that by time.
void RunMatcher::choose_among_copies() {
  if (copies_.size() == matches_.size()) return;
  std::vector<uint64_t> landmarks;
  std::vector<int64_t> landmarks_before(matches_.size());
  for (uint32_t index = 0; index < matches_.size(); ++index) {
    landmarks_before[index] = std::ssize(landmarks);
    const bool unrepeated =
        next_copy_[index] == kNone && copies_[matches_[index].sighting.digest].first == index;
    if (unrepeated && matches_[index].found()) landmarks.push_back(matches_[index].place);
  }
  std::ranges::sort(landmarks);

  std::vector<uint32_t> sent;
  std::vector<uint64_t> arrived;
  for (const auto& [digest, copies] : copies_) {
    sent.clear();
    arrived.clear();
    for (uint32_t index = copies.first; index != kNone; index = next_copy_[index]) {
      sent.push_back(index);
      if (matches_[index].found()) arrived.push_back(std::exchange(matches_[index].place, Match::kNowhere));
    }
    auto earliest = sent.begin();
    for (size_t nth = 0; nth < arrived.size(); ++nth) {
      const int64_t rank = std::ranges::lower_bound(landmarks, arrived[nth]) - landmarks.begin();
      const std::optional<Nanos> sent_at = ends_.delay.sent_at(ends_.below[arrived[nth]]);
      const auto misfit = [&](uint32_t index) {
        return std::pair(std::abs(landmarks_before[index] - rank),
                         sent_at ? std::abs(matches_[index].sighting.time - *sent_at) : 0);
      };
      const auto best =
          std::ranges::min_element(earliest, sent.end() - (arrived.size() - nth - 1), {}, misfit);
      matches_[*best].place = arrived[nth];
      earliest = best + 1;
    }
  }
}

}  // namespace cw::verify
