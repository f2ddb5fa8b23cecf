#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

namespace cw::node {

constexpr Nanos kLongestLag = 60 * kSecond;

void KernelShedding::obey(std::span<const tap::ShedOrder> orders, kernel::Watcher& watcher, Nanos now) {
  for (const auto& [id, shed] : orders) {
    const auto chain = chains_.find(id);
    if (chain == chains_.end()) continue;
    chain->second.ordered_until = shed ? now + kOrderLasts : kLongAgo;
    watcher.set_shed(id, shed || shedder_.shed().contains(id));
  }
}

void KernelShedding::look(kernel::Watcher& watcher, kernel::Sink& sink, Nanos now) {
  if (!shedder_.is_due(now)) return;
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through] : watcher.take_traffic()) {
    const Chain& chain = chains_[id];
    loads.push_back({id, chain.tenant, packets, missed, through,
                     std::clamp<Nanos>(now - through, 0, kLongestLag), now < chain.ordered_until});
  }
  const size_t before = shedder_.shed().size();
  shedder_.look(now, loads);
  if (shedder_.shed().size() > before)
    spdlog::warn("it is overloaded, so {} chains go unwatched", shedder_.shed().size());
  for (const tap::Shedder::Load& load : loads)
    watcher.set_shed(load.chain, load.shed_elsewhere || shedder_.shed().contains(load.chain));
  for (const ChainId id : shedder_.shed())
    sink.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, id});
}

}  // namespace cw::node
