#include "control/watch_index.h"

namespace cw::control {
namespace {

size_t hash_of_hook(const Place& place) { return boost::hash_value(std::tie(place.tap, place.hook)); }

uint32_t hash_of_tunnel(const Place& place) {
  return place.tunnel.empty() ? 0 : static_cast<uint32_t>(std::hash<std::string>()(place.tunnel)) | 1;
}

}  // namespace

void WatchIndex::add(const pb::Chain& chain) {
  for (const Place& place : places_of(chain))
    by_hook_[hash_of_hook(place)].push_back({hash_of_tunnel(place), chain.id(), place.slice});
}

void WatchIndex::remove(const pb::Chain& chain) {
  for (const Place& place : places_of(chain)) {
    const auto hook = by_hook_.find(hash_of_hook(place));
    if (hook == by_hook_.end()) continue;
    std::erase_if(hook->second, [&](const Watcher& watcher) { return watcher.chain == chain.id(); });
    if (hook->second.empty()) by_hook_.erase(hook);
  }
}

void WatchIndex::find_rivals(const Place& place, std::set<ChainId>& found) const {
  const auto hook = by_hook_.find(hash_of_hook(place));
  if (hook == by_hook_.end()) return;
  const uint32_t tunnel = hash_of_tunnel(place);
  for (const Watcher& watcher : hook->second) {
    if ((tunnel == 0 || watcher.tunnel == 0 || tunnel == watcher.tunnel) && clash(watcher.slice, place.slice))
      found.insert(watcher.chain);
  }
}

}  // namespace cw::control
