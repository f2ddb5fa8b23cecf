#include "verify/recover/queue_losses.h"

#include "decide/limits.h"
#include "verify/recover/shape.h"

namespace cw::recover {
namespace {

// A queue such as CoDel drops a frame only when its turn comes.
constexpr Nanos kLongestWait = 200 * kMillisecond;

constexpr size_t kMostCounts = 1024;  // A backlog of 100 s.

}  // namespace

QueueLosses::QueueLosses(const pb::Chain& chain) {
  for (const SourceTap& source : sources_of(chain)) {
    if (!source.tap->queues().empty()) nodes_[source.id] = source.tap->node();
  }
}

void QueueLosses::add(decide::Source source, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  if (!nodes_.contains(source)) return;
  std::deque<Count>& counts = counts_[nodes_[source]];
  if (std::ranges::count(counts, lapse.to, &Count::end) > 0) return;
  if (counts.size() == kMostCounts) counts.pop_front();
  counts.push_back({lapse.to, lapse.from + offset - error, lapse.to + offset + error, lapse.packets});
}

bool QueueLosses::take(const decide::Seen& entry, Nanos start) {
  if (!nodes_.contains(entry.source)) return false;
  std::deque<Count>& counts = counts_[nodes_[entry.source]];
  while (!counts.empty() && counts.front().to + 2 * decide::kStallLimit < entry.lo) counts.pop_front();
  std::map<Nanos, Used>& used = used_[nodes_[entry.source]];
  while (used.size() > kMostCounts) used.erase(used.begin());
  for (const Count& count : counts) {
    if (count.from > entry.hi + kLongestWait) break;
    if (count.to < entry.lo || count.from < start || used[count.end].packets >= count.packets) continue;
    used[count.end] = {used[count.end].packets + 1, count.to};
    return true;
  }
  return false;
}

std::map<Nanos, uint64_t> QueueLosses::used(decide::Source source, Nanos now) const {
  std::map<Nanos, uint64_t> packets;
  if (!nodes_.contains(source) || !used_.contains(nodes_.at(source))) return packets;
  for (const auto& [end, used] : used_.at(nodes_.at(source))) {
    if (used.packets > 0 && used.time + 2 * decide::kStallLimit >= now) packets[end] = used.packets;
  }
  return packets;
}

void QueueLosses::resume(decide::Source source, const std::map<Nanos, uint64_t>& used, Nanos now) {
  if (!nodes_.contains(source)) return;
  for (const auto& [end, packets] : used) used_[nodes_[source]][end] = {packets, now};
}

}  // namespace cw::recover
