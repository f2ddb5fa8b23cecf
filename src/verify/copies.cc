#include "verify/copies.h"

namespace cw::verify {
namespace {

constexpr uint64_t kNeighbours = 2;

// Ghosts may have overtaken a stall, so older packets can follow them.
bool beyond(const Segment& segment, Nanos horizon) { return !segment.ghosts_only && segment.first > horizon; }

// Gives each of `few` the one of `many` that fits it best, keeping the order of both.
void pair_in_order(const auto& few, const auto& many, const auto& pair, const auto& misfit) {
  auto earliest = many.begin();
  for (size_t nth = 0; nth < few.size(); ++nth) {
    const auto best = std::ranges::min_element(earliest, many.end() - (few.size() - nth - 1), {},
                                               [&](auto other) { return misfit(few[nth], other); });
    pair(few[nth], *best);
    earliest = best + 1;
  }
}

}  // namespace

Copies::Copies(HopEnds& ends, std::vector<Match>& matches)
    : ends_(ends), matches_(matches), next_copy_(matches.size(), kNone) {
  by_digest_.reserve(matches.size());
  for (uint32_t index = matches.size(); index-- > 0;) {
    const auto [same, is_new] = by_digest_.try_emplace(matches[index].sighting.digest);
    if (!is_new) next_copy_[index] = same->second.first;
    same->second = {index, index};
  }
}

bool Copies::offer(Digest digest, uint64_t place) {
  const auto same = by_digest_.find(digest);
  if (same == by_digest_.end()) return false;
  uint32_t& unfound = same->second.unfound;
  if (unfound == kNone) {
    surplus_[digest].push_back(place);
    return false;
  }
  matches_[std::exchange(unfound, next_copy_[unfound])].place = place;
  return true;
}

bool Copies::tell_apart() {
  if (!ends_.delay.known()) learn_delay();
  if (!yield_to_later_copies()) return false;
  choose_among_copies();
  return true;
}

// A replay begins with no usual delay, and must still tell copies apart as the first pass did.
void Copies::learn_delay() {
  Nanos least = kForever;
  for (uint32_t index = 0; index < matches_.size(); ++index) {
    if (matches_[index].found()) least = std::min(least, delay_of(matches_[index].place, index));
  }
  if (least < kForever) ends_.delay.observe(least);
}

// When the trace passed `up`, if it was not delayed. One that was not delivered goes by two close neighbours.
std::optional<Nanos> Copies::sent_at(uint64_t place) const {
  const TraceStream& below = ends_.below;
  if (below[place].delivered()) return ends_.delay.sent_at(below[place]);
  const Segment& segment = below.segment_of(place);
  if (place == below.head() || place + 1 == segment.end) return std::nullopt;
  const std::optional<Nanos> before = ends_.delay.sent_at(below[place - 1]);
  const std::optional<Nanos> after = ends_.delay.sent_at(below[place + 1]);
  return before && after && std::abs(*after - *before) <= kRepeatTolerance ? before : std::nullopt;
}

bool Copies::yield_to_later_copies() {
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
bool Copies::yield_copies(std::span<Match* const> copies) {
  bool must_wait = false;
  const auto first_yielded = std::ranges::partition_point(copies, [&](const Match* match) {
    const Answer later = must_wait ? Answer::kWait : belongs_to_later_copy(*match);
    must_wait = later == Answer::kWait;
    return later == Answer::kNo;
  });
  if (must_wait) return false;
  for (Match* match : std::span(first_yielded, copies.end())) {
    match->place = undelivered_copy_after(*match);
  }
  return true;
}

// A hop below may have blamed the later copy for the loss of this one. The two then change places.
uint64_t Copies::undelivered_copy_after(const Match& match) const {
  const TraceStream& below = ends_.below;
  const Nanos horizon = horizon_of(match);
  for (uint64_t place = match.place + 1; place < below.end() && !beyond(below.segment_of(place), horizon);) {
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
Copies::Answer Copies::belongs_to_later_copy(const Match& match) {
  const TraceStream& below = ends_.below;
  const Nanos horizon = horizon_of(match);
  Unclaimed next;
  for (uint64_t place = match.place; place < below.end();) {
    const Segment& segment = below.segment_of(place);
    if (beyond(segment, horizon)) return Answer::kYes;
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
Copies::Answer Copies::find_later_copy(uint64_t place, Nanos seen_by, Unclaimed& next) {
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

// The places of the packets that have no copy, in order, and for each packet how many of those it follows.
Copies::Landmarks Copies::landmarks() const {
  Landmarks landmarks;
  for (uint32_t index = 0; index < matches_.size(); ++index) {
    landmarks.before.push_back(std::ssize(landmarks.places));
    const Digest digest = matches_[index].sighting.digest;
    const bool unrepeated = next_copy_[index] == kNone && by_digest_.at(digest).first == index;
    if (!unrepeated || !matches_[index].found() || surplus_.contains(digest)) continue;
    landmarks.places.push_back(matches_[index].place);
    landmarks.least_delay = std::min(landmarks.least_delay, delay_of(matches_[index].place, index));
  }
  std::ranges::sort(landmarks.places);
  return landmarks;
}

// From when the packet passed `up` to when the trace reached the exit, or kForever.
Nanos Copies::delay_of(uint64_t place, uint32_t index) const {
  const Trace& trace = ends_.below[place];
  return trace.delivered() ? trace.exit_time - matches_[index].sighting.time : kForever;
}

// Whether a copy that came first may be another: an extra one, or an earlier one that went around `up`.
bool Copies::any_in_doubt(std::span<const uint32_t> sent, std::span<const uint64_t> arrived,
                          Nanos least_delay) const {
  for (size_t nth = 0; nth < sent.size(); ++nth) {
    if (ends_.below[arrived[nth]].is(Trace::kGhost) ||
        (least_delay < kForever && delay_of(arrived[nth], sent[nth]) < least_delay - kRepeatTolerance))
      return true;
  }
  return false;
}

// Where more or fewer copies of a packet arrived than were sent, decides which is which: by their order among
// the landmarks, and for a loss, failing that by time.
void Copies::choose_among_copies() {
  if (surplus_.empty() &&
      (by_digest_.size() == matches_.size() || std::ranges::all_of(matches_, &Match::found)))
    return;
  const Landmarks marks = landmarks();
  std::vector<uint32_t> sent;
  std::vector<uint64_t> arrived;
  const auto out_of_place = [&](uint32_t index, uint64_t place) {
    return std::abs(marks.before[index] -
                    (std::ranges::lower_bound(marks.places, place) - marks.places.begin()));
  };
  for (const auto& [digest, copies] : by_digest_) {
    sent.clear();
    arrived.clear();
    for (uint32_t index = copies.first; index != kNone; index = next_copy_[index]) {
      sent.push_back(index);
      if (matches_[index].found()) arrived.push_back(std::exchange(matches_[index].place, Match::kNowhere));
    }
    if (arrived.size() < sent.size()) {
      pair_in_order(
          arrived, sent, [&](uint64_t place, uint32_t index) { matches_[index].place = place; },
          [&](uint64_t place, uint32_t index) {
            const std::optional<Nanos> time = ends_.delay.sent_at(ends_.below[place]);
            return std::pair(out_of_place(index, place),
                             time ? std::abs(matches_[index].sighting.time - *time) : 0);
          });
      continue;
    }
    if (const auto surplus = surplus_.find(digest);
        surplus != surplus_.end() && any_in_doubt(sent, arrived, marks.least_delay)) {
      // One that comes well after every landmark and every other copy may be the next run's.
      const uint64_t last = arrived.back();
      const uint64_t end = std::max(last + kNeighbours + 1, marks.places.empty() ? 0 : marks.places.back());
      std::ranges::copy_if(surplus->second, std::back_inserter(arrived),
                           [&](uint64_t place) { return place > last && place < end; });
    }
    pair_in_order(
        sent, arrived, [&](uint32_t index, uint64_t place) { matches_[index].place = place; },
        [&](uint32_t index, uint64_t place) {
          return std::pair(out_of_place(index, place), ends_.below[place].is(Trace::kGhost));
        });
  }
}

}  // namespace cw::verify
