#include "verify/captures/offloads.h"

namespace cw::verify {
namespace {

constexpr Vitals::Field kFields[] = {Vitals::kHeader, Vitals::kTransport};

// A link chooses the addresses that make a sender. So a habit must also be so large a part of the capture.
constexpr uint64_t kLeastShare = 10;

uint64_t link_sender_of(const Dissected& frame, const Vitals& layer, Vitals::Field field) {
  return hash_of(frame.sender, frame.vantage, frame.inner.connection.family, layer.of_tunnel, layer.proto,
                 layer.oversized, field);
}

uint64_t address_of(const Vitals& layer, Vitals::Field field) {
  return hash_of(layer.source, layer.proto, layer.oversized, field);
}

}  // namespace

void Offloads::note(const Dissected& frame) {
  ++frames_;
  note(frame, frame.vitals);
  for (const Tunnel& tunnel : frame.tunnels) note(frame, tunnel.vitals);
}

void Offloads::note(const Dissected& frame, const Vitals& layer) {
  for (const Vitals::Field field : kFields) {
    const Checksum checksum = layer.checksums[field];
    if (layer.proto == 0 || checksum == Checksum::kUnchecked) continue;
    unfinished_[field] += checksum == Checksum::kUnfinished;
    for (Count* count :
         {slot(by_link_sender_, link_sender_of(frame, layer, field)),
          slot(by_address_, address_of(layer, field)),
          layer.oversized && field == Vitals::kTransport ? &oversized_[layer.of_tunnel] : nullptr}) {
      if (count == nullptr) continue;
      ++count->all;
      count->unfinished += checksum == Checksum::kUnfinished;
      count->right += checksum == Checksum::kRight;
    }
  }
}

Likeness Offloads::of_unfinished(const Dissected& frame, const Vitals& layer, Vitals::Field field) const {
  const Count link = value_of(by_link_sender_, link_sender_of(frame, layer, field));
  const Count address = value_of(by_address_, address_of(layer, field));
  const uint64_t least = least_habit(frames_);
  const uint64_t large = frames_ / kLeastShare;
  const bool of_link = nearly_all(link.unfinished, link.all) && link.unfinished >= least;
  const bool of_address = nearly_all(address.unfinished, address.all);
  if (of_link && (of_address || address.all == 0) && unfinished_[field] >= large) return Likeness::kSame;
  if (of_address && address.unfinished >= std::max(kHabit, large)) return Likeness::kSame;
  // A host may both send and forward, and only what it sends is unfinished.
  const bool often = 2 * address.unfinished >= address.all &&
                     (link.unfinished >= std::max(least, link.all / 2) || address.unfinished >= kHabit);
  return often ? Likeness::kDoubtful : Likeness::kChanged;
}

// Merging keeps the first segment's checksum, or none. It may be rare, so one such frame proves nothing.
Likeness Offloads::of_merged(const Vitals& layer) const {
  const Count& oversized = oversized_[layer.of_tunnel];
  const uint64_t spoilt = layer.oversized ? oversized.all - oversized.right : unfinished_[Vitals::kTransport];
  const bool habit =
      spoilt >= least_habit(frames_) && (!layer.oversized || nearly_all(spoilt, oversized.all));
  return habit ? Likeness::kSame : Likeness::kDoubtful;
}

void Offloads::compare(const Dissected& frame, const Vitals& ours, const Vitals& theirs, Cut cut,
                       State& state) const {
  using enum Checksum;
  if (is_harm(theirs.ttl, ours.ttl)) state.fit = Likeness::kChanged;
  state.health = std::max(state.health, ours.ttl);
  for (const Vitals::Field field : kFields) {
    const Checksum now = ours.checksums[field];
    const Checksum before = theirs.checksums[field];
    if (now == kRight) continue;
    Likeness fit = Likeness::kSame;
    if (now == kUnchecked || (now == kUnfinished && before == kUnfinished)) {
      // Nothing has befallen it.
    } else if (cut == Cut::kMerged && field == Vitals::kTransport && (now == kUnfinished || ours.oversized)) {
      fit = of_merged(ours);
    } else {
      fit = now == kUnfinished ? of_unfinished(frame, ours, field) : Likeness::kChanged;
    }
    state.health = std::max(state.health, fit == Likeness::kChanged ? Health::kSpoilt : Health::kWeak);
    if (before == kWrong || (before == kUnchecked && now == kWrong)) continue;
    const bool was_sound = before == kRight || (before == kUnfinished && cut == Cut::kAsItWas);
    state.fit = std::max(state.fit, was_sound ? fit : std::min(fit, Likeness::kDoubtful));
  }
}

Offloads::State Offloads::compare(const Dissected& frame, const Dissected& original, Cut cut) const {
  State state;
  compare(frame, frame.vitals, original.vitals, cut, state);
  const Vitals new_tunnel{.ttl = original.vitals.ttl};  // It may copy the TTL of what it wraps.
  for (size_t depth = 1; depth <= frame.tunnels.size(); ++depth) {
    compare(frame, (frame.tunnels.end() - depth)->vitals,
            depth <= original.tunnels.size() ? (original.tunnels.end() - depth)->vitals : new_tunnel, cut,
            state);
  }
  return state;
}

bool Offloads::is_killed(const Dissected& frame) const {
  State state;
  compare(frame, frame.vitals, {}, Cut::kAsItWas, state);
  for (const Tunnel& tunnel : frame.tunnels) compare(frame, tunnel.vitals, {}, Cut::kAsItWas, state);
  return state.fit != Likeness::kSame;
}

}  // namespace cw::verify
