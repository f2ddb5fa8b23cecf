#include "base/slice.h"

#include <algorithm>

namespace cw {

Slice slice_of(const Selector& selector, Way way) {
  using enum Selector::End;
  if (selector.nets.empty()) return {selector.vlan};
  const Selector::Net& net = selector.nets.front();
  Slice slice{selector.vlan, net.address.family, net.address.bytes, net.bits};
  if (way != Way::kBoth && net.end != kEither)
    slice.end = (net.end == kSource) == (way == Way::kForward) ? kSource : kDestination;
  return slice;
}

std::set<Slice> slices_of(const pb::Chain& chain, Way way) {
  std::set<Slice> slices;
  for (const std::string& text : chain.select()) {
    if (const Selector selector = *parse_selector(text); !selector.excepted)
      slices.insert(slice_of(selector, way));
  }
  return slices.empty() || slices.contains({}) ? std::set{Slice()} : slices;
}

bool clash(const Slice& a, const Slice& b) {
  if (a.vlan && b.vlan && a.vlan != b.vlan) return false;
  if (a.family == 0 || b.family == 0) return true;
  const int bits = std::min(a.bits, b.bits);
  return a.family == b.family && first_bits(a.prefix, bits) == first_bits(b.prefix, bits);
}

std::string format_slice(const Slice& slice) {
  std::string text = slice.vlan ? fmt::format(" vlan {}", *slice.vlan) : "";
  if (slice.family != 0)
    text += fmt::format(" net {}/{}", format_ip({slice.prefix, slice.family}), slice.bits);
  return text;
}

}  // namespace cw
