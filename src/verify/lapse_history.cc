#include "verify/lapse_history.h"

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kMostShared = 2048;
constexpr size_t kMostForAChain = 512;
constexpr size_t kMostMerged = 32;  // Of one cause.

}  // namespace

void LapseHistory::add(const tap::Lapse& lapse, Nanos offset, Nanos error) {
  const Cause cause{lapse.kind, lapse.side, lapse.chain};
  if (const auto known = known_through_.find(cause);
      known != known_through_.end() && lapse.to <= known->second)
    return;
  Nanos& heard = heard_through_.try_emplace(cause, lapse.to).first->second;
  heard = std::max(heard, lapse.to);
  lapse.chain == 0 ? shared_.add(lapse, offset, error, kMostShared)
                   : by_chain_[lapse.chain].add(lapse, offset, error, kMostForAChain);
}

void LapseHistory::Placed::merge(const Placed& later) {
  const Nanos shift = std::exchange(offset, later.offset) - later.offset;
  lapse.from = std::min(lapse.from + shift, later.lapse.from);
  lapse.to = std::max(lapse.to + shift, later.lapse.to);
  lapse.packets += later.lapse.packets;
  lapse.port = tap::either(lapse.port, later.lapse.port);
  lapse.add_shed(later.lapse);
  error = std::max(error, later.error);
  number = later.number;
}

// Those that follow on from one another merge first, since that excuses no more time.
void LapseHistory::List::add(const tap::Lapse& lapse, Nanos offset, Nanos error, size_t most) {
  recent.push({lapse, offset, error, first + recent.size()});
  if (recent.size() <= most) return;
  const Placed& old = recent.front();
  std::deque<Placed>& spans = merged[{old.lapse.kind, old.lapse.side, old.lapse.chain}];
  if (!spans.empty() &&
      old.lapse.from + old.offset <= spans.back().lapse.to + spans.back().offset + kClockError) {
    spans.back().merge(old);
  } else {
    spans.push_back(old);
  }
  if (spans.size() > kMostMerged) {
    spans[0].merge(spans[1]);
    spans.erase(spans.begin() + 1);
  }
  recent.pop();
  ++first;
}

}  // namespace cw::verify
