#include "captures/lookalikes.h"

#include "permit/held_packets.h"

namespace cw::verify {

uint64_t fixed_contents(const Dissected& frame, bool keeps_ids, const packet::Digester& digester) {
  const packet::Parsed& packet = frame.inner;
  if (packet.connection.family == 0 || packet.connection.proto == packet::kTcp || packet.fragment) return 0;
  const packet::Keyed shape(packet, packet::KeyedHash(digester));
  return shape.quoted ? 0 : packet::combined(shape.contents, keeps_ids ? shape.id : 0);
}

void Lookalikes::add(Digest digest, uint64_t fixed_contents, Nanos time) {
  if (fixed_contents == 0) return;
  Member& latest = by_contents_.try_emplace(fixed_contents, digest).first->second;
  latest.time = time;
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
