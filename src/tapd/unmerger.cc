#include "tapd/unmerger.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "os/route.h"
#include "packet/offload.h"

namespace cw::node {
namespace {

using packet::kVxlanSize;
using packet::Parsed;

constexpr size_t kEthernetMtu = 1500;
constexpr size_t kTunnelMtu = 1450;
constexpr size_t kLongestSyn = 128;  // With its VXLAN and Ethernet headers.
constexpr size_t kSafeMtu = 1280;    // For segments of unknown size. TCP may be cut anywhere.
constexpr size_t kMarkSize = sizeof(uint64_t);
constexpr int kMostSizes = 8;  // That are tried for packets which begin alike.

bool is_tcp(const Parsed& packet) { return packet.connection.proto == packet::kTcp; }

// Empty unless an offload could merge or cut the packet.
Bytes data_of(const Parsed& packet) {
  const bool is_known = (is_tcp(packet) || packet.connection.proto == packet::kUdp) && packet.checksum != 0;
  return is_known ? packet.body.subspan(packet.payload) : Bytes();
}

// Of the packet that has `size` bytes of this one's data from `offset` on.
uint64_t mark_of(const Parsed& packet, size_t offset, size_t size) {
  if (is_tcp(packet)) {
    const uint8_t* numbers = &packet.body[packet.transport + 4];
    return (packet::load_be32(numbers) + offset) << 32 | packet::load_be32(numbers + 4);
  }
  uint64_t mark = 0;
  std::memcpy(&mark, &data_of(packet)[offset], std::min(size, kMarkSize));
  return mark;
}

// In one packet of 65,535, the right checksum is also what an offload would have been left.
bool has_right_checksum(const Parsed& packet) {
  return packet::fold(packet::sum_words(packet.body.subspan(packet.transport)) + sum_pseudo_header(packet)) ==
         packet::kRightSum;
}

size_t sender_of(uint32_t vni, const Parsed& packet) {
  size_t sender = vni;
  boost::hash_combine(sender, packet.connection.src);
  return sender;
}

// Of the host that sent this SYN, by the MSS in its first option. Otherwise 0.
size_t mtu_in(const Parsed& packet) {
  constexpr uint8_t kSyn = 2;
  constexpr uint16_t kMssOption = 0x0204;
  if (!is_tcp(packet) || packet.payload < packet.transport + packet::kTcpSize + 4) return 0;
  const uint8_t* tcp = &packet.body[packet.transport];
  if ((tcp[13] & kSyn) == 0 || packet::load_be16(tcp + packet::kTcpSize) != kMssOption) return 0;
  return packet.transport + packet::kTcpSize + packet::load_be16(tcp + packet::kTcpSize + 2);
}

}  // namespace

void Unmerger::Chain::forget_before(Nanos time) {
  for (; !noted.empty() && (noted.size() > kMostNoted || noted.front().time < time); ++first) {
    if (first < indexed_end) index.erase(entry_of(first));
    noted.pop_front();
  }
}

void Unmerger::Chain::index_the_rest() {
  for (indexed_end = std::max(indexed_end, first); indexed_end < first + noted.size(); ++indexed_end)
    index.insert(entry_of(indexed_end));
}

Unmerger::Entry Unmerger::Chain::entry_of(uint64_t number) const {
  const Noted& packet = noted[number - first];
  return {packet.is_tcp, packet.mark, packet.size, number};
}

// Of those with this mark that are longest, and no longer than `size`.
std::optional<Unmerger::Entry> Unmerger::Chain::newest(bool is_tcp, uint64_t mark, uint32_t size) const {
  const auto after = index.upper_bound({is_tcp, mark, size, UINT64_MAX});
  if (after == index.begin() || *std::prev(after) < Entry{is_tcp, mark, 0, 0}) return std::nullopt;
  return *std::prev(after);
}

void Unmerger::note(const tap::Arrival& arrival) {
  if (arrival.time > swept_ + kMemory) {
    swept_ = arrival.time;
    erase_if(chains_, [&](const auto& each) { return each.second->noted.back().time + kMemory < swept_; });
  }
  const Parsed packet = packet::parse(arrival.datagram.subspan(kVxlanSize));
  const size_t size = data_of(packet).size();
  if (size == 0) return;
  std::unique_ptr<Chain>& chain = chains_[*packet::read_vxlan(arrival.datagram)];
  if (!chain) chain = std::make_unique<Chain>();
  chain->noted.push_back({mark_of(packet, 0, size), arrival.time, static_cast<uint32_t>(size),
                          static_cast<uint16_t>(fragment_of(packet).id), is_tcp(packet)});
  chain->forget_before(arrival.time - kMemory);
}

void Unmerger::note_mtu(uint32_t vni, const Parsed& packet, size_t mtu) {
  const size_t sender = sender_of(vni, packet);
  mtus_[sender % mtus_.size()] = {sender, std::clamp(mtu, kTunnelMtu, kEthernetMtu)};
}

// One that came in fragments has had its checksum finished.
void Unmerger::note_link(const io::Datagram& datagram) {
  if (datagram.bytes.size() <= kTunnelMtu || datagram.origin == nullptr) return;
  if (datagram.time > links_read_ + kSecond) {
    links_read_ = datagram.time;
    link_mtus_.clear();
  }
  const auto [link, is_new] = link_mtus_.try_emplace(datagram.origin->interface);
  if (is_new) link->second = io::mtu_of(link->first);
  const sockaddr_in6& source = datagram.origin->source.address;
  const bool ipv6 = source.sin6_family == AF_INET6 && !IN6_IS_ADDR_V4MAPPED(&source.sin6_addr);
  const size_t size =
      (ipv6 ? packet::kIpv6Size : packet::kIpv4Size) + packet::kUdpSize + datagram.bytes.size();
  const std::optional<uint32_t> vni = packet::read_vxlan(datagram.bytes);
  if (!vni || link->second == 0 || size <= link->second) return;
  const Parsed packet = packet::parse(datagram.bytes.subspan(kVxlanSize));
  const size_t excess = size - link->second;
  if (excess >= packet.body.size() || packet.body.size() > kEthernetMtu || data_of(packet).empty()) return;
  if (packet::awaits_offload(packet)) note_mtu(*vni, packet, packet.body.size() - excess);
}

// The notes that it finds are used up, whether or not the others follow.
std::optional<Unmerger::Cut> Unmerger::take_parts(Chain& chain, const Parsed& merged, uint32_t size) {
  const size_t total = data_of(merged).size();
  std::array<uint16_t, 2> ids{};
  for (size_t offset = 0; offset < total; offset += size) {
    const uint32_t length = std::min<size_t>(size, total - offset);
    const std::optional<Entry> part = chain.newest(is_tcp(merged), mark_of(merged, offset, length), length);
    if (!part || std::get<2>(*part) != length) return std::nullopt;
    if (offset <= size) ids[offset / size] = chain.noted[std::get<3>(*part) - chain.first].id;
    chain.index.erase(*part);
  }
  return Cut{size, ids[0] == ids[1]};
}

// The newest note that begins as the frame does says what its size was. But a datagram, or a segment with a
// right checksum, is whole if it ever went in so.
std::optional<Unmerger::Cut> Unmerger::as_noted(Chain& chain, const Parsed& merged, bool may_be_sound) {
  chain.index_the_rest();
  const uint32_t total = data_of(merged).size();
  boost::container::small_vector<std::pair<uint64_t, uint32_t>, 4> sizes;  // After their notes' numbers.
  for (size_t marked = std::min<size_t>(kMarkSize, total); marked > 0;
       marked = is_tcp(merged) ? 0 : marked - 1) {
    uint32_t most = total;
    for (int tries = 0; tries < kMostSizes; ++tries) {
      const std::optional<Entry> entry = chain.newest(is_tcp(merged), mark_of(merged, 0, marked), most);
      if (!entry) break;
      const uint32_t size = std::get<2>(*entry);
      if (size == total && (may_be_sound || !is_tcp(merged))) return Cut();
      sizes.emplace_back(std::get<3>(*entry), size);
      most = size - 1;
    }
  }
  std::ranges::sort(sizes, std::greater());
  for (const auto& [number, size] : sizes) {
    if (size == total) return Cut();
    if (const std::optional<Cut> cut = take_parts(chain, merged, size)) return cut;
  }
  return std::nullopt;
}

// A checksum that is both right and as an offload would be left says nothing. Then the last long frame that
// did say decides: of the same sender, or else of the same chain.
bool Unmerger::was_left_to_offload(uint32_t vni, const Parsed& packet) {
  const bool seems_so = packet::awaits_offload(packet);
  const bool is_sure = !seems_so || !has_right_checksum(packet);
  for (const size_t key : {sender_of(vni, packet), size_t{vni}}) {
    Habit& habit = habits_[key % habits_.size()];
    if (is_sure) habit = {key, seems_so};
    if (!is_sure && habit.key == key) return habit.offloads;
  }
  return is_sure && seems_so;
}

Unmerger::Cut Unmerger::find_cut(const tap::Arrival& arrival) {
  const std::optional<uint32_t> vni = packet::read_vxlan(arrival.datagram);
  const size_t size = arrival.datagram.size();
  if (!vni || (chains_.empty() && size > kLongestSyn && size <= kSafeMtu)) return {};
  const Parsed packet = packet::parse(arrival.datagram.subspan(kVxlanSize));
  if (const size_t mtu = mtu_in(packet); mtu != 0) note_mtu(*vni, packet, mtu);
  if (data_of(packet).empty()) return {};
  if (const auto chain = packet::awaits_offload(packet) ? chains_.find(*vni) : chains_.end();
      chain != chains_.end()) {
    if (const std::optional<Cut> cut = as_noted(*chain->second, packet, has_right_checksum(packet)))
      return *cut;
  }
  if (!is_tcp(packet) || packet.body.size() <= kSafeMtu || packet.payload >= kSafeMtu / 2) return {};
  const size_t sender = sender_of(*vni, packet);
  const auto [known, mtu] = mtus_[sender % mtus_.size()];
  const bool is_long = packet.body.size() > (known == sender ? mtu : kEthernetMtu) ||
                       (longest_ && packet::awaits_offload(packet) && size > longest_(*vni, arrival.time));
  return {is_long && was_left_to_offload(*vni, packet) ? kSafeMtu - packet.payload : 0};
}

void Unmerger::cut(std::vector<tap::Arrival>& arrivals) {
  cutter_.clear();
  result_.clear();
  for (const tap::Arrival& arrival : arrivals) {
    const Cut cut = find_cut(arrival);
    auto segmenter = cut.size == 0 ? std::nullopt
                                   : packet::Segmenter::of(arrival.datagram.subspan(kVxlanSize), cut.size,
                                                           packet::Segmenter::Layer::kOutermost);
    if (segmenter && cut.one_id) segmenter->keep_ip_id();
    segmenter ? cutter_.cut(arrival, *segmenter, result_) : result_.push_back(arrival);
  }
  arrivals.swap(result_);
}

}  // namespace cw::node
