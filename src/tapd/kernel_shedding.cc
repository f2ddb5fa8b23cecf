#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace cw::node {

constexpr Nanos kLongestLag = 60 * kSecond;

ShedBoard& ShedBoard::of_this_process() {
  static ShedBoard board;
  return board;
}

void ShedBoard::post(const std::set<ChainId>& chains, Nanos now) {
  const std::scoped_lock lock(mutex_);
  for (const ChainId id : chains) additions_ += until_.insert_or_assign(id, now + kLasts).second ? 1 : 0;
}

std::set<ChainId> ShedBoard::read(Nanos now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(until_, [now](const auto& each) { return each.second <= now; });
  const auto chains = std::views::keys(until_);
  return {chains.begin(), chains.end()};
}

void KernelShedding::obey(std::span<const tap::ShedOrder> orders, kernel::Watcher& watcher, Nanos now) {
  for (const auto& [id, shed] : orders) {
    const auto chain = chains_.find(id);
    if (chain == chains_.end()) continue;
    chain->second.ordered_until = shed ? now + kOrderLasts : kLongAgo;
    watcher.set_shed(id, shed || board_.read(now).contains(id));
  }
}

void KernelShedding::look(kernel::Watcher& watcher, bool drained, kernel::Sink& sink, Nanos now) {
  has_caught_up_ |= drained;
  // A packet that only some points have logged costs its verifier many times the usual, so this does not
  // wait.
  if (const uint64_t additions = board_.additions(); std::exchange(additions_, additions) != additions) {
    for (const ChainId id : board_.read(now)) watcher.set_shed(id, true);
  }
  if (!shedder_.is_due(now)) return;
  const bool keeps_up = std::exchange(has_caught_up_, drained);
  const std::set<ChainId> posted = board_.read(now);
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through, fill] : watcher.take_traffic()) {
    const Chain& chain = chains_[id];
    loads.push_back({id, chain.tenant, packets, missed, through,
                     keeps_up ? 0 : std::clamp<Nanos>(now - through, 0, kLongestLag),
                     now < chain.ordered_until || posted.contains(id), fill});
  }
  const size_t before = shedder_.shed().size();
  shedder_.look(now, loads);
  board_.post(shedder_.shed(), now);
  if (shedder_.shed().size() > before)
    spdlog::warn("it is overloaded, so {} chains go unwatched", shedder_.shed().size());
  for (const tap::Shedder::Load& load : loads)
    watcher.set_shed(load.chain, load.shed_elsewhere || shedder_.shed().contains(load.chain));
  for (const ChainId id : shedder_.shed())
    sink.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, id});
}

}  // namespace cw::node
