#include "verify/recover/passed_services.h"

namespace cw::recover {

bool PassedServices::admits(Nanos time, size_t packets) {
  size_t& admitted = admitted_[time / kSecond];
  if (admitted >= kPacketsASecond) return false;
  admitted += packets;
  return true;
}

void PassedServices::add(Times& times, Nanos time) {
  const auto later = std::ranges::upper_bound(times, time);
  if (later == times.begin() || *std::prev(later) + kGrain <= time) times.insert(later, time);
}

void PassedServices::add_pass(const tap::Access& access, Nanos time) {
  Service& service =
      services_.try_emplace(access.service, Service{access.client, access.client}).first->second;
  service.lowest = std::min(service.lowest, access.client);
  service.highest = std::max(service.highest, access.client);
  add(service.passes, time);
}

void PassedServices::add_drop(const tap::Access& access, Bounds time) {
  const auto service = services_.find(access.service);
  if (service != services_.end() && service->second.has_served(access.client))
    add(service->second.drops, time.hi);
}

bool PassedServices::Service::has_passed(Nanos from, Nanos to) const {
  const auto first = std::ranges::lower_bound(passes, from);
  return first != passes.end() && *first < to;
}

bool PassedServices::had_served(const tap::Access& access, Bounds drop) const {
  const auto found = services_.find(access.service);
  return found != services_.end() && found->second.has_served(access.client) &&
         found->second.has_passed(drop.lo - kMemory, drop.lo);
}

bool PassedServices::passes_in_part(const tap::Access& access, Bounds drop) const {
  if (!had_served(access, drop)) return false;
  const Service& service = services_.at(access.service);
  const auto earlier = std::ranges::lower_bound(service.drops, drop.lo - 2 * kMemory);
  return service.has_passed(drop.hi + kTransit, drop.hi + kMemory) ||
         (earlier != service.drops.end() && service.has_passed(*earlier + kTransit, drop.lo));
}

void PassedServices::advance(Nanos now) {
  if (now < swept_at_ + kSecond || (admitted_.empty() && services_.empty())) return;
  swept_at_ = now;
  boost::unordered::erase_if(services_, [&](auto& each) {
    for (Times* times : {&each.second.passes, &each.second.drops})
      times->erase(times->begin(), std::ranges::lower_bound(*times, now - kKept));
    return each.second.passes.empty();
  });
  if (services_.empty()) services_ = {};
  admitted_.erase(admitted_.begin(), admitted_.lower_bound((now - kKept) / kSecond));
}

}  // namespace cw::recover
