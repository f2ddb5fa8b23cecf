#include "captures/census.h"

#include <algorithm>

namespace cw::verify {
namespace {

// Copies this close together are both on time for one arrival, so nothing parts them.
constexpr Nanos kBlur = 3 * Aligner::kTolerance;

// A packet is like no other if it has no copy within kLag, nor among the fewest, of the most on either side.
constexpr Nanos kLag = kOvertakenLimit + kClockError;
constexpr size_t kFewestNear = 1 << 12;
constexpr size_t kMostNear = 1 << 16;

}  // namespace

Census::Census(const pb::Chain& chain, bool has_entry, std::function<void(const Harm&)> on_harm)
    : layout_(chain),
      first_(has_entry ? 0 : 1),
      on_harm_(std::move(on_harm)),
      waiting_(layout_.points()),
      overtaken_(layout_.points()),
      differing_(layout_.exit()) {}

std::optional<BlockMap::Block> Census::sent(const packet::Digested& packet, Nanos time,
                                            BlockMap::Block block) {
  waiting_[first_].push_back({packet.digest, time, packet.tag, packet.health});
  Copies& copies = copies_[packet.digest];
  const BlockMap::Block last = std::exchange(copies.last_block, block);
  return ++copies.near > 1 ? std::optional(last) : std::nullopt;
}

void Census::arrived(size_t point, const Aligner::Placed& placed) {
  const packet::Digested& packet = placed.packet.digested;
  if (placed.off_time) off_time_.add(*placed.due, placed.time);
  for (size_t hop = 0; (placed.held || placed.late) && hop < point; ++hop)
    note_difference(hop, *placed.due, placed.time);
  if (point == first_) ++copies_[packet.digest].near;
  const bool is_reply = placed.packet.tie == packet::TieKind::kAnswer && placed.packet.lacks == 0;
  waiting_[point].push_back({packet.digest, placed.time, packet.tag, packet.health, is_reply,
                             placed.astray && point != first_, placed.sent, placed.due.value_or(placed.time),
                             placed.overtaken_by, placed.packet.clock});
}

void Census::miscounted(Nanos from, Nanos to) {
  miscounted_.add(from - kBlur, to + kBlur);
  note_difference(0, from, to);
}

// A finding may be told of a time this far from its difference.
void Census::note_difference(size_t hop, Nanos from, Nanos to) {
  differing_[hop].add(from - kStallLimit, to + kStallLimit);
}

// A packet may be placed a little before it was sent.
std::optional<size_t> Census::next_point(Nanos before) const {
  std::optional<size_t> next;
  for (size_t point = first_; point < waiting_.size(); ++point) {
    if (waiting_[point].empty()) continue;
    const Nanos time = waiting_[point].front().time + (point == first_ ? 0 : Aligner::kTolerance);
    if (time >= before) continue;
    before = time;
    next = point;
  }
  return next;
}

void Census::advance(Nanos covered) {
  const bool ended = covered == kForever;
  const std::deque<Sighting>& ahead = waiting_[first_];
  while (ended || ahead.size() > kFewestNear) {
    const std::optional<size_t> point = next_point(ended ? kForever : covered - kLag);
    if (!point) break;
    const Sighting sighting = waiting_[*point].front();
    waiting_[*point].pop_front();
    count(*point, sighting);
    while (recent_.size() >
           (recent_.empty() || recent_.front().first > counted_ - kLag ? kMostNear : kFewestNear))
      forget_oldest();
  }
  while (ended && !recent_.empty()) forget_oldest();
  if (ended) counted_ = kForever;
  for (Spells* spells : {&off_time_, &miscounted_, &altered_}) spells->forget_before(horizon() - kLag);
  for (std::deque<Overtaken>& overtaken : overtaken_) {
    while (!overtaken.empty() && overtaken.front().time < horizon() - kLag) overtaken.pop_front();
  }
}

void Census::count(size_t point, const Sighting& sighting) {
  const Nanos time = sighting.time;
  counted_ = std::max(counted_, time);
  auto& [near, last_block, batch] = copies_[sighting.digest];
  const bool is_new = near == 0;
  if (point == first_ || is_new) recent_.emplace_back(time, sighting.digest);
  near += is_new;
  if (near > 1 && batch.to < std::min(parted_, time - kBlur)) close(sighting.digest, batch);
  if (batch.counts.empty()) {
    batch = {.from = time, .to = time, .tag = sighting.tag, .health = sighting.health};
    batch.counts.resize(waiting_.size());
    batch.dues.resize(waiting_.size());
  }
  if (near > 1 && !std::exchange(batch.repeated, true)) open_since_.insert(batch.from);
  batch.to = std::max(batch.to, time);
  ++batch.counts[point];
  batch.dues[point] += sighting.due;
  // The time of a packet that a function made is itself a guess.
  if (sighting.overtaken_by > 0 && batch.counts[first_] > 0)
    overtaken_[point].push_back({time, sighting.clock, sighting.overtaken_by});
  batch.astray |= sighting.astray;
  batch.is_reply |= sighting.is_reply;
  if (point == first_) {
    batch.health = std::min(batch.health, sighting.health);
    batch.dense |= std::exchange(batch.last_sent, time) >= time - Aligner::kTolerance;
  } else if (!batch.dense && !batch.spoilt &&
             std::cmp_equal(std::ranges::count(batch.counts, batch.counts[point]),
                            batch.counts.size() - first_)) {
    batch.in_step = time;
  }
  batch.spoilt |= point != first_ && is_harm(batch.health, sighting.health);

  const bool is_own = is_new && !sighting.is_reply;
  if (is_own && layout_.may_drop(point - 1)) {
    altered_.add(sighting.sent.from, sighting.sent.to);
    note_difference(point - 1, time, time);
  }
  if (point + 1 == waiting_.size() && near == 1 && batch.counts[first_] == 1 && batch.counts[point] == 1 &&
      !off_time_.overlap(time - kOvertakenLimit, time + kOvertakenLimit))
    parted_ = std::max(parted_, time);
}

// A stream that kept time and count, and then went on past a gap, was whole until that gap. One that is short
// only at its end may have been out by one from any time on.
bool Census::shows_its_gap(const Batch& batch) const {
  return batch.in_step > batch.from && batch.in_step < batch.last_sent - kStallLimit && !batch.dense &&
         !batch.astray && !off_time_.overlap(batch.from - kOvertakenLimit, batch.to);
}

// Whether packets went on being overtaken by a good part of the gap between copies. A stall's burst does not
// last by the clock. Where the gap is too short for a clock to show, once is enough.
bool Census::changed_order(const Batch& batch, Nanos gap) const {
  for (const std::deque<Overtaken>& overtaken : overtaken_) {
    std::optional<Overtaken> first;
    for (auto each = std::ranges::lower_bound(overtaken, batch.from, {}, &Overtaken::time);
         each != overtaken.end() && each->time <= batch.to; ++each) {
      if (each->by < gap / 4) continue;
      if (!first) first = *each;
      if (gap <= Aligner::kTolerance ||
          std::min(each->time - first->time, each->clock - first->clock) > kOvertakenLimit)
        return true;
    }
  }
  return false;
}

// Counts agree too if one copy is lost and another added, however far apart. The copies between are then each
// taken for a neighbour. That shows as a change of order, as a clock that is off at both ends, or as two
// captures that hold different copies.
bool Census::may_hide_a_swap(const Batch& batch) const {
  if (batch.to - batch.from <= kOvertakenLimit) return false;
  const Nanos gap = (batch.to - batch.from) / std::max<uint32_t>(batch.counts[first_], 1);
  if (changed_order(batch, gap)) return true;
  const auto off = off_time_.overlapping(batch.from - kBlur, batch.to + kBlur);
  const auto are_apart = [&](Spells::Spell one, Spells::Spell next) {
    return next.from - one.to > kOvertakenLimit + 2 * gap;
  };
  if (std::ranges::adjacent_find(off, are_apart) != off.end()) return true;
  for (size_t hop = 1; hop < layout_.exit(); ++hop) {
    if (first_ == 0 && batch.counts[hop] == batch.counts[hop + 1] && batch.dues[hop] != batch.dues[hop + 1])
      return true;
  }
  return false;
}

void Census::close(Digest digest, Batch& batch) {
  if (batch.counts.empty()) return;
  bool differs = false;
  bool blocked = false;
  for (size_t hop = first_; hop < layout_.exit(); ++hop) {
    const auto change = batch.counts[hop + 1] <=> batch.counts[hop];
    const bool is_blocked = change < 0 && layout_.may_drop(hop);
    const bool is_sent = change > 0 && Layout::is_function(hop) && (layout_.may_send(hop) || batch.is_reply);
    blocked |= is_blocked;
    if (!batch.spoilt && (change == 0 || is_blocked || is_sent)) continue;
    differs = true;
    note_difference(hop, batch.from, batch.to);
  }
  const bool unsure = batch.repeated && may_hide_a_swap(batch);
  batch.counts.clear();
  if (!batch.repeated) return;
  open_since_.erase(open_since_.find(batch.from));
  // The verifier may take a blocked copy for one that was sent as long before it as a hop may stall.
  if (blocked || off_time_.overlap(batch.from - kOvertakenLimit, batch.to + kOvertakenLimit))
    guessed_.add(batch.from - (blocked ? kStallLimit : 0) - kOvertakenLimit, batch.to + kOvertakenLimit);
  const bool miscounted = miscounted_.overlap(batch.from, batch.to);
  // A copy that was only just overtaken may have been taken for one of these.
  if (differs || unsure || miscounted || batch.astray || (blocked && altered_.overlap(batch.from, batch.to)))
    on_harm_({digest, batch.tag,
              !miscounted && !unsure && shows_its_gap(batch) ? batch.in_step : batch.from - kOvertakenLimit,
              batch.to + kOvertakenLimit});
}

void Census::forget_oldest() {
  const auto found = copies_.find(recent_.front().second);
  recent_.pop_front();
  if (--found->second.near > 0) return;
  close(found->first, found->second.batch);
  copies_.erase(found);
}

Nanos Census::horizon() const {
  return std::min(recent_.empty() ? counted_ : recent_.front().first - Aligner::kTolerance,
                  open_since_.empty() ? kForever : *open_since_.begin());
}

Nanos Census::first_uncounted_copy() const {
  const auto copy = std::ranges::find_if(
      waiting_[first_], [&](const Sighting& sighting) { return copies_.at(sighting.digest).near > 1; });
  return std::min(copy == waiting_[first_].end() ? kForever : copy->time,
                  open_since_.empty() ? kForever : *open_since_.begin());
}

}  // namespace cw::verify
