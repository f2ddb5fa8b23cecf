#include "kernel/queue_watch.h"

#include <net/if.h>

#include "kernel/shapers.h"
#include "os/clock.h"

namespace cw::kernel {

void QueueWatch::set_chain(ChainId chain, tap::Side side, std::vector<std::string> interfaces) {
  chains_.erase(chain);
  if (!interfaces.empty()) chains_[chain] = {side, std::move(interfaces)};
  if (chains_.empty()) drops_.clear();
}

bool QueueWatch::is_due() const { return !chains_.empty() && io::monotonic_now() >= looked_at_ + kLookEvery; }

std::vector<tap::Lapse> QueueWatch::look() {
  if (!is_due()) return {};
  const Nanos from = std::exchange(looked_at_, io::monotonic_now());
  const std::map<int, uint32_t> before = std::exchange(drops_, queue_drops());
  std::map<std::string, uint64_t> dropped;
  for (const auto& [index, count] : drops_) {
    // A count that has fallen is a new discipline's.
    const auto old = before.find(index);
    std::array<char, IF_NAMESIZE> name{};
    if (old != before.end() && count > old->second && if_indextoname(index, name.data()) != nullptr)
      dropped[name.data()] = count - old->second;
  }
  std::vector<tap::Lapse> lapses;
  for (const auto& [chain, declared] : chains_) {
    uint64_t frames = 0;
    for (const auto& [name, count] : dropped)
      frames += std::ranges::count(declared.interfaces, name) > 0 ? count : 0;
    if (frames > 0)
      lapses.push_back(
          {tap::Lapse::Kind::kCongested, declared.side, from, io::monotonic_now(), frames, chain});
  }
  finished_ = looked_at_;
  return lapses;
}

}  // namespace cw::kernel
