// How an Aligner finds its anchors. aligner_bounds.cc places the packets between them.
#include "captures/aligner.h"

#include <algorithm>

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kMinAlignedReach = 1 << 12;

// A jump along the timeline is put to the next few packets that have no copies.
constexpr int kVoters = 8;
constexpr int kMaxAgainst = 2;
constexpr int kMaxAgainstNew = 6;  // If it cannot be a replay. Those against it are then being held.

// Among this many pairs of a packet and a marker, one matches by chance with odds of 2^-12.
constexpr size_t kFewPairs = 1 << 12;

}  // namespace

Aligner::Aligner(PacketSource source, std::function<Nanos()> extend, const Lookalikes& lookalikes,
                 bool by_markers, bool after_nat)
    : source_(std::move(source)), extend_(std::move(extend)), lookalikes_(lookalikes), after_nat_(after_nat) {
  if (by_markers) run_ends_.emplace(waiting_, kTolerance);
}

void Aligner::add(Landmark landmark) {
  landmarks_.add(landmark);
  if (landmark.run_count == 0) return;
  while (!markers_.empty() && markers_.front().time < landmarks_.frontier()) markers_.pop_front();
  markers_.push_back(landmark);
  if (run_ends_) run_ends_->add(landmark);
}

void Aligner::enter(const Passage& passage) {
  inside_.enter(class_of(passage.digest), {passage.bounds, passage.time, passage.clock});
  while (!ahead_.empty() && ahead_.front().bounds.lo <= last_.lo) ahead_.pop_front();
  ahead_.push_back(passage);
}

bool Aligner::have_packet(size_t index) {
  while (waiting_.size() <= index && !source_ended_) {
    std::optional<CapturedPacket> packet = source_();
    source_ended_ = !packet;
    if (packet && run_ends_) run_ends_->note_read(*packet);
    if (packet) waiting_.push_back(std::move(*packet));
  }
  return index < waiting_.size();
}

void Aligner::cover(Nanos until, size_t most_landmarks) {
  const auto ahead = [&] { return run_ends_ ? landmarks_.markers_ahead() : landmarks_.digests_ahead(); };
  while (covered_ <= until && covered_ != kForever && ahead() < most_landmarks) covered_ = extend_();
  landmarks_.index_until(until);
}

// A marker names no copy. RunEnds finds those that have several.
Landmarks::Copies Aligner::copies_of(const CapturedPacket& packet) const {
  const Digest digest = packet.digested.digest;
  const Landmarks::Copies copies = landmarks_.find(lookalikes_.family_of(digest), digest);
  const bool is_open =
      run_ends_ && !copies.times.empty() && (copies.times.size() > 1 || run_ends_->is_repeated(packet));
  return is_open ? Landmarks::Copies() : copies;
}

// Those that an honest path may still bring.
std::span<const Nanos> Aligner::due_ones(const Landmarks::Copies& copies) const {
  return {std::ranges::lower_bound(copies.times, landmarks_.frontier() - kOvertakenLimit),
          copies.times.end()};
}

// Whether the packets after `index` agree that the capture has come so far. They do not after a replayed
// packet that its sender happens to repeat later.
bool Aligner::is_borne_out(size_t index, Landmark landmark) {
  if (landmark.time <= landmarks_.frontier() + kOvertakenLimit) return true;
  int voters = 0;
  int against = 0;
  for (size_t next = index + 1; voters < kVoters && next < index + kMinAlignedReach && have_packet(next);
       ++next) {
    const std::span<const Nanos> times = copies_of(waiting_[next]).times;
    if (times.empty() || times.back() < landmarks_.frontier()) continue;
    const bool is_against = times.back() < landmark.time - kOvertakenLimit;
    voters += is_against || times.size() == 1 ? 1 : 0;
    against += is_against ? 1 : 0;
  }
  const bool is_new = !Landmark::is_marker(landmark.key) && landmarks_.last_taken(landmark.key) == kLongAgo;
  return against <= (is_new ? kMaxAgainstNew : kMaxAgainst);
}

// A marker is so short that a long search finds false ones. Such a match counts only if one of the next is
// as far from it on the timeline as on the clock.
bool Aligner::beyond_chance(size_t index, Landmark landmark) {
  if (!Landmark::is_marker(landmark.key) ||
      landmarks_.among_next_markers(kFewPairs / (index + 1), landmark.time))
    return true;
  const Nanos offset = landmark.time - waiting_[index].clock;
  int voters = 0;
  for (size_t next = index + 1; voters < kVoters && next < index + kMinAlignedReach && have_packet(next);
       ++next) {
    const auto [key, times] = copies_of(waiting_[next]);
    if (times.empty() || key == landmark.key) continue;
    if (has_time_near(times, waiting_[next].clock + offset, kTolerance)) return true;
    ++voters;
  }
  return false;
}

// Call it for each index from 0 on. By order alone a packet is the oldest copy that is due, or else a later
// one if that is missing. But then the clock is out by the time between the two, and the margin is not kept.
std::optional<Aligner::Anchor> Aligner::anchor_at(size_t index, Search& search) {
  const CapturedPacket& packet = waiting_[index];
  Landmarks::Copies copies = copies_of(packet);
  if (copies.times.empty()) return std::nullopt;
  const uint64_t key = copies.key;
  const size_t unknown_from = search.unknown_from;
  if (!Landmark::is_marker(key)) search.unknown_from = index + 1;
  const auto met = search.copies.find(key);
  const size_t rank = met == search.copies.end() ? 0 : met->second;
  const auto is_none = [&] {
    ++search.copies[key];
    return std::nullopt;
  };
  if (rank >= due_ones(copies).size()) return is_none();
  const Landmark landmark{key, due_ones(copies)[rank]};
  if (landmark.time < landmarks_.frontier()) return is_none();

  const Nanos error = offset_ ? std::abs(packet.clock + *offset_ - landmark.time) : kLongestError;
  const Nanos noise = std::max(search.noise, std::min(error, kLongestError));
  if (copies.times.size() > 1) search.noise = noise;
  const Nanos margin = kMargin * noise;
  cover(landmark.time + margin, kMaxCover);
  copies = copies_of(packet);
  if (copies.key != key || rank >= due_ones(copies).size()) return is_none();
  const Nanos* own = &due_ones(copies)[rank];
  const Nanos before = std::max(own == copies.times.data() ? kLongAgo : own[-1], landmarks_.last_taken(key));
  const bool is_alone = *own == landmark.time && before < landmark.time - margin &&
                        (own == &copies.times.back() || own[1] > landmark.time + margin);
  if (!is_alone) search.noise = noise;
  const bool holds =
      (is_alone || (search.guesses && index >= kMaxReach / 2)) &&
      (error <= kTolerance || (beyond_chance(index, landmark) && is_borne_out(index, landmark)));
  if (!holds) return is_none();
  return Anchor{index, landmark, unknown_from};
}

std::optional<Aligner::Anchor> Aligner::first_anchor(size_t reach, bool guesses) {
  Search search{.noise = noise_, .guesses = guesses};
  for (size_t index = 0; index < reach && have_packet(index); ++index) {
    if (const std::optional<Anchor> anchor = anchor_at(index, search)) return anchor;
  }
  unknown_from_ = search.unknown_from;
  return std::nullopt;
}

// A packet that is like no other says more than the manifest's counts and times do, so it goes first. But
// where those fit, one that would jump past them has a copy further on than has been read.
std::optional<Aligner::Anchor> Aligner::next_run_end() {
  cover(kForever, kMinAlignedReach);
  have_packet(RunEnds::kReach);
  const std::optional<RunEnds::End> end = run_ends_->next(landmarks_.frontier(), offset_);
  if (!end) return std::nullopt;
  const std::optional<Anchor> anchor = first_anchor(end->index);
  const bool jumps = anchor && anchor->landmark->time > end->marker.time &&
                     !on_time(waiting_[anchor->index].clock, anchor->landmark->time);
  return anchor && !(jumps && end->fits) ? *anchor : Anchor{end->index, end->marker, 0, end->unsure};
}

// Looks further on both sides until there is an anchor, so that memory follows the longest difference.
std::optional<Aligner::Anchor> Aligner::search() {
  for (size_t reach = kMinAlignedReach;; reach *= 4) {
    cover(kForever, reach);
    if (const std::optional<Anchor> anchor = first_anchor(reach)) return anchor;
    if (reach == kMaxReach || (covered_ == kForever && !have_packet(reach))) break;
  }
  if (const std::optional<Anchor> anchor = offset_ ? std::nullopt : start_among_copies()) return anchor;
  return have_packet(kMaxReach) && unknown_from_ > 0 ? first_anchor(kMaxReach, true) : std::nullopt;
}

// If all packets have copies, the first may be any of its own. It is the first of them if, by the same clock,
// the last packet is the last of its own. In a longer capture than can be searched, that is assumed.
std::optional<Aligner::Anchor> Aligner::start_among_copies() {
  const auto [key, times] = copies_of(waiting_.front());
  if (times.empty()) return std::nullopt;
  const Anchor first{0, Landmark{key, times.front()}};
  if (have_packet(kMaxReach)) return first;
  const std::span<const Nanos> last = copies_of(waiting_.back()).times;
  if (last.size() < 2) return std::nullopt;
  const Nanos error =
      std::abs(waiting_.back().clock - waiting_.front().clock - (last.back() - times.front()));
  const Nanos period =
      std::min(last.back() - last.end()[-2], times.size() > 1 ? times[1] - times[0] : kForever);
  return kMargin * error < period ? std::optional(first) : std::nullopt;
}

Aligner::Anchor Aligner::find_anchor() {
  if (const std::optional<Anchor> end = run_ends_ ? next_run_end() : std::nullopt) return *end;
  const Nanos clock = waiting_.front().clock;
  if (offset_) {
    cover(clock + *offset_ + kTolerance, kMaxCover);
    // A marker stands in for a digest, which may only be waiting to be indexed.
    if (const auto anchor = first_anchor(1); anchor && !Landmark::is_marker(anchor->landmark->key))
      return *anchor;
    cover(clock + *offset_ + kOvertakenLimit, kMaxCover);
  }
  while (true) {
    if (const std::optional<Anchor> anchor = search()) return *anchor;
    if (!offset_ || unknown_from_ > 0) break;
    // Nothing is in common within reach, so the clock is all that is left to go by.
    const Nanos reached = std::min(clock + *offset_ - kOvertakenLimit, covered_);
    if (covered_ == kForever || reached <= landmarks_.frontier()) break;
    landmarks_.pass(reached);
  }
  if (!offset_) {
    unrelated_ = unknown_from_ == 0 && (!source_ended_ || covered_ != kForever);
    offset_ = landmarks_.next_time().value_or(clock) - clock;
  }
  return {source_ended_ ? waiting_.size() : kMaxReach / 2, std::nullopt, unknown_from_};
}

std::optional<Aligner::Placed> Aligner::next() {
  if (!have_packet(0)) return std::nullopt;
  if (!anchor_) anchor_ = find_anchor();
  if (unrelated_) return std::nullopt;

  Placed placed{.packet = waiting_.front()};
  const bool is_anchor = anchor_->index == 0;
  if (is_anchor) {
    place_anchor(placed);
  } else if (!place_between(placed)) {
    place_unknown(placed);
    if (!run_ends_) follow_its_connection(placed);
  }
  placed.bounds.lo = std::max(placed.bounds.lo, last_.lo);
  placed.bounds.hi = std::max(placed.bounds.hi, placed.bounds.lo);
  if (!run_ends_) follow_its_entry(placed);
  placed.bounds.hi = std::max(placed.bounds.hi, last_.hi);
  last_ = placed.bounds;
  placed.time = last_time_ = std::clamp(std::max(last_time_, placed.time), last_.lo, last_.hi);

  if (run_ends_) run_ends_->note_placed(placed.packet, is_anchor ? anchor_->landmark : std::nullopt);
  waiting_.pop_front();
  anchor_->unknown_from -= anchor_->unknown_from > 0 ? 1 : 0;
  if (is_anchor || (--anchor_->index == 0 && !anchor_->landmark)) anchor_.reset();
  return placed;
}

}  // namespace cw::verify
