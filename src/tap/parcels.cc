#include "tap/parcels.h"

#include <algorithm>

#include "packet/bytes.h"
#include "permit/change.h"

namespace cw::tap {
namespace {

uint32_t seq_of(const packet::Parsed& tcp) { return packet::load_be32(&tcp.body[tcp.transport + 4]); }

}  // namespace

bool Parcels::advance(const packet::Parsed& packet, Tag tag, Segment segment, Nanos time) {
  const bool is_merged = segment.begins_several();
  has_streams_ |= is_merged;
  if (!has_streams_ || packet.connection.proto != packet::kTcp ||
      packet.payload < packet.transport + packet::kTcpSize)
    return false;
  const packet::Parsed& whole = is_merged ? segment.merged->layers().back() : packet;
  const uint8_t flags = whole.body[whole.transport + packet::kTcpFlagsAt];
  if ((flags & packet::kTcpSyn) != 0) ends_.erase(tag);
  const uint32_t* last = ends_.find(tag);
  if (last == nullptr && !is_merged) return false;
  const uint32_t end = seq_of(whole) + (whole.body.size() - whole.payload);
  const bool is_ahead = last != nullptr && static_cast<int32_t>(seq_of(whole) - *last) >= 0;
  if (last == nullptr || static_cast<int32_t>(end - *last) > 0) ends_.put(tag, end, time);
  return is_merged && is_ahead && (flags & ~(packet::kTcpPsh | packet::kTcpEce)) == packet::kTcpAck &&
         whole.body.size() <= kLongest;
}

Parcel& Parcels::add(const packet::Segmenter& merged, Nanos time, Permissions denied) {
  const Bytes frame = merged.frame();
  auto bytes = std::make_unique_for_overwrite<uint8_t[]>(frame.size());  // NOLINT(*-avoid-c-arrays)
  std::copy_n(frame.data(), frame.size(), bytes.get());
  const packet::Segmenter copy = merged.in_copy({bytes.get(), frame.size()});
  Parcel& added = parcels_.emplace_back(std::move(bytes), copy, time, denied);
  added.identities.reserve(merged.count());
  return added;
}

bool Parcels::has_stale(Nanos time) const {
  return !empty() && (parcels_.size() > kMostParcels || time > parcels_.front().time + kLongestStay);
}

Parcel Parcels::take_oldest() {
  Parcel oldest = std::move(parcels_.front());
  parcels_.pop_front();
  return oldest;
}

std::vector<Parcel> Parcels::take_all_of(Tag tag) {
  std::vector<Parcel> taken;
  for (Parcel& each : parcels_) {
    if (each.identities.front().tag == tag) taken.push_back(std::move(each));
  }
  std::erase_if(parcels_, [](const Parcel& each) { return !each.bytes; });
  return taken;
}

std::optional<Parcel> Parcels::take(const Connection& connection, uint32_t seq,
                                    const packet::Segmenter& left) {
  const auto found = std::ranges::find_if(parcels_, [&](const Parcel& each) {
    const packet::Parsed& tcp = each.merged.layers().back();
    return seq_of(tcp) == seq && tcp.connection == connection;
  });
  if (found == parcels_.end() || !found->merged.is_cut_like(left)) return std::nullopt;
  Parcel taken = std::move(*found);
  parcels_.erase(found);
  return taken;
}

}  // namespace cw::tap
