#include <algorithm>

#include "permit/interior.h"

// Packets that hold the same bytes as those that entered, cut in other places.
namespace cw::packet {
namespace {

using Interval = boost::icl::interval<uint32_t>;

constexpr size_t kGapBytes = 64;      // What a part that has left apart from the others takes to remember.
constexpr size_t kSearchBytes = 512;  // A step's worth.
constexpr size_t kMostJoined = 64;
constexpr size_t kFragmentUnit = 8;

}  // namespace

std::optional<Interior::Recut> Interior::find_recut(const Leaving& left, bool exact) {
  std::optional<Recut> recut = is_stream_data(left) ? find_segments(left, exact) : std::nullopt;
  return recut ? recut : find_fragments(left, exact);
}

// Finds for each byte of a piece the packet that had it, if none of that share has gone before. `share_at`
// gives a packet's share from so many bytes into the piece on.
bool Interior::tile(Recut& recut, By by, uint64_t key, uint32_t start, uint32_t size,
                    const std::function<std::optional<Share>(Held&, uint32_t)>& share_at) {
  const auto rank = [&](const Share& share) {
    return std::tuple(!share.differs, !share.is_foreign, !share.packet->is_whole(), !share.packet->answered(),
                      held_.turn_of(*share.packet));
  };
  for (uint32_t done = 0; done < size;) {
    std::optional<Share> best;
    // Those that begin at one place are copies. Bytes that were sent again may also lie in an earlier one.
    size_t looks = 0;
    const auto weigh_share = [&](Held& packet) {
      const std::optional<Share> share = share_at(packet, done);
      if (best && (!share || share->from != best->from) && (!best->is_foreign || ++looks > kGlance))
        return true;
      if (share && !intersects(packet.gone, Interval::right_open(share->from, share->to)) &&
          (!best || rank(*share) > rank(*best)))
        best = share;
      return false;
    };
    const uint32_t place = start + done;
    held_.each_at(by, key, place, weigh_share);
    if (!best) held_.each_at(by, key, place + (uint64_t{1} << 32), weigh_share);  // Sequence numbers wrap.
    if (!best) return false;
    recut.shares.push_back(*best);
    done += best->to - best->from;
  }
  return size != 0;
}

Interior::Tie Interior::take_recut(const Recut& recut, const Leaving& left) {
  const Held& first = *recut.shares.front().packet;
  Tie tie{.lacks = lacking(recut.needs, first), .like = &first.identity};
  const bool differs = std::ranges::any_of(recut.shares, &Share::differs);
  if (tie.lacks != 0) return differs ? Tie{.like = tie.like} : tie;

  // The wrong bytes must not be used up, or the right ones would later seem new.
  if (recut.is_guess) {
    unplaced_.add(left.connection, left.time);
    return untied(left, recut.shares.size());
  }

  // An altered packet is told of at once, since the rest of it may never leave.
  const auto is_told = [](const Share& share) { return !share.differs || share.packet->altered; };
  const auto is_refused = [&](const Share& share) { return !pass_answers_on(*share.packet); };
  if ((differs && std::ranges::all_of(recut.shares, is_told)) ||
      std::ranges::any_of(recut.shares, is_refused))
    return {.like = tie.like};

  const bool breaks = recut.entered && breaks_earlier(*recut.entered, left, first.time);
  if (recut.entered && !differs && !breaks) learn(*recut.entered, first, left, recut.known);
  if (left.fragment) learn_datagram(first, left);
  for (const auto& [packet, from, to, size, other_bytes, is_foreign] : recut.shares) {
    const bool told = std::exchange(packet->altered, packet->altered || other_bytes);
    packet->doubtful |= breaks || recut.fit == Fit::kUnsure || has_new_records(packet->shape, left);
    const size_t parts = packet->gone.iterative_size();
    packet->gone.add(Interval::right_open(from, to));
    if (packet->gone.iterative_size() > parts) held_.count(*packet, kGapBytes);
    const bool is_gone = (packet->gone_bytes += to - from) == size;
    if (is_gone) held_.let_out(*packet);
    if (!is_gone && parts == 0 && allows(kNormalize)) spent_.add(packet->digest, left.time);
    if (is_gone && parts != 0) spent_.take(packet->digest);
    if (!told) (is_gone || other_bytes ? tie.entered : tie.unfinished).push_back(packet);
  }
  tie.kind = tie.entered.empty() ? TieKind::kPiece : TieKind::kChanged;
  return tie;
}

// The first place from `from` on at which `of` may begin, by its head or by as much as `in` has left.
std::optional<uint32_t> Interior::find_start(Bytes of, Bytes in, size_t from) {
  if (of.empty() || from >= in.size() || !held_.spend(in.size() / kSearchBytes)) return std::nullopt;
  for (Bytes rest = in.subspan(from); held_.spend(1); rest = rest.subspan(1)) {
    rest = rest.subspan(std::ranges::find(rest, of[0]) - rest.begin());
    if (rest.empty()) break;
    const size_t both = std::min({HeldPackets::kHeadSize, of.size(), rest.size()});
    if (std::ranges::equal(rest.first(both), of.first(both))) return in.size() - rest.size();
  }
  return std::nullopt;
}

// How many packets seem to have been joined to bytes that are not known.
uint32_t Interior::count_held_in(const Leaving& left) {
  uint32_t count = 0;
  const auto count_from = [&](size_t from) {
    return [&, from](const Held& packet) {
      const bool may_be_part = from == 0 ? packet.shape.size < left.size : is_stream_data(packet.shape);
      const Bytes data = packet.shape.data;
      const auto start = may_be_part && packet.is_whole() ? find_start(data, left.data, from) : std::nullopt;
      count += start && (from != 0 || left.data.size() - *start >= std::min(kFragmentUnit, data.size()));
      return false;
    };
  };
  held_.each(By::kProtocol, held_.key_of(By::kProtocol, left, true), count_from(0), kMostJoined);
  if (!is_stream_data(left)) return count;
  const bool knows_source = left.way != nullptr || !allows(kNat);
  held_.each(knows_source ? By::kConnection : By::kAll, knows_source ? left.source : 0, count_from(1),
             kMostJoined);
  return count;
}

}  // namespace cw::packet
