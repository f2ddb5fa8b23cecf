#include "captures/identifier.h"

#include <algorithm>

namespace cw::verify {
namespace {

constexpr size_t kRemembered = 1 << 16;  // Connections, in each of two generations.

}  // namespace

// The same addresses and ports are another connection in another VLAN. It is told by the order in which the
// VLANs appear and not by their ids, so that its tag is the same after a link has renumbered them.
uint32_t Identifier::rank_of_vlans(const packet::Digested& packet) {
  if (recent_.size() == kRemembered) older_ = std::exchange(recent_, {});
  const Vlans& vlans = packet.connection.vlans;
  const auto [entry, is_new] = recent_.try_emplace(packet.tag, Ranks{vlans});
  Ranks& known = entry->second;
  if (const auto old = is_new ? older_.find(packet.tag) : older_.end(); old != older_.end())
    known = old->second;
  if (vlans == known.first) return 0;
  if (!known.others) known.others = std::make_shared<decltype(known.others)::element_type>();
  return known.others->try_emplace(vlans, known.others->size() + 1).first->second;
}

const packet::Parsed& covered_layer(const packet::Layers& layers) {
  const auto on_link = [](const packet::Parsed& layer) { return wrap_of(layer) == packet::Wrap::kLink; };
  return *std::find_if_not(layers.begin(), layers.end() - 1, on_link);
}

packet::Digested Identifier::operator()(const packet::CapturedFrame& frame) {
  if (identity_ == Identity::kOutermost)
    return digester_.digest(packet::parse(frame.bytes, std::min(frame.link, packet::Link::kUnknown)));

  const packet::Layers layers = packet::layers_of(packet::parse(frame.bytes, frame.link));
  const packet::Parsed& covered = covered_layer(layers);
  packet::Digested packet = digester_.digest(covered);
  if (&covered != &layers.back() && layers.back().connection.family != 0) {
    packet.connection = layers.back().connection;
    packet.tag = digester_.tag(packet.connection);
  }
  const uint32_t rank = rank_of_vlans(packet);
  packet.tag += rank;
  packet.digest = packet.digest * (2 * rank + 1) & kDigestMask;  // Nor are its packets copies of the other's.
  return packet;
}

}  // namespace cw::verify
