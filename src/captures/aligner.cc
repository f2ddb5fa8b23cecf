#include "captures/aligner.h"

#include <algorithm>

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kMinReach = 1 << 12;
constexpr size_t kMaxCover = 1 << 16;  // Landmarks read on the word of the clock alone.

constexpr size_t kLeastOvertakers = 5;  // Fewer may be strays.

// A jump along the timeline is put to the next few packets that match a landmark.
constexpr int kVoters = 8;
constexpr int kMaxAgainst = 2;
constexpr int kMaxAgainstNew = 6;  // If it cannot be a replay. Those against it are then being held.

constexpr size_t kMaxCopiesInARow = 256;  // That a search looks past.

// Among this many pairs of a packet and a marker, one matches by chance with odds of 2^-12.
constexpr size_t kFewPairs = 1 << 12;

// The first of the times that is within the tolerance.
std::optional<Nanos> near(std::span<const Nanos> times, Nanos expected) {
  const auto found = std::ranges::lower_bound(times, expected - Aligner::kTolerance);
  if (found == times.end() || *found > expected + Aligner::kTolerance) return std::nullopt;
  return *found;
}

}  // namespace

Aligner::Aligner(PacketSource source, std::function<Nanos()> extend, bool by_markers)
    : source_(std::move(source)), extend_(std::move(extend)) {
  if (by_markers) run_ends_.emplace(waiting_, kTolerance);
}

void Aligner::add(Landmark landmark) {
  landmarks_.add(landmark);
  if (landmark.run_count == 0) return;
  while (!markers_.empty() && markers_.front().time < landmarks_.frontier()) markers_.pop_front();
  markers_.push_back(landmark);
  if (run_ends_) run_ends_->add(landmark);
}

bool Aligner::have_packet(size_t index) {
  while (waiting_.size() <= index && !source_ended_) {
    const std::optional<CapturedPacket> packet = source_();
    if (packet) waiting_.push_back(*packet);
    if (packet && run_ends_) run_ends_->note_read(*packet);
    source_ended_ = !packet;
  }
  return index < waiting_.size();
}

void Aligner::cover(Nanos until, size_t most_landmarks) {
  const auto ahead = [&] { return run_ends_ ? landmarks_.markers_ahead() : landmarks_.digests_ahead(); };
  while (covered_ < std::min(until, kForever) && ahead() < most_landmarks) covered_ = extend_();
}

Aligner::Choices Aligner::choices_for(const CapturedPacket& packet) const {
  const auto [key, times] = landmarks_.find(packet.digested.digest);
  Choices choices{.key = key};
  if (run_ends_ && !times.empty() && (times.size() > 1 || run_ends_->is_repeated(packet))) return choices;
  const auto ahead = std::ranges::lower_bound(times, landmarks_.frontier());
  if (ahead != times.end()) choices.ahead = *ahead;
  const auto end = ahead + std::min<ptrdiff_t>(times.end() - ahead, kMaxCopiesInARow);
  const auto shown =
      std::find_if(ahead, end, [&](Nanos time) { return !landmarks_.was_skipped({choices.key, time}); });
  if (shown != end) choices.shown = *shown;
  if (ahead != times.begin()) choices.behind = *(ahead - 1);
  for (auto time = ahead; !choices.overtaken && time != times.begin();) {
    if (*--time < landmarks_.frontier() - kOvertakenLimit) break;
    if (!choices.ahead || !landmarks_.was_skipped({key, *time})) choices.overtaken = *time;
  }
  if (offset_) choices.on_time = near(times, packet.clock + *offset_);
  return choices;
}

// A match that needs no vote: on time and skipping no copy that earlier captures have, or only just
// overtaken.
std::optional<Landmark> Aligner::plain_match(const Choices& choices) const {
  if (choices.on_time) {
    if (*choices.on_time <= choices.shown.value_or(choices.ahead.value_or(kForever)))
      return Landmark{choices.key, *choices.on_time};
  } else if (choices.overtaken) {
    return Landmark{choices.key, *choices.overtaken};
  }
  return std::nullopt;
}

// Whether the packets after `index` agree that the capture has come as far as `time`. They do not after
// a replayed packet that its sender happens to repeat later.
Aligner::Vote Aligner::vote(size_t index, Nanos time, size_t reach) {
  const Digest digest = waiting_[index].digested.digest;
  const Landmarks::Copies copies = landmarks_.find(digest);
  // A step of the clock may explain the voters, but not in favour of a copy that is only a guess.
  const bool is_guess = copies.times.size() > 1 && !on_time(waiting_[index].clock, time);
  int voters = 0;
  int against = 0;
  for (size_t next = index + 1; voters < kVoters && next < reach && have_packet(next); ++next) {
    const Choices choices = choices_for(waiting_[next]);
    if (!choices.ahead) continue;
    ++voters;
    const Nanos due = choices.on_time.value_or(*choices.ahead);
    if (due < time - kOvertakenLimit &&
        (is_guess || choices.on_time || on_time_after_a_step(next).value_or(due) < time - kOvertakenLimit))
      ++against;
  }
  const bool is_new = copies.key == digest && copies.times.size() == 1 && !landmarks_.may_have_taken(digest);
  if (against > (is_new ? kMaxAgainstNew : kMaxAgainst)) return Vote::kAgainst;
  return voters == kVoters ? Vote::kFor : Vote::kTooFew;
}

// A marker is so short that a long search finds false ones. Such a match counts only if one of the next is
// as far from it on the timeline as on the clock.
bool Aligner::beyond_chance(size_t index, Landmark landmark, size_t reach) {
  if (!Landmark::is_marker(landmark.key) ||
      landmarks_.among_next_markers(kFewPairs / (index + 1), landmark.time))
    return true;
  const Nanos offset = landmark.time - waiting_[index].clock;
  int voters = 0;
  for (size_t next = index + 1; voters < kVoters && next < reach && have_packet(next); ++next) {
    const auto [key, times] = landmarks_.find(waiting_[next].digested.digest);
    if (times.empty() || key == landmark.key) continue;
    if (near(times, waiting_[next].clock + offset)) return true;
    ++voters;
  }
  return false;
}

// Whether each of the next few packets could be any of several, so that their votes prove nothing.
bool Aligner::only_copies_follow(size_t index) {
  for (size_t next = index + 1; next <= index + kVoters && have_packet(next); ++next) {
    const Choices choices = choices_for(waiting_[next]);
    if (choices.ahead && landmarks_.find(waiting_[next].digested.digest).times.size() == 1) return false;
  }
  return true;
}

// After a clock step, the wrong copy of a periodic packet can be on time, with only others like it to vote.
// Once both sides have been read to their ends, the count tells that from a drop.
bool Aligner::too_many_copies_follow(size_t index, Nanos time) {
  if (have_packet(kMaxReach)) return false;
  cover(kForever, kMaxReach);
  if (covered_ != kForever) return false;
  landmarks_.index_all();
  const Digest digest = waiting_[index].digested.digest;
  const auto is_copy = [&](const CapturedPacket& packet) { return packet.digested.digest == digest; };
  const auto [count, is_new] = counts_.try_emplace(digest);
  if (is_new) count->second = std::ranges::count_if(waiting_, is_copy);
  const std::span<const Nanos> sent = landmarks_.find(digest).times;
  return std::cmp_greater(count->second - std::count_if(waiting_.begin(), waiting_.begin() + index, is_copy),
                          sent.end() - std::ranges::lower_bound(sent, time));
}

// Whether it is a copy too many. A later packet is then on time for the first copy ahead, on a clock that
// fits all those between and a few more, but for other such copies. The count must agree, unless a packet
// that is like no other bears that clock out.
bool Aligner::is_extra(size_t index, const Choices& choices) {
  if (choices.on_time || !choices.ahead || choices.shown != choices.ahead) return false;
  bool claimed = false;
  bool clock_is_sure = false;
  for (size_t next = index + 1; next <= index + (claimed ? kVoters : kMaxCopiesInARow) && have_packet(next);
       ++next) {
    const Choices later = choices_for(waiting_[next]);
    if (!later.on_time && later.key == choices.key) continue;
    if (!later.on_time || (!claimed && *later.on_time > *choices.ahead + 2 * kTolerance)) return false;
    claimed = claimed || (later.key == choices.key && later.on_time == choices.ahead);
    clock_is_sure = clock_is_sure ||
                    (landmarks_.find(waiting_[next].digested.digest).times.size() == 1 &&
                     later.key == waiting_[next].digested.digest && !landmarks_.may_have_taken(later.key));
  }
  return claimed && (clock_is_sure || too_many_copies_follow(index, *choices.ahead));
}

// Which copy it is by the clock of the next packet that is like no other, if that fits all those between.
std::optional<Nanos> Aligner::on_time_after_a_step(size_t index) {
  const auto sent_as = [&](size_t each) { return landmarks_.find(waiting_[each].digested.digest); };
  if (sent_as(index).times.size() < 2) return std::nullopt;
  size_t single = index + 1;
  for (;; ++single) {
    if (single > index + kMaxCopiesInARow || !have_packet(single)) return std::nullopt;
    const auto [key, times] = sent_as(single);
    if (times.size() == 1 && times[0] >= landmarks_.frontier() && !landmarks_.may_have_taken(key)) break;
  }
  const Nanos until = sent_as(single).times[0];
  const Nanos offset = until - waiting_[single].clock;
  boost::unordered_flat_map<uint64_t, Nanos> taken;
  std::optional<Nanos> own;
  for (size_t each = index; each < single; ++each) {
    const auto [key, times] = sent_as(each);
    if (times.empty()) continue;
    Nanos& last = taken.try_emplace(key, landmarks_.frontier() - 1).first->second;
    const std::optional<Nanos> time =
        near({std::ranges::upper_bound(times, last), times.end()}, waiting_[each].clock + offset);
    if (!time || *time > until) return std::nullopt;
    last = *time;
    if (!own) own = time;
  }
  return own;
}

// Whether the next packet that is like no other shows that the capture has not come as far as `time`: it was
// sent well before that, or its clock and the last one both say so.
bool Aligner::is_too_early_for(size_t index, Nanos time) {
  const Nanos clock = waiting_[index].clock;
  for (size_t next = index + 1; next <= index + kMaxCopiesInARow && have_packet(next); ++next) {
    const auto [key, times] = landmarks_.find(waiting_[next].digested.digest);
    if (times.size() != 1 || landmarks_.may_have_taken(key)) continue;
    return times[0] < time - 2 * kTolerance ||
           (offset_ && clock + std::max(*offset_, times[0] - waiting_[next].clock) < time - kOvertakenLimit);
  }
  return false;
}

// A copy that is not on time is the first ahead, unless there is reason to think that this capture lacks that
// one. Captures that each took the first would disagree on which copy a function blocked.
std::optional<Nanos> Aligner::later_copy(size_t index, const Choices& choices) {
  if (choices.on_time || !choices.ahead) return std::nullopt;
  const std::optional<Nanos> stepped = on_time_after_a_step(index);
  if (stepped && !landmarks_.was_skipped({choices.key, *stepped})) return stepped;
  if (choices.shown <= choices.ahead || is_too_early_for(index, *choices.shown)) return std::nullopt;
  // It may be the skipped one after all, which went round the earlier capture.
  const bool is_early = offset_ && waiting_[index].clock + *offset_ < choices.shown;
  if (is_early && have_packet(index + 1) && choices_for(waiting_[index + 1]).on_time) return std::nullopt;
  for (size_t next = index + 1; next <= index + kVoters && have_packet(next); ++next) {
    const std::span<const Nanos> sent = landmarks_.find(waiting_[next].digested.digest).times;
    if (!sent.empty() && sent.back() >= landmarks_.frontier() && sent.back() < choices.shown)
      return std::nullopt;
  }
  return only_copies_follow(index) && too_many_copies_follow(index, *choices.shown) ? std::nullopt
                                                                                    : choices.shown;
}

std::optional<Landmark> Aligner::match(size_t index, size_t reach, bool last_try) {
  Choices choices = choices_for(waiting_[index]);
  if (const std::optional<Landmark> plain = plain_match(choices)) return plain;
  if (choices.on_time && (last_try || only_copies_follow(index)) &&
      too_many_copies_follow(index, *choices.on_time))
    choices.on_time.reset();
  if (choices.ahead && !beyond_chance(index, {choices.key, *choices.ahead}, reach)) choices.ahead.reset();
  // A delayed copy can be on time for a later one, and so leave its own behind. If the last of them went
  // ahead in its turn, it would take the timeline with it, further each time.
  if (!choices.on_time && choices.ahead && choices.behind && is_too_early_for(index, *choices.ahead))
    return Landmark{choices.key, *choices.behind};
  if (is_extra(index, choices)) choices.ahead.reset();
  if (const std::optional<Nanos> time = later_copy(index, choices)) return Landmark{choices.key, *time};
  for (const std::optional<Nanos>& time : {choices.on_time, choices.ahead}) {
    const Vote outcome = time ? vote(index, *time, reach) : Vote::kAgainst;
    if (outcome == Vote::kTooFew && !last_try) return std::nullopt;
    if (outcome != Vote::kAgainst) return Landmark{choices.key, *time};
  }
  if (choices.behind) return Landmark{choices.key, *choices.behind};
  return std::nullopt;
}

// A packet that is like no other says more than the manifest's counts and times do, so it goes first. But
// where those fit, one that would jump past them has a copy further on than has been read.
std::optional<Aligner::Anchor> Aligner::next_run_end() {
  cover(kForever, kMinReach);
  landmarks_.index_all();
  have_packet(RunEnds::kReach);
  const std::optional<RunEnds::End> end = run_ends_->next(landmarks_.frontier(), offset_);
  if (!end) return std::nullopt;
  for (size_t index = 0; index < end->index; ++index) {
    const std::optional<Landmark> landmark = match(index, RunEnds::kReach, true);
    if (!landmark) continue;
    const bool jumps = landmark->time > end->marker.time && !on_time(waiting_[index].clock, landmark->time);
    if (!jumps || !end->fits) return Anchor{index, landmark};
  }
  return Anchor{end->index, end->marker};
}

// Looks further on both sides until a packet matches, so that memory follows the longest difference.
std::optional<Aligner::Anchor> Aligner::search() {
  for (size_t reach = kMinReach; reach <= kMaxReach; reach *= 4) {
    cover(kForever, reach);
    landmarks_.index_all();
    const bool last_try = reach == kMaxReach || (covered_ == kForever && !have_packet(reach));
    for (size_t index = 0; index < reach && have_packet(index); ++index) {
      if (const std::optional<Landmark> landmark = match(index, reach, last_try))
        return Anchor{index, landmark};
    }
    if (last_try) break;
  }
  return std::nullopt;
}

Aligner::Anchor Aligner::find_anchor() {
  if (const std::optional<Anchor> end = run_ends_ ? next_run_end() : std::nullopt) return *end;
  const Nanos clock = waiting_.front().clock;
  if (offset_) {
    const Nanos latest = clock + *offset_ + kTolerance;
    cover(latest, kMaxCover);
    landmarks_.index_as_far_as(waiting_.front().digested.digest, latest);
    const Choices choices = choices_for(waiting_.front());
    // A marker stands in for a digest, which may only be waiting to be indexed.
    if (const auto plain = plain_match(choices); plain && choices.on_time && !Landmark::is_marker(plain->key))
      return {0, plain};
    cover(clock + *offset_ + kOvertakenLimit, kMaxCover);
  }
  while (true) {
    if (const std::optional<Anchor> anchor = search()) return *anchor;
    if (!offset_) break;
    // Nothing is in common within reach, so the clock is all that is left to go by.
    const Nanos reached = std::min(clock + *offset_ - kOvertakenLimit, covered_);
    if (covered_ == kForever || reached <= landmarks_.frontier()) break;
    landmarks_.pass(reached);
  }
  if (!offset_) {
    unrelated_ = !source_ended_ || covered_ != kForever;
    offset_ = landmarks_.next_time().value_or(clock) - clock;
  }
  return {source_ended_ ? waiting_.size() : kMaxReach / 2, std::nullopt};
}

bool Aligner::on_time(Nanos clock, Nanos time) const {
  return offset_ && std::abs(clock + *offset_ - time) <= kTolerance;
}

// Between two known packets the clock may have stepped. The nearer one is the better guide.
Nanos Aligner::time_by_clock(Nanos clock) const {
  if (!anchor_->landmark) return clock + *offset_;
  const Nanos anchor_time = anchor_->landmark->time;
  const Nanos until_anchor = waiting_[anchor_->index].clock - clock;
  if (!offset_ || until_anchor < clock - last_known_clock_) return anchor_time - until_anchor;
  return std::min(clock + *offset_, anchor_time);
}

// Without an entry, a packet is an injection if it came when nothing was sent. The clock may have stepped on
// either side of it, so that takes a known packet on both sides, and both must say so.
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
  for (const Nanos time :
       {likeliest, clock + *offset_, clock + next->time - waiting_[anchor_->index].clock}) {
    if (in_a_run(time) == time) return std::min(time, next->time);
  }
  return likeliest;
}

// Whatever the clock says, as many packets as a run has, up to its marker, may be that run's.
Nanos Aligner::time_of_unknown(Nanos clock) const {
  const Nanos time = run_ends_ ? time_among_runs(clock) : time_by_clock(clock);
  if (!anchor_->landmark) return time;
  const auto marker = std::ranges::lower_bound(markers_, anchor_->landmark->time, {}, &Landmark::time);
  const bool in_run =
      marker != markers_.end() && marker->key == anchor_->landmark->key && anchor_->index < marker->run_count;
  return in_run ? std::max(time, marker->run_first) : time;
}

Nanos Aligner::time_of_known(Nanos clock, Landmark landmark) {
  const bool overtaken = landmark.time < landmarks_.frontier();
  if (!overtaken) note_in_order(clock, landmark.time);
  landmarks_.take(landmark);
  last_known_clock_ = clock;
  if (on_time(clock, landmarks_.frontier())) return clock + *offset_;
  if (!overtaken) offset_ = landmark.time - clock;
  return landmarks_.frontier();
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
  if (landmark.time >= landmarks_.frontier()) return;
  const Nanos clock = placed.packet.clock;
  if (in_order_.empty() || !is_late(landmark.time, clock - in_order_.back().clock)) return;
  // It may instead be a later copy, which is not late.
  cover(clock + *offset_ + kOvertakenLimit, kMaxCover);
  landmarks_.index_all();
  if (choices_for(placed.packet).on_time) return;
  const std::optional<bool> came_late = kept_time_past_first();
  const std::span<const Nanos> copies = landmarks_.find(placed.packet.digested.digest).times;
  const auto later = std::ranges::upper_bound(copies, landmark.time);
  const bool may_be_later = later != copies.end() && *later < clock + *offset_ + kOvertakenLimit;
  placed.held = came_late == true && !may_be_later;
  placed.packet.doubtful |= came_late != false && !placed.held;
}

// Whether the path and the clock ran as before while the first waiting packet came. Nothing if no later
// packet shows it.
std::optional<bool> Aligner::kept_time_past_first() {
  const Nanos clock = waiting_.front().clock;
  if (on_time(clock, landmarks_.frontier())) return true;
  for (size_t index = 1; index < kMinReach && have_packet(index); ++index) {
    const Nanos expected = waiting_[index].clock + *offset_;
    cover(expected + kTolerance, kMaxCover);
    landmarks_.index_all();
    if (const std::optional<Nanos> next = choices_for(waiting_[index]).ahead)
      return *next >= clock + *offset_ - kTolerance && std::abs(*next - expected) < kOvertakenLimit;
  }
  return std::nullopt;
}

void Aligner::note_skips(Placed& placed, Landmark landmark) const {
  for (const Nanos time : landmarks_.skipped_by(landmark, 2 * kTolerance))
    placed.skips.push_back({.key = landmark.key, .time = time, .skipped = true});
  if (landmark.time < landmarks_.frontier())
    placed.skips.push_back({.key = landmark.key, .time = landmark.time, .skipped = false});
}

std::optional<Aligner::Placed> Aligner::next() {
  if (!have_packet(0)) return std::nullopt;
  if (!anchor_) anchor_ = find_anchor();
  if (unrelated_) return std::nullopt;

  Placed placed{.packet = waiting_.front()};
  const Nanos clock = placed.packet.clock;
  const bool known = anchor_->index == 0;
  if (known) {
    const Nanos matched = anchor_->landmark->time;
    placed.due = on_time(clock, matched)
                     ? matched
                     : std::min(matched, choices_for(placed.packet).behind.value_or(matched));
    placed.off_time = offset_ && !on_time(clock, matched);
    placed.overtaken_by = std::max(matched, landmarks_.frontier()) - matched;
    placed.astray = matched < landmarks_.frontier() - kOvertakenLimit;
    placed.by_marker = Landmark::is_marker(anchor_->landmark->key);
    note_if_held(placed, *anchor_->landmark);
    // It may only have been given the copy that all the others passed over. So it must be late for those too.
    const uint64_t key = anchor_->landmark->key;
    if (placed.held && landmarks_.last_taken(key) > matched) {
      placed.held = false;
      note_if_held(placed, {key, landmarks_.last_taken(key)});
      placed.packet.doubtful |= !placed.held;
    }
    // Unless the clock fits the frontier, it may be a copy that is yet to come.
    placed.late = is_late(std::max(matched, landmarks_.last_taken(key)), 0) &&
                  (!choices_for(placed.packet).ahead ||
                   std::abs(clock + *offset_ - landmarks_.frontier()) <= kClockError);
    if (!placed.by_marker) note_skips(placed, *anchor_->landmark);
  }
  const Nanos time = known ? time_of_known(clock, *anchor_->landmark) : time_of_unknown(clock);
  placed.time = last_time_ = std::max(last_time_, placed.held ? clock + *offset_ : time);
  const Nanos next_known = anchor_->landmark ? anchor_->landmark->time : source_ended_ ? kForever : time;
  placed.sent = {landmarks_.frontier() - kOvertakenLimit, std::max(placed.time, next_known)};
  if (const auto count = counts_.find(placed.packet.digested.digest); count != counts_.end()) --count->second;
  if (run_ends_) run_ends_->note_placed(placed.packet, known ? anchor_->landmark : std::nullopt);
  waiting_.pop_front();
  if (known || (--anchor_->index == 0 && !anchor_->landmark)) anchor_.reset();
  return placed;
}

}  // namespace cw::verify
