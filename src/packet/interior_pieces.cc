#include <algorithm>

#include "packet/interior.h"

// Packets that hold the same bytes as those that entered, cut in other places.
namespace cw::packet {
namespace {

using Fit = Translations::Fit;

constexpr size_t kLookBehind = 16;
constexpr size_t kLookAhead = 256;

struct Common {
  std::pair<uint32_t, uint32_t> range;
  bool differs;
};

// The part of `whole`, from its byte `from` on, with which `piece` begins, if none of that has gone before.
std::optional<Common> common_part(Bytes whole, uint32_t from, Bytes piece, const auto& gone, bool exact) {
  if (from >= whole.size()) return std::nullopt;
  const uint32_t to = from + std::min(whole.size() - from, piece.size());
  const auto overlaps = [&](const auto& range) { return range.first < to && from < range.second; };
  const bool differs = !std::equal(&whole[from], &whole[from] + (to - from), piece.begin());
  if ((exact && differs) || std::ranges::any_of(gone, overlaps)) return std::nullopt;
  return Common{{from, to}, differs};
}

// Finds for each byte of a piece the packet that had it. `share_at(packet, done)` gives that packet's share.
template <typename Shares>
std::optional<Shares> tile(size_t size, const auto& candidates, const auto& share_at) {
  Shares shares;
  for (size_t done = 0; done < size;) {
    const size_t before = done;
    for (auto* packet : candidates) {
      const auto share = done < size ? share_at(*packet, done) : std::nullopt;
      if (!share) continue;
      shares.push_back(*share);
      done += share->range.second - share->range.first;
    }
    if (done == before) return std::nullopt;
  }
  return shares.empty() ? std::nullopt : std::optional(shares);
}

Connection hosts_of(Connection ends) {
  ends.src_port = ends.dest_port = 0;
  return ends;
}

}  // namespace

std::optional<Interior::Tie> Interior::tie_pieces(const Parsed& packet, const Shape& left, Nanos time,
                                                  bool exact) {
  const std::optional<Tie> tie = packet.fragment ? std::nullopt : tie_segment(left, time, exact);
  return tie ? tie : tie_fragment(packet, left, exact);
}

std::optional<Interior::Tie> Interior::tie_segment(const Shape& left, Nanos time, bool exact) {
  if (left.ends.proto != kTcp || left.quoted || left.data.empty()) return std::nullopt;
  const Translations::Source* source = translations_.source_of(left.ends, time);
  const uint32_t start = left.seq - (source != nullptr ? source->seq_offset : 0);
  const auto share_at = [&](Inside& packet, uint32_t done) -> std::optional<Share> {
    const Shape& shape = packet.shape;
    if (packet.answers != 0 || !cut_alike(shape, left)) return std::nullopt;
    const auto common =
        common_part(shape.data, start + done - shape.seq, left.data.subspan(done), packet.gone, exact);
    if (!common || translations_.fit(shape, left, packet.time, start - shape.seq) == Fit::kBreaks)
      return std::nullopt;
    const Range range = common->range;
    const bool ends_stream = range.second == shape.size && (shape.flags & kTcpFin) != 0;
    const bool ends_piece = done + range.second - range.first == left.size;
    if (ends_stream != (ends_piece && (left.flags & kTcpFin) != 0)) return std::nullopt;
    return Share{&packet, range, shape.size, common->differs};
  };

  Connection ends = source != nullptr ? source->ends : left.ends;
  if (source == nullptr && exact) {
    const Candidates near = around_next(kLookBehind, kLookAhead);
    const auto first =
        std::ranges::find_if(near, [&](Inside* each) { return share_at(*each, 0).has_value(); });
    if (first != near.end()) ends = (*first)->shape.ends;
  }
  const std::optional<Shares> shares = tile<Shares>(left.size, find(hash_connection(ends)), share_at);
  if (!shares) return std::nullopt;

  const Inside& first = *shares->front().packet;
  const auto edited = [&](const Share& share) {
    return share.packet->shape.ack != left.ack ||
           !std::ranges::equal(share.packet->shape.options, left.options);
  };
  const bool normalized = start != left.seq || std::ranges::any_of(*shares, edited);
  const bool recut = shares->size() > 1 || first.shape.size != left.size;
  if (!recut) return std::nullopt;  // Then its flags have changed.
  const bool is_free = settings_.segments_free && !normalized && (settings_.allowed & kNormalize) == 0;
  const Permissions needs = (ends != left.ends ? kNat : 0) | (is_free ? 0 : kNormalize);
  if (needs == 0) return std::nullopt;
  if ((needs & ~settings_.allowed) == 0)
    translations_.learn(first.shape, first.identity, left, first.time, start - first.shape.seq);
  return take_shares(*shares, needs);
}

std::optional<Interior::Tie> Interior::tie_fragment(const Parsed& packet, const Shape& left, bool exact) {
  Candidates all = find(fragments_key(left.ends));
  if (packet.fragment) {
    std::ranges::copy_if(around_next(kLookBehind, kLookAhead), std::back_inserter(all),
                         [&](const Inside* each) {
                           return !each->parsed.fragment && each->parsed.body.size() > packet.body.size() &&
                                  fragments_key(each->shape.ends) == fragments_key(left.ends) &&
                                  !fragment_of(each->parsed).forbidden;
                         });
  }
  const std::optional<DatagramPart> part = all.empty() ? std::nullopt : DatagramPart::of(packet);
  if (!part) return std::nullopt;

  // Different datagrams may hold the same bytes, so the one that has begun to leave like this comes first.
  const std::pair leaves_as(hosts_of(left.ends), left.id);
  std::ranges::stable_sort(all, std::greater(), [&](const Inside* each) {
    return std::tuple(each->leaves_as == leaves_as, each->shape.id == left.id,
                      hosts_of(each->shape.ends) == leaves_as.first);
  });
  for (Inside* first : all) {
    const bool joined = !packet.fragment && hosts_of(first->shape.ends) == leaves_as.first;
    if (!exact && !joined && first->leaves_as != leaves_as && first->shape.id != left.id) continue;
    if (!first->part) first->part = DatagramPart::of(first->parsed);
    if (!first->part || first->leaves_as.value_or(leaves_as) != leaves_as ||
        !common_part(first->part->bytes, part->offset - first->part->offset, part->bytes, first->gone, exact))
      continue;
    if (std::optional<Tie> tie = tie_to_datagram(*first, all, *part, left, exact)) return tie;
  }
  return std::nullopt;
}

// `first` has the piece's first byte.
std::optional<Interior::Tie> Interior::tie_to_datagram(Inside& first, const Candidates& all,
                                                       const DatagramPart& part, const Shape& left,
                                                       bool exact) {
  Candidates siblings{&first};
  std::ranges::copy_if(all, std::back_inserter(siblings), [&](const Inside* each) {
    return each != &first && first.parsed.fragment && each->parsed.fragment &&
           each->shape.id == first.shape.id && hosts_of(each->shape.ends) == hosts_of(first.shape.ends);
  });
  const auto share_at = [&](Inside& packet, uint32_t done) -> std::optional<Share> {
    if (!packet.part) packet.part = DatagramPart::of(packet.parsed);
    if (!packet.part || packet.part->label != part.label || packet.answers != 0) return std::nullopt;
    const DatagramPart& whole = *packet.part;
    const auto common = common_part(whole.bytes, part.offset + done - whole.offset,
                                    Bytes(part.bytes).subspan(done), packet.gone, exact);
    if (!common) return std::nullopt;
    const Range range = common->range;
    const bool ends_datagram = range.second == whole.bytes.size() && whole.last;
    const bool ends_piece = done + range.second - range.first == part.bytes.size();
    if (ends_datagram != (ends_piece && part.last)) return std::nullopt;
    return Share{&packet, range, static_cast<uint32_t>(whole.bytes.size()), common->differs};
  };
  const std::optional<Shares> shares = tile<Shares>(part.bytes.size(), siblings, share_at);
  if (!shares) return std::nullopt;

  const bool has_ports = part.offset == 0;
  const bool translated = has_ports ? first.shape.ends != left.ends : hosts_of(first.shape.ends) != left.ends;
  const bool fits = !has_ports || translations_.fit(first.shape, left, first.time) != Fit::kBreaks;
  if (translated && !fits) return std::nullopt;
  const bool recut = shares->size() > 1 || first.part->bytes.size() != part.bytes.size();
  const Permissions needs = (translated ? kNat : 0) | (recut || first.shape.id != left.id ? kNormalize : 0);
  if (needs == 0 && (!exact || first.shape.rest != left.rest)) return std::nullopt;
  if ((needs & ~settings_.allowed) == 0) {
    if (has_ports && fits) translations_.learn(first.shape, first.identity, left, first.time);
    for (Inside* sibling : siblings) sibling->leaves_as = {hosts_of(left.ends), left.id};
  }
  return take_shares(*shares, needs);
}

Interior::Tie Interior::take_shares(const Shares& shares, Permissions needs) {
  Tie tie{.lacks = static_cast<Permissions>(needs & ~settings_.allowed),
          .like = &shares.front().packet->identity};
  const bool differs = std::ranges::any_of(shares, &Share::differs);
  if (tie.lacks != 0) return differs ? Tie{.like = tie.like} : tie;

  // An altered packet is told of at once, since the rest of it may never leave.
  if (differs &&
      std::ranges::all_of(shares, [](const Share& share) { return !share.differs || share.packet->altered; }))
    return {.like = tie.like};
  for (const auto& [packet, range, size, other_bytes] : shares) {
    const bool told = std::exchange(packet->altered, packet->altered || other_bytes);
    packet->gone.push_back(range);
    uint32_t gone = 0;
    for (const auto& [from, to] : packet->gone) gone += to - from;
    if (gone == size) let_out(*packet);
    if (!told && (gone == size || other_bytes)) tie.entered.push_back(packet);
  }
  tie.kind = tie.entered.empty() ? TieKind::kPiece : needs != 0 ? TieKind::kChanged : TieKind::kSame;
  return tie;
}

}  // namespace cw::packet
