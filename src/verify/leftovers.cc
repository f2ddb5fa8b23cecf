#include "verify/leftovers.h"

#include <bit>

namespace cw::verify {
namespace {

constexpr Nanos kCrossingsApart = 50 * kMillisecond;

bool take_place(Fifo<uint64_t>& places, uint64_t place) {
  const bool is_next = !places.empty() && places.front() == place;
  if (is_next) places.pop();
  return is_next;
}

}  // namespace

Nanos Leftovers::listed_through() const {
  const TraceStream& below = ends_.below;
  Nanos through = std::min(ends_.up.cursor_time(), below.through());
  if (below.empty() || below.front().first >= through) return through;
  if (below.segments().size() > 1) through = std::min(through, below.segments()[1].first);
  for (uint64_t place = below.head(); place < below.front().end; ++place) {
    if (!below[place].is(Trace::kTaken)) through = std::min(through, below.front().seen(below[place]));
  }
  return through;
}

// A free trace is extra once every run that could hold it has been matched. Returns whether there is room
// left.
bool Leftovers::list(size_t& room) {
  TraceStream& below = ends_.below;
  const Nanos matched = ends_.up.cursor_time();
  while (!below.empty() && room > 0) {
    uint64_t end = below.head();
    while (end < below.end() && below[end].is(Trace::kTaken)) ++end;
    pass_taken(end);
    if (below.empty() || below.seen_by(end) >= matched) break;

    // Nothing is proved while the upper end is blind, so nothing need be asked.
    const auto worth_asking = [&](const Segment& each) {
      return !ends_.up.trouble.blind(each.first, each.first);
    };
    const Segment segment = below.front();
    const std::vector<tap::Detail>* details = nullptr;
    if (!below[end].is(Trace::kNothing) &&
        (worth_asking(segment) || !ends_.up.trouble.blind(segment.last, segment.last))) {
      details = ends_.down.details(segment.run);
      if (details == nullptr) {
        uint64_t from = segment.end;
        for (const Segment& next :
             below.segments() | std::views::drop(1) | std::views::take(HopEnds::kMostReadAhead)) {
          if (next.last >= matched) break;
          const bool has_extra = !std::all_of(&below[from], &below[next.end - 1] + 1,
                                              [](const Trace& trace) { return trace.is(Trace::kSpokenFor); });
          if (has_extra && worth_asking(next)) ends_.down.details(next.run);
          from = next.end;
        }
        break;
      }
    }
    list_head(segment, details);
    below.pop_to(end + 1);
    --room;
  }
  return room > 0;
}

void Leftovers::list_head(const Segment& segment, const std::vector<tap::Detail>* details) {
  const Trace& trace = ends_.below[ends_.below.head()];
  Extra extra{.digest = trace.digest,
              .envelope = trace.envelope,
              .tag = trace.tag,
              .health = trace.health,
              .segment = segment,
              .arrived = segment.first,
              .seen = segment.seen(trace),
              .seen_by = segment.seen_by(trace),
              .last_seen = trace.last_seen(segment.last),
              .position = passed_};
  extra.place = ends_.below.head();
  extra.spare = take_place(spare_, extra.place);
  extra.returned = take_place(returned_, extra.place);
  extra.old = trace.is(Trace::kOld);
  // The clocks may not show that it came before a new copy was sent, so none is offered it.
  if (extra.old && trace.delivered() && segment.end <= surely_old_before_) {
    differences_.unlisted_until = std::max(differences_.unlisted_until, extra.last_seen);
    return;
  }
  extra.repeats = std::ranges::any_of(last_passed_, [&](const Passed& each) {
    return each.digest == extra.digest && each.seen + kOvertakenLimit >= extra.last_seen;
  });
  if (trace.delivered()) {
    extra.exit_time = trace.exit_time;
  } else {
    const auto ref = std::bit_cast<Ref>(trace.exit_time);
    if (ref.number == Ref::kNoRecord) {
      extra.shed_at = uint8_t{ref.hop};
    } else {
      extra.follower = ref;
    }
    if (last_delivered_ && last_delivered_->last_seen(segment.last) >= segment.first)
      extra.exit_time = last_delivered_->exit_time;
  }

  if (details != nullptr && std::exchange(indexed_run_, segment.run) != segment.run) {
    detail_index_ = {};
    for (uint32_t index = 0; index < details->size(); ++index)
      detail_index_.try_emplace((*details)[index].sighting.digest, index);
  }
  if (const auto found = detail_index_.find(trace.digest);
      details != nullptr && found != detail_index_.end()) {
    const tap::Detail& detail = (*details)[found->second];
    extra.connection = detail.connection;
    extra.arrived = std::min(extra.seen, DetailTimes(*details, segment.first, segment.last).earliest(detail));
  }
  if (const auto edit =
          ends_.down.untier ? ends_.down.untier->remark(segment.run, trace.digest) : std::nullopt) {
    extra.tie = edit->kind;
    extra.lacks = edit->lacks;
    extra.piece_of = edit->rest.digest;
    // Of identical packets, only some may be permitted.
    if (extra.permitted() != trace.is(Trace::kNothing))
      extra.tie = extra.permitted() ? packet::TieKind::kUnknown : packet::TieKind::kAnswer;
    if (extra.connection) extra.connection = packet::edited(*extra.connection, edit->difference);
  }
  extra.earliest_sent = earliest_sent(extra.arrived, extra.seen);
  differences_.extra.push(extra);
}

// Every trace from the head of `below` to `end` has been taken.
void Leftovers::pass_taken(uint64_t end) {
  TraceStream& below = ends_.below;
  if (end == below.head()) return;
  for (uint64_t place = end; place-- > below.head();) {
    if (!below[place].delivered()) continue;
    last_delivered_ = below[place];
    break;
  }
  passed_ += end - below.head();
  for (uint64_t back = 1; back <= std::min(last_passed_.size(), end - below.head()); ++back)
    last_passed_.at((passed_ - back) % last_passed_.size()) = {
        below[end - back].digest, below[end - back].last_seen(below.front().last)};
  below.pop_to(end);
}

Nanos Leftovers::earliest_sent(Nanos arrived, Nanos seen) const {
  Nanos sent = arrived - kStallLimit;
  for (const Crossing& crossing : crossings_) {
    // A packet from before a restart has its full limit after being overtaken. A new chain has none such.
    const Nanos grace = ends_.up.restarted() ? kOvertakenLimit : 0;
    if (crossing.arrived + grace > seen) break;
    sent = std::max(sent, crossing.sent - std::max(kOvertakenLimit - grace, kClockError));
  }
  return sent;
}

void Leftovers::note_crossing(Nanos sent, Nanos arrived) {
  if (!crossings_.empty() && sent < crossings_.back().sent + kCrossingsApart) return;
  crossings_.push({sent, arrived});
  const Nanos oldest = std::min(ends_.below.unread_from(), sent);
  while (crossings_.size() > 1 && crossings_[1].arrived + kOvertakenLimit <= oldest) crossings_.pop();
}

}  // namespace cw::verify
