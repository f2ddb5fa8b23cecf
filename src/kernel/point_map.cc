#include "kernel/point_map.h"

#include <bpf/bpf.h>

#include <algorithm>

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

uint64_t hook_of(const PointKey& key) { return uint64_t{key.interface} << 1 | key.sent; }

PointKey fragments_at(const PointKey& key) {
  return {.interface = key.interface, .vni = kFragmentsVni, .sent = key.sent};
}

// Each has a key in the map. One with no prefix has only one, which fits both.
std::vector<Slice> ends_of(const Slice& slice) {
  if (slice.family == 0 || slice.end != Selector::End::kEither) return {slice};
  std::vector<Slice> ends(2, slice);
  ends[0].end = Selector::End::kSource;
  ends[1].end = Selector::End::kDestination;
  return ends;
}

SliceKey key_of(const PointKey& point, const Slice& slice) {
  SliceKey key{slice.family == 0 ? SliceKey::kThroughVlan : SliceKey::kThroughFamily + slice.bits,
               hook_key(point.interface, point.sent != 0), slice.vlan.value_or(SliceKey::kAnyVlan),
               slice.family, slice.end == Selector::End::kDestination};
  std::ranges::copy(slice.prefix, key.address);
  return key;
}

}  // namespace

bool PointMap::lead_to_slices(const PointKey& key) const {
  const PointValue trunk{.slot = kTrunkSlot};
  return plain_.at(hook_of(key)).contains({}) || bpf_map_update_elem(map_, &key, &trunk, BPF_ANY) == 0;
}

bool PointMap::put(const PointKey& key, const Slice& slice, PointValue value) {
  PointValue fragments{.slot = kFragmentsSlot};
  for (PointValue* each : {&value, &fragments}) packet::store(each->hook, hook_of(key));
  if (key.port != 0) {
    const PointKey any_fragment = fragments_at(key);
    if (bpf_map_update_elem(map_, &any_fragment, &fragments, BPF_ANY) != 0) return false;
    tunnels_[hook_of(key)].insert({key.port, key.vni});
  } else {
    program_.expect(kPlainPoints);
    plain_[hook_of(key)].insert(slice);
  }
  if (slice == Slice()) return bpf_map_update_elem(map_, &key, &value, BPF_ANY) == 0;
  const auto put_end = [&](const Slice& end) {
    const SliceKey prefix = key_of(key, end);
    return bpf_map_update_elem(slices_, &prefix, &value, BPF_ANY) == 0;
  };
  return std::ranges::all_of(ends_of(slice), put_end) && lead_to_slices(key);
}

void PointMap::erase_plain(const PointKey& key, const Slice& slice) {
  std::set<Slice>& left = plain_[hook_of(key)];
  left.erase(slice);
  Slice either = slice;
  either.end = Selector::End::kEither;
  for (const Slice& end : ends_of(slice)) {
    const SliceKey prefix = key_of(key, end);
    if (!left.contains(end) && !left.contains(either)) bpf_map_delete_elem(slices_, &prefix);
  }
  if (!left.empty()) {
    lead_to_slices(key);
    return;
  }
  bpf_map_delete_elem(map_, &key);
  plain_.erase(hook_of(key));
}

void PointMap::erase(const PointKey& key, const Slice& slice) {
  if (key.port == 0) return erase_plain(key, slice);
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
