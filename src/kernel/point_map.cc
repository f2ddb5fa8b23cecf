#include "kernel/point_map.h"

#include <bpf/bpf.h>

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

uint64_t hook_of(const PointKey& key) { return uint64_t{key.interface} << 1 | key.sent; }

PointKey fragments_at(const PointKey& key) {
  return {.interface = key.interface, .vni = kFragmentsVni, .sent = key.sent};
}

}  // namespace

bool PointMap::put(const PointKey& key, PointValue value) {
  PointValue fragments{.slot = kFragmentsSlot};
  for (PointValue* each : {&value, &fragments}) packet::store(each->hook, hook_of(key));
  if (key.port != 0) {
    const PointKey any_fragment = fragments_at(key);
    if (bpf_map_update_elem(map_, &any_fragment, &fragments, BPF_ANY) != 0) return false;
    tunnels_[hook_of(key)].insert({key.port, key.vni});
  }
  return bpf_map_update_elem(map_, &key, &value, BPF_ANY) == 0;
}

void PointMap::erase(const PointKey& key) {
  bpf_map_delete_elem(map_, &key);
  const auto tunnels = tunnels_.find(hook_of(key));
  if (tunnels == tunnels_.end() || tunnels->second.erase({key.port, key.vni}) == 0 ||
      !tunnels->second.empty())
    return;
  tunnels_.erase(tunnels);
  const PointKey any_fragment = fragments_at(key);
  bpf_map_delete_elem(map_, &any_fragment);
}

}  // namespace cw::kernel
