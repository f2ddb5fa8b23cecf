#include "verify/recover/gaps.h"

#include "base/point.h"

namespace cw::recover {

using decide::Gap;

Gaps::Gaps(const pb::Chain& chain) : chain_(chain.id()), in_kernel_{in_kernel(chain.tagger())} {
  for (const pb::Function& function : chain.functions())
    in_kernel_.insert(in_kernel_.end(), 2, in_kernel(function.witness()));
  in_kernel_.push_back(in_kernel(chain.exit()));
  blind_until_.assign(in_kernel_.size(), kLongAgo);
}

// One that names no chain is about the tap's sockets, unless its whole machine slept.
bool Gaps::concerns(size_t point, const tap::Lapse& lapse) const {
  return lapse.chain == 0 ? !in_kernel_[point] || tap::is_boundless(lapse) : lapse.chain == chain_;
}

void Gaps::add(size_t point, const tap::Lapse& lapse, Bounds time) {
  using enum tap::Lapse::Kind;
  if (tap::is_boundless(lapse)) return add_blind(point, time);
  if (lapse.kind == kDoubt) return add(point, Gap::kUnlogged, time, 0, Reason::kTapBlind);
  // What a tagger never received was never in the chain.
  if (lapse.packets == 0 || (lapse.kind == kOverflow && point == 0)) return;
  const Gap::Kind kind = lapse.kind == kOverflow     ? Gap::kRefused
                         : lapse.kind == kSendFailed ? Gap::kUnsent
                                                     : Gap::kUnlogged;
  add(point, kind, time, lapse.packets, Reason::kTapOverflow);

  // Linux may cut merged packets on any later hop.
  for (size_t later = point + 1; lapse.kind == kUncut && later < in_kernel_.size(); ++later) {
    add(later, kind, {time.lo, time.hi + decide::kOvertakenLimit}, lapse.packets, Reason::kTapOverflow);
    waiting_.back().cause = Cause{static_cast<uint8_t>(point), Reason::kTapOverflow}.packed();
  }
}

void Gaps::add_blind(size_t point, Bounds time, Reason reason, bool forgot) {
  add(point, Gap::kUnlogged, time, Gap::kUnbounded, reason);
  waiting_.back().forgot = forgot;
  blind_until_[point] = std::max(blind_until_[point], time.hi);
}

bool Gaps::ends_near(size_t point, Bounds run) const {
  constexpr Nanos kUnvouched = 700 * kMillisecond;
  const auto is_near = [&](Nanos end) { return run.hi >= end && run.lo <= end + kUnvouched; };
  return is_near(blind_until_[point]) || (point > 0 && is_near(blind_until_[point - 1]));
}

// An inline tap passes nothing on before it knows the chain.
void Gaps::add_first_start(size_t point, Nanos since) {
  if (point == 0 && !in_kernel_[point]) return;
  add(point, in_kernel_[point] ? Gap::kUnlogged : Gap::kRefused, {kLongAgo, since}, Gap::kUnbounded,
      Reason::kTapBlind);
  waiting_.back().is_start = true;
}

void Gaps::add(size_t point, Gap::Kind kind, Bounds time, uint64_t count, Reason reason) {
  const auto at = static_cast<uint8_t>(point);
  waiting_.push_back({.source = {at},
                      .kind = kind,
                      .from = std::min(time.lo, time.hi),
                      .to = time.hi,
                      .count = static_cast<uint32_t>(std::min<uint64_t>(count, Gap::kUnbounded)),
                      .cause = Cause{at, reason}.packed()});
}

}  // namespace cw::recover
