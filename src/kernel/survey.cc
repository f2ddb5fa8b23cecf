#include "kernel/survey.h"

#include <net/if.h>
#include <sodium.h>

#include <numeric>

#include "base/stages.h"
#include "packet/bytes.h"
#include "packet/vxlan.h"

namespace cw::kernel {
namespace {

// The start of a payload names a packet across a router or a NAT. A shorter one is too common.
constexpr size_t kLeastPayload = 8;
constexpr size_t kNamingBytes = 64;

template <typename Address>
void note(std::vector<Address>& list, const Address& address) {
  if (list.size() < Survey::kMostAddresses && std::ranges::count(list, address) == 0) list.push_back(address);
}

void note_ends(Ends& seen, const Point& point, const Record& record, Bytes frame) {
  if (frame.size() < packet::kEthernetSize || record.form == Record::kDatagrams) return;
  const auto mac = packet::load<MacAddress>(frame.data());
  const bool needs_mac = !point.ends.macs.empty() || (record.flags & Record::kForHost) == 0;
  if (needs_mac && (mac[0] & 1) == 0) note(seen.macs, mac);
  if (point.port == 0) return;
  const Connection outer = packet::parse(frame).connection;
  if (outer.family == 0) return;
  note(seen.from, {outer.src, outer.family});
  note(seen.to, {outer.dest, outer.family});
  seen.vlan = record.vlan_type != 0 ? record.vlan_tag & 0x0fff : 0;
}

// Levenshtein's.
size_t distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 0; i < b.size(); ++i) {
      const size_t replaced = diagonal + (letter != b[i] ? 1 : 0);
      diagonal = std::exchange(row[i + 1], std::min({row[i] + 1, row[i + 1] + 1, replaced}));
    }
  }
  return row.back();
}

// Empty unless a slip of two letters explains the name.
std::string with_likeliest_interface(Point point, std::span<const std::string> interfaces) {
  const auto slips = [&](const std::string& name) { return distance(name, point.interface); };
  const auto nearest = std::ranges::min_element(interfaces, {}, slips);
  if (nearest == interfaces.end() || slips(*nearest) > std::min<size_t>(2, point.interface.size() - 1))
    return "";
  point.interface = *nearest;
  return format_point(point);
}

}  // namespace

Survey::Survey(const pb::Chain& settings, const Key& key, const tap::Place& place)
    : chain_(settings.id()), key_(key.derive("survey")), link_talk_(settings) {
  const pb::Tap& tap = *taps_at(settings, place.stage)[place.listed];
  for (const bool leaves : {false, true}) {
    if (place.points[0].empty() && (!leaves || (place.stage > 0 && place.stage < exit_stage(settings)))) {
      sockets_.emplace_back().set_point(leaves ? "inline, from its function" : "inline");
      sockets_.back().set_leaves(leaves);
    }
    for (int index = 0; const Point& point : place.points[leaves ? 1 : 0]) {
      Tally& tally = tallies_.emplace_back(point);
      tally.found.set_point((leaves ? tap.return_points() : tap.points())[index++]);
      tally.found.set_leaves(leaves);
      tally.seen = point.ends;
      tally.seen.from = tally.seen.to = {};
      tally.seen.macs = {};
    }
  }
}

void Survey::add(tap::Side side, const Point& point, const Record& record, Bytes bytes,
                 std::span<const tap::Arrival> packets) {
  const auto tally = std::ranges::find_if(tallies_, [&](const Tally& each) {
    return each.found.leaves() == (side == tap::Side::kOut) && each.point.back == point.back &&
           overlap(each.point, point);
  });
  if (tally == tallies_.end()) return;
  const uint64_t before = tally->found.packets();
  for (const tap::Arrival& arrival : packets) {
    if (arrival.datagram.size() < packet::kVxlanSize) continue;
    const Bytes frame = arrival.datagram.subspan(packet::kVxlanSize);
    const packet::Parsed packet = packet::parse(frame);
    if (link_talk_.has(frame, packet)) continue;
    const size_t count = arrival.merged != nullptr ? arrival.merged->count() : 1;
    tally->found.set_packets(tally->found.packets() + count);
    tally->found.set_astray(tally->found.astray() + (arrival.astray ? count : 0));
    sample(*tally, packet, arrival.time);
  }
  if (tally->found.packets() > before) note_ends(tally->seen, point, record, bytes);
}

void Survey::add_inline(tap::Side side) {
  if (const auto at = static_cast<size_t>(side); at < sockets_.size())
    sockets_[at].set_packets(sockets_[at].packets() + 1);
}

void Survey::sample(Tally& tally, const packet::Parsed& packet, Nanos time) const {
  // A NAT changes the first 8 bytes of ICMP.
  const size_t start = packet.payload + (packet.payload == packet.transport ? 8 : 0);
  if (packet.connection.family == 0 || packet.body.size() < start + kLeastPayload) return;
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), &packet.body[start], std::min(packet.body.size() - start, kNamingBytes),
                   key_.bytes.data());
  const auto name = packet::load<uint64_t>(hash.data());
  if (tally.samples.size() == kSamples && name > tally.samples.rbegin()->first) return;
  const auto [entry, is_new] = tally.samples.try_emplace(name);
  if (!is_new) return entry->second.reset();
  pb::PointSurvey::Sample& sample = entry->second.emplace();
  sample.set_name(name);
  sample.set_ttl(packet.ttl);
  sample.set_time(time);
  if (tally.samples.size() > kSamples) tally.samples.erase(std::prev(tally.samples.end()));
}

pb::TapSurvey Survey::finish(std::span<const std::string> interfaces) const {
  pb::TapSurvey survey;
  survey.mutable_points()->Add(sockets_.begin(), sockets_.end());
  for (const Tally& tally : tallies_) {
    pb::PointSurvey& found = *survey.add_points() = tally.found;
    found.set_missing(tally.point.set().empty() &&
                      std::ranges::count(interfaces, tally.point.interface) == 0);
    if (found.missing()) {
      found.set_mended(with_likeliest_interface(tally.point, interfaces));
    } else if (found.astray() > 0 && tally.point.set().empty() &&
               !(tally.seen.macs.empty() && tally.seen.to.empty())) {
      Point mended = tally.point;
      mended.ends = tally.seen;
      if (mended.ends != tally.point.ends) found.set_mended(format_point(mended));
    }
    for (const auto& [name, sample] : tally.samples) {
      if (sample) *found.add_samples() = *sample;
    }
  }
  return survey;
}

std::vector<std::string> list_interfaces() {
  std::vector<std::string> names;
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(),
                                                                              if_freenameindex);
  for (const auto* each = all.get(); each != nullptr && each->if_index != 0; ++each)
    names.emplace_back(each->if_name);
  return names;
}

}  // namespace cw::kernel
