#include "tap/tally.h"

#include <algorithm>

#include "tap/access.h"
#include "tap/run_codec.h"
#include "tap/steering.h"

namespace cw::tap {
namespace {

constexpr Nanos kOldestTally = Nanos{1} << 57;
constexpr Nanos kNewestTally = 60 * kSecond;  // A tap goes on logging while it answers.

enum TallyFlag : uint8_t {
  kIsEvicted = 1,
  kIsTied = 2,
  kHasFormer = 4,
  kIsMarked = 8,
  kHasAccesses = 16,
  kHasLevels = 32
};

// Of a Tally or its Former.
void write_packets(Writer& out, const auto& tally) {
  out.raw(tally.names.data(), tally.names.size() * sizeof(uint64_t));
  for (Envelope last = 0; const Tally::Alike& alike : tally.envelopes) {
    out.varint(uint64_t{alike.packets} << 4 | (alike.is_harmed ? 8 : 0) | (alike.is_unentered ? 4 : 0) |
               static_cast<uint8_t>(alike.health));
    out.varint(alike.envelope ^ std::exchange(last, alike.envelope));
  }
  out.fixed(tally.alias_names.empty() ? 0 : 1, 1);
  for (const Digest alias : tally.alias_names) out.fixed(alias, kDigestBytes);
  out.varint(tally.routed.size());
  for (const RoutedHeader& header : tally.routed) {
    out.fixed(header.plain, kEnvelopeBytes);
    out.fixed(header.routed, kEnvelopeBytes);
  }
}

void read_packets(Reader& in, size_t count, auto& tally) {
  if (count * sizeof(uint64_t) > in.left()) return in.fail();
  tally.names.resize(count);
  in.raw(tally.names.data(), count * sizeof(uint64_t));
  Envelope last = 0;
  for (size_t left = tally.names.size(); left > 0 && in.ok();) {
    const uint64_t head = in.varint();
    const uint64_t packets = head >> 4;
    last ^= in.varint();
    if (packets == 0 || packets > left || last >> 8 * kEnvelopeBytes != 0) return in.fail();
    tally.envelopes.push_back({static_cast<uint32_t>(packets), static_cast<Health>(head & 3), (head & 4) != 0,
                               last, (head & 8) != 0});
    left -= packets;
  }
  if (in.fixed(1) != 0) tally.alias_names.resize(count);
  for (Digest& alias : tally.alias_names) alias = in.fixed(kDigestBytes);
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const RoutedHeader header{in.fixed(kEnvelopeBytes), in.fixed(kEnvelopeBytes)};
    if (left > tally.names.size() || (!tally.routed.empty() && header.plain <= tally.routed.back().plain))
      return in.fail();
    tally.routed.push_back(header);
  }
}

Tally::Alike alike_of(const Run& run, const Sighting& packet, Envelope envelope) {
  return {1, packet.health, std::ranges::binary_search(run.unentered, packet.digest), envelope,
          std::ranges::binary_search(run.unentered, as_harmed(packet.digest))};
}

// Copies take their aliases in order, and the last serves for any that are left.
std::vector<Digest> alias_names_of(const Run& run, const PackedPackets& packets, Digest Alias::* name) {
  std::vector<Digest> names(run.aliases.empty() ? 0 : packets.size());
  std::vector<uint32_t> taken(run.aliases.size());
  for (size_t index = 0; index < names.size(); ++index) {
    const auto own =
        std::ranges::equal_range(run.aliases, packets.sighting(index).digest, {}, &Alias::packet);
    if (!own.empty())
      names[index] = own[std::min<size_t>(taken[own.begin() - run.aliases.begin()]++, own.size() - 1)].*name;
  }
  return names;
}

Tally::Former former_of(const Run& run, const PackedPackets& packets) {
  Tally::Former former;
  if (!packets.formers().empty()) former.alias_names = alias_names_of(run, packets, &Alias::former);
  for (size_t index = 0; const KeyedName& name : packets.formers()) {
    const Sighting own = packets.sighting(index);
    former.names.push_back(name.digest | (packets.is_ip(index++) ? 0 : Tally::Former::kIsNotIp));
    alike_of(run, own, name.envelope).add_to(former.envelopes);
    const auto header =
        std::ranges::lower_bound(run.routed, own.envelope & kHeaderMask, {}, &RoutedHeader::plain);
    if (header != run.routed.end() && header->plain == (own.envelope & kHeaderMask))
      former.routed.push_back({name.envelope & kHeaderMask, header->former});
  }
  std::ranges::sort(former.routed, {}, &RoutedHeader::plain);
  former.routed.erase(std::ranges::unique(former.routed, {}, &RoutedHeader::plain).begin(),
                      former.routed.end());
  return former;
}

}  // namespace

Tally Tally::of(Run run, const PackedPackets& packets, Tallying wanted) {
  Tally tally{.aliases = static_cast<uint32_t>(run.aliases.size()), .marked = std::move(run.marked)};
  if (packets.empty()) {
    tally.stretches.push_back({run.count, run.first, run.last});
    return tally;
  }
  tally.ties = std::move(run.ties);
  tally.alias_names = alias_names_of(run, packets, &Alias::digest);
  if (wanted.formers) tally.former = former_of(run, packets);
  for (const RoutedHeader& header : run.routed) tally.routed.push_back({header.plain, header.routed});
  tally.names.resize(packets.size());
  tally.levels.resize(wanted.levels ? packets.size() : 0);
  Stretch open{0, packets.first_time(), packets.first_time()};
  for (size_t index = 0; index < packets.size(); ++index) {
    const Sighting packet = packets.sighting(index);
    if (packet.time > open.first + kLongestStretch)
      tally.stretches.push_back(std::exchange(open, {0, packet.time}));
    ++open.packets;
    open.last = packet.time;
    tally.names[index] = packet.digest | (packet.envelope >> Steering::kMarksAt & wanted.marks) << kMarksAt;
    if (wanted.levels) tally.levels[index] = ShedShare::level_of(packet.tag);
    alike_of(run, packet, packet.envelope).add_to(tally.envelopes);
  }
  tally.stretches.push_back(open);
  tally.accesses.resize(wanted.accesses ? packets.size() : 0);
  for (size_t index = 0; index < tally.accesses.size(); ++index)
    tally.accesses[index] = Access::of(packets.connection(index)).print();
  return tally;
}

void write_tally(Writer& out, const Tally& tally, Nanos now) {
  out.fixed((tally.is_evicted() ? kIsEvicted : 0) | (tally.ties.empty() ? 0 : kIsTied) |
                (tally.former.names.empty() ? 0 : kHasFormer) | (tally.marked.empty() ? 0 : kIsMarked) |
                (tally.accesses.empty() ? 0 : kHasAccesses) | (tally.levels.empty() ? 0 : kHasLevels),
            1);
  out.varint(tally.aliases);
  out.varint(tally.stretches.size());
  for (const Tally::Stretch& stretch : tally.stretches) {
    out.varint(stretch.packets);
    out.zigzag(wrapping_sub(now, stretch.first));
    out.zigzag(wrapping_sub(now, stretch.last));
  }
  if (!tally.marked.empty()) write_marked(out, tally.marked, tally.stretches.back().last);
  if (!tally.is_evicted()) write_packets(out, tally);
  if (!tally.former.names.empty()) write_packets(out, tally.former);
  if (!tally.ties.empty()) tally.ties.write(out);
  for (const uint32_t access : tally.accesses) out.fixed(access, sizeof access);
  if (!tally.levels.empty()) out.raw(tally.levels.data(), tally.levels.size());
}

Tally read_tally(Reader& in, Nanos now) {
  const auto time = [&] {
    const Nanos age = in.zigzag();
    if (age > kOldestTally || age < -kNewestTally) in.fail();
    return wrapping_sub(now, age);
  };
  const uint64_t head = in.fixed(1);
  const uint64_t flags = head & ~uint64_t{kIsMarked};
  Tally tally{.aliases = static_cast<uint32_t>(in.varint())};
  uint64_t packets = 0;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const Tally::Stretch stretch{static_cast<uint32_t>(in.varint()), time(), time()};
    packets += stretch.packets;
    if (stretch.first > stretch.last || packets > kMaxListed ||
        (!tally.stretches.empty() && (stretch.packets == 0 || tally.stretches.front().packets == 0)))
      in.fail();
    tally.stretches.push_back(stretch);
  }
  if (tally.stretches.empty() ||
      (flags == kIsEvicted ? tally.stretches.size() > 1
                           : (flags & ~(kIsTied | kHasFormer | kHasAccesses | kHasLevels)) != 0))
    in.fail();
  if (in.ok() && (head & kIsMarked) != 0) tally.marked = read_marked(in, tally.stretches.back().last);
  for (const Marked& frame : tally.marked) {
    if (frame.time < now - kOldestTally || frame.time > now + kNewestTally) in.fail();
  }
  if (!in.ok() || flags == kIsEvicted) return tally;
  read_packets(in, packets, tally);
  if ((flags & kHasFormer) != 0) read_packets(in, packets, tally.former);
  if ((flags & kIsTied) != 0) tally.ties = Ties::read(in, packets, kMaxListed);
  if ((flags & kHasAccesses) != 0 && in.ok()) tally.accesses.resize(packets);
  for (uint32_t& access : tally.accesses) access = static_cast<uint32_t>(in.fixed(sizeof access));
  if ((flags & kHasLevels) != 0 && in.ok()) tally.levels.resize(packets);
  if (!tally.levels.empty()) in.raw(tally.levels.data(), tally.levels.size());
  return tally;
}

}  // namespace cw::tap
