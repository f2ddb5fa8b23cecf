// How an Aligner bounds the time of each packet, once it has the next anchor.
#include <algorithm>
#include <ranges>

#include "captures/aligner.h"
#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kLeastOvertakers = 5;  // Fewer may be strays.
constexpr size_t kMostLooks = 1 << 12;
constexpr Nanos kNoiseFades = 16;  // By one part in so many, at each anchor.

}  // namespace

bool Aligner::on_time(Nanos clock, Nanos time) const {
  return offset_ && std::abs(clock + *offset_ - time) <= kTolerance;
}

// Between two known packets the clock may have stepped. The nearer one is the better guide.
Nanos Aligner::time_by_clock(Nanos clock) const {
  if (!anchor_->landmark) return clock + *offset_;
  const Nanos anchor_time = anchor_->landmark->time;
  const Nanos until_anchor = waiting_[anchor_->index].clock - clock;
  if (!offset_ || until_anchor < clock - last_anchor_clock_) return anchor_time - until_anchor;
  return std::min(clock + *offset_, anchor_time);
}

// Without an entry, a packet is an injection if it came when nothing was sent. The clock may have stepped on
// either side of it, so that takes a known packet on both sides, and both must say so. An unsure one may be
// another copy, so the last sure one must say so too.
Nanos Aligner::time_among_runs(Nanos clock) const {
  const Nanos likeliest = time_by_clock(clock);
  const std::optional<Landmark>& next = anchor_->landmark;
  const auto first = std::ranges::upper_bound(markers_, landmarks_.frontier(), {}, &Landmark::time);
  const auto last = std::ranges::upper_bound(markers_, next ? next->time : kForever, {}, &Landmark::time);
  if (first >= last) return likeliest;
  const auto in_a_run = [&](Nanos time) {
    const auto run = std::ranges::lower_bound(first, last - 1, time - kTolerance, {}, &Landmark::time);
    return time >= run->run_first - kTolerance && time <= run->time + kTolerance ? time : run->run_first;
  };
  if (!offset_ || !next) return in_a_run(likeliest);
  for (const Nanos time : {likeliest, clock + *offset_, clock + sure_offset_,
                           clock + next->time - waiting_[anchor_->index].clock}) {
    if (in_a_run(time) == time) return std::min(time, next->time);
  }
  return likeliest;
}

Nanos Aligner::next_time() const { return anchor_->landmark ? anchor_->landmark->time : landmarks_.latest(); }

// A packet was sent before the next anchor, or a little after it if the clock says that the anchor was slow.
Nanos Aligner::latest_sent(Nanos clock, Nanos slack) const {
  const Nanos next = next_time();
  return offset_ ? std::clamp(clock + *offset_ + slack, next, next + kOvertakenLimit) : next;
}

// Whatever the clock says, as many packets as the runs up to a marker have may be theirs. This gives the
// start of the one that the first waiting packet is then in.
std::optional<Nanos> Aligner::run_by_count() const {
  const std::optional<Landmark>& next = anchor_->landmark;
  if (!next || !Landmark::is_marker(next->key)) return std::nullopt;
  const auto first = std::ranges::upper_bound(markers_, landmarks_.frontier(), {}, &Landmark::time);
  const auto last = std::ranges::upper_bound(first, markers_.end(), next->time, {}, &Landmark::time);
  size_t packets = 0;
  for (const Landmark& run : std::ranges::subrange(first, last) | std::views::reverse) {
    packets += run.run_count;
    if (anchor_->index < packets) return run.run_first;
  }
  return std::nullopt;
}

bool Aligner::is_in_a_run(Nanos time) const {
  const auto run = std::ranges::lower_bound(markers_, time - kTolerance, {}, &Landmark::time);
  return run != markers_.end() && time >= run->run_first - kTolerance;
}

// The clock moves no bound that a known packet after this one would have to keep.
void Aligner::place_unknown(Placed& placed) const {
  const Nanos clock = placed.packet.clock;
  const std::optional<Landmark>& next = anchor_->landmark;
  Nanos time = run_ends_ ? time_among_runs(clock) : time_by_clock(clock);
  const std::optional<Nanos> run_first = run_by_count();
  time = std::max(time, run_first.value_or(time));
  const bool is_among_known = anchor_->unknown_from > 0 && landmarks_.frontier() != kLongAgo;
  if (anchor_->unknown_from > 0 && !next) time = std::min(time, landmarks_.latest());
  placed.time = time;
  placed.bounds = {is_among_known ? landmarks_.frontier() : time, time};
  if (run_ends_ && next && (run_first || is_in_a_run(time)))
    placed.bounds = {landmarks_.frontier() == kLongAgo ? time : landmarks_.frontier() + 1, next->time};
  // The last packets of a run that has too many may be the next run's, and have overtaken the marker.
  if (run_ends_ && next && std::cmp_less_equal(anchor_->index, run_ends_->surplus(*next, anchor_->index))) {
    const auto later = std::ranges::upper_bound(markers_, next->time, {}, &Landmark::time);
    if (later != markers_.end() && later->run_first <= placed.bounds.hi + kOvertakenLimit)
      placed.bounds.hi = std::max(placed.bounds.hi, later->run_first);
  }
  // It may be any packet that is missing here, altered. In a long silence it is likelier to be none.
  if (!run_ends_)
    placed.bounds.hi =
        std::clamp(latest_sent(clock, noise_), time, time + (next ? kStallLimit : kClockError));
  placed.sent = {landmarks_.frontier() - kOvertakenLimit, next            ? next->time
                                                          : source_ended_ ? kForever
                                                                          : time};
}

// One connection's path may be faster than the anchors'. So an unknown packet may be its connection's next,
// altered, if that one does not come.
void Aligner::follow_its_connection(Placed& placed) {
  constexpr size_t kMostUnknown = 64;  // Longer stretches have wide bounds anyway.
  if (!anchor_->landmark || anchor_->index > kMostUnknown || placed.packet.tie > packet::TieKind::kSame)
    return;
  const Nanos until = placed.bounds.hi + kOvertakenLimit;
  cover(until, kMaxCover);
  const auto first = std::ranges::partition_point(
      ahead_, [&](const Passage& each) { return each.bounds.lo <= placed.bounds.lo; });
  const auto last = first + std::min<ptrdiff_t>(ahead_.end() - first, kMostLooks);
  const auto found = std::ranges::find(first, last, placed.packet.digested.tag, &Passage::tag);
  if (found == last || found->bounds.lo <= placed.bounds.hi || found->bounds.lo > until) return;
  const Passage next = *found;
  for (size_t index = 1;
       have_packet(index) && waiting_[index].clock <= placed.packet.clock + 2 * kOvertakenLimit; ++index) {
    if (index == 2 * kMostLooks || class_of(waiting_[index].digested.digest) == class_of(next.digest)) return;
  }
  placed.bounds.hi = next.bounds.lo;
}

void Aligner::place_anchor(Placed& placed) {
  const Landmark landmark = *anchor_->landmark;
  const Nanos clock = placed.packet.clock;
  // Without an entry, only the count says which copy ends a run.
  if (run_ends_ && landmark.run_count != 0 && run_ends_->is_repeated(placed.packet)) {
    placed.slipped_since = slips_.note(0, landmark.time, clock - landmark.time, landmark.run_count);
  } else if (run_ends_) {
    slips_.anchor(clock - landmark.time);
  }

  if (landmark.time >= landmarks_.frontier()) {
    note_in_order(clock, landmark.time);
    const Nanos moved = offset_ ? std::abs(clock + *offset_ - landmark.time) : 0;
    noise_ = std::max(noise_ - noise_ / kNoiseFades, std::min(moved, kOvertakenLimit));
    if (!offset_ || !anchor_->unsure) sure_offset_ = landmark.time - clock;
    offset_ = landmark.time - clock;
    last_anchor_clock_ = clock;
  }
  placed.unsure = anchor_->unsure;
  landmarks_.take(landmark);
  landmarks_.pass(landmark.time);
  placed.due = landmark.time;
  placed.by_marker = Landmark::is_marker(landmark.key);
  placed.bounds = {landmarks_.frontier(), landmarks_.frontier()};
}

// Returns false if earlier points saw no packet that it can be.
bool Aligner::place_between(Placed& placed) {
  const Landmarks::Copies copies = copies_of(placed.packet);
  if (copies.times.empty()) return false;
  const std::span<const Nanos> due = due_ones(copies);
  const Nanos frontier = landmarks_.frontier();
  const bool is_due = !due.empty() && due.front() <= next_time() + kOvertakenLimit;
  if (!is_due && due.size() == copies.times.size()) return false;
  // A marker that is no anchor may have matched by chance.
  if (Landmark::is_marker(copies.key) && copies.times.back() >= frontier) return false;
  const Landmark oldest{copies.key, is_due ? due.front() : due.data()[-1]};

  const Nanos clock = placed.packet.clock;
  placed.due = oldest.time;
  placed.by_marker = Landmark::is_marker(oldest.key);
  placed.time = time_by_clock(clock);
  placed.bounds = {frontier == kLongAgo ? landmarks_.earliest() : frontier,
                   copies.times.back() < frontier ? frontier : latest_sent(clock, kMargin * noise_)};
  note_if_held(placed, oldest);
  if (placed.held) placed.bounds.lo = clock + *offset_;
  landmarks_.take(oldest);
  return true;
}

// A packet that seems to leave before the oldest of its class entered has overtaken an anchor. If it has
// copies, nothing says by how much, short of the limit.
void Aligner::follow_its_entry(Placed& placed) {
  Bounds& bounds = placed.bounds;
  const uint64_t name = class_of(placed.packet.digested.digest);
  std::optional<Inside::Entry> entry;
  for (const Nanos until : {bounds.hi, bounds.hi + kOvertakenLimit}) {
    if (until > bounds.hi && !placed.due) break;
    cover(until, kMaxCover);
    inside_.advance(bounds.lo - kStallLimit, until);
    entry = inside_.leave(name, bounds.lo - kOvertakenLimit, until);
    if (entry) break;
  }
  const Digest digest = placed.packet.digested.digest;
  // The core knows a packet that went round a NAT by its digest, which is not its family's.
  placed.packet.doubtful |= !entry && placed.due && lookalikes_.family_of(digest) != digest;
  if (!entry) return;
  if (const Nanos delay = placed.packet.clock - entry->clock; anchor_->index == 0) {
    slips_.anchor(delay);
  } else {
    placed.slipped_since = slips_.note(name, entry->time, delay);
  }
  if (entry->lo <= bounds.hi) return;
  placed.unsure = !copies_of(placed.packet).times.empty();
  bounds.hi = placed.unsure ? bounds.hi + kOvertakenLimit : entry->lo;
}

void Aligner::note_in_order(Nanos clock, Nanos time) {
  const InOrder last = in_order_.empty() ? InOrder{clock, time} : in_order_.back();
  in_order_.push_back({clock, time, last.elapsed + std::min(clock - last.clock, time - last.time)});
  while (in_order_.size() > kLeastOvertakers &&
         in_order_[1].elapsed < in_order_.back().elapsed - kOvertakenLimit)
    in_order_.pop_front();
}

// `since_last` is how much is taken to have passed since the last packet that came in order.
bool Aligner::is_late(Nanos sent, Nanos since_last) const {
  const auto overtaker = std::ranges::upper_bound(in_order_, sent, {}, &InOrder::time);
  return std::cmp_greater_equal(in_order_.end() - overtaker, kLeastOvertakers) &&
         in_order_.back().elapsed - overtaker->elapsed + since_last > kOvertakenLimit;
}

// In a pause nothing more overtakes a packet, so only the clock shows how long it was held. A step of the
// clock or a stall of the path would make the next packet late too. If there is none, that cannot be told.
void Aligner::note_if_held(Placed& placed, Landmark landmark) {
  if (landmark.time >= landmarks_.frontier() || in_order_.empty()) return;
  const Nanos clock = placed.packet.clock;
  // It may be any of the copies that were overtaken.
  const std::span<const Nanos> behind = copies_of(placed.packet).times;
  const Nanos sent = std::max(*std::prev(std::ranges::lower_bound(behind, landmarks_.frontier())),
                              landmarks_.last_taken(landmark.key));
  if (!is_late(sent, clock - in_order_.back().clock)) return;
  // It may instead be a later copy, which is not late.
  cover(clock + *offset_ + kOvertakenLimit, kMaxCover);
  if (has_time_near(copies_of(placed.packet).times, clock + *offset_, kTolerance)) return;
  const std::optional<bool> came_late = kept_time_past_first();
  const std::span<const Nanos> copies = copies_of(placed.packet).times;
  const auto later = std::ranges::upper_bound(copies, sent);
  const bool may_be_later = later != copies.end() && *later < clock + *offset_ + kOvertakenLimit;
  placed.held = came_late == true && !may_be_later;
  placed.packet.doubtful |= came_late != false && !placed.held;
}

// Whether the path and the clock ran as before while the first waiting packet came. Nothing if no later
// packet shows it.
std::optional<bool> Aligner::kept_time_past_first() {
  const Nanos clock = waiting_.front().clock;
  if (on_time(clock, landmarks_.frontier())) return true;
  for (size_t index = 1; index < kMostLooks && have_packet(index); ++index) {
    const Nanos expected = waiting_[index].clock + *offset_;
    cover(expected + kTolerance, kMaxCover);
    const std::span<const Nanos> times = copies_of(waiting_[index]).times;
    if (const auto next = std::ranges::lower_bound(times, landmarks_.frontier()); next != times.end())
      return *next >= clock + *offset_ - kTolerance && std::abs(*next - expected) < kOvertakenLimit;
  }
  return std::nullopt;
}

}  // namespace cw::verify
