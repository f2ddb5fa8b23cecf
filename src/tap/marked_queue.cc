#include "tap/marked_queue.h"

namespace cw::tap {

bool MarkedQueue::add(const Marked& frame, bool is_logged) {
  if (!is_logged && waiting_.size() >= kMaxListed / 2) return false;
  waiting_.push_back({frame, is_logged});
  return true;
}

// A run nearly always has its frames in the order in which they were marked. Each takes one mark.
std::vector<Marked> MarkedQueue::take_for(const PackedPackets& run, Nanos first, Nanos last) {
  std::vector<Marked> taken;
  if (waiting_.empty()) return taken;
  std::vector<Digest> untaken = run.digests();
  auto next = untaken.begin();
  const auto take = [&](Digest digest) {
    next = std::find(next, untaken.end(), digest);
    if (next == untaken.end()) next = std::ranges::find(untaken, digest);
    if (next == untaken.end()) return false;
    *next = ~Digest{0};
    return true;
  };
  for (; !waiting_.empty() && oldest() <= last && taken.size() < kMaxListed; waiting_.pop_front()) {
    const auto& [frame, is_logged] = waiting_.front();
    if (is_logged && !take(frame.own.digest) && frame.time >= first - kMaxRunTime) break;
    taken.push_back(frame);
  }
  return taken;
}

}  // namespace cw::tap
