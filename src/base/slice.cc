#include "base/slice.h"

#include <algorithm>

namespace cw {

Slice slice_of(const Selector& selector) {
  if (selector.nets.empty()) return {selector.vlan};
  const Selector::Net& net = selector.nets.front();
  return {selector.vlan, net.address.family, net.address.bytes, net.bits};
}

std::set<Slice> slices_of(const pb::Chain& chain) {
  std::set<Slice> slices;
  for (const std::string& text : chain.select()) {
    if (const Selector selector = *parse_selector(text); !selector.excepted)
      slices.insert(slice_of(selector));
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
