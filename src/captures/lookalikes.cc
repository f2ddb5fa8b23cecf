#include "captures/lookalikes.h"

#include "permit/held_packets.h"

namespace cw::verify {

uint64_t fixed_contents(const Dissected& frame, Permissions allowed, const packet::Digester& digester) {
  const packet::Parsed& packet = frame.inner;
  const bool is_tcp = packet.connection.proto == packet::kTcp;
  const bool normalizes = (allowed & kNormalize) != 0;
  if (packet.connection.family == 0 || (is_tcp && !normalizes) || packet.fragment) return 0;
  const packet::Keyed shape(packet, packet::KeyedHash(digester));
  if (shape.quoted || (is_tcp && shape.size != 0)) return 0;
  if (is_tcp || (allowed & kNat) == 0)
    return packet::combined(shape.contents, shape.connection, shape.seq, shape.ack);
  return packet::combined(shape.contents, normalizes ? 0 : shape.id);
}

void Lookalikes::add(Digest digest, uint64_t fixed_contents, Nanos time) {
  if (fixed_contents == 0) return;
  const auto [found, is_new] = by_contents_.try_emplace(fixed_contents, digest);
  Member& latest = found->second;
  latest.time = time;
  latest.has_others = !is_new;
  if (latest.family != digest) by_digest_[digest] = latest;
}

// A family outlasts its members, so no digest is ever of two.
void Lookalikes::forget_before(Nanos time) {
  if (by_contents_.size() + by_digest_.size() <= 2 * kept_) return;
  for (auto* members : {&by_contents_, &by_digest_})
    boost::unordered::erase_if(*members, [&](const auto& each) { return each.second.time < time; });
  kept_ = by_contents_.size() + by_digest_.size();
}

}  // namespace cw::verify
