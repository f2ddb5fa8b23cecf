#include "verify/captures/uncovered.h"

#include "packet/bytes.h"

namespace cw::verify {
namespace {

using enum Uncovered::Field;

constexpr size_t kLeastBody = 46;  // Ethernet pads to this.
constexpr size_t kMaxConnectionKeys = 1 << 18;

uint32_t hash_bytes(Bytes bytes) { return boost::hash_range(bytes.begin(), bytes.end()); }

// A capture before the card has no padding, and one after it has zeros.
uint32_t hash_but_zeros(Bytes bytes) {
  while (!bytes.empty() && bytes.back() == 0) bytes = bytes.first(bytes.size() - 1);
  return hash_bytes(bytes);
}

uint32_t traffic_class(const packet::Parsed& packet) {
  return packet.connection.family == 4 ? packet.body[1] : packet::load_be16(packet.body.data()) >> 4 & 0xff;
}

}  // namespace

Uncovered Uncovered::of(const Dissected& frame, bool whole) {
  Uncovered parts;
  auto& values = parts.values;
  const packet::Parsed& inner = frame.inner;
  if (inner.connection.family != 0) {
    values[kTtl] = inner.ttl;
    values[kDscp] = traffic_class(inner) >> 2;
    values[kEcn] = traffic_class(inner) & 3;
  }
  if (!frame.tunnels.empty()) {
    values[kTunnelTtl] = frame.outer.ttl;
    values[kTunnelClass] = traffic_class(frame.outer);
  }
  values[kVlans] = hash_of(inner.connection.vlans, frame.outer.connection.vlans);
  const Bytes bytes = frame.bytes;
  constexpr size_t kAddress = packet::kLinkAddressSize;
  const bool has_receiver = bytes.size() > kAddress && frame.outer.link_source == &bytes[kAddress];
  values[kAddresses] = hash_of(frame.sender, hash_bytes(bytes.first(has_receiver ? kAddress : 0)));

  const Bytes body = frame.outer.body;
  if (!whole || frame.snapped || body.empty()) return parts;
  const size_t start = body.data() - bytes.data();
  const Bytes rest = bytes.subspan(start + body.size());
  const size_t padding = std::min(rest.size(), kLeastBody - std::min(kLeastBody, body.size()));
  values[kHeaders] = hash_bytes(bytes.first(start));
  if (body.size() < kLeastBody) values[kPadding] = hash_but_zeros(rest.first(padding));
  values[kTrailer] = hash_but_zeros(rest.subspan(padding));
  return parts;
}

// A TTL is lowered by some number, and a mark or a VLAN becomes some other. The rest is rewritten or not.
void LinkHabits::note(size_t link, Tag tag, const Uncovered& before, const Uncovered& after,
                      std::vector<LinkChange>& changes) {
  if (in_connections_.size() > kMaxConnectionKeys) in_connections_.clear();
  const auto count = [&](uint64_t key) {
    if (uint64_t* packets = slot(on_links_, key)) ++*packets;
    ++in_connections_[hash_of(key, tag)];
  };
  ++on_links_[link];
  for (size_t field = 0; field < kFields; ++field) {
    const std::optional<uint32_t> from = before.values[field];
    const std::optional<uint32_t> to = after.values[field];
    if (!from || !to) continue;
    const bool is_mark = field >= kDscp && field <= kVlans;
    const uint64_t like = hash_of(link, field, is_mark ? *from : 0);
    count(like);
    if (from == to) continue;
    changes.push_back({link, tag, like,
                       hash_of(like, is_mark               ? *to
                                     : field <= kTunnelTtl ? *from - *to
                                                           : 0)});
    count(changes.back().how);
  }
}

bool LinkHabits::is_habit(const LinkChange& change) const {
  const uint64_t changed = value_of(on_links_, change.how);
  const uint64_t own = value_of(in_connections_, hash_of(change.like, change.tag));
  return changed >= least_habit(value_of(on_links_, change.link)) &&
         is_large(changed, value_of(on_links_, change.like)) &&
         (own == 0 || nearly_all(value_of(in_connections_, hash_of(change.how, change.tag)), own));
}

}  // namespace cw::verify
