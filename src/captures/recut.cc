#include "captures/recut.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::verify {
namespace {

using packet::load_be16;
using packet::Parsed;

constexpr size_t kLeastIpv6Mtu = 1280;
constexpr uint32_t kPage = 4096;  // Bytes of a stream under one key.
constexpr size_t kMaxLooks = 4096;
constexpr size_t kMaxDatagrams = 128;
constexpr uint8_t kNeverCut = 0x26;  // SYN, RST and URG.
constexpr uint8_t kAtTheEnd = packet::kTcpFin | packet::kTcpPsh;

enum class Space : uint8_t { kSegments, kFragments, kJoinable, kDatagrams, kMergedDatagrams };

uint32_t payload_size(const Parsed& packet) { return stated_size(packet) - packet.payload; }

// As far as both were captured.
bool agree(Bytes a, size_t a_from, Bytes b, size_t b_from, size_t size) {
  if (a_from >= a.size() || b_from >= b.size()) return true;
  return std::memcmp(&a[a_from], &b[b_from], std::min({size, a.size() - a_from, b.size() - b_from})) == 0;
}

bool same_bytes(const Parsed& a, const Parsed& b, size_t from, size_t to) {
  return agree(a.body, from, b.body, from, to - from);
}

// All but what hops change, lengths, and an IPv4 header's id and flags.
bool same_ip_header(const Parsed& a, const Parsed& b) {
  if (a.connection.family != b.connection.family) return false;
  if (a.connection.family == 4)
    return a.transport == b.transport && a.body[9] == b.body[9] && same_bytes(a, b, 12, a.transport);
  return ((packet::load_be32(a.body.data()) ^ packet::load_be32(b.body.data())) & 0xfffff) == 0 &&
         same_bytes(a, b, 8, packet::kIpv6Size);
}

// An offload gives segment n of a frame that frame's id plus n, or the same id.
bool fits_as_segment(const Parsed& a, const Parsed& b, int32_t a_after_b, uint16_t more_steps = 0) {
  if (!same_ip_header(a, b) || a.transport != b.transport || a.payload != b.payload ||
      !same_bytes(a, b, a.transport, a.transport + 4))
    return false;
  if (a.connection.family == 6)
    return a.body[6] == b.body[6] && same_bytes(a, b, packet::kIpv6Size, a.transport);
  const uint16_t steps = load_be16(&a.body[4]) - load_be16(&b.body[4]) + more_steps;
  return same_bytes(a, b, 6, 8) && (a_after_b < 0 || steps == 0 || (a_after_b > 0 && a_after_b % steps == 0));
}

bool is_datagram(const Dissected& frame) {
  const Parsed& packet = frame.inner;
  return packet.connection.proto == packet::kUdp && packet.checksum != 0 && payload_size(packet) > 0 &&
         load_be16(&packet.body[packet.transport + 4]) == stated_size(packet) - packet.transport;
}

}  // namespace

// A packet's part of a TCP stream, or of an IP packet that may be in fragments.
struct Recut::Stretch {
  static boost::container::static_vector<Stretch, 3> all_of(const Dissected& frame);
  static std::optional<Stretch> as_segment(const Dissected& frame);
  static std::optional<Stretch> as_fragment(const Dissected& frame, const Parsed& packet);

  uint64_t key(uint32_t position) const { return hash_of(space, name, position / kPage); }

  // Fragments have this key too, since nothing else can be part of a whole packet. Whole packets may all have
  // one id.
  uint64_t joinable_key(uint32_t position) const { return hash_of(Space::kJoinable, name, position / kPage); }
  bool is_whole_packet() const { return space == Space::kFragments && !packet->fragment; }

  uint8_t tcp_flags() const { return packet->body[packet->transport + packet::kTcpFlagsAt]; }

  // Whether this, a later frame, can have come from `whole` by cutting and joining.
  bool fits_segment(const Stretch& whole) const;
  bool fits_fragment(const Stretch& whole) const;

  const Dissected* frame;
  const Parsed* packet;
  Space space;
  uint64_t name;
  uint32_t start;  // Wraps, as a sequence number does.
  uint32_t size;
  Bytes data;  // What was captured of it.
};

std::optional<Recut::Stretch> Recut::Stretch::as_segment(const Dissected& frame) {
  const Parsed& packet = frame.inner;
  if (packet.connection.proto != packet::kTcp || packet.checksum == 0) return std::nullopt;
  const Bytes tcp = packet.body.subspan(packet.transport);
  const size_t payload = packet.transport + (tcp[12] >> 4) * 4;
  if (payload < packet.transport + packet::kTcpSize || payload >= stated_size(packet) ||
      (tcp[packet::kTcpFlagsAt] & kNeverCut) != 0)
    return std::nullopt;
  return Stretch{&frame,
                 &packet,
                 Space::kSegments,
                 frame.tag,
                 packet::load_be32(&tcp[4]),
                 static_cast<uint32_t>(stated_size(packet) - payload),
                 packet.body.subspan(packet.payload)};
}

std::optional<Recut::Stretch> Recut::Stretch::as_fragment(const Dissected& frame, const Parsed& packet) {
  const Connection& connection = packet.connection;
  if (connection.family == 0 || stated_size(packet) <= packet.transport) return std::nullopt;
  const packet::Fragment fragment = packet::fragment_of(packet);
  const bool ipv4 = connection.family == 4;
  const size_t plain_header = packet::kIpv6Size + (packet.fragment ? 8 : 0);
  if (ipv4 ? fragment.forbidden && !packet.fragment
           : packet.transport != plain_header || (!packet.fragment && stated_size(packet) <= kLeastIpv6Mtu))
    return std::nullopt;
  return Stretch{&frame,
                 &packet,
                 Space::kFragments,
                 hash_of(connection.src, connection.dest, connection.proto, ipv4 ? fragment.id : 0),
                 fragment.offset,
                 static_cast<uint32_t>(stated_size(packet) - packet.transport),
                 packet.body.subspan(packet.transport)};
}

boost::container::static_vector<Recut::Stretch, 3> Recut::Stretch::all_of(const Dissected& frame) {
  boost::container::static_vector<Stretch, 3> all;
  for (const auto& stretch : {as_segment(frame), as_fragment(frame, frame.inner),
                              frame.tunnels.empty() ? std::nullopt : as_fragment(frame, frame.outer)}) {
    if (stretch) all.push_back(*stretch);
  }
  return all;
}

bool Recut::Stretch::fits_segment(const Stretch& whole) const {
  const int32_t starts_after = start - whole.start;
  const int32_t ends_after = start + size - whole.start - whole.size;
  // Only a frame that is left for an offload to cut may have no length.
  if (length_field(*packet) == 0 && !is_oversized(frame->inner)) return false;
  Parsed theirs = *whole.packet;
  if (packet->cut || theirs.cut) theirs.payload = packet->payload;  // Their options may be snapped.
  const size_t tcp = packet->transport;
  const std::optional<Dissected::Origin>& origin = whole.frame->origin;
  const bool fits =
      fits_as_segment(*packet, theirs, starts_after) ||
      (origin && fits_as_segment(*packet, theirs, starts_after + origin->from, origin->id_steps));
  if (!fits || !same_bytes(*packet, theirs, tcp + 8, tcp + 13) ||
      !same_bytes(*packet, theirs, tcp + 14, tcp + 16) ||
      !same_bytes(*packet, theirs, tcp + 18, stated_size(*packet) - size))
    return false;
  // The flags of an end are compared where both have that end, and must be clear at a cut.
  const uint8_t ours =
      tcp_flags() & ~(starts_after < 0 ? packet::kTcpCwr : 0) & ~(ends_after > 0 ? kAtTheEnd : 0);
  const uint8_t original = whole.tcp_flags() & ~(starts_after > 0 ? packet::kTcpCwr : 0) &
                           ~(ends_after < 0   ? kAtTheEnd
                             : ends_after > 0 ? packet::kTcpPsh
                                              : 0);
  return ours == original;
}

bool Recut::Stretch::fits_fragment(const Stretch& whole) const {
  const packet::Fragment ours = packet::fragment_of(*packet);
  const packet::Fragment theirs = packet::fragment_of(*whole.packet);
  const uint32_t end = start + size;
  const uint32_t whole_end = whole.start + whole.size;
  if (!same_ip_header(*packet, *whole.packet) || ours.reserved != theirs.reserved ||
      length_field(*packet) == 0)
    return false;
  if (!packet->fragment)
    return whole.packet->fragment && end >= whole_end && theirs.more == (end > whole_end);
  if (whole.packet->fragment && ours.id != theirs.id) return false;
  return ours.forbidden == theirs.forbidden && start >= whole.start && end <= whole_end &&
         ours.more == (theirs.more || end < whole_end) && (!ours.more || size % 8 == 0);
}

Originals::Keys Recut::keys_of(const Dissected& frame) {
  Originals::Keys keys;
  if (frame.inner.cut && !frame.snapped) return keys;
  for (const Stretch& stretch : Stretch::all_of(frame)) {
    const uint32_t pages = (stretch.start % kPage + stretch.size - 1) / kPage + 1;
    for (uint32_t page = 0; page < pages; ++page) {
      const uint32_t position = stretch.start + page * kPage;
      keys.push_back(stretch.key(position));
      if (stretch.space == Space::kFragments && stretch.packet->fragment)
        keys.push_back(stretch.joinable_key(position));
    }
  }
  if (is_datagram(frame)) keys.push_back(hash_of(Space::kDatagrams, frame.tag));
  // Cutting or joining datagrams changes what the receiver gets, so it must show an offload's traces.
  if (is_datagram(frame) && looks_merged(frame)) keys.push_back(hash_of(Space::kMergedDatagrams, frame.tag));
  return keys;
}

bool Recut::unseen(const Piece& piece) const {
  const Original::Cover* cover = cover_of(*piece.original);
  return cover == nullptr ||
         (cover->fragment_id == piece.fragment_id && !cover->overlaps(piece.from, piece.to));
}

// The piece of `original` that follows the frame's first `done` bytes.
std::optional<Piece> Recut::piece_at(const Stretch& frame, uint32_t done, Original& original,
                                     const Stretch& whole) const {
  const uint32_t from = frame.start + done - whole.start;
  if (whole.space != frame.space || whole.name != frame.name || from >= whole.size) return std::nullopt;
  const bool fragments = frame.space == Space::kFragments;
  if (!(fragments ? frame.fits_fragment(whole) : frame.fits_segment(whole))) return std::nullopt;
  const uint32_t size = std::min(whole.size - from, frame.size - done);
  Piece piece{&original, from, from + size, whole.size,
              fragments ? packet::fragment_of(*frame.packet).id : 0};
  if (!unseen(piece)) return std::nullopt;
  // The id of a packet that was cut out of a joined frame is only a guess.
  if (!fragments && frame.packet->connection.family == 4 && !whole.frame->origin) {
    const uint16_t steps = load_be16(&frame.packet->body[4]) - load_be16(&whole.packet->body[4]);
    const Original::Cover* cover = cover_of(original);
    const uint32_t segment = cover != nullptr ? cover->ranges[0].second - cover->ranges[0].first : frame.size;
    piece.id_misfit = from < done ? -steps : steps != 0 && steps * segment != from - done;
  }

  // A whole packet's checksum may be left to an offload, though its first fragment's never is.
  const Stretch& joined = frame.packet->fragment ? whole : frame;
  const size_t checksum = joined.packet->checksum - joined.packet->transport;
  const bool skip = fragments && from == 0 && done == 0 && joined.packet->checksum != 0 &&
                    joined.frame->vitals.checksums[Vitals::kTransport] == Checksum::kUnfinished &&
                    size >= checksum + 2;
  const size_t rest = skip ? checksum + 2 : 0;
  piece.altered = !agree(frame.data, 0, whole.data, 0, skip ? checksum : 0) ||
                  !agree(frame.data, done + rest, whole.data, from + rest, size - rest);
  // Without an id to go by, only a fragment's bytes tie it to a packet.
  const bool named = !fragments || cover_of(original) != nullptr ||
                     (frame.packet->connection.family == 4 && piece.fragment_id != 0);
  return piece.altered && !named ? std::nullopt : std::optional(piece);
}

// How far into the frame, past `done`, the next awaited segment starts; else the frame's size.
uint32_t Recut::next_start(const Stretch& frame, uint32_t done) const {
  uint32_t next = frame.size;
  for (uint32_t at = done; at < next + kPage; at += kPage) {
    for (const Original* original : originals_.find(frame.key(frame.start + at))) {
      const std::optional<Stretch> whole = Stretch::as_segment(original->packet);
      if (whole && original->awaited_at(point_) && whole->start - frame.start > done)
        next = std::min(next, whole->start - frame.start);
    }
  }
  return next;
}

// A retransmission offers the same bytes twice. Unless the clock says which, the one that is begun comes
// first.
std::vector<Piece> Recut::tile(const Stretch& frame, const Whereabouts& where) const {
  std::vector<Piece> pieces;
  for (uint32_t done = 0; done < frame.size; done += pieces.back().to - pieces.back().from) {
    const auto rank = [&](const Piece& piece) {
      const auto [place, order] = where.rank_of(piece.original->time);
      const bool waits = place != Whereabouts::Place::kOnTime && cover_of(*piece.original) == nullptr;
      return std::tuple(piece.altered, piece.original->is_cut_before(point_), piece.id_misfit, place, waits,
                        order);
    };
    std::optional<Piece> best;
    const uint32_t position = frame.start + done;
    const std::span<Original* const> near =
        originals_.find(frame.is_whole_packet() ? frame.joinable_key(position) : frame.key(position));
    for (Original* original : near.first(std::min(near.size(), kMaxLooks))) {
      if (!original->awaited_at(point_)) continue;
      for (const Stretch& whole : Stretch::all_of(original->packet)) {
        const std::optional<Piece> piece = piece_at(frame, done, *original, whole);
        if (piece && (!best || rank(*piece) < rank(*best))) best = piece;
      }
    }
    if (!best && frame.space != Space::kSegments) return {};
    pieces.push_back(best ? *best : Piece{.to = next_start(frame, done) - done});
  }
  // An offload may have merged a replayed or injected segment with honest ones.
  const auto left_over = [](const Piece& piece) { return piece.original == nullptr; };
  if (std::ranges::any_of(pieces, left_over) &&
      (std::ranges::all_of(pieces, left_over) || std::ranges::any_of(pieces, &Piece::altered)))
    return {};
  if (pieces.size() == 1 && pieces[0].original->may_be_divided()) return pieces;
  // One whole packet that differs is no recutting, and keeps its own digest.
  const bool one_for_one = pieces.size() == 1 && pieces[0].to - pieces[0].from == pieces[0].size;
  const bool is_inexact =
      one_for_one && (length_field(*frame.packet) == 0 || pieces[0].original->packet.origin ||
                      length_field(pieces[0].original->packet.inner) == 0);
  if (one_for_one && (pieces[0].altered || !is_inexact)) return {};
  // Nor is a segment that differs throughout, unless it joins whole ones or others have come before it.
  if (std::ranges::all_of(pieces, &Piece::altered) && (pieces.size() == 1 || pieces[0].from != 0) &&
      frame.space == Space::kSegments && cover_of(*pieces[0].original) == nullptr)
    return {};
  return pieces;
}

std::vector<Original*> Recut::datagrams(uint64_t key, Nanos since) const {
  std::vector<Original*> awaited;
  const std::span<Original* const> all = originals_.find(key);
  auto next = std::ranges::lower_bound(all, since, {}, &Original::time);
  for (size_t looks = 0; next != all.end() && looks < kMaxLooks && awaited.size() < kMaxDatagrams;
       ++next, ++looks) {
    if ((*next)->awaited_at(point_)) awaited.push_back(*next);
  }
  return awaited;
}

std::vector<Piece> Recut::split_datagram(const Dissected& frame, Nanos since) const {
  const Parsed& ours = frame.inner;
  const uint32_t size = payload_size(ours);
  for (Original* original : datagrams(hash_of(Space::kMergedDatagrams, frame.tag), since)) {
    const Parsed& merged = original->packet.inner;
    const uint32_t total = payload_size(merged);
    if (total <= size || total / size > 64 * kMaxDatagrams) continue;
    const Original::Cover* cover = cover_of(*original);
    // All but the last are of one size, which the first to be seen gives.
    const bool sized = cover != nullptr && cover->ranges[0].second != total;
    const uint32_t step = sized ? cover->ranges[0].second - cover->ranges[0].first : size;
    for (uint32_t from = 0; from < total; from += step) {
      const Piece piece{original, from, from + size, total};
      if (size == std::min(step, total - from) && unseen(piece) && fits_as_segment(ours, merged, from) &&
          agree(ours.body, ours.payload, merged.body, merged.payload + from, size))
        return {piece};
    }
  }
  return {};
}

std::vector<Piece> Recut::merged_datagrams(const Dissected& frame, Nanos since) const {
  const Parsed& merged = frame.inner;
  const uint32_t total = payload_size(merged);
  std::vector<Original*> awaited = datagrams(hash_of(Space::kDatagrams, frame.tag), since);
  const auto is_at = [&](const Original* original, uint32_t from) {
    const Parsed& theirs = original->packet.inner;
    return from + payload_size(theirs) <= total &&
           fits_as_segment(merged, theirs, -static_cast<int32_t>(from)) &&
           agree(merged.body, merged.payload + from, theirs.body, theirs.payload, payload_size(theirs));
  };
  // Either of the first two gives the size of all, so that one altered datagram spoils only itself.
  const auto sample = std::ranges::find_if(awaited, [&](const Original* original) {
    const uint32_t size = payload_size(original->packet.inner);
    return size < total && (is_at(original, 0) || (!merged.cut && is_at(original, size)));
  });
  if (sample == awaited.end()) return {};
  const uint32_t step = payload_size((*sample)->packet.inner);
  if (total / step > kMaxDatagrams) return {};
  std::vector<Piece> pieces;
  for (uint32_t from = 0; from < total; from += step) {
    const uint32_t size = std::min(step, total - from);
    const auto found = std::ranges::find_if(awaited, [&](const Original* original) {
      return payload_size(original->packet.inner) == size && is_at(original, from);
    });
    pieces.push_back({found == awaited.end() ? nullptr : *found, 0, size, size});
    if (found != awaited.end()) awaited.erase(found);
  }
  return pieces;
}

std::vector<Piece> Recut::pieces_of(const Dissected& frame, const Whereabouts& where, Nanos since) const {
  if (frame.inner.cut && !frame.snapped) return {};
  originals_.index_by(keys_of);
  for (const Stretch& stretch : Stretch::all_of(frame)) {
    if (stretch.is_whole_packet() && !may_join_fragments_) continue;
    if (std::vector<Piece> pieces = tile(stretch, where); !pieces.empty()) return pieces;
  }
  if (!is_datagram(frame)) return {};
  std::vector<Piece> pieces = split_datagram(frame, since);
  return pieces.empty() && looks_merged(frame) ? merged_datagrams(frame, since) : pieces;
}

}  // namespace cw::verify
