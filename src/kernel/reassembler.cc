#include "kernel/reassembler.h"

#include <algorithm>

#include "packet/checksum.h"
#include "packet/vxlan.h"

namespace cw::kernel {
namespace {

using packet::Parsed;

constexpr size_t kFragmentHeader = 8;
constexpr size_t kCostOfAPart = 256;
constexpr size_t kLongestDatagram = 0xffff;

// If two fragments differ in this, a receiver may take one and not the other. Empty if it takes neither.
std::vector<uint8_t> way_of(const Record& record, Bytes frame, const Parsed& fragment) {
  const bool ipv4 = fragment.connection.family == 4;
  if (fragment.cut || fragment.ttl == 0 || !packet::has_right_ip_checksum(fragment)) return {};
  std::vector<uint8_t> way(frame.data(), fragment.body.data());
  const Bytes extra = fragment.body.first(fragment.transport - (ipv4 ? 0 : kFragmentHeader))
                          .subspan(ipv4 ? packet::kIpv4Size : packet::kIpv6Size);
  way.insert(way.end(), extra.begin(), extra.end());
  const uint16_t vlan = record.vlan_type != 0 ? record.vlan_tag : 0;
  const bool takes_marks = (fragment.body[1] >> (ipv4 ? 0 : 4) & 3) != 0;
  way.insert(way.end(), {static_cast<uint8_t>(record.vlan_type), static_cast<uint8_t>(vlan),
                         static_cast<uint8_t>(vlan >> 8), static_cast<uint8_t>(takes_marks)});
  return way;
}

// The frame of a whole packet with this payload, from a fragment's headers. In IPv6 the fragment header stays
// unless it is the only extension.
std::vector<uint8_t> whole_frame(Bytes headers, Bytes payload) {
  const Parsed fragment = packet::parse(headers);
  const size_t ip_at = fragment.body.data() - headers.data();
  std::vector<uint8_t> frame(headers.begin(), headers.end());
  const bool ipv4 = fragment.connection.family == 4;
  if (!ipv4 && fragment.transport == packet::kIpv6Size + kFragmentHeader) {
    frame[ip_at + 6] = fragment.connection.proto;
    frame.resize(frame.size() - kFragmentHeader);
  } else if (!ipv4) {
    packet::store<uint16_t>(&frame[frame.size() - kFragmentHeader + 2], 0);
  }
  frame.insert(frame.end(), payload.begin(), payload.end());
  uint8_t* ip = &frame[ip_at];
  packet::store_be16(ip + (ipv4 ? 2 : 4), frame.size() - ip_at - (ipv4 ? 0 : packet::kIpv6Size));
  if (ipv4) {
    ip[6] &= 0xc0;
    ip[7] = 0;
    packet::write_checksum(ip + 10, {ip, fragment.transport}, 0);
  }
  return frame;
}

}  // namespace

std::optional<Reassembler::Joined> Reassembler::add(const Record& record, Bytes frame, bool owned,
                                                    Nanos time) {
  const Parsed parsed = packet::parse(frame);
  if (!parsed.fragment) return std::nullopt;  // Its headers are such that no receiver takes it.
  const packet::Fragment fragment = packet::fragment_of(parsed);
  const Bytes part = parsed.body.subspan(parsed.transport);
  const Bytes headers = frame.first(part.data() - frame.data());
  if (fragment.offset == 0) note_short_start(headers, part, time);

  const Key key{packet::load<uint64_t>(record.vxlan), parsed.connection.src, parsed.connection.dest,
                fragment.id};
  const std::vector<uint8_t> way = way_of(record, frame, parsed);
  const auto [entry, is_new] = by_key_.try_emplace(key);
  if (is_new) entry->second = waiting_.insert(waiting_.end(), {.key = key, .began = time, .way = way});
  const auto datagram = entry->second;
  if (owned && datagram->owner && datagram->owner->slot != record.slot)
    doubts_.push_back({.slot = record.slot, .since = time});
  if (owned && !datagram->owner) datagram->owner = record;
  if (fragment.offset == 0) datagram->headers.assign(headers.begin(), headers.end());
  datagram->cost += frame.size() + kCostOfAPart;
  bytes_ += frame.size() + kCostOfAPart;

  const bool lost = owned && time <= lost_until_;
  if (lost || way.empty() || way != datagram->way || !fit(*datagram, fragment, part)) {
    abandon(datagram, time, lost);
    return std::nullopt;
  }
  if (datagram->size != datagram->has) {
    while (bytes_ > kMostBytes) abandon(waiting_.begin(), time);
    return std::nullopt;
  }
  std::optional<Joined> joined;
  if (datagram->owner) {
    std::vector<uint8_t> payload;
    for (const auto& [offset, bytes] : datagram->parts)
      payload.insert(payload.end(), bytes.begin(), bytes.end());
    joined = {*datagram->owner, whole_frame(datagram->headers, payload), was_abandoned(key, time)};
  }
  erase(datagram);
  return joined;
}

// The program cannot have read its VNI.
void Reassembler::note_short_start(Bytes headers, Bytes part, Nanos time) {
  const std::vector<uint8_t> frame = whole_frame(headers, part);
  const Parsed start = packet::parse(frame);
  if (start.connection.proto == packet::kUdp &&
      start.body.size() < start.transport + packet::kUdpSize + packet::kVxlanSize)
    doubts_.push_back({.port = start.connection.dest_port, .since = time});
}

// A receiver passes over an exact copy, and gives the datagram up at any other overlap.
bool Reassembler::fit(Datagram& datagram, const packet::Fragment& fragment, Bytes part) {
  const size_t end = fragment.offset + part.size();
  if (part.empty() || (fragment.more && part.size() % 8 != 0) || end > kLongestDatagram - packet::kIpv6Size)
    return false;
  if (!fragment.more && std::exchange(datagram.size, end).value_or(end) != end) return false;
  const auto next = datagram.parts.lower_bound(fragment.offset);
  const bool is_copy = next != datagram.parts.end() && next->first == fragment.offset &&
                       std::ranges::equal(next->second, part);
  const auto end_of = [](auto each) { return each->first + each->second.size(); };
  if (!is_copy) {
    if (next != datagram.parts.end() && next->first < end) return false;
    if (next != datagram.parts.begin() && end_of(std::prev(next)) > fragment.offset) return false;
    datagram.parts.try_emplace(next, fragment.offset, part.begin(), part.end());
    datagram.has += part.size();
  }
  return !datagram.size || end_of(datagram.parts.rbegin()) <= *datagram.size;
}

void Reassembler::resume(const std::function<bool(Record&)>& renumber) {
  for (auto datagram = waiting_.begin(); datagram != waiting_.end(); ++datagram) {
    by_key_[datagram->key] = datagram;
    if (datagram->owner && !renumber(*datagram->owner)) datagram->owner.reset();
  }
}

void Reassembler::lose_until(Nanos time) {
  lost_until_ = time;
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    if (const auto datagram = each++; datagram->owner) abandon(datagram, time, /*lost=*/true);
  }
}

void Reassembler::expire(Nanos now) {
  if (!expires_) return;
  while (!waiting_.empty() && waiting_.front().began + kLongestWait < now) abandon(waiting_.begin(), now);
  if (now < swept_at_ + kReceiversWait) return;
  swept_at_ = now;
  std::erase_if(abandoned_, [now](const auto& each) { return each.second + kReceiversWait < now; });
}

void Reassembler::abandon(Place datagram, Nanos now, bool lost) {
  if (datagram->owner)
    doubts_.push_back({.slot = datagram->owner->slot, .since = datagram->began, .lost = lost});
  if (abandoned_.size() == kMostAbandoned) {
    abandoned_.clear();
    forgotten_at_ = now;
  }
  abandoned_[datagram->key] = now;
  erase(datagram);
}

void Reassembler::erase(Place datagram) {
  bytes_ -= datagram->cost;
  by_key_.erase(datagram->key);
  waiting_.erase(datagram);
}

bool Reassembler::was_abandoned(const Key& key, Nanos now) {
  const auto found = abandoned_.find(key);
  const Nanos when = found != abandoned_.end() ? found->second : kLongAgo;
  return std::max({when, forgotten_at_, lost_until_}) + kReceiversWait >= now;
}

}  // namespace cw::kernel
