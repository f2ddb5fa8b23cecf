#include "tap/witness.h"

#include <algorithm>

namespace cw::tap {
namespace {

// How many packets in a row may be dropped before a match needs the index.
constexpr uint64_t kLookAhead = 8;

// For so long after a log begins, a verifier itself allows for packets from before it.
constexpr Nanos kExcusedAtFirst = 3 * kSecond;

constexpr size_t kMaxEarly = 4096;
constexpr size_t kLeastRoom = 4;
constexpr size_t kKeptRoom = 256;

// Behind a dropped packet, a busy chain's packets wait so long that they leave the cache.
template <typename T>
void prefetch_after(const T& packet) {
  constexpr size_t kLead = 6 * sizeof(T);
  prefetch<2 * kCacheLine>(reinterpret_cast<const char*>(&packet) + kLead);
}

}  // namespace

Witness::Witness(Logs& logs, const Settings& settings, Nanos since, Holdovers holdovers)
    : logs_(logs),
      in_(logs.begin({settings.chain, settings.function, Side::kIn}, settings.version, since,
                     settings.follows)),
      out_(logs.begin({settings.chain, settings.function, Side::kOut}, settings.version, since,
                      settings.follows)),
      may_drop_(settings.may_drop),
      holdovers_(std::move(holdovers)),
      settings_(settings),
      since_(since) {
  auto earlier = holdovers_.translations(settings.allowed);
  if (!may_drop_) holdovers_ = Holdovers();
  if (settings.allowed != 0)
    ties_ = std::make_unique<WitnessTies>(settings.key, settings.allowed, settings.follows ? since : kLongAgo,
                                          settings.follows && !holdovers_.has_ties(), std::move(earlier));
  if (may_drop_ && settings.restarted) holdovers_.note_restart(since);
  if (may_drop_) in_.on_pull([this](Nanos through) { return settle(through); });
}

Witness::~Witness() {
  logs_.end(in_.key());
  logs_.end(out_.key());
}

Holdovers Witness::hand_over(bool restated, Nanos now) {
  for (const Waiting& each : waiting_) {
    if (!each.left) absent_.add(each.sighting.digest, each.sighting.time, /*overtaken=*/false);
  }
  holdovers_.add(std::move(absent_), settings_.allowed != 0 ? std::move(ties_) : nullptr, settings_.key,
                 restated, now);
  return std::move(holdovers_);
}

void Witness::prefetch_state(Side side) const {
  if (may_drop_) prefetch<2 * kCacheLine>(&waiting_);
  if (may_drop_ || side == Side::kIn) in_.prefetch_state();
  if (side == Side::kOut) out_.prefetch_state();
}

// If the function may drop, a packet that leaves is what moves packets into the kIn log.
void Witness::prefetch_end(Side side) const {
  if (side == (may_drop_ ? Side::kOut : Side::kIn)) in_.prefetch_end();
  if (side == Side::kOut) out_.prefetch_end();
  if (!may_drop_) return;
  if (side == Side::kIn)
    prefetch<2 * kCacheLine>(waiting_.empty() ? waiting_.array_one().first : &waiting_.back() + 1);
  if (side == Side::kOut && expected_ < end_waiting())
    prefetch<2 * kCacheLine>(&waiting_[expected_ - first_waiting_]);
}

void Witness::enter(Bytes frame, const packet::Digested& packet, Nanos time, Nanos handed) {
  const Sighting sighting = packet.at(time);
  const Connection& connection = packet.connection;
  if (ties_) [[unlikely]] {
    ties_->stalled_until(handed > time + kLeastStall ? handed : logs_.lapses().last_stall_end());
    ties_->enter(frame, packet, std::max(time, handed));
    if (settings_.allowed == 0 && time > suspected_until_) ties_.reset();
  }
  if (!may_drop_) {
    ++inside_;
    inside_sum_ += packet.digest;
    return in_.add(sighting, connection);
  }
  if (waiting_.size() == kMaxWaiting) log_oldest(sighting.time);
  // While a run is open or a packet waits, every reader already knows to look.
  if (waiting_.empty() && in_.open_count() == 0) in_.touch();
  if (waiting_.full()) waiting_.set_capacity(std::max(2 * waiting_.size(), kLeastRoom));
  waiting_.push_back(Waiting{.sighting = sighting, .connection = connection});
  prefetch_after(waiting_.back());
  if (!early_.empty() && take_early(sighting)) mark_left(end_waiting() - 1, sighting.time);
}

void Witness::note_early(const Early& packet) {
  if (early_.full()) early_.set_capacity(std::clamp(2 * early_.size(), kLeastRoom, kMaxEarly));
  early_.push_back(packet);
}

bool Witness::take_early(const Sighting& entering) {
  while (!early_.empty() && early_.front().time + kSidesApart < entering.time) {
    if (!early_.front().returned_in) suspect(entering.time);
    early_.pop_front();
  }
  // A run that has closed may have been read, so what it says of a return stands.
  const auto found = std::ranges::find_if(early_, [&](const Early& each) {
    return each.digest == entering.digest && each.returned_in.value_or(out_.open_run()) == out_.open_run();
  });
  if (found == early_.end()) return false;
  if (found->returned_in) {
    out_.unmark_returned(found->digest);
    absent_.put_back(found->digest);
  }
  if (last_forged_ && last_forged_->packet.digest == found->digest &&
      last_forged_->packet.time == found->time) {
    forged_[last_forged_->tag] = last_forged_->before;
    last_forged_.reset();
  }
  early_.rerase(found);
  return true;
}

void Witness::leave(Bytes frame, const packet::Digested& packet, Nanos time) {
  out_.add(packet.at(time), packet.connection);
  const bool is_tied = ties_ && leave_tied(frame, packet, time);
  if (!is_tied) {
    if (!tick_off(frame, packet.digest, time)) {
      note_forged(packet.tag, {packet.digest, time});
      if (const uint32_t copies = most_unseen_copies(packet, time)) out_.tie({.rest = {.digest = copies}});
    }
    if (packet.chatter != packet::Chatter::kNone) [[unlikely]]
      out_.tie({packet::TieKind::kChatter});
  }
  if (may_drop_) log_decided(time, /*by_silence=*/false);
}

// For a packet that was not seen to enter. If its copies were entering at the restart, the verifier may have
// counted later ones in their place. No more are allowed for than came in the next seconds.
uint32_t Witness::most_unseen_copies(const packet::Digested& packet, Nanos time) const {
  const bool is_recent = time <= holdovers_.restarted_at() + kAbsentMemory;
  if (!is_recent || settings_.may_send || packet.chatter != packet::Chatter::kNone) return 0;
  return absent_.repeats_after_gap(packet.digest);
}

void Witness::tell_ties_of_lapses() {
  ties_->stalled_until(logs_.lapses().last_stall_end());
  if (!settings_.watches) return;
  ties_->missed_until(logs_.lapses().last_missed(settings_.chain, Side::kIn));
  const auto [packets, until] = logs_.lapses().unlogged(settings_.chain);
  if (packets > unlogged_) ties_->missed(packets - unlogged_, until);
  unlogged_ = packets;
}

// Returns false if there is nothing to say of it.
bool Witness::leave_tied(Bytes frame, const packet::Digested& packet, Nanos time) {
  tell_ties_of_lapses();
  WitnessTies::Tied tied = ties_->leave(frame, packet, time);
  const auto late = tied.is_unknown || tied.is_likened ? holdovers_.tie(frame, time) : std::nullopt;
  if (late && time >= since_ + kExcusedAtFirst) {
    out_.tie({*late});
    return true;
  }
  // A packet that is awaited is itself, however like a later one it is.
  if (tied.is_likened && (late || absent_.has(packet.digest, time) || holdovers_.has(frame, time)))
    return false;
  // It may have entered as it is, before the ties began.
  if (tied.forged && may_drop_ && settings_.allowed == 0 && find_first(packet.digest)) return false;
  bool has_entered = false;
  for (const Digest digest : tied.entered) has_entered |= tick_off(frame, digest, time);
  // Or it may be about to be seen entering, and is then not the packet that it was likened to.
  if (may_drop_ && tied.forged && !tied.entered.empty() && tied.entered.front() != packet.digest)
    note_early({packet.digest, time});
  if (tied.forged) note_forged(*tied.forged, {packet.digest, time});
  if (tied.may_be_anybodys && !has_entered) any_forged_ = end_waiting();
  if (tied.rejected && may_drop_) mark_rejected(*tied.rejected, tied.surely_rejected, time);
  if (const uint32_t copies = tied.is_unknown && !has_entered ? most_unseen_copies(packet, time) : 0) {
    tied.edits.resize(1);
    tied.edits.front().rest.digest = copies;
  }
  for (const Edit& edit : tied.edits) out_.tie(edit);
  if (packet.chatter != packet::Chatter::kNone && tied.edits.empty()) out_.tie({packet::TieKind::kChatter});
  if (tied.untied > 0)
    logs_.lapses().add({Lapse::Kind::kOverflow, Side::kOut, time, time, tied.untied, settings_.chain});
  return true;
}

void Witness::note_forged(Tag tag, const Early& packet) {
  last_forged_.reset();
  if (!may_drop_ || settings_.may_send || waiting_.empty()) return;
  last_forged_ = Forged{packet, tag, std::exchange(forged_[tag], end_waiting())};
  if (forged_.size() > kMaxEarly) {
    last_forged_.reset();
    forged_.clear();
    any_forged_ = end_waiting();
  }
}

// The verifier waits only briefly for a packet that is listed as absent, and a slow function takes longer to
// let out its altered form.
bool Witness::may_be_altered(const Waiting& oldest) const {
  if (settings_.may_send) return false;
  if (first_waiting_ < any_forged_) return true;
  const auto found = forged_.find(oldest.sighting.tag);
  return found != forged_.end() && first_waiting_ < found->second;
}

// Returns false for a packet that was not seen to enter.
bool Witness::tick_off(Bytes frame, Digest entered, Nanos time) {
  if (!may_drop_) {
    inside_sum_ -= entered;
    if (--inside_ <= 0 && inside_sum_ != 0) [[unlikely]] {
      inside_ = inside_sum_ = 0;
      suspect(time);
    }
  } else if (const std::optional<uint64_t> number = find_waiting(entered, time)) {
    mark_left(*number, time);
  } else if (take_absent(entered, time)) {
    out_.mark_returned(entered);
    if (settings_.allowed == 0) note_early({entered, time, out_.open_run()});
  } else if (holdovers_.take(frame, time) && time >= since_ + kExcusedAtFirst) {
    out_.mark_returned(entered);
  } else {
    // It may have been inside since before the logs began.
    if (settings_.follows && time < since_ + packet::Interior::kMemory) slow_lane_.saw(time - since_, time);
    note_early({entered, time});
    return false;
  }
  return true;
}

// The answer shows that the function is not silent. It overtakes the packet, if it can be about no other.
void Witness::mark_rejected(Digest entered, bool surely, Nanos time) {
  const std::optional<uint64_t> number = find_first(entered);
  if (!number || *number < expected_) return;
  vanished_ = 0;
  waiting(*number).rejected = true;
  if (surely) waiting(*number).overtaken_at = time;
}

// What the witness missed on its way in is nothing new, and ties would only add to its overload.
void Witness::suspect(Nanos time) {
  if (settings_.may_send || logs_.lapses().last_missed(settings_.chain, Side::kIn) + kSilenceLimit > time)
    return;
  suspected_until_ = time + kSuspicion;
  if (!ties_) ties_ = std::make_unique<WitnessTies>(settings_.key, settings_.allowed, time);
}

std::optional<uint64_t> Witness::find_waiting(Digest digest, Nanos time) {
  std::optional<uint64_t> first = find_first(digest);
  if (!first) return first;
  // After a pause, one side's backlog is read before the other's. A copy that entered later is a last resort.
  if (waiting(*first).sighting.time > time + kSidesApart) first = last_overtaken(digest).value_or(*first);
  if (*first < expected_) {
    // Only a packet without an older copy shows how long it took, and which others it has passed.
    const Nanos delay = time - waiting(*first).sighting.time;
    if (delay > kOvertakenLimit && index_.lower_bound({digest, 0})->second == *first) {
      slow_lane_.saw(delay, time);
      straggled_ = std::max(straggled_, *first);
    }
    return first;
  }
  if (const auto older = *first > expected_ ? find_in_slow_lane(digest, time) : std::nullopt) return older;
  const Nanos delay = time - waiting(*first).sighting.time;
  if (!patience_.is_prompt(delay, time)) return choose_copy(*first, time);
  patience_.saw_prompt(delay);
  return first;
}

// Rather than overtake anything, a packet is the oldest of its copies that may still be on a slower way.
std::optional<uint64_t> Witness::find_in_slow_lane(Digest digest, Nanos time) {
  if (!slow_lane_.may_hold(time, time)) return std::nullopt;
  const auto held = std::ranges::upper_bound(waiting_, slow_lane_.oldest_held(time), {},
                                             [](const Waiting& each) { return each.sighting.time; });
  const auto found = index_.lower_bound({digest, first_waiting_ + (held - waiting_.begin())});
  if (found == index_.end() || *found >= Numbered(digest, expected_)) return std::nullopt;
  return found->second;
}

// From `first` on, the first copy that is not overdue, or else the last.
uint64_t Witness::choose_copy(uint64_t first, Nanos time) {
  const Sighting& packet = waiting(first).sighting;
  uint64_t chosen = first;
  index_the_rest();
  for (auto copy = index_.upper_bound({packet.digest, first});
       copy != index_.end() && copy->first == packet.digest; ++copy) {
    if (!patience_.is_overdue(time - waiting(chosen).sighting.time, time)) return chosen;
    chosen = copy->second;
  }
  if (chosen == first) patience_.saw_without_copy(time - packet.time, time);
  return chosen;
}

// Of identical packets, the first that has not been overtaken, or else the latest that has.
std::optional<uint64_t> Witness::find_first(Digest digest) {
  const uint64_t near_end = std::min(expected_ + kLookAhead, end_waiting());
  for (uint64_t number = expected_; number < near_end; ++number) {
    if (waiting(number).sighting.digest == digest) return number;
  }
  index_the_rest();
  const auto found = index_.lower_bound({digest, expected_});
  if (found != index_.end() && found->first == digest) return found->second;
  return last_overtaken(digest);
}

std::optional<uint64_t> Witness::last_overtaken(Digest digest) const {
  const auto found = index_.lower_bound({digest, expected_});
  if (found == index_.begin() || std::prev(found)->first != digest) return std::nullopt;
  return std::prev(found)->second;
}

void Witness::index_the_rest() {
  for (indexed_end_ = std::max(indexed_end_, expected_); indexed_end_ < end_waiting(); ++indexed_end_)
    index(indexed_end_);
}

void Witness::index(uint64_t number) {
  Waiting& packet = waiting(number);
  if (!std::exchange(packet.indexed, true)) index_.emplace(packet.sighting.digest, number);
}

void Witness::unindex(uint64_t number) {
  Waiting& packet = waiting(number);
  if (std::exchange(packet.indexed, false)) index_.erase({packet.sighting.digest, number});
}

void Witness::mark_left(uint64_t number, Nanos time) {
  waiting(number).left = true;
  unindex(number);
  if (number >= expected_) {
    vanished_ = 0;
  } else if (time - waiting(number).sighting.time > kOvertakenLimit) {
    last_straggler_ = time;
  }
  for (; expected_ < number; ++expected_) {
    waiting(expected_).overtaken_at = time;
    index(expected_);
  }
  expected_ = std::max(expected_, number + 1);
}

bool Witness::take_absent(Digest digest, Nanos time) {
  const std::optional<Nanos> entered = absent_.take(digest, time);
  if (entered && *entered != kForever) slow_lane_.saw(std::min(time - *entered, kSilenceLimit), time);
  return entered.has_value();
}

// Only after unseen packets can one have been taken for a later copy, however long the function keeps it.
bool Witness::may_be_slow(const Waiting& packet, Nanos time) const {
  if (!slow_lane_.may_hold(packet.sighting.time, time)) return false;
  const Nanos unseen_until =
      std::max({settings_.follows ? since_ : kLongAgo, logs_.lapses().last_missed(settings_.chain, Side::kIn),
                logs_.lapses().last_missed(settings_.chain, Side::kOut)});
  return time < packet.overtaken_at + kSlowLaneLimit || time < unseen_until + kAbsentMemory;
}

// Every packet that left up to `time` has been seen. Silence does not count while the tap itself stalled,
// nor does being overtaken while the function lets out earlier stragglers.
void Witness::log_decided(Nanos time, bool by_silence) {
  while (!waiting_.empty()) {
    const Waiting& oldest = waiting_.front();
    const bool decided =
        oldest.left ||
        (std::max(oldest.overtaken_at + kOvertakenLimit, stragglers_until()) <= time &&
         !may_be_slow(oldest, time)) ||
        (by_silence &&
         std::max(oldest.sighting.time, logs_.lapses().last_stall_end()) + kSilenceLimit <= time);
    if (!decided) return;
    log_oldest(time);
  }
}

// A function that works off a backlog too slowly is as good as silent: what it still holds was not blocked.
Absent::Doubt Witness::doubt_about_oldest(Nanos time) {
  const Waiting& oldest = waiting_.front();
  const bool overtaken = oldest.overtaken_at != kForever || oldest.rejected;
  if (!overtaken) ++vanished_;
  if (logs_.lapses().last_missed(settings_.chain, Side::kOut) >= oldest.sighting.time)
    return Absent::Doubt::kOverflow;
  if (overtaken) return time < stragglers_until() ? Absent::Doubt::kSilent : Absent::Doubt::kNone;
  if (vanished_ >= kSilentPackets || waiting_.size() == kMaxWaiting) return Absent::Doubt::kSilent;
  const uint64_t missing = kSilentPackets - vanished_;
  const bool silent = missing < waiting_.size() && waiting_[missing].sighting.time + kOvertakenLimit <= time;
  return silent ? Absent::Doubt::kSilent : Absent::Doubt::kNone;
}

void Witness::log_oldest(Nanos time) {
  const Waiting& oldest = waiting_.front();
  in_.add(oldest.sighting, oldest.connection);
  if (!oldest.left) {
    const Absent::Doubt doubt = doubt_about_oldest(time);
    if (doubt != Absent::Doubt::kNone || !may_be_altered(oldest)) in_.mark_absent(oldest.sighting, doubt);
    unindex(first_waiting_);
    absent_.add(oldest.sighting.digest, oldest.sighting.time, oldest.overtaken_at != kForever,
                oldest.sighting.time <= holdovers_.restarted_at() + kExcusedAtFirst);
  }
  prefetch_after(oldest);
  waiting_.pop_front();
  expected_ = std::max(expected_, ++first_waiting_);
}

Nanos Witness::settle(Nanos through) {
  log_decided(through, /*by_silence=*/true);
  holdovers_.forget(through);
  if (waiting_.capacity() > kKeptRoom && waiting_.size() < waiting_.capacity() / 8)
    waiting_.set_capacity(waiting_.capacity() / 2);
  if (waiting_.empty()) return kForever;
  return floor_to(waiting_.front().sighting.time, kMicrosecond) - kMicrosecond;
}

}  // namespace cw::tap
