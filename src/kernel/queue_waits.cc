#include "kernel/queue_waits.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace cw::kernel {
namespace {

bool still_has(Queue& queue, uint32_t ticket, Nanos now) {
  return static_cast<int32_t>(ticket - std::atomic_ref(queue.cleared)) > 0 &&
         static_cast<uint64_t>(now) < std::atomic_ref(queue.taken_until);
}

}  // namespace

QueueWaits::News QueueWaits::look(std::span<Queue> queues, Nanos now) {
  using enum Wait::State;
  News news;
  waits_.resize(queues.size());
  for (size_t number = 0; number < queues.size(); ++number) {
    Queue& queue = queues[number];
    Wait& wait = waits_[number];
    if (wait.state != kOver && !still_has(queue, wait.ticket, now)) {
      if (wait.state == kStalled) news.stalls.push_back(wait.stall);
      wait.state = kOver;
    }
    if (wait.state == kOver) {
      const Nanos taken_at = std::atomic_ref(queue.taken_at);
      const uint32_t ticket = std::atomic_ref(queue.in);
      const Nanos last_look = std::exchange(wait.looked_at, now);
      if (!still_has(queue, ticket, now)) continue;
      wait = {kOpen, ticket, now, {std::max(taken_at, last_look) - kMicrosecond}};
    }
    if (wait.state == kGivenUp) continue;
    wait.stall.slot = std::atomic_ref(queue.slot);
    wait.stall.other = std::atomic_ref(queue.other);
    wait.stall.is_mixed = std::atomic_ref(queue.mixed) != 0;
    if (now > wait.looked_at + kLongest) {
      news.stalls.push_back(wait.stall);
      wait.state = kGivenUp;
      continue;
    }
    if (now > wait.looked_at + Nanos{kStall}) wait.state = kStalled;
    news.through = std::min(news.through, wait.stall.from);
  }
  return news;
}

}  // namespace cw::kernel
