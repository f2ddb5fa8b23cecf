// The part of a Reconciler that judges what is around the innermost packet.

#include "captures/reconciler.h"

namespace cw::verify {
namespace {

// Of the tunnels that two frames are both in.
bool any_of_both(const auto& ours, const auto& theirs, const auto& holds) {
  for (size_t depth = 1; depth <= std::min(ours.size(), theirs.size()); ++depth) {
    const Tunnel& one = *(ours.end() - depth);
    const Tunnel& other = *(theirs.end() - depth);
    if (one.ends == other.ends && holds(one, other)) return true;
  }
  return false;
}

// The tags inside a tunnel count too. They stand for the tunnel's own, if it has none.
packet::KeptVlans::Place place_of(const Dissected& frame) {
  using Place = packet::KeptVlans::Place;
  Place place = Place::of(frame.frame_of(frame.outer), frame.outer);
  if (!frame.tunnels.empty())
    place.vlans |= Place::of(frame.frame_of(frame.inner), frame.inner).vlans << (place.vlans != 0 ? 32 : 0);
  return place;
}

// No offload fills in a mirror's checksums.
bool is_killed(const Tunnel& ours, const Tunnel& theirs) {
  const auto is_spoilt = [&](Vitals::Field field) {
    return theirs.vitals.checksums[field] == Checksum::kRight &&
           ours.vitals.checksums[field] > Checksum::kUnchecked;
  };
  return is_harm(theirs.vitals.ttl, ours.vitals.ttl) || is_spoilt(Vitals::kHeader) ||
         is_spoilt(Vitals::kTransport);
}

}  // namespace

// Of all that is around the innermost packet. A tunnel that both captures have is covered like that packet.
Likeness Reconciler::fit(const Dissected& frame, const Original& original, bool whole) const {
  const Dissected& first = original.packet;
  const Pair& pair = pairs_[original.point];
  whole = whole && !frame.snapped && !first.snapped;
  const auto differ = [&](const Tunnel& ours, const Tunnel& theirs) {
    return whole ? ours.whole != theirs.whole : ours.header != theirs.header;
  };
  Likeness mirrors = Likeness::kSame;
  const auto is_changed = [&](const Tunnel& ours, const Tunnel& theirs) {
    if (differ(ours, theirs) || is_killed(ours, theirs))
      mirrors = std::max(mirrors, value_of(pair.mirrors, ours.ends));
    return mirrors == Likeness::kChanged;
  };
  if (any_of_both(frame.tunnels, first.tunnels, differ) ||
      any_of_both(frame.mirrors, first.mirrors, is_changed))
    return Likeness::kChanged;

  const bool tails_fit = (whole && frame.tail == first.tail) ||
                         ((place_.of_chain & kTrailer) != 0 && !frame.partial) ||
                         (frame.tail == 0 ? first.tail == 0 || first.partial || pair.earlier.has_trailers()
                                          : first.tail == 0 && !frame.partial && survey_.has_trailers());
  return std::max(OwnWraps::compare(frame, pair.ours, first, pair.theirs),
                  tails_fit ? mirrors : Likeness::kDoubtful);
}

// An Interior takes only IP. Anything else in a tunnel is known by its bytes, and tie_tunnel() judges the
// rest.
packet::Interior::Tie Reconciler::tie_carried(const Dissected& frame) {
  const packet::Parsed* ours = survey_.carrier_of(frame);
  if (ours == nullptr) return {};
  const Whereabouts where = whereabouts_of(frame);
  const auto carrier_of = [&](const Original* original) {
    return pairs_[original->point].earlier.carrier_of(original->packet);
  };
  // A broadcast is sent to each end of a tunnel at once.
  const auto rank = [&](const Original* original) {
    const packet::Parsed& theirs = *carrier_of(original);
    const auto [place, order] = where.rank_of(original->time);
    return std::tuple(place, theirs.connection.dest != ours->connection.dest,
                      packet::fragment_of(theirs).id != packet::fragment_of(*ours).id, order);
  };
  const std::span<Original* const> like = originals_.like(frame);
  const Original* best = nullptr;
  for (const Original* original : like.first(std::min(like.size(), kMaxLooks))) {
    if (original->awaited_at(place_.point) && original->packet.digest == frame.digest &&
        carrier_of(original) != nullptr && (best == nullptr || rank(original) < rank(best)))
      best = original;
  }
  if (best == nullptr) return {};
  const std::shared_ptr<Original>& given = originals_.since(best->serial).front();
  carried_ = {std::make_shared<Given>(Given{given, given}), best->packet.inner, frame.digest,
              best->packet.identity, best->time};
  return {.kind = packet::TieKind::kSame, .entered = {&carried_}};
}

// A live witness ties the outermost packet. This does so too, and corrects what fit() and the inner tie said.
void Reconciler::tie_tunnel(const Dissected& frame, const packet::Interior::Packet& entered, Likeness& around,
                            bool& same) {
  const std::shared_ptr<Original>& given = Given::of(entered).original;
  const Dissected& first = given->packet;
  const packet::Parsed* ours = survey_.carrier_of(frame);
  const packet::Parsed* theirs = pairs_[given->point].earlier.carrier_of(first);
  if (ours == nullptr || theirs == nullptr) return;
  tunnels_.enter({given, *theirs, digester_.digest_of(*theirs), first.identity, given->time});
  const packet::Interior::Tie tied = tunnels_.leave(*ours, digester_.digest_of(*ours), given->time);
  using enum packet::TieKind;
  if (tied.kind == kChanged && !tied.entered.front()->altered) {
    around = tied.entered.front()->doubtful ? Likeness::kDoubtful : Likeness::kSame;
    if (!frame.mirrors.empty() && !first.mirrors.empty() &&
        is_killed(frame.mirrors.back(), first.mirrors.back()))
      around = Likeness::kChanged;
    same = false;
  } else if (tied.kind == kUnknown ? tied.like != nullptr && tied.lacks == 0 && has_tied_tunnels_
                                   : tied.kind != kSame) {
    around = std::max(around, Likeness::kDoubtful);
  }
  has_tied_tunnels_ |= tied.kind == kChanged;
}

// Whether the function before this point has given the frame a VLAN or a trailer that it may not. A switch in
// front of the capture may have done either, so that is only a doubt.
bool Reconciler::is_odd_around(const Dissected& frame, Original& original) {
  packet::KeptVlans::Place entry = place_of(original.packet);
  if (!place_.after_function) {
    if (!place_.is_exit && (frame.trailer != original.packet.trailer || place_of(frame) != entry))
      original.arrivals.push_back({place_.point, frame.trailer, place_of(frame)});
    return false;
  }
  // An earlier point's steps may free an original that this one has given up.
  if (!place_.earlier.empty() && original.awaited_at(place_.point - 1) &&
      original.time >= reached_ - kOvertakenLimit)
    place_.earlier.back()->run_just_until(original.time + Aligner::kTolerance);
  for (const Original::Arrival& arrival : original.arrivals) {
    if (arrival.point + 1 == place_.point) entry = arrival.place;
  }
  return !kept_vlans_.admit(entry, {place_of(frame), hash_of(frame.tag, frame.vantage),
                                    (place_.extras & kRetag) != 0, frame.clock}) ||
         has_own_trailer(frame, original);
}

bool Reconciler::has_own_trailer(const Dissected& frame, const Original& original) {
  if (frame.trailer_size == 0 || frame.trailer == original.packet.trailer ||
      (place_.extras & kTrailer) != 0 || (adds_trailers_ && survey_.has_usual_trailer(frame)))
    return false;
  return std::ranges::none_of(original.arrivals, [&](const Original::Arrival& arrival) {
    return arrival.point + 1 == place_.point && arrival.trailer == frame.trailer;
  });
}

}  // namespace cw::verify
