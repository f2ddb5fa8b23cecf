#include <algorithm>
#include <numeric>

#include "permit/interior.h"

// IP fragments and whole packets that hold the same datagram, cut in other places.
namespace cw::packet {
namespace {

constexpr uint32_t kSampleBytes = 128;
constexpr size_t kMostCounted = 64;

bool same_hosts(const Connection& a, const Connection& b) { return a.src == b.src && a.dest == b.dest; }

// A packet's bytes after its TCP or SCTP header, and their place in its datagram.
std::pair<Bytes, int64_t> payload_of(const Shape& shape, const Parsed& packet) {
  constexpr size_t kSctpHeader = 12;
  Bytes data = shape.data;
  if (shape.ends.proto == kSctp && shape.fragment && !shape.follows)
    data = data.subspan(std::min(kSctpHeader, data.size()));
  return {data, fragment_of(packet).offset + packet.body.size() - packet.transport - data.size()};
}

}  // namespace

// A second first or last piece is another datagram's, with the same id.
const Interior::Datagram* Interior::open_datagram(const Held& packet, const Leaving& left) const {
  const Datagram* datagram = datagrams_.find(held_.datagram_of(packet));
  if (datagram == nullptr || left.time > datagram->used + kMemory) return nullptr;
  const bool is_again =
      (datagram->opening && !left.follows) || (datagram->size != 0 && !fragment_of(left.parsed).more);
  return is_again && packet.is_whole() ? nullptr : datagram;
}

// All the fragments of a datagram must leave with the same hosts and id. If those are another's that has yet
// to leave whole, the receiver may mix the two.
Fit Interior::fit_datagram(const Held& packet, const Leaving& left) const {
  const Datagram* datagram = open_datagram(packet, left);
  const uint64_t leaves_as = held_.key_of(By::kDatagram, left);
  if (datagram != nullptr) return datagram->leaves_as == leaves_as ? Fit::kKnown : Fit::kBreaks;
  const uint64_t* key = begun_.find(leaves_as);
  const Datagram* other =
      key != nullptr && *key != held_.datagram_of(packet) ? datagrams_.find(*key) : nullptr;
  if (other == nullptr || other->leaves_as != leaves_as || left.time > other->used + kMemory)
    return Fit::kNew;
  return other->entered_as == held_.key_of(By::kDatagram, packet.shape) ? Fit::kNew : Fit::kUnsure;
}

void Interior::learn_datagram(const Held& packet, const Leaving& left) {
  const Datagram* open = open_datagram(packet, left);
  Datagram datagram = open != nullptr ? *open
                                      : Datagram{held_.key_of(By::kDatagram, packet.shape),
                                                 held_.key_of(By::kDatagram, left)};
  const Fragment place = fragment_of(left.parsed);
  const uint32_t size = left.parsed.body.size() - left.parsed.transport;
  datagram.used = std::max(left.time, packet.time);
  datagram.gone += size;
  if (!left.follows) datagram.opening = packet.shape.opening;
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

size_t Interior::count_fragments(const Held& packet) {
  size_t count = 0;
  held_.each(By::kDatagram, held_.datagram_of(packet), [&](const Held&) { return ++count == kMostCounted; });
  return count;
}

// Of a datagram that was sent twice, the first try is taken to leave first. But a function that joins
// fragments lets out only the try that is complete. So if that one stays, it is the other that was not
// joined.
void Interior::leave_in_place_of_try(const Held& first) {
  Held* fullest = nullptr;
  size_t most = count_fragments(first);
  held_.each(
      By::kContents, first.shape.contents,
      [&](Held& other) {
        if (other.shape.connection != first.shape.connection || other.other_try) return false;
        if (const size_t count = count_fragments(other); count > most) {
          most = count;
          fullest = &other;
        }
        return false;
      },
      kGlance);
  if (fullest == nullptr) return;
  fullest->other_try =
      std::make_unique<Entered>(first.other_try ? *first.other_try : static_cast<const Entered&>(first));
  held_.count(*fullest, sizeof(Entered) + first.parsed.body.size());
}

// For a later fragment: the key of the datagram whose first bytes have left with its hosts and id.
const uint64_t* Interior::begun_as(const Leaving& left) const {
  const uint64_t* key = left.follows ? begun_.find(held_.key_of(By::kDatagram, left)) : nullptr;
  const Datagram* datagram = key != nullptr ? datagrams_.find(*key) : nullptr;
  return datagram != nullptr && datagram->opening && left.time <= datagram->used + kMemory ? key : nullptr;
}

// A later fragment that leaves before its datagram's first says nothing of whose it is.
bool Interior::may_hold_given_up(const Leaving& left) {
  if (left.follows) return begun_as(left) == nullptr || given_up_.has_datagram(*begun_as(left));
  bool may = given_up_.has_stream(left, left.way) || given_up_.take_opening(left, left.way);
  held_.each(By::kOpening, held_.key_of(By::kOpening, left, true),
             [&](const Held& first) { return may |= given_up_.has_datagram(held_.datagram_of(first)); });
  return may;
}

// A checksum over a whole datagram is not followed through new ports in SCTP, or through TCP options of
// another length, which move all later bytes. So a piece of such a datagram can be known by its payload, and
// not checked. Returns how many packets that entered it may stand for.
uint32_t Interior::count_unchecked_fragments(const Leaving& left) {
  constexpr int kMostOptions = 40;
  const bool is_tcp = left.ends.proto == kTcp;
  if (is_tcp ? !allows(kNormalize) : left.ends.proto != kSctp || left.follows || !allows(kNat)) return 0;
  const auto [ours, our_place] = payload_of(left, left.parsed);
  uint32_t count = 0;
  const auto weigh_payload = [&, ours = ours, our_place = our_place](const Held& packet) {
    const Keyed& shape = packet.shape;
    if (shape.ends.proto != left.ends.proto || (!allows(kNat) && !same_hosts(shape.ends, left.ends)))
      return false;
    const auto [theirs, their_place] = payload_of(shape, packet.parsed);
    const auto holds_start = [&, theirs = theirs, their_place = their_place](int moved) {
      const int64_t from = our_place - moved - their_place;
      if (from < 0 || from >= std::ssize(theirs)) return false;
      const size_t size = std::min(ours.size(), theirs.size() - from);
      return std::ranges::equal(ours.first(size), theirs.subspan(from, size));
    };
    const auto ports = [](const Parsed& each) { return each.body.subspan(each.transport).first(4); };
    bool fits = false;
    if (!is_tcp) {
      fits =
          !shape.follows && holds_start(0) && !std::ranges::equal(ports(packet.parsed), ports(left.parsed));
    } else if (!left.follows) {
      fits = !shape.follows && our_place != their_place && holds_start(our_place - their_place);
    }
    for (int moved = -kMostOptions; is_tcp && left.follows && !fits && moved <= kMostOptions; moved += 4)
      fits = moved != 0 && holds_start(moved);
    if (fits) count = std::max<size_t>(count_fragments(packet), 1);
    return fits;
  };
  if (ours.empty()) return 0;
  held_.each(By::kProtocol, held_.key_of(By::kProtocol, left, true), weigh_payload, kMostCounted);
  if (count == 0 && left.fragment)
    held_.each(By::kProtocol, held_.key_of(By::kProtocol, left, false), weigh_payload, kMostCounted);
  return count;
}

// Different datagrams may hold the same bytes, so the likeliest are tried first.
std::optional<Interior::Recut> Interior::find_fragments(const Leaving& left, bool exact) {
  std::optional<Recut> best;
  const auto rank = [&](const Recut& recut) {
    return std::tuple(allows(recut.needs), recut.equal, recut.fit);
  };
  std::optional<uint64_t> opening = left.follows ? std::nullopt : std::optional(left.opening);
  if (const uint64_t* key = begun_as(left)) opening = datagrams_.find(*key)->opening;
  for (const DatagramPart& piece : DatagramPart::of(left.parsed)) {
    const auto found = [&] { return exact && best && best->fit > Fit::kUnsure && allows(best->needs); };
    const auto attempt = [&](Held& first) {
      if (!left.fragment && !first.shape.fragment) return false;
      std::optional<Recut> recut = cut_datagram(first, piece, left, exact);
      if (recut && (!best || rank(*recut) > rank(*best))) best = std::move(recut);
      return found();
    };
    // Where the datagram's opening is known, a flood of others must not use up the budget.
    const auto search = [&](By by, bool among_fragments, Permissions needs) {
      const uint64_t key = held_.key_of(by, left, among_fragments);
      const bool is_needed = exact && allows(needs);
      if (found()) return;
      if (!is_needed || !opening) return held_.each(by, key, attempt, is_needed ? SIZE_MAX : kGlance);
      const auto attempt_datagram = [&](Held& first) {
        if (held_.key_of(by, first.shape) != key) return false;
        if (!left.follows) return attempt(first);
        held_.each_at(By::kDatagram, held_.datagram_of(first), piece.offset, attempt);
        return found();
      };
      held_.each(By::kOpening, HeldPackets::key_of_opening(*opening, true), attempt_datagram);
      if (left.fragment && !found())
        held_.each(By::kOpening, HeldPackets::key_of_opening(*opening, false), attempt_datagram);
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
    // A sequence offset that is not yet known hides the opening.
    if (exact && !left.follows && left.ends.proto == kTcp && allows(kNormalize)) {
      const auto glance = [&](By by, uint64_t key) {
        if (!found()) held_.each(by, key, attempt, kGlance);
      };
      if (left.id != 0) glance(By::kId, held_.key_of(By::kId, left));
      if (left.fragment) glance(By::kConnection, left.source);
      const By by = allows(kNat) ? By::kProtocol : By::kHosts;
      glance(by, held_.key_of(by, left, true));
      if (left.fragment) glance(by, held_.key_of(by, left, false));
    }
    if (found()) break;
  }
  return best;
}

// Holds a piece with its datagram's header to how the connection has been changed so far. Unless `exact`, one
// with other numbers than that allows is an altered piece.
bool Interior::fit_header(Recut& recut, const Leaving& left, bool exact) const {
  Share& share = recut.shares.front();
  const Held& head = *share.packet;
  // Where a cut runs through the TCP header, its bytes must be equal.
  const bool is_shifted = Ports::of(head.parsed) && Ports::of(left.parsed) && !head.shape.same_numbers(left);
  Header entered = is_shifted ? static_cast<const Header&>(head.shape) : left;
  entered.ends = head.shape.ends;
  entered.vlans = head.shape.vlans;
  entered.size = left.size;
  entered.flags |= head.shape.flags;
  const Fit fit = translations_.fit(entered, left, head.time);
  const bool is_changed = is_shifted || entered.ends != left.ends;
  const Fit leaves = is_changed ? fit : translations_.fit_unchanged(entered, head.time);
  if (leaves == Fit::kBreaks) {
    share.differs = true;
    return !exact && (entered.ends == left.ends || head.shape.connection == left.source);
  }
  if ((is_changed || leaves == Fit::kUnsure) && recut.fit != Fit::kUnsure) recut.fit = leaves;
  if (is_changed || fit > Fit::kUnsure) recut.entered = entered;
  const Family* family = head.lookalikes.get();
  const bool is_sole = family == nullptr || (!may_hold_unseen(left.time) && !family->mixed_ends &&
                                             !family->mixed_seq && !family->mixed_ack);
  const bool is_sure = is_sole || !is_changed || fit == Fit::kKnown;
  recut.known = {is_sure || !allows(kNat), is_sure || !is_shifted, is_sure || !is_shifted};
  return true;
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
  // To cut a packet that forbids it, the function must clear the flag.
  const bool is_forbidden =
      !first.shape.fragment && first.shape.scrubbable.dont_fragment() && left.scrubbable.dont_fragment();
  if (is_forbidden || !share_at(first, 0)) return std::nullopt;
  // It may be of a datagram that was never seen. If it used up another, that one's would take the next.
  if (!exact && left.fragment && first.shape.id != left.id && may_hold_unseen(left.time)) return std::nullopt;
  if (left.fragment) recut.fit = fit_datagram(first, left);
  if (recut.fit == Fit::kBreaks ||
      !tile(recut, By::kDatagram, held_.datagram_of(first), piece.offset, piece.bytes.size(), share_at))
    return std::nullopt;

  const Held& head = *recut.shares.front().packet;
  const bool opens_tcp = piece.offset == 0 && left.ends.proto == kTcp && head.shape.ends.proto == kTcp;
  const bool has_ports = opens_tcp || (piece.ports && Ports::of(head.parsed));
  const bool translated = has_ports ? head.shape.ends != left.ends : !same_hosts(head.shape.ends, left.ends);
  if (has_ports && !head.shape.quoted && !left.quoted && !fit_header(recut, left, exact)) return std::nullopt;
  const Share& share = recut.shares.front();
  if (!exact) {
    const Bytes sample = piece.bytes.first(std::min(share.to - share.from, kSampleBytes));
    const Bytes ours = head.parsed.body.last(share.size).subspan(share.from);
    recut.equal =
        std::inner_product(sample.begin(), sample.end(), ours.begin(), 0, std::plus(), std::equal_to());
  }
  const bool is_recut = recut.shares.size() > 1 || share.to - share.from != share.size;
  recut.is_guess = may_hold_unseen(left.time) && left.fragment && head.shape.id != left.id;
  recut.needs = (translated ? kNat : 0) | (is_recut || head.shape.id != left.id ? kNormalize : 0);
  // One that is cut as it was, and has all its bytes, was weighed as a whole.
  return is_recut || (share.differs && recut.needs != 0) ? std::optional(recut) : std::nullopt;
}

}  // namespace cw::packet
