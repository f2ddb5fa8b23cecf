#include "captures/offloads.h"

namespace cw::verify {
namespace {

constexpr Vitals::Field kFields[] = {Vitals::kHeader, Vitals::kTransport};

uint64_t link_sender_of(const Dissected& frame, const Vitals& layer, Vitals::Field field) {
  return hash_of(frame.sender, frame.vantage, frame.inner.connection.family, layer.of_tunnel, layer.proto,
                 layer.oversized, field);
}

uint64_t address_of(const Vitals& layer, Vitals::Field field) {
  return hash_of(layer.source, layer.proto, layer.oversized, field);
}

// Merging keeps the first segment's checksum, or none.
bool looks_left_by_merging(const Vitals& layer) {
  const Checksum checksum = layer.checksums[Vitals::kTransport];
  return checksum == Checksum::kUnfinished || (checksum == Checksum::kWrong && layer.oversized);
}

}  // namespace

void Offloads::note(const Dissected& frame) {
  ++frames_;
  note(frame, frame.vitals);
  bool merged = looks_left_by_merging(frame.vitals);
  for (const Tunnel& tunnel : frame.tunnels) {
    note(frame, tunnel.vitals);
    merged |= looks_left_by_merging(tunnel.vitals);
  }
  bytes_ += frame.bytes.size();
  if (merged) merged_bytes_ += frame.bytes.size();
}

void Offloads::note(const Dissected& frame, const Vitals& layer) {
  for (const Vitals::Field field : kFields) {
    const Checksum checksum = layer.checksums[field];
    if (layer.proto == 0 || checksum == Checksum::kUnchecked) continue;
    const bool transport = field == Vitals::kTransport;
    for (Count* count : {&whole_[field], slot(by_link_sender_, link_sender_of(frame, layer, field)),
                         slot(by_address_, address_of(layer, field)),
                         layer.oversized && transport ? &oversized_[layer.of_tunnel] : nullptr}) {
      if (count == nullptr) continue;
      ++count->all;
      count->unfinished += checksum == Checksum::kUnfinished;
      count->right += checksum == Checksum::kRight;
      count->omitted += transport && layer.omitted && !layer.of_tunnel;
      count->by_filler[static_cast<size_t>(layer.filler)] += checksum == Checksum::kUnfinished;
    }
  }
}

Likeness Offloads::of_unfinished(const Dissected& frame, const Vitals& layer, Vitals::Field field) const {
  const Count link = value_of(by_link_sender_, link_sender_of(frame, layer, field));
  const Count address = value_of(by_address_, address_of(layer, field));
  const uint64_t least = least_habit(frames_);
  const bool of_link = nearly_all(link.unfinished, link.all) && link.unfinished >= least;
  const bool of_address = nearly_all(address.unfinished, address.all);
  const bool habit =
      (of_link && (of_address || address.all == 0) && is_large(whole_[field].unfinished, frames_)) ||
      (of_address && address.unfinished >= kHabit && is_large(address.unfinished, frames_));
  if (habit) return field == Vitals::kTransport ? of_filler(frame, layer) : Likeness::kSame;
  // A host may both send and forward, and only what it sends is unfinished.
  const bool often = 2 * address.unfinished >= address.all &&
                     (link.unfinished >= std::max(least, link.all / 2) || address.unfinished >= kHabit);
  return often ? Likeness::kDoubtful : Likeness::kChanged;
}

// A card adds to what it finds there, so only its own system's filler gives a right checksum.
Likeness Offloads::of_filler(const Dissected& frame, const Vitals& layer) const {
  const auto among = [&](const Count& count) {
    return count.all == 0 ? Likeness::kSame
                          : likeness_of(count.by_filler[static_cast<size_t>(layer.filler)], count.unfinished);
  };
  // Hosts of several systems may share a link address.
  return std::max(among(value_of(by_address_, address_of(layer, Vitals::kTransport))),
                  std::min(among(value_of(by_link_sender_, link_sender_of(frame, layer, Vitals::kTransport))),
                           Likeness::kDoubtful));
}

// Nothing has befallen a checksum that both captures hold unfinished, unless a card lies between them.
Likeness Offloads::of_still_unfinished(const Dissected& frame, const Vitals& ours, const Vitals& theirs,
                                       const Earlier& earlier, Vitals::Field field) const {
  if (field == Vitals::kTransport && ours.filler != theirs.filler) return of_unfinished(frame, ours, field);
  const auto finished = [](const Count& before, const Count& now, uint64_t least) {
    return now.right >= before.right + least && before.unfinished >= now.unfinished + least;
  };
  const Count before = value_of(earlier.offloads.by_address_, address_of(theirs, field));
  const Count now = value_of(by_address_, address_of(ours, field));
  if (!(ours.source == theirs.source && finished(before, now, 1)) &&
      !finished(earlier.offloads.whole_[field], whole_[field], least_habit(frames_)))
    return Likeness::kSame;
  // What the first link did must be judged alike at every point, or the function would seem to undo it.
  const Count next =
      earlier.next != nullptr ? value_of(earlier.next->by_address_, address_of(theirs, field)) : Count();
  const bool by_a_card = !earlier.past_a_function || (next.all != 0 && nearly_all(next.right, next.all));
  const bool all_finished =
      by_a_card && nearly_all(before.unfinished, before.all) && nearly_all(now.right, now.all);
  return std::min(of_unfinished(frame, ours, field), all_finished ? Likeness::kChanged : Likeness::kDoubtful);
}

// It may be rare, so a few such frames prove nothing.
Likeness Offloads::of_merged(const Vitals& layer) const {
  const Count& oversized = oversized_[layer.of_tunnel];
  const uint64_t spoilt =
      layer.oversized ? oversized.all - oversized.right : whole_[Vitals::kTransport].unfinished;
  const bool habit = spoilt >= least_habit(frames_) && is_large(merged_bytes_, bytes_) &&
                     (!layer.oversized || nearly_all(spoilt, oversized.all));
  return habit ? Likeness::kSame : Likeness::kDoubtful;
}

// Some systems leave zeros for the card, which in UDP says that there is no checksum.
Likeness Offloads::of_omitted(const Vitals& layer, const Offloads& previous) const {
  const Count before = value_of(previous.by_address_, address_of(layer, Vitals::kTransport));
  const Count now = value_of(by_address_, address_of(layer, Vitals::kTransport));
  if (now.all == 0) return Likeness::kDoubtful;
  if (now.omitted <= before.omitted) return Likeness::kSame;
  const uint64_t in_all = whole_[Vitals::kTransport].omitted;
  const uint64_t lost = in_all - std::min(in_all, previous.whole_[Vitals::kTransport].omitted);
  if (nearly_all(now.omitted, now.all) && lost >= least_habit(frames_) && is_large(lost, frames_))
    return Likeness::kSame;
  return before.omitted != 0 || lost >= kHabit ? Likeness::kDoubtful : Likeness::kChanged;
}

void Offloads::compare(const Dissected& frame, const Vitals& ours, const Vitals& theirs,
                       const Earlier& earlier, Cut cut, State& state) const {
  using enum Checksum;
  if (is_harm(theirs.ttl, ours.ttl)) state.fit = Likeness::kChanged;
  state.health = std::max(state.health, ours.ttl);
  for (const Vitals::Field field : kFields) {
    const Checksum now = ours.checksums[field];
    const Checksum before = theirs.checksums[field];
    if (now == kRight) continue;
    Likeness fit = Likeness::kSame;
    if (now == kUnchecked) {
      // Nothing is known to have befallen it.
    } else if (cut == Cut::kMerged && field == Vitals::kTransport && looks_left_by_merging(ours)) {
      fit = of_merged(ours);
    } else if (now == kUnfinished && before == kUnfinished) {
      fit = of_still_unfinished(frame, ours, theirs, earlier, field);
    } else {
      fit = now == kUnfinished ? of_unfinished(frame, ours, field) : Likeness::kChanged;
    }
    state.health = std::max(state.health, fit == Likeness::kChanged ? Health::kSpoilt : Health::kWeak);
    if (before == kWrong || (before == kUnchecked && now == kWrong)) continue;
    const bool was_sound = before == kRight || (before == kUnfinished && cut == Cut::kAsItWas);
    state.fit = std::max(state.fit, was_sound ? fit : std::min(fit, Likeness::kDoubtful));
  }
}

Offloads::State Offloads::compare(const Dissected& frame, const Dissected& original, const Earlier& earlier,
                                  Cut cut) const {
  State state;
  compare(frame, frame.vitals, original.vitals, earlier, cut, state);
  const Vitals new_tunnel{.ttl = original.vitals.ttl};  // It may copy the TTL of what it wraps.
  for (size_t depth = 1; depth <= frame.tunnels.size(); ++depth) {
    compare(frame, (frame.tunnels.end() - depth)->vitals,
            depth <= original.tunnels.size() ? (original.tunnels.end() - depth)->vitals : new_tunnel, earlier,
            cut, state);
  }
  return state;
}

bool Offloads::is_killed(const Dissected& frame) const {
  State state;
  compare(frame, frame.vitals, {}, {*this}, Cut::kAsItWas, state);
  for (const Tunnel& tunnel : frame.tunnels) compare(frame, tunnel.vitals, {}, {*this}, Cut::kAsItWas, state);
  return state.fit != Likeness::kSame;
}

}  // namespace cw::verify
