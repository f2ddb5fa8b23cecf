#include <algorithm>
#include <numeric>

#include "packet/interior.h"

// IP fragments and whole packets that hold the same datagram, cut in other places.
namespace cw::packet {
namespace {

constexpr uint32_t kSampleBytes = 128;

bool same_hosts(const Connection& a, const Connection& b) { return a.src == b.src && a.dest == b.dest; }

}  // namespace

// A second first or last piece is another datagram's, with the same id.
const Interior::Datagram* Interior::open_datagram(const Held& packet, const Leaving& left) const {
  const Datagram* datagram = datagrams_.find(held_.datagram_of(packet));
  if (datagram == nullptr || left.time > datagram->used + kMemory) return nullptr;
  const bool is_again =
      (datagram->has_first && !left.follows) || (datagram->size != 0 && !fragment_of(left.parsed).more);
  return is_again && packet.is_whole() ? nullptr : datagram;
}

// All the fragments of a datagram must leave with the same hosts and id.
Fit Interior::fit_datagram(const Held& packet, const Leaving& left) const {
  const Datagram* datagram = open_datagram(packet, left);
  if (datagram == nullptr) return Fit::kNew;
  return datagram->leaves_as == held_.key_of(By::kDatagram, left) ? Fit::kKnown : Fit::kBreaks;
}

void Interior::learn_datagram(const Held& packet, const Leaving& left) {
  const Datagram* open = open_datagram(packet, left);
  Datagram datagram = open != nullptr ? *open : Datagram{held_.key_of(By::kDatagram, left)};
  const Fragment place = fragment_of(left.parsed);
  const uint32_t size = left.parsed.body.size() - left.parsed.transport;
  datagram.used = std::max(left.time, packet.time);
  datagram.gone += size;
  datagram.has_first |= place.offset == 0;
  if (!place.more) datagram.size = place.offset + size;

  const uint64_t key = held_.datagram_of(packet);
  if (datagram.size != 0 && datagram.gone >= datagram.size) {
    datagrams_.erase(key);
    begun_.erase(datagram.leaves_as);
    return;
  }
  datagrams_.put(key, datagram, datagram.used);
  begun_.put(datagram.leaves_as, key, datagram.used);
}

// Different datagrams may hold the same bytes, so the likeliest are tried first.
std::optional<Interior::Recut> Interior::find_fragments(const Leaving& left, bool exact) {
  std::optional<Recut> best;
  const auto rank = [&](const Recut& recut) {
    return std::tuple(allows(recut.needs), recut.equal, recut.fit);
  };
  for (const DatagramPart& piece : DatagramPart::of(left.parsed)) {
    const auto found = [&] { return exact && best && best->fit > Fit::kUnsure && allows(best->needs); };
    const auto attempt = [&](Held& first) {
      if (!left.fragment && !first.shape.fragment) return false;
      std::optional<Recut> recut = cut_datagram(first, piece, left, exact);
      if (recut && (!best || rank(*recut) > rank(*best))) best = std::move(recut);
      return found();
    };
    const auto search = [&](By by, bool among_fragments, Permissions needs) {
      if (!found())
        held_.each(by, held_.key_of(by, left, among_fragments), attempt,
                   exact && allows(needs) ? SIZE_MAX : kGlance);
    };

    const uint64_t own = held_.key_of(By::kDatagram, left);
    if (const uint64_t* begun = begun_.find(own)) held_.each_at(By::kDatagram, *begun, piece.offset, attempt);
    if (!found()) held_.each_at(By::kDatagram, own, piece.offset, attempt);
    // An id of 0 is too common to say anything.
    if (left.id != 0) search(By::kId, true, kNormalize);
    if (!exact && left.fragment && !left.follows && !found())
      held_.each(By::kConnection, left.source, attempt, kGlance);
    if (exact || !left.fragment) search(By::kHosts, true, kNormalize);
    if (exact && left.fragment) search(By::kHosts, false, kNormalize);
    if (exact) search(By::kProtocol, true, kNat | kNormalize);
    if (exact && left.fragment) search(By::kProtocol, false, kNat | kNormalize);
    if (found()) break;
  }
  return best;
}

// `first` would have the piece's first byte.
std::optional<Interior::Recut> Interior::cut_datagram(Held& first, const DatagramPart& piece,
                                                      const Leaving& left, bool exact) {
  const auto share_at = [&](Held& packet, uint32_t done) -> std::optional<Share> {
    const uint32_t at = piece.offset + done;
    for (const DatagramPart& part : DatagramPart::of(packet.parsed)) {
      if (at < part.offset || at >= part.end() || !part.goes_with(piece)) continue;
      const uint32_t to = std::min(part.end(), piece.end());
      if ((to == part.end() && part.last) != (to == piece.end() && piece.last)) continue;
      const bool differs = part.differs(piece, at, to - at);
      if (!exact || !differs)
        return Share{&packet, at - part.offset, to - part.offset, static_cast<uint32_t>(part.bytes.size()),
                     differs};
    }
    return std::nullopt;
  };
  Recut recut;
  if (!share_at(first, 0)) return std::nullopt;
  if (left.fragment) recut.fit = fit_datagram(first, left);
  if (recut.fit == Fit::kBreaks ||
      !tile(recut, By::kDatagram, held_.datagram_of(first), piece.offset, piece.bytes.size(), share_at))
    return std::nullopt;

  const Held& head = *recut.shares.front().packet;
  const bool has_ports = piece.ports && Ports::of(head.parsed);
  const bool translated = has_ports ? head.shape.ends != left.ends : !same_hosts(head.shape.ends, left.ends);
  if (has_ports && !head.shape.quoted && !left.quoted) {
    Header entered = left;
    entered.ends = head.shape.ends;
    entered.vlans = head.shape.vlans;
    const Fit fit = translations_.fit(entered, left, head.time);
    if (translated && fit == Fit::kBreaks) return std::nullopt;
    if (translated) recut.fit = fit;
    if (translated || fit > Fit::kUnsure) recut.entered = entered;
  }
  const Share& share = recut.shares.front();
  if (!exact) {
    const Bytes sample = piece.bytes.first(std::min(share.to - share.from, kSampleBytes));
    const Bytes ours = head.parsed.body.last(share.size).subspan(share.from);
    recut.equal =
        std::inner_product(sample.begin(), sample.end(), ours.begin(), 0, std::plus(), std::equal_to());
  }
  const bool is_recut = recut.shares.size() > 1 || share.to - share.from != share.size;
  recut.needs = (translated ? kNat : 0) | (is_recut || head.shape.id != left.id ? kNormalize : 0);
  // One that is cut as it was, and has all its bytes, was weighed as a whole.
  return is_recut || (share.differs && recut.needs != 0) ? std::optional(recut) : std::nullopt;
}

}  // namespace cw::packet
