#include "verify/settler.h"

#include <bit>

namespace cw::verify {
namespace {

constexpr size_t kBlockedRemembered = 64;
constexpr int kPairingTries = 64;

}  // namespace

void Settler::hold(const Segment& segment, std::span<const Match> matches, Nanos due) {
  if (held_.empty()) last_found_ = last_taker_ = highest_taker_ = next_serial_ - 1;
  Held held{.segment = segment, .earliest = segment.first, .serial = next_serial_};
  held.due = due;
  held.traces.reserve(matches.size());
  for (const Match& match : matches) {
    held.traces.push_back(match.found() ? take(match) : lose(match, segment, due));
    if (match.found()) held.reach = std::max(held.reach, match.place + 1);
    held.has_loss |= !match.found() && match.connection != nullptr;
    ++next_serial_;
  }
  if (matches.empty()) {
    // A segment cannot be empty. A ghost with no story stands for nothing.
    held.traces.push_back({.flags = Trace::kGhost});
    ++next_serial_;
  }
  held_.push(std::move(held));
}

Trace Settler::take(const Match& match) {
  Trace& below = ends_.below[match.place];
  Trace trace = below;
  below.flags |= Trace::kTaken;
  below.taker = next_serial_;
  last_found_ = next_serial_;

  if (trace.is(Trace::kGhost)) {
    // It was here and further down, but not in between.
    Story& story = ends_.stories.of(trace.story);
    // A tap on the way that was blind may have had other settings, and sent it elsewhere by those.
    const Points watched = story.missed >> (ends_.point + 1);
    if (ends_.below.segment_of(match.place).first <= ends_.old_packets_until) {
      story.events.push_back({.excuse = Reason::kLateOrInjected, .point = ends_.point});
    } else if (watched != 0 && std::has_single_bit(watched + 1)) {
      story.events.push_back({.kind = Kind::kReroute, .point = ends_.point, .missed = story.missed});
      below.flags |= Trace::kRerouted;
    } else {
      story.events.push_back({.excuse = Reason::kTapBlind, .point = static_cast<uint8_t>(ends_.point + 1)});
    }
    story.arrival.reset();
    trace.flags &= ~(Trace::kGhost | Trace::kMade);
  }
  if (trace.health == Health::kDead && match.sighting.health == Health::kHealthy) {
    ends_.stories.of(trace.story).events.push_back({.kind = Kind::kModify, .point = ends_.point});
    trace.health = Health::kHealthy;
  }
  if (trace.story != 0 && match.connection != nullptr)
    ends_.stories.of(trace.story).connection = *match.connection;
  return trace;
}

Trace Settler::lose(const Match& match, const Segment& segment, Nanos due) {
  const Sighting& sighting = match.sighting;
  Trace trace{.digest = sighting.digest, .tag = sighting.tag, .health = sighting.health};
  const std::optional<Event> excuse = excuses_.for_loss(segment.first, due);
  if (!excuse && match.connection != nullptr) lost_.emplace(sighting.tag, Lost{next_serial_, last_found_});

  if (!excuse && ends_.may_drop) {
    trace.flags = Trace::kBlocked;
    if (blocked_.size() == kBlockedRemembered) blocked_.pop();
    blocked_.push(trace.digest);
    if (match.connection == nullptr) return trace;  // The witness listed it, and knows it if it returns.
  }
  Story& story = ends_.stories.of(trace.story);
  if (match.connection != nullptr) story.connection = *match.connection;
  if (!trace.is(Trace::kBlocked)) story.events.push_back(excuse.value_or(Event{.point = ends_.point}));
  // What a dead tap lost will not turn up, and would crowd out what may.
  if (!excuse || excuse->excuse != Reason::kTapBlind) losses_.add(trace.digest, due, ends_.above.end());
  return trace;
}

void Settler::settle() {
  do {
    release_ready();
  } while (!ends_.below.empty() && settle_head());
  close_ghosts();
}

// Moves the head of the stream below past one trace or more, if their fate is known.
bool Settler::settle_head() {
  TraceStream& below = ends_.below;
  uint64_t head = below.head();
  if (below[head].is(Trace::kTaken)) {
    const uint64_t reach = held_.empty() ? 0 : held_.front().reach;
    do {
      const uint64_t taker = next_serial_ - static_cast<uint32_t>(next_serial_ - below[head].taker);
      highest_taker_ = std::max(highest_taker_, taker);
      // One that was led around a tap may have overtaken a stall, and so be far from its neighbours.
      if (!below[head].is(Trace::kRerouted)) last_taker_ = taker;
      ++head;
    } while (head < reach && below[head].is(Trace::kTaken));
    if (const Held* held = holder_of(last_taker_)) excuses_.crossed(held->segment.first);
    close_ghosts();
    below.pop_to(head);
    return true;
  }

  const Segment segment = below.front();
  // What a function made was sent by no point upstream, so it need not wait for their runs.
  if (!below[head].is(Trace::kMade) && HopEnds::can_follow(segment, ends_.up.cursor_time())) return false;
  if (below[head].is(Trace::kGhost)) {
    pass_ghost(below[head], segment);
  } else if (!settle_new_ghost(below[head], segment)) {
    return false;
  }
  below.pop_to(head + 1);
  if (head + 1 == segment.end) close_ghosts();
  return true;
}

// The packet first appeared at the lower end of this hop. Returns false while evidence is awaited.
bool Settler::settle_new_ghost(Trace ghost, const Segment& segment) {
  ghost.flags |= Trace::kGhost;
  if (losses_.claim(ghost.digest)) {
    if (ghost.story != 0) ends_.stories.take(ghost.story);
    return true;
  }
  Nanos stalled_from = kForever;
  if (excuses_.up_was_blind(segment, stalled_from)) {
    Story& story = ends_.stories.of(ghost.story);
    story.arrival = {.excuse = Reason::kTapBlind, .point = ends_.point};
    story.stalled_from = stalled_from;
    place(ghost, segment);
    return true;
  }

  if (excuses_.up_was_guessed(segment)) {
    ends_.stories.of(ghost.story).arrival = {.excuse = Reason::kNoEvidence};
    place(ghost, segment);
    return true;
  }

  const std::vector<tap::Detail>* details = ends_.down.details(segment.run);
  // A replay must know of the same lapses around it.
  if (details == nullptr || ends_.down.through() < segment.last + kClockError) return false;
  const auto digest = [](const tap::Detail& each) { return each.sighting.digest; };
  const auto detail = std::ranges::find(*details, ghost.digest, digest);
  const bool known = detail != details->end();
  const bool copy =
      known && std::ranges::find(detail + 1, details->end(), ghost.digest, digest) != details->end();
  if (!copy && !(known && detail->returned) && pair_with_lost(ghost, segment)) return true;

  Story& story = ends_.stories.of(ghost.story);
  story.missed = Points{1} << ends_.point;
  story.stalled_from = stalled_from;
  if (known) story.connection = detail->connection;
  if (known && detail->returned) {
    story.missed = 0;
    story.of_no_block = true;
  } else if (ends_.may_send) {
    ghost.flags |= Trace::kMade;
  } else if (!known) {
    story.arrival = {.excuse = Reason::kTapBlind, .point = ends_.point};
  } else {
    const bool may_be_late = losses_.incomplete_at(segment.first) || segment.first <= ends_.old_packets_until;
    const Reason excuse = may_be_late ? Reason::kLateOrInjected : Reason::kNone;
    story.arrival = {.kind = Kind::kInject, .excuse = excuse, .point = ends_.point};
    story.of_no_block = excuses_.tap_was_losing(segment) || beside_overflowed_run(segment);
  }
  place(ghost, segment);
  return true;
}

// An overflow excuses all of a run's losses, also those that came well before it.
bool Settler::beside_overflowed_run(const Segment& segment) const {
  return std::ranges::any_of(held_, [&](const Held& held) {
    if (!held.has_loss || !HopEnds::can_follow(segment, held.segment.first)) return false;
    const std::optional<Event> excuse = excuses_.for_loss(held.segment.first, held.due);
    return excuse && excuse->excuse == Reason::kTapOverflow;
  });
}

// The packet first appeared further down, and was not at the upper end of this hop either.
void Settler::pass_ghost(Trace ghost, const Segment& segment) {
  Story& story = ends_.stories.of(ghost.story);
  const bool injected = story.arrival && story.arrival->excuse == Reason::kNone;
  if (injected && (std::ranges::count(blocked_, ghost.digest) > 0 || losses_.claim(ghost.digest))) {
    story.arrival = {.kind = Kind::kReroute, .point = ends_.point, .missed = story.missed};
  }
  if (!excuses_.up_was_blind(segment, story.stalled_from)) {
    story.missed |= Points{1} << ends_.point;
  } else if (injected && ends_.point == 0) {
    // The tagger may have sent it: by other settings, or before it was led around a function.
    story.arrival = {.excuse = Reason::kTapBlind};
  }
  // A guess at the tagger's runs may have left out one that it sent.
  if (injected && excuses_.up_was_guessed(segment)) story.arrival = {.excuse = Reason::kNoEvidence};
  place(ghost, segment);
}

// A ghost that stands where a packet of its connection was lost is that packet, modified.
bool Settler::pair_with_lost(const Trace& ghost, const Segment& segment) {
  if (ends_.may_send && ends_.may_drop) return false;
  auto best = lost_.end();
  uint64_t best_distance = UINT64_MAX;
  auto lost = lost_.lower_bound(ghost.tag);
  for (int tries = 0; tries < kPairingTries && lost != lost_.end() && lost->first == ghost.tag;
       ++tries, ++lost) {
    const Held& held = *holder_of(lost->second.serial);
    const uint64_t distance =
        std::max(lost->second.after, last_taker_) - std::min(lost->second.after, last_taker_);
    if (distance <= held.slack() && distance < best_distance &&
        HopEnds::can_follow(segment, held.segment.first)) {
      best = lost;
      best_distance = distance;
    }
  }
  if (best == lost_.end()) return false;

  touched_through_ = std::max(touched_through_, holder_of(best->second.serial)->serial);
  Trace& trace = copy_in_ghosts_place(best->second);
  lost_.erase(best);
  losses_.claim(trace.digest);
  Story downstream = ghost.story != 0 ? ends_.stories.take(ghost.story) : Story{};
  downstream.events.push_back({.kind = Kind::kModify, .point = ends_.point});
  ends_.stories.of(trace.story).events = std::move(downstream.events);
  trace.flags = ghost.flags & Trace::kBlocked;
  trace.exit_time = ghost.exit_time;
  return true;
}

// Identical packets are taken to keep their order. If one that arrived was sent before the lost one but came
// after the ghost, or the other way round, the two change places.
Trace& Settler::copy_in_ghosts_place(const Lost& lost) {
  const auto trace_of = [this](uint64_t serial) -> Trace& {
    Held& held = *holder_of(serial);
    return held.traces[serial - held.serial];
  };
  Trace& missing = trace_of(lost.serial);
  const bool came_early = last_taker_ < lost.serial;
  for (uint64_t serial = came_early ? std::max(last_taker_ + 1, held_.front().serial) : last_taker_;
       serial != lost.serial; came_early ? ++serial : --serial) {
    Trace& copy = trace_of(serial);
    if (copy.digest != missing.digest || !copy.delivered()) continue;
    std::swap(copy, missing);
    return copy;
  }
  return missing;
}

void Settler::place(const Trace& ghost, const Segment& segment) {
  Held* held = holder_of(last_taker_);
  size_t before = held != nullptr ? last_taker_ - held->serial + 1 : 0;

  // One that came well after a run, as by overtaking it in a stall, is no part of it.
  const auto in_time_for = [&](const Held& run) { return segment.first <= run.segment.last + kClockError; };
  if (held != nullptr && !in_time_for(*held)) before = held->traces.size();
  if (held == nullptr || before == held->traces.size()) {
    // Between two runs. If the second one's first packet was blocked, it follows that packet.
    Held* next = held == nullptr ? held_.begin() : held + 1;
    if (next != held_.end() && next->has_loss && !next->traces.front().delivered() && in_time_for(*next) &&
        HopEnds::can_follow(segment, next->segment.first)) {
      held = next;
      before = 1;
    }
  }
  if (held == nullptr) return write_ghost(ghost, segment);
  held->ghosts.push_back({before, ghost, segment});
  held->earliest = std::min(held->earliest, segment.first);
  touched_through_ = std::max(touched_through_, held->serial);
}

// A run with a loss also waits for the traces just after its own, where an altered form could be.
bool Settler::releasable(const Held& held) const {
  if (ends_.below.head() < held.reach) return false;
  return !held.has_loss || last_taker_ > held.end_serial() + held.slack() ||
         ends_.below.unread_from() > std::max(held.segment.last + 2 * kClockError, held.due);
}

void Settler::release_ready() {
  while (!held_.empty() && releasable(held_.front())) {
    close_ghosts();
    Held held = std::move(held_.front());
    held_.pop();
    if (held.has_loss) {
      for (const Trace& trace : held.traces) {
        for (auto lost = lost_.lower_bound(trace.tag);
             lost != lost_.end() && lost->first == trace.tag && lost->second.serial < held.end_serial();) {
          lost = lost_.erase(lost);
        }
      }
    }

    std::ranges::stable_sort(held.ghosts, {}, &Ghost::before);
    auto ghost = held.ghosts.begin();
    const Trace* copied = held.traces.data();
    Segment whole =
        held.segment;  // It must reach to its ghosts' times, or the hop above could not match them.
    for (; ghost != held.ghosts.end() && ghost->before < held.traces.size(); ++ghost) {
      if (ends_.point > 0) whole.last = std::max(whole.last, ghost->segment.last);
      ends_.above.append(copied, held.traces.data() + ghost->before);
      copied = held.traces.data() + ghost->before;
      ends_.above.push(ghost->trace);
    }
    ends_.above.append(copied, held.traces.data() + held.traces.size());
    ends_.above.close(whole);
    for (; ghost != held.ghosts.end(); ++ghost) write_ghost(ghost->trace, ghost->segment);
    close_ghosts();
    written(held.segment, held.reach > 0);
  }
}

void Settler::write_ghost(const Trace& ghost, const Segment& segment) {
  // Ghosts of other times keep those, or the hops above could not match them.
  if (open_ghosts_ && open_ghosts_->first != segment.first) close_ghost_segment();
  if (!open_ghosts_) open_ghosts_ = {.first = segment.first, .ghosts_only = true};
  open_ghosts_->last = segment.last;
  ends_.above.push(ghost);
}

void Settler::close_ghosts() {
  if (!open_ghosts_) return;
  const Nanos last = open_ghosts_->last;
  close_ghost_segment();
  note_sync(last);
}

void Settler::close_ghost_segment() {
  open_ghosts_->run = next_run();
  ends_.above.close(*std::exchange(open_ghosts_, std::nullopt));
}

Nanos Settler::held_from() const {
  return held_.empty() ? kForever : std::ranges::min_element(held_, {}, &Held::earliest)->earliest;
}

Settler::Held* Settler::holder_of(uint64_t serial) {
  Held* held = std::ranges::upper_bound(held_, serial, {}, &Held::end_serial);
  return held != held_.end() && held->serial <= serial ? held : nullptr;
}

void Settler::written(const Segment& segment, bool any_found) {
  if (any_found) excuses_.crossed(segment.first);
  note_sync(segment.last);
}

void Settler::note_sync(Nanos time) {
  if (!held_.empty() && std::max(highest_taker_, touched_through_) >= held_.front().serial) return;
  syncs_.push({ends_.above.end(), ends_.below.next_wanted(), next_run(), excuses_.earliest_departure(time)});
}

void Settler::renew_sync(Nanos time) {
  Sync& last = syncs_.back();
  if (held_.empty() && last.above == ends_.above.end() && last.below == ends_.below.next_wanted())
    last.time = std::max(last.time, excuses_.earliest_departure(std::min(time, kForever / 2)));
}

const Settler::Sync& Settler::sync_before(uint64_t index) {
  while (syncs_.size() > 1 && syncs_[1].above <= index) syncs_.pop();
  return syncs_.front();
}

}  // namespace cw::verify
