#include "verify/recover/gaps.h"

#include <set>

#include "base/point.h"
#include "verify/recover/shape.h"

namespace cw::recover {

using decide::Gap;

Gaps::Gaps(const pb::Chain& chain) : chain_(chain.id()) {
  for (const SourceTap& source : sources_of(chain))
    in_kernel_.resize(source.id.point + 1, in_kernel(*source.tap));
  blind_until_.assign(in_kernel_.size(), kLongAgo);
  troubled_until_ = blind_until_;
}

// One that names no chain is about the tap's sockets, unless its whole machine slept.
bool Gaps::concerns(decide::Source source, const tap::Lapse& lapse) const {
  return lapse.chain == 0 ? !in_kernel_[source.point] || tap::is_boundless(lapse) : lapse.chain == chain_;
}

void Gaps::add(decide::Source source, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  using enum tap::Lapse::Kind;
  if (lapse.kind == kMisaddressed) return;
  const Bounds time{lapse.from + offset - error, lapse.to + offset + error};
  if (tap::is_boundless(lapse)) {
    add_blind(source, time, lapse.kind == kRemoved ? Reason::kSettingsChanged : Reason::kTapBlind);
    waiting_.back().is_joining = false;  // Its machine may have stood still.
    return;
  }
  const Reason reason = lapse.kind == kDoubt       ? Reason::kTapBlind
                        : lapse.kind == kUnchecked ? Reason::kUncheckedChange
                                                   : Reason::kTapOverflow;
  if (reason != Reason::kTapOverflow && lapse.packets == 0)
    return add(source, Gap::kUnlogged, time, 0, reason);
  // What a tagger never received was never in the chain.
  if (lapse.packets == 0 || (lapse.kind == kOverflow && source.point == 0)) return;
  const Gap::Kind kind = lapse.kind == kOverflow || lapse.kind == kUnchecked ? Gap::kRefused
                         : lapse.kind == kSendFailed                         ? Gap::kUnsent
                                                                             : Gap::kUnlogged;
  const Counted counted{source,
                        static_cast<uint8_t>(static_cast<int>(lapse.kind) * 2 + (lapse.chain == 0 ? 0 : 1)),
                        lapse.to, lapse.to + offset - error};
  add(source, kind, time, lapse.packets, reason);
  waiting_.back().lapse = counted;
  if (!lapse.shed.is_all()) waiting_.back().shed = lapse.shed;
  waiting_.back().key_print = lapse.key_print;
}

void Gaps::add_blind(decide::Source source, Bounds time, Reason reason, bool forgot) {
  add(source, Gap::kUnlogged, time, Gap::kUnbounded, reason);
  waiting_.back().forgot = forgot;
  blind_until_[source.point] = std::max(blind_until_[source.point], time.hi);
}

void Gaps::add_untied(decide::Source exit, Bounds time, uint64_t count, bool changed) {
  // With no count it excuses nothing, and only keeps what left from being vouched for.
  if (count == 0) return add(exit, Gap::kUnlogged, time, 0, Reason::kSettingsChanged);
  add({static_cast<uint8_t>(exit.point - 1), exit.instance}, Gap::kUntied, time, count,
      Reason::kSettingsChanged);
  if (changed) add(exit, Gap::kRefused, time, count, Reason::kSettingsChanged);
}

bool Gaps::ends_near(decide::Source source, Bounds run) const {
  constexpr Nanos kUnvouched = 700 * kMillisecond;
  const auto is_near = [&](Nanos end) { return run.hi >= end && run.lo <= end + kUnvouched; };
  return is_near(blind_until_[source.point]) || (source.point > 0 && is_near(blind_until_[source.point - 1]));
}

// An inline tap passes nothing on before it knows the chain.
void Gaps::add_first_start(decide::Source source, Nanos since) {
  if (source.point == 0 && !in_kernel_[source.point]) return;
  add(source, in_kernel_[source.point] ? Gap::kUnlogged : Gap::kRefused, {kLongAgo, since}, Gap::kUnbounded,
      Reason::kTapBlind);
  waiting_.back().is_start = true;
}

void Gaps::resume(decide::Source source, const std::map<uint8_t, Nanos>& counted, Nanos until) {
  for (const auto& [sort, end] : counted) inherited_[{source, sort}] = {source, sort, end, until};
}

// A later lapse may be on another clock, if the tap's machine has restarted.
bool Gaps::was_counted(const Counted& lapse) const {
  const auto last = inherited_.find({lapse.source, lapse.sort});
  return last != inherited_.end() && lapse.end <= last->second.end && lapse.placed <= last->second.placed;
}

void Gaps::note_taken(Nanos now) {
  std::set<std::pair<decide::Source, uint8_t>> behind;
  std::erase_if(untaken_, [&](const Waiting& gap) {
    const std::pair key(gap.lapse->source, gap.lapse->sort);
    if (gap.from > now) behind.insert(key);
    if (behind.contains(key)) return false;
    last_taken_[key] = *gap.lapse;
    return true;
  });
}

std::map<uint8_t, Nanos> Gaps::counted(decide::Source source, Nanos now, Nanos since) {
  note_taken(now);
  std::map<uint8_t, Nanos> ends;
  for (const auto* list : {&last_taken_, &inherited_}) {
    for (const auto& [key, lapse] : *list) {
      if (lapse.source == source && lapse.placed > since) ends.try_emplace(lapse.sort, lapse.end);
    }
  }
  return ends;
}

void Gaps::give(decide::Core& core, Seam seam, const std::function<uint32_t()>& cores_key_print,
                const std::function<const PointLog*(decide::Source)>& log_of) {
  for (Waiting& gap : std::exchange(waiting_, {})) {
    if (gap.lapse && was_counted(*gap.lapse)) continue;
    if (!gap.shed.empty() && gap.key_print != cores_key_print()) gap.shed = {};
    const PointLog* log = log_of(gap.source);
    // Only a packet that the tap passed on can have waited in its stall.
    if (log != nullptr && (gap.kind == Gap::kUnlogged || gap.kind == Gap::kUntied))
      gap.to = log->sent_by(gap.to);
    if (gap.listed > kLongAgo) gap.listed -= seam.error;
    // The seam's error matters only against what a saved core holds.
    const Nanos held_until = seam.start + 2 * decide::kStallLimit;
    gap.to = std::max(gap.to, std::min(gap.to, held_until) + seam.error);
    if (gap.from <= held_until + seam.error) gap.from = std::max(gap.from, seam.start) - seam.error;
    if (gap.to > seam.start) core.add(gap);
    if (gap.lapse) untaken_.push_back(gap);
  }
  note_taken(core.now());
}

void Gaps::add(decide::Source source, Gap::Kind kind, Bounds time, uint64_t count, Reason reason) {
  troubled_until_[source.point] = std::max(troubled_until_[source.point], time.hi);
  waiting_.push_back({{.source = source,
                       .kind = kind,
                       .from = std::min(time.lo, time.hi),
                       .to = time.hi,
                       .count = static_cast<uint32_t>(std::min<uint64_t>(count, Gap::kUnbounded)),
                       .cause = Cause{source, reason}.packed()}});
  if (const auto listed = listed_.find(source); listed != listed_.end()) {
    Gap& gap = waiting_.back();
    gap.listed = listed->second;
    gap.is_joining = in_kernel_[source.point] && kind == Gap::kUnlogged && count == Gap::kUnbounded &&
                     reason == Reason::kTapBlind;
    gap.from = std::min(std::max(gap.from, gap.listed), gap.to);
  }
}

}  // namespace cw::recover
